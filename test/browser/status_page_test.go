//go:build external

// Package browser tests the status page in Chromium. Run `npm ci` in this directory first.
package browser

import (
	"bufio"
	"fmt"
	"os/exec"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/server"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

// markup is the name of a table and the key of its row.
const markup = `<img src="x" alt='&amp;'>`

func TestScriptsPassTypeChecksAndUnitTests(t *testing.T) {
	for _, arguments := range [][]string{{"node_modules/typescript/bin/tsc"}, {"--test", "rates.test.js"}} {
		if output, err := exec.CommandContext(t.Context(), "node", arguments...).CombinedOutput(); err != nil {
			t.Errorf("node %v: %v\n%s", arguments, err, output)
		}
	}
}

func startCluster(t *testing.T) (nodes []*server.Server) {
	config := server.InitConfig{Regions: []string{"us-east", "us-west", "eu-west"}, RootPassword: servertest.RootPassword}
	for _, region := range config.Regions {
		node := servertest.StartOnLoopback(t, server.Config{DataDirectory: t.TempDir(), Region: region})
		nodes, config.Addresses = append(nodes, node), append(config.Addresses, node.Address())
	}
	if _, err := server.Initialize(t.Context(), config); err != nil {
		t.Fatal(err)
	}
	return nodes
}

// startReadingOneRow makes a row hot until the test ends.
func startReadingOneRow(t *testing.T, node *server.Server) {
	connection, table := servertest.ConnectOnLoopback(t, node), pgx.Identifier{markup}.Sanitize()
	servertest.Execute(t, connection, "SET unavailable_timeout = '1min'; CREATE TABLE "+table+" (name text PRIMARY KEY)")
	var reader sync.WaitGroup
	t.Cleanup(reader.Wait)
	reader.Go(func() {
		for ; t.Context().Err() == nil; time.Sleep(2 * time.Millisecond) {
			_, _ = connection.Exec(t.Context(), "SELECT FROM "+table+" WHERE name = $1", markup) // It fails once nodes stop.
		}
	})
}

// runScript runs a script on the status page of node, and performs the action that each line of its output names.
func runScript(t *testing.T, name string, node *server.Server, actions map[string]func()) {
	chromium, err := exec.LookPath("chromium")
	testutil.RequireNoError(t, err)
	url := fmt.Sprintf("http://root:%s@%s", servertest.RootPassword, node.HTTPAddress())
	script := exec.CommandContext(t.Context(), "node", name, url, chromium, markup)
	script.Stderr = t.Output()
	output, err := script.StdoutPipe()
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, script.Start())
	for lines := bufio.NewScanner(output); lines.Scan(); {
		actions[lines.Text()]()
	}
	testutil.RequireNoError(t, script.Wait())
}

func TestStatusPageInChromium(t *testing.T) {
	nodes := startCluster(t)
	startReadingOneRow(t, nodes[0])
	servertest.ConnectOnLoopback(t, nodes[1])
	runScript(t, "status_page.js", nodes[1], map[string]func(){
		"2": func() { testutil.RequireNoError(t, nodes[1].Close()) },
		"3": func() { testutil.RequireNoError(t, nodes[2].Close()) },
	})
}
