package objectstore

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"regionsql/internal/base/pgerror"
)

var testCredentials = Credentials{AccessKeyID: "hunter2-id", SecretAccessKey: "hunter2-secret"}

func TestInvalidLocationsAreRefusedWithoutBeingQuoted(t *testing.T) {
	for _, location := range []string{
		"file://hunter2", "file:hunter2", "file:///a/../hunter2", "file:///a?hunter2", "gs://hunter2", "s3:///hunter2", "s3://b/hunter2",
		"s3://id:hunter2@b/p?region=r", "s3://id:hunter2/x@b/p?region=r", "s3://b/p?region=r&AWS_SECRET_ACCESS_KEY=hunter2", "s3://b/%hunter2",
		"s3://b/p?endpoint=http://id:hunter2@127.0.0.1", "s3://b/p?endpoint=hunter2", "s3://b/p?region=r#hunter2", "file:///hunter2%ff",
	} {
		if _, err := Open(location, testCredentials); pgerror.GetCode(err) != "22023" || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("Open(%q) returned %v, expected 22023 without the location", location, err)
		}
	}
	t.Setenv("AWS_ACCESS_KEY_ID", "id")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	if _, err := Open("s3://b/p?endpoint=http://127.0.0.1:1", Credentials{}); err == nil {
		t.Error("Open accepted a bucket without credentials")
	}
}

func TestBucketClassifiesErrorsAndFollowsNoRedirect(t *testing.T) {
	var redirectedCount atomic.Int64
	other := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { redirectedCount.Add(1) }))
	defer other.Close()
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		code, status := "InvalidAccessKeyId", http.StatusForbidden
		switch request.URL.Path {
		case "/b/p/absent":
			code, status = "NoSuchKey", http.StatusNotFound
		case "/b/p/moved":
			code, status = "TemporaryRedirect", http.StatusTemporaryRedirect
			response.Header().Set("Location", other.URL)
		case "/b/p/busy":
			code, status = "Busy", http.StatusInsufficientStorage
		case "/b/p/short":
			response.Header().Set("Content-Length", "1000")
			status = http.StatusOK
		}
		response.WriteHeader(status)
		response.Write([]byte("<Error><Code>" + code + "</Code><Message>hunter2-id</Message></Error>"))
	}))
	defer server.Close()
	store, err := Open("s3://b/p/?endpoint="+server.URL, testCredentials)
	if err != nil {
		t.Fatal(err)
	}
	for name, expectedCode := range map[string]string{"absent": "58P01", "denied": "58030", "moved": "58030", "busy": "08006", "short": "08006"} {
		_, err := store.Get(t.Context(), name)
		if pgerror.GetCode(err) != expectedCode || !strings.Contains(err.Error(), "s3://b/p/"+name) || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("Get(%q) returned %v, expected %s with the name and no credential", name, err, expectedCode)
		}
	}
	if redirectedCount.Load() > 0 {
		t.Error("the client followed a redirect")
	}
}

func TestBucketRepeatsATransferThatEndsWithinTheBody(t *testing.T) {
	var requestCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		response.Header().Set("Content-Length", "5")
		if response.Write([]byte("wh")); requestCount.Add(1) == maxTransferAttempts {
			response.Write([]byte("ole"))
		}
	}))
	defer server.Close()
	store, err := Open("s3://b/p?endpoint="+server.URL, testCredentials)
	if err != nil {
		t.Fatal(err)
	}
	if data, err := store.Get(t.Context(), "object"); string(data) != "whole" || err != nil {
		t.Errorf("Get returned %q and %v, expected \"whole\"", data, err)
	}
}

func TestBucketSendsTheDigestThatObjectLockRequires(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if digest := request.Header.Get("Content-MD5"); digest != "kAFQmDzST7DWlj99KOF/cg==" {
			t.Errorf("Content-MD5 is %q, expected that of \"abc\"", digest)
		}
	}))
	defer server.Close()
	store, err := Open("s3://b/p?endpoint="+server.URL, testCredentials)
	if err == nil {
		err = store.Put(t.Context(), "object", []byte("abc"))
	}
	if err != nil {
		t.Error(err)
	}
}
