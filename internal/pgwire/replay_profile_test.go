package pgwire_test

import (
	"slices"
	"testing"

	"regionsql/internal/kv"
	"regionsql/internal/kv/kvtest"
	"regionsql/internal/server/servertest"
)

// profileStore records the profile of each statement of a client.
type profileStore struct {
	*kvtest.Store
	profiles []*kv.StatementProfile
}

type profileTxn struct {
	kv.Txn
	store *profileStore
}

func (s *profileStore) NewSession() kv.Session { return s }

func (s *profileStore) Begin(options kv.TxnOptions) kv.Txn {
	return profileTxn{s.Store.Begin(options), s}
}

func (t profileTxn) BeginStatement(options kv.StatementOptions) {
	if options.Profile != nil {
		t.store.profiles = append(t.store.profiles, options.Profile)
	}
	t.Txn.BeginStatement(options)
}

// The profile has a statement's learned locks, and that of the first statement identifies a retry.
func TestReplayedStatementKeepsItsProfile(t *testing.T) {
	store := &profileStore{Store: kvtest.NewStore()}
	connection := startNode(t, store).Connect(t)
	createCounters(t, connection)
	store.profiles = nil
	failCommits(store.Store, 1, "40001")
	servertest.Execute(t, connection, "SELECT v FROM t; UPDATE t SET v = 7")
	if profiles := slices.Compact(store.profiles); len(profiles) != 4 || !slices.Equal(profiles[:2], profiles[2:]) {
		t.Errorf("the statements had the profiles %v, expected the same two in each attempt", profiles)
	}
}
