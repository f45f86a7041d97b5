package postgres

import (
	"net"
	"testing"
)

func TestReservedPortIsAssignedToNoOtherListener(t *testing.T) {
	isReserved := map[int]bool{}
	for range 100 {
		port, err := reservePort()
		if err != nil {
			t.Fatal(err)
		}
		isReserved[port] = true
	}
	for range 2000 {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		listener.Close()
		if port := listener.Addr().(*net.TCPAddr).Port; isReserved[port] {
			t.Fatalf("the kernel assigned the reserved port %d", port)
		}
	}
}
