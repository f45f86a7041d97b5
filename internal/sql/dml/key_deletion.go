package dml

import (
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/kv"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
	"regionsql/internal/sql/types"
)

// CompileKeyDeletion returns a DELETE, with its triggers and referential actions, of those rows at keys of the primary
// index that matches accepts under their locks. It skips the rows that another transaction has locked. It needs no
// USAGE on the schema of target.
func CompileKeyDeletion(
	environment plan.Environment, target *schema.Table, keys [][]byte, matches func(row []types.Value) bool,
) (*exec.Statement, error) {
	environment.CompileMutation = func(scope *plan.Scope, node *pg_query.Node) (*plan.Mutation, error) {
		mutation, err := Compile(scope, node)
		if err != nil {
			return nil, err
		}
		operation := mutation.Operation
		if triggered, hasTriggers := operation.(*triggeredMutation); hasTriggers {
			operation = triggered.Mutation
		}
		m := operation.(*modification)
		m.source.node = &keySource{m, m.layout.Primary().NewFullDecoder(), keys, matches}
		return mutation, nil
	}
	name := &pg_query.RangeVar{Schemaname: environment.Catalog.GetNamespace(target.Namespace).Name, Relname: target.Name}
	environment.AuthorizedTarget = name
	return plan.Compile(&environment, &pg_query.Node{Node: &pg_query.Node_DeleteStmt{DeleteStmt: &pg_query.DeleteStmt{Relation: name}}}, nil)
}

// keySource replaces the planned source of a modification.
type keySource struct {
	modification *modification
	decoder      *table.Decoder
	keys         [][]byte
	matches      func(row []types.Value) bool
}

func (k *keySource) Prepare(needed exec.SlotSet) exec.SlotSet { return needed }
func (k *keySource) Describe() exec.Description               { return exec.Description{Title: "Key List"} }

func (k *keySource) NewIterator(s *exec.State) exec.Iterator {
	return &keyIterator{keySource: k, state: s}
}

type keyIterator struct {
	*keySource
	state *exec.State
	rows  []kvrow.Row
	next  int
}

func (i *keyIterator) Open() error {
	i.rows, i.next = make([]kvrow.Row, len(i.keys)), 0
	return i.state.Txn.Get(i.state.Ctx, i.keys, kv.ReadOptions{Columns: kvrow.AllColumns, Lock: kv.LockSkipLocked}, i.rows)
}

func (i *keyIterator) Next() (bool, error) {
	row := i.modification.getSlots(i.state, i.modification.firstSlot)
	for i.next < len(i.keys) {
		key, stored := i.keys[i.next], i.rows[i.next]
		if i.next++; stored == nil {
			continue
		} else if err := i.decoder.Decode(key, stored, row); err != nil || i.matches(row) {
			return err == nil, err
		}
	}
	return false, nil
}
