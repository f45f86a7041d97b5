//go:build !race

package arena

const poisonsRecycledMemory = false
