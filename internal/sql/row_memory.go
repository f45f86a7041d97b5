package sql

import (
	"sync"

	"regionsql/internal/base/arena"
	"regionsql/internal/sql/types"
)

var rowMemoryPool = sync.Pool{New: func() any { return new(arena.Arena[byte]) }}

// runQueryLocally is runPlanLocally for a plan that does not write. It recycles the memory of the rows that
// are read, unless a value could outlive the statement: in a suspended portal, a setting or an error.
func (s *Session) runQueryLocally(st *step, p *prepared, values []types.Value) (completion, error) {
	if st.maxRows > 0 || p.plan.HasSideEffects || p.plan.Command != "SELECT" {
		return s.runPlanLocally(st, p, values)
	}
	memory := rowMemoryPool.Get().(*arena.Arena[byte])
	s.execution.RowMemory = memory
	defer func() { s.execution.RowMemory = nil }()
	outcome, err := s.runPlanLocally(st, p, values)
	if err == nil {
		memory.Reset()
		rowMemoryPool.Put(memory)
	}
	return outcome, err
}
