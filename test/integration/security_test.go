package integration

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/certs"
	"regionsql/internal/certs/certstest"
	"regionsql/internal/server"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

// clerkPassword is the password of the role clerk, who has no privileges.
const clerkPassword = "hunter2"

// secureNode is a single node with certificates, which logs everything.
type secureNode struct {
	*server.Server
	root                   *pgx.Conn
	authorityPath, logPath string
}

func createLogger(t *testing.T) (logger *slog.Logger, path string) {
	file, err := os.Create(filepath.Join(t.TempDir(), "log"))
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { file.Close() })
	return slog.New(slog.NewTextHandler(file, &slog.HandlerOptions{Level: slog.LevelDebug})), file.Name()
}

func readText(t *testing.T, path string) string {
	data, err := os.ReadFile(path)
	testutil.RequireNoError(t, err)
	return string(data)
}

func startSecureNode(t *testing.T) *secureNode {
	t.Parallel()
	directory := certstest.CreateDirectory(t)
	certificates, err := certs.LoadNode(directory)
	testutil.RequireNoError(t, err)
	logger, logPath := createLogger(t)
	node := servertest.StartOnLoopback(t, server.Config{DataDirectory: t.TempDir(), SingleNode: true, Certificates: certificates, Logger: logger})
	root := servertest.ConnectOnLoopback(t, node)
	servertest.Execute(t, root, "CREATE TABLE salaries (amount int); CREATE USER open; CREATE USER clerk PASSWORD '"+clerkPassword+"';"+
		"ALTER DATABASE defaultdb SET log_min_duration_statement = 0")
	return &secureNode{node, root, filepath.Join(directory, "ca.crt"), logPath}
}

// expectSQLState runs statement on a new connection. An empty expected means success.
func (n *secureNode) expectSQLState(t *testing.T, credentials, sslMode, statement, expected string) {
	t.Helper()
	connection, err := pgx.Connect(t.Context(), "postgres://"+credentials+"@"+n.SQLAddress()+"/defaultdb?sslmode="+sslMode+"&sslrootcert="+n.authorityPath)
	if err == nil {
		defer connection.Close(t.Context())
		_, err = connection.Exec(t.Context(), statement)
	}
	if (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), "SQLSTATE "+expected) {
		t.Errorf("%q as %s with sslmode=%s returned %v, expected %q", statement, credentials, sslMode, err, expected)
	}
}

func (n *secureNode) expectHTTPStatus(t *testing.T, credentials, path string, expected int) {
	t.Helper()
	authorities := x509.NewCertPool()
	authorities.AppendCertsFromPEM([]byte(readText(t, n.authorityPath)))
	client := http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: authorities}, DisableKeepAlives: true}}
	response, err := client.Get("https://" + strings.TrimPrefix(credentials+"@", "@") + n.HTTPAddress() + path)
	testutil.RequireNoError(t, err)
	if response.Body.Close(); response.StatusCode != expected {
		t.Errorf("GET %s as %q returned %d, expected %d", path, credentials, response.StatusCode, expected)
	}
}

func TestClientNeedsTLSAPasswordAndAGrant(t *testing.T) {
	const query = "SELECT * FROM salaries"
	node := startSecureNode(t)
	for _, credentials := range []string{"root", "root:wrong", "open", "missing:" + clerkPassword} {
		node.expectSQLState(t, credentials, "verify-full", query, "28P01")
	}
	node.expectSQLState(t, "clerk:"+clerkPassword, "disable", query, "28000")
	node.expectSQLState(t, "clerk:"+clerkPassword, "verify-full", query, "42501")
	servertest.Execute(t, node.root, "GRANT SELECT ON salaries TO clerk")
	node.expectSQLState(t, "clerk:"+clerkPassword, "verify-full", query, "")

	node.expectHTTPStatus(t, "", "/health/live", http.StatusOK)
	for _, path := range []string{"/", "/assets/main.js", "/status.json", "/metrics"} {
		for _, credentials := range []string{"", "root:wrong", "open:"} {
			node.expectHTTPStatus(t, credentials, path, http.StatusUnauthorized)
		}
		node.expectHTTPStatus(t, "clerk:"+clerkPassword, path, http.StatusOK)
	}
}

func TestNodeWithoutTheClusterCertificateCannotJoin(t *testing.T) {
	node, logPaths := startSecureNode(t), map[string]string{}
	for expected, certificates := range map[string]*certs.Node{"certificate": certstest.NewNode(t), "use TLS": nil} {
		logger, logPath := createLogger(t)
		servertest.StartOnLoopback(t, server.Config{
			DataDirectory: t.TempDir(), JoinAddresses: []string{node.Address()}, Certificates: certificates, Logger: logger,
		})
		logPaths[expected] = logPath
	}
	for expected, logPath := range logPaths {
		servertest.WaitUntil(t, 2*time.Minute, func() error {
			if log := readText(t, logPath); !strings.Contains(log, expected) {
				return fmt.Errorf("the log of the joining node lacks %q:\n%s", expected, log)
			}
			return nil
		})
	}
	servertest.WaitUntilTrue(t, node.root, 0, "SELECT count(*) = 1 FROM regionsql.nodes")
}

func TestLogContainsNoSecret(t *testing.T) {
	node := startSecureNode(t)
	for statement, expected := range map[string]string{
		"ALTER USER clerk PASSWORD 'hunter2' -- hunter2": "",
		"ALTER USER clerk PASSWORD $a$hunter2$a$":        "",
		"ALTER USER root PASSWORD E'hunter2'":            "42501",
		"ALTER USER clerk PASSWORD hunter2":              "42601",
		"ALTER USER clerk PASSWORD 'hunter2":             "42601",
		"SELECT 'hunter2'::int":                          "22P02",
	} {
		time.Sleep(150 * time.Millisecond) // The log of slow statements is rate-limited.
		node.expectSQLState(t, "clerk:"+clerkPassword, "verify-full", statement, expected)
	}
	node.expectSQLState(t, "root:"+clerkPassword, "verify-full", "", "28P01")
	node.expectHTTPStatus(t, "root:"+clerkPassword, "/", http.StatusUnauthorized)
	node.expectHTTPStatus(t, "clerk:"+clerkPassword, "/status.json", http.StatusOK)
	testutil.RequireNoError(t, node.Close())

	log := readText(t, node.logPath)
	if !strings.Contains(log, "ALTER USER clerk PASSWORD ?") {
		t.Errorf("the log lacks the statements:\n%s", log)
	}
	for _, secret := range []string{clerkPassword, servertest.RootPassword, "SCRAM-SHA-256$", "PRIVATE KEY", "Basic "} {
		if strings.Contains(log, secret) {
			t.Errorf("the log contains %q:\n%s", secret, log)
		}
	}
}
