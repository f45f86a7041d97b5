package executor

import (
	"errors"

	"regionsql/internal/kv"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/dml"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/sqltxn"
)

// fireDeferredTriggers runs, as a statement of its own, the postponed triggers that modes does not defer.
func (x *Executor) fireDeferredTriggers(modes exec.ConstraintModes) error {
	if len(x.Context.DeferredTriggers) == 0 {
		return nil
	}
	noticeCount := x.noticeCount
	return x.Txn.RunRestartableStatement(sqltxn.StatementStart{MayWrite: true}, func() error {
		err := dml.FireDeferredTriggers(func() *plan.Environment { return x.NewEnvironment("") }, &x.Context, modes)
		if errors.Is(err, kv.ErrRestartStatement) && x.noticeCount != noticeCount && x.Context.Depth == 0 {
			return sqltxn.ConvertRestart(err) // Only a replay retracts the notices.
		}
		return err
	})
}

// RunWithTruncateTriggers calls truncate, which empties the tables, between their BEFORE and their AFTER triggers. All
// run as one nested statement.
func (x *Executor) RunWithTruncateTriggers(tables []*schema.Table, truncate func() error) error {
	fireTriggers := func(isBefore bool) (err error) {
		for i := 0; i < len(tables) && err == nil; i++ {
			err = x.fireTruncateTriggers(tables[i], isBefore)
		}
		return err
	}
	return x.runInNewFrame(builtin.Volatile, &exec.Statement{}, func() error {
		if err := fireTriggers(true); err != nil {
			return err
		}
		// The frame of the change must see the writes of the triggers.
		if err := x.runInNewFrame(builtin.Volatile, &exec.Statement{}, truncate); err != nil {
			return err
		}
		return fireTriggers(false)
	})
}

func (x *Executor) fireTruncateTriggers(relation *schema.Table, isBefore bool) error {
	environment := x.NewEnvironment("")
	if restore := x.ConfineWrite(relation); restore != nil {
		defer restore()
	}
	return dml.FireTruncateTriggers(environment, &x.Context, relation, isBefore)
}
