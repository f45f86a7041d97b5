package backup

import (
	"context"
	"sync"

	"regionsql/internal/objectstore"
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

func (s hookedStore) Get(ctx context.Context, name string) ([]byte, error) {
	if err := s.runHook(name); err != nil {
		return nil, err
	}
	return s.Store.Get(ctx, name)
}
