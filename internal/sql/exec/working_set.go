package exec

import (
	"math/bits"
	"reflect"
	"strings"

	"regionsql/internal/sql/table"
)

// maybeCollectWorkingSet follows each execution. An iterator's buffers grow during the first ones, and rarely later.
func (c *Cursor) maybeCollectWorkingSet() {
	const firstExecution, maxIntervalExecutions = 32, 8192
	if number := c.state.execution; number >= firstExecution && (bits.OnesCount64(number) == 1 || number%maxIntervalExecutions == 0) {
		c.workingSet.CollectGraph(isPartOfExecution, c)
	}
}

var sqlPackagePath = strings.TrimSuffix(reflect.TypeFor[Cursor]().PkgPath(), "exec")

// isPartOfExecution accepts the types of plans, which are immutable, and of a Cursor's own state.
func isPartOfExecution(structType reflect.Type) bool {
	switch structType {
	case reflect.TypeFor[Context](), reflect.TypeFor[Column](), reflect.TypeFor[Access](), reflect.TypeFor[readAheadAnalysis]():
		return false // A Context belongs to a session, and an execution does not use the others.
	case reflect.TypeFor[table.Decoder](), reflect.TypeFor[table.Index]():
		return true
	}
	name := strings.TrimPrefix(structType.PkgPath(), sqlPackagePath)
	return name == "exec" || name == "dml" || name == "dml/escrow"
}
