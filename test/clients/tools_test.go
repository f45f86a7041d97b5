//go:build external

package clients

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

func (d database) withEnvironment(variables ...string) database {
	d.environment = slices.Concat(d.environment, variables)
	return d
}

// The runner connects to the database postgres, and creates, migrates and drops one of its own.
func TestDjangoTestRunner(t *testing.T) {
	compareServers(t, "runner", func(d database) string {
		project := d.withEnvironment("PYTHONPATH="+getTestdataPath(t, "django_project"), "PYTHONDONTWRITEBYTECODE=1")
		return project.runProgram(systemPython, "-m", "django", "test", "--settings=settings", "account_tests") +
			d.runPsql("--command", "SELECT count(*) FROM pg_database WHERE datname = 'test_runner'")
	})
}

func TestDrizzleKitPush(t *testing.T) {
	compareServers(t, "drizzle", func(d database) (output string) {
		for _, push := range []struct{ version, expected string }{
			{"1", "Changes applied"}, {"1", "No changes detected"}, {"2", "Changes applied"}, {"2", "No changes detected"},
		} {
			progress := d.withEnvironment("SCHEMA_VERSION="+push.version).runProgram(
				getTestdataPath(t, "node/node_modules/.bin/drizzle-kit"), "push", "--dialect=postgresql",
				"--schema="+getTestdataPath(t, "node/drizzle_schema.mjs"), "--url="+d.address.String())
			if !strings.Contains(progress, push.expected) {
				t.Fatalf("the push of version %s printed %q, expected %q", push.version, progress, push.expected)
			}
			output += d.runPsql("--command", `\d users`, "--command", `\d orders`)
		}
		// A stored expression names the schema of a type, as docs/clients.md says.
		return strings.ReplaceAll(output, "::public.status", "::status")
	})
}

func TestSequelize(t *testing.T) {
	compareServers(t, "sequelize", func(d database) string {
		return d.runProgram("node", getTestdataPath(t, "node/sequelize_job.mjs"))
	})
}

// Debian's package installs PgBouncer at this path.
const pgbouncerPath = "/usr/sbin/pgbouncer"

const pgbouncerConfig = `[databases]
* = host=%s port=%s

[pgbouncer]
listen_addr = 127.0.0.1
listen_port = %s
unix_socket_dir =
pool_mode = transaction
auth_type = scram-sha-256
auth_file = users.txt
auth_user = root
`

// startPgBouncer returns the port of a pooler in front of d, which knows only the password of root.
func startPgBouncer(t *testing.T, d database) (port string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	address := listener.Addr().String()
	_, port, _ = net.SplitHostPort(address)
	testutil.RequireNoError(t, listener.Close())

	command := exec.CommandContext(t.Context(), pgbouncerPath, "--quiet", "pgbouncer.ini")
	command.Dir = t.TempDir()
	if os.Geteuid() == 0 {
		command.Args = append(command.Args, "--user=nobody") // PgBouncer refuses to run as root.
	}
	password, _ := d.address.User.Password()
	for name, content := range map[string]string{
		"pgbouncer.ini": fmt.Sprintf(pgbouncerConfig, d.address.Hostname(), d.address.Port(), port),
		"users.txt":     fmt.Sprintf("%q %q\n", "root", password),
	} {
		testutil.RequireNoError(t, os.WriteFile(filepath.Join(command.Dir, name), []byte(content), 0o644))
	}
	testutil.RequireNoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The end of the test has killed it.
	servertest.WaitUntil(t, time.Minute, func() error {
		connection, err := net.Dial("tcp", address)
		if err != nil {
			return err
		}
		return connection.Close()
	})
	return port
}

// PgBouncer reads the verifier of any other role from pg_shadow.
func TestPgBouncerAuthUser(t *testing.T) {
	compareServers(t, "pooled", func(d database) string {
		d.runPsql("--command", "CREATE ROLE pooled LOGIN PASSWORD 'right'")
		pooled := d.withEnvironment("PGHOST=127.0.0.1", "PGPORT="+startPgBouncer(t, d), "PGUSER=pooled")
		wrongLogin := exec.CommandContext(t.Context(), "psql", "--no-psqlrc", "--command", "SELECT 1")
		wrongLogin.Env = pooled.withEnvironment("PGPASSWORD=wrong").environment
		diagnostics, err := wrongLogin.CombinedOutput()
		if err == nil || !strings.Contains(string(diagnostics), "authentication failed") {
			t.Errorf("a wrong password printed %q, expected a failed authentication", diagnostics)
		}
		return pooled.withEnvironment("PGPASSWORD=right").runPsql("--command", "SELECT current_user, current_database()")
	})
}
