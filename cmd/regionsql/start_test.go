package main

import (
	"context"
	"errors"
	"io"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"regionsql/internal/certs"
	"regionsql/internal/server"
)

func executeCommand(ctx context.Context, arguments ...string) (string, error) {
	var output strings.Builder
	root := newRootCommand()
	root.SetArgs(arguments)
	root.SetOut(&output)
	root.SetErr(io.Discard)
	err := root.ExecuteContext(ctx)
	return output.String(), err
}

// expectCommandErrors runs each command line in an empty directory, and expects an error that contains its value.
func expectCommandErrors(t *testing.T, expectedErrors map[string]string) {
	t.Helper()
	t.Chdir(t.TempDir())
	for line, expected := range expectedErrors {
		if _, err := executeCommand(t.Context(), strings.Fields(line)...); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("regionsql %s returned %v, expected %q", line, err, expected)
		}
	}
}

func TestNodeCommandsRejectBadArguments(t *testing.T) {
	expectCommandErrors(t, map[string]string{
		"start --single-node":                               "--certs-dir",
		"start --insecure --certs-dir certs":                "none of the others",
		"start --insecure --single-node --join 127.0.0.1:1": "none of the others",
		"start --insecure --zone=":                          "must not be empty",
		"start --insecure --cache-size much":                "512MiB",
		"start --insecure --cache-size 1KB":                 "at least 8.0 MiB",
		"start --insecure --max-clock-offset 0":             "--max-clock-offset",
		"start --insecure --disk-check majority":            "region recover",
		"start --insecure --region global":                  "invalid region",
		"start --insecure --advertise 0.0.0.0:7400":         "must name a host",
		"init --insecure --voters 4":                        "3 or 5",
		"node drain first":                                  "invalid node id",
	})
}

func TestSecureClusterIsInitializedAndInspected(t *testing.T) {
	directory := t.TempDir()
	authorityKey := filepath.Join(directory, "ca.key")
	if err := errors.Join(certs.CreateAuthority(directory, authorityKey, 24*time.Hour),
		certs.CreateNode(directory, authorityKey, []string{"127.0.0.1"}, time.Hour)); err != nil {
		t.Fatal(err)
	}
	certificates, err := certs.LoadNode(directory)
	if err != nil {
		t.Fatal(err)
	}
	const anyPort = "127.0.0.1:0"
	node, err := server.Start(server.Config{
		DataDirectory: t.TempDir(), ListenAddress: anyPort, SQLAddress: anyPort, HTTPAddress: anyPort, Certificates: certificates,
	})
	if err != nil {
		t.Fatal(err)
	}
	defer node.Close()

	t.Setenv(rootPasswordVariable, "secret")
	if _, err := executeCommand(t.Context(), "init", "--insecure", "--timeout=200ms", "--join", node.Address()); err == nil {
		t.Fatal("init succeeded without a certificate")
	}
	if _, err := executeCommand(t.Context(), "init", "--certs-dir", directory, "--join", node.Address()); err != nil {
		t.Fatal(err)
	}
	location := "@" + node.SQLAddress() + "/defaultdb?sslmode=verify-full&sslrootcert=" + filepath.Join(directory, "ca.crt")
	if _, err := executeCommand(t.Context(), "node", "status", "--url", "postgres://root:wrong"+location); err == nil {
		t.Fatal("node status succeeded with a wrong password")
	}
	output, err := executeCommand(t.Context(), "node", "status", "--url", "postgres://root:secret"+location)
	if err != nil || !strings.Contains(output, node.Address()+"  active") || !strings.Contains(output, "No problems.") {
		t.Fatalf("node status printed %q and returned %v", output, err)
	}
}
