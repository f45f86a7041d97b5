package backup

import (
	"context"
	"crypto/sha256"
	"os"
	"sync"
	"testing"

	"github.com/klauspost/compress/zstd"

	"regionsql/internal/objectstore"
	"regionsql/internal/testutil"
)

// StoreHooks maps the URL of a location to a func(name string) error, which precedes each of its reads and writes.
var StoreHooks sync.Map

type hookedStore struct {
	objectstore.Store
	url string
}

func init() {
	openStore = func(url string, credentials objectstore.Credentials) (objectstore.Store, error) {
		store, err := objectstore.Open(url, credentials)
		return hookedStore{store, url}, err
	}
}

// DecompressFile returns the payload of a file that is not encrypted.
func DecompressFile(t *testing.T, path string) []byte {
	object, err := os.ReadFile(path)
	testutil.RequireNoError(t, err)
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1))
	testutil.RequireNoError(t, err)
	defer decoder.Close()
	payload, err := decoder.DecodeAll(object[objectHeaderBytes:len(object)-sha256.Size], nil)
	testutil.RequireNoError(t, err)
	return payload
}

func (s hookedStore) runHook(name string) error {
	if hook, exists := StoreHooks.Load(s.url); exists {
		return hook.(func(string) error)(name)
	}
	return nil
}

func (s hookedStore) Put(ctx context.Context, name string, data []byte) error {
	if err := s.runHook(name); err != nil {
		return err
	}
	return s.Store.Put(ctx, name, data)
}

func (s hookedStore) PutIfEqual(ctx context.Context, name string, expected, data []byte) error {
	if err := s.runHook(name); err != nil {
		return err
	}
	return s.Store.PutIfEqual(ctx, name, expected, data)
}

func (s hookedStore) Get(ctx context.Context, name string) ([]byte, error) {
	if err := s.runHook(name); err != nil {
		return nil, err
	}
	return s.Store.Get(ctx, name)
}

func (s hookedStore) CheckExists(ctx context.Context, name string) error {
	if err := s.runHook(name); err != nil {
		return err
	}
	return s.Store.CheckExists(ctx, name)
}
