//go:build !linux

package memory

// Only Linux has these hints.

func (addressRange) adviseHugePages() {}
func (addressRange) populate()        {}
