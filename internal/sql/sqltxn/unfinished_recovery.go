package sqltxn

import "regionsql/internal/sql/schema"

// guardUnfinishedRecovery refuses the secondary indexes of regional tables from the start of a recovered global log to
// the commit that marks those which need a repair (S21). Rows that were written under a lost schema may lack entries.
func (s *Schema) guardUnfinishedRecovery() {
	getFenceTime := s.txn.node.Sequences.GetGlobalFenceTime
	if getFenceTime == nil {
		return
	}
	if err := s.Catalog.CheckRecoveryFinished(int64(getFenceTime()), "secondary indexes"); err != nil {
		s.txn.execution.AddKeyChecker(&secondaryIndexChecker{s.Catalog, err})
	}
}

// secondaryIndexChecker implements exec.KeyChecker.
type secondaryIndexChecker struct {
	catalog *schema.Catalog
	refusal error
}

func (c *secondaryIndexChecker) CheckKey(key []byte, _ bool) error {
	if c.catalog.IsRegionalSecondaryKey(key) {
		return c.refusal
	}
	return nil
}
