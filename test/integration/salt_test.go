package integration

import (
	"crypto/tls"
	"crypto/x509"
	"net"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"regionsql/internal/certs"
	"regionsql/internal/certs/certstest"
	"regionsql/internal/server"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

// readSalt returns the SCRAM salt and iteration count that the node at address shows for user.
func readSalt(t *testing.T, address string, authorities *x509.CertPool, user string) string {
	socket, err := net.Dial("tcp", address)
	testutil.RequireNoError(t, err)
	defer socket.Close()
	frontend := pgproto3.NewFrontend(socket, socket)
	frontend.Send(&pgproto3.SSLRequest{})
	testutil.RequireNoError(t, frontend.Flush())
	_, err = socket.Read(make([]byte, 1))
	testutil.RequireNoError(t, err)

	encrypted := tls.Client(socket, &tls.Config{RootCAs: authorities, ServerName: "127.0.0.1"})
	frontend = pgproto3.NewFrontend(encrypted, encrypted)
	var response pgproto3.BackendMessage
	for _, request := range []pgproto3.FrontendMessage{
		&pgproto3.StartupMessage{ProtocolVersion: pgproto3.ProtocolVersion30,
			Parameters: map[string]string{"user": user}},
		&pgproto3.SASLInitialResponse{AuthMechanism: "SCRAM-SHA-256", Data: []byte("n,,n=,r=nonce")},
	} {
		frontend.Send(request)
		testutil.RequireNoError(t, frontend.Flush())
		response, err = frontend.Receive()
		testutil.RequireNoError(t, err)
	}
	_, salt, _ := strings.Cut(string(response.(*pgproto3.AuthenticationSASLContinue).Data), ",s=")
	return salt
}

func TestSaltOfAnUnknownRoleSurvivesARestart(t *testing.T) {
	t.Parallel()
	certificateDirectory := certstest.CreateDirectory(t)
	certificates, err := certs.LoadNode(certificateDirectory)
	testutil.RequireNoError(t, err)
	authorities := x509.NewCertPool()
	authorities.AppendCertsFromPEM([]byte(readText(t, filepath.Join(certificateDirectory, "ca.crt"))))
	config := server.Config{DataDirectory: t.TempDir(), SingleNode: true, Certificates: certificates}
	var salts [2]string
	for i := range salts {
		node := servertest.StartOnLoopback(t, config)
		salts[i] = readSalt(t, node.SQLAddress(), authorities, "missing")
		testutil.RequireNoError(t, node.Close())
	}
	if salts[0] == "" || salts[0] != salts[1] {
		t.Errorf("the salts before and after a restart are %q, expected them to be equal", salts)
	}
}
