//go:build race

package arena

const poisonsRecycledMemory = true
