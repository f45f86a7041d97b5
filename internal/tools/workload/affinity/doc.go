// Package affinity restricts processes to cores, which keeps a driver and its servers apart.
package affinity
