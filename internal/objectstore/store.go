// Package objectstore reads and writes whole named objects in a directory or in S3-compatible storage.
//
// Its errors name the object and never contain a credential. Those that a retry may cure have an SQLSTATE of class 08.
package objectstore

import (
	"bytes"
	"context"
	"net/url"
	"path"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
)

// MaxObjectBytes bounds the memory of Store.Get.
const MaxObjectBytes = 1 << 30

// Store is safe for concurrent use. A name is a relative path with forward slashes.
type Store interface {
	// Put replaces the object atomically and durably.
	Put(ctx context.Context, name string, data []byte) error
	// PutIfEqual is Put if the object has the contents expected, or does not exist and expected is nil. Otherwise it fails
	// like Get or with 40001, which a concurrent call can cause too. No error proves that data was not stored.
	PutIfEqual(ctx context.Context, name string, expected, data []byte) error
	// Get fails with 58P01 if the object does not exist.
	Get(ctx context.Context, name string) ([]byte, error)
	// CheckExists returns the error of Get, without reading the object.
	CheckExists(ctx context.Context, name string) error
	// List returns the sorted names of the objects below directory, which ends with a slash.
	List(ctx context.Context, directory string) ([]string, error)
	// Delete succeeds if the object does not exist.
	Delete(ctx context.Context, name string) error
	// FormatURL returns the URL of an object for messages.
	FormatURL(name string) string
}

// Credentials sign the requests to S3. They are looked up nowhere else.
type Credentials struct{ AccessKeyID, SecretAccessKey, SessionToken string }

// IsURL distinguishes an argument of Open from the name of a file.
func IsURL(text string) bool { return strings.Contains(text, "://") }

// IsNotFound reports whether Store.Get has returned err for an absent object.
func IsNotFound(err error) bool { return pgerror.GetCode(err) == pgerrcode.UndefinedFile }

// Open accepts file:///DIRECTORY and s3://BUCKET/PREFIX?endpoint=URL&region=NAME. It performs no I/O.
func Open(location string, credentials Credentials) (Store, error) {
	parsed, err := url.Parse(location)
	switch {
	case err != nil:
		return nil, newLocationError("it is not a URL")
	case !utf8.ValidString(parsed.Host + parsed.Path):
		return nil, newLocationError("it is not valid UTF-8")
	case parsed.User != nil:
		return nil, newLocationError("it must not contain credentials")
	case parsed.Fragment != "" || slices.Contains(strings.Split(parsed.Path, "/"), ".."):
		return nil, newLocationError(`it must not contain "#" or ".."`)
	case parsed.Scheme == "file" && parsed.Host == "" && parsed.RawQuery == "" && path.IsAbs(parsed.Path):
		return directory(path.Clean(parsed.Path)), nil
	case parsed.Scheme == "s3" && parsed.Host != "" && !strings.Contains(parsed.Host, ":"):
		return openBucket(parsed, credentials)
	}
	return nil, newLocationError("expected file:///DIRECTORY or s3://BUCKET/PREFIX")
}

// newLocationError does not quote the location, in which a user may have put a secret.
func newLocationError(reason string) error {
	return pgerror.New(pgerrcode.InvalidParameterValue, "invalid location: %s", reason)
}

func newNotFoundError(store Store, name string) error {
	return pgerror.New(pgerrcode.UndefinedFile, "%s is missing", store.FormatURL(name))
}

func newSizeError(store Store, name string) error {
	return pgerror.New(pgerrcode.ProgramLimitExceeded, "%s exceeds %d bytes", store.FormatURL(name), MaxObjectBytes)
}

func newConflictError(store Store, name string) error {
	return pgerror.New(pgerrcode.SerializationFailure, "%s was changed by another writer", store.FormatURL(name))
}

// checkEqual evaluates the condition of PutIfEqual on the results of a Get.
func checkEqual(store Store, name string, expected, actual []byte, err error) error {
	switch {
	case expected == nil && IsNotFound(err):
		return nil
	case err == nil && (expected == nil || !bytes.Equal(actual, expected)):
		return newConflictError(store, name)
	}
	return err
}
