package subscription

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/invariant"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv/host"
	"regionsql/internal/sql/schema"
)

func TestPanicOfAWatcherFailsItsWorker(t *testing.T) {
	invariant.AllowPanics(t)
	synctest.Test(t, func(t *testing.T) {
		catalog := schema.NewInitialCatalog()
		// The service has no store, so the watcher's first read panics.
		w := &worker{catalog: catalog, subscription: &schema.Subscription{
			Object: schema.Object{Owner: schema.RootRoleOID}, Database: catalog.FindDatabase("defaultdb").OID,
		}}
		w.service = &Service{Config: Config{
			Host: &host.Host{Config: host.Config{Logger: slog.New(slog.DiscardHandler)}},
			OpenSession: func(ctx context.Context, _ map[string]string) (Session, error) {
				<-ctx.Done()
				return nil, context.Cause(ctx)
			},
		}}
		if err := w.run(t.Context()); pgerror.GetCode(err) != pgerrcode.InternalError {
			t.Errorf("the worker returned %v, expected XX000", err)
		}
	})
}
