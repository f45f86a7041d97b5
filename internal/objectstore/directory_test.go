package objectstore_test

import (
	"testing"

	"regionsql/internal/objectstore"
	"regionsql/internal/objectstore/objectstoretest"
	"regionsql/internal/testutil"
)

func TestDirectoryWritesConditionally(t *testing.T) {
	store, err := objectstore.Open("file://"+t.TempDir()+"/absent", objectstore.Credentials{})
	testutil.RequireNoError(t, err)
	objectstoretest.CheckConditionalWrites(t, store)
}
