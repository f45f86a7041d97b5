//go:build !linux

package memory

// GetTotalBytes returns an assumed size of the machine's memory.
func GetTotalBytes() int64 { return assumedTotalBytes }
