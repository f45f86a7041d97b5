package prefetch

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"net"
	"reflect"
	"testing"

	"golang.org/x/sync/errgroup"
)

// The keys are private fields, which a new release of Go may rename.
func TestWorkingSetOfATLSConnectionHasItsKeys(t *testing.T) {
	clientSocket, serverSocket := net.Pipe()
	defer clientSocket.Close()
	defer serverSocket.Close()
	client := tls.Client(clientSocket, &tls.Config{InsecureSkipVerify: true})
	server := tls.Server(serverSocket, &tls.Config{Certificates: []tls.Certificate{newCertificate(t)}, SessionTicketsDisabled: true})
	var handshakes errgroup.Group
	handshakes.Go(client.Handshake)
	handshakes.Go(server.Handshake)
	if err := handshakes.Wait(); err != nil {
		t.Fatal(err)
	}
	var set WorkingSet
	set.Collect(server)
	for _, direction := range []string{"in", "out"} {
		cipher := reflect.ValueOf(server).Elem().FieldByName(direction).FieldByName("cipher").Elem()
		if keys := cipher.Elem().FieldByName("aead").Elem(); !set.contains(cipher.Pointer()) || !set.contains(keys.Pointer()) {
			t.Errorf("the set lacks the keys of the direction %q", direction)
		}
	}
}

func newCertificate(t *testing.T) tls.Certificate {
	publicKey, privateKey, err := ed25519.GenerateKey(rand.Reader)
	if err != nil {
		t.Fatal(err)
	}
	template := new(x509.Certificate)
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	if err != nil {
		t.Fatal(err)
	}
	return tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: privateKey}
}
