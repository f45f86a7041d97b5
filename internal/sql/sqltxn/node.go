package sqltxn

import (
	"context"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"regionsql/internal/kv"
	"regionsql/internal/sql/notify"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
)

// Node holds what the transactions of one node share. It is safe for concurrent use.
type Node struct {
	Store kv.Store
	// InitialRegions is the result of Store.InitialRegions.
	InitialRegions []string
	Catalogs       schema.Cache
	Sequences      *table.Sequences
	Notifications  *notify.Hub
	// RequestIndexUpgrade is called before a statement waits for the upgrade of an earlier release's index.
	RequestIndexUpgrade         func()
	Commits, Rollbacks, Retries prometheus.Counter

	// sideSessions pools the kv.Session values of transactions that are not a client's.
	sideSessions sync.Pool
}

// RunSideTransaction runs body in a transaction of its own, until that commits.
func (n *Node) RunSideTransaction(ctx context.Context, options kv.TxnOptions, body func(kv.Txn) error) error {
	session, ok := n.sideSessions.Get().(kv.Session)
	if !ok {
		session = n.Store.NewSession()
	}
	defer n.sideSessions.Put(session)
	return kv.RunTransaction(ctx, session, options, body)
}

// ReadCatalog returns the committed schema.
func (n *Node) ReadCatalog(ctx context.Context, options kv.StatementOptions) (catalog *schema.Catalog, err error) {
	err = n.RunSideTransaction(ctx, kv.TxnOptions{ReadOnly: true}, func(txn kv.Txn) error {
		txn.BeginStatement(options)
		catalog, err = n.Catalogs.GetCatalog(ctx, txn)
		return err
	})
	return catalog, err
}
