// Package integration tests whole clusters through SQL, in one process and mostly in virtual time.
package integration
