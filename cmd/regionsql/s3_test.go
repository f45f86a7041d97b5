//go:build external

package main

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"regionsql/internal/objectstore"
	"regionsql/internal/objectstore/objectstoretest"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

const (
	testAccessKeyID = "test-access-key"
	testSecretKey   = "test-secret-key"
)

// startMinIO serves the bucket "backups" on loopback, and points the environment at it.
func startMinIO(t *testing.T) {
	directory := t.TempDir()
	testutil.RequireNoError(t, os.MkdirAll(filepath.Join(directory, "data", "backups"), 0o700))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	address := listener.Addr().String()
	testutil.RequireNoError(t, listener.Close())
	server := exec.CommandContext(t.Context(), "minio", "server", "--quiet", "--address", address, filepath.Join(directory, "data"))
	server.Env = []string{
		"HOME=" + directory, "MINIO_ROOT_USER=" + testAccessKeyID, "MINIO_ROOT_PASSWORD=" + testSecretKey, "MINIO_UPDATE=off", "MINIO_BROWSER=off",
	}
	testutil.RequireNoError(t, server.Start())
	t.Cleanup(func() { server.Wait() })
	servertest.WaitUntil(t, 2*time.Minute, func() error {
		response, err := http.Get("http://" + address + "/minio/health/cluster")
		if err == nil && (response.Body.Close() != nil || response.StatusCode != http.StatusOK) {
			err = fmt.Errorf("MinIO answered %s", response.Status)
		}
		return err
	})
	t.Setenv("AWS_ENDPOINT_URL", "http://"+address)
	t.Setenv("AWS_ACCESS_KEY_ID", testAccessKeyID)
	t.Setenv("AWS_SECRET_ACCESS_KEY", testSecretKey)
	t.Setenv("AWS_SESSION_TOKEN", "")
	t.Setenv("AWS_REGION", "")
}

func TestCommandsUseAnS3Server(t *testing.T) {
	startMinIO(t)
	checkLocationCommands(t, "s3://backups/shop")
	store, err := objectstore.Open(addDefaultParameters("s3://backups/conditional"),
		objectstore.Credentials{AccessKeyID: testAccessKeyID, SecretAccessKey: testSecretKey})
	testutil.RequireNoError(t, err)
	objectstoretest.CheckConditionalWrites(t, store)

	url, _ := startSingleNode(t)
	expectCommandError(t, "backup s3://absent/shop --url "+url, "NoSuchBucket")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "wrong-secret-key")
	_, err = executeCommand(t.Context(), "backup", "s3://backups/other", "--url", url)
	if err == nil || !strings.Contains(err.Error(), "SignatureDoesNotMatch") || strings.Contains(err.Error(), "-key") {
		t.Errorf("a backup with a wrong secret returned %v, expected SignatureDoesNotMatch and no credential", err)
	}
}
