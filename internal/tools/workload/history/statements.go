package history

import (
	"errors"
	"fmt"
	"math/bits"
	"strconv"
	"strings"

	"regionsql/internal/tools/workload/client"
)

// errRolledBack makes runExplicit abandon its transaction.
var errRolledBack = errors.New("rolled back by the client")

// openTransaction sends the statements of one transaction and records them.
type openTransaction struct {
	*Transaction
	workload *Workload
	conn     *client.Conn // nil if connecting failed
	// mayCommit is set once a statement that can commit is about to be sent.
	mayCommit bool
}

func (w *Workload) beginTransaction(kind Kind, region string) *openTransaction {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return &openTransaction{workload: w, mayCommit: kind == Implicit, Transaction: &Transaction{Kind: kind, Region: region, Start: w.readClockLocked()}}
}

// finish adds the transaction to the history, with the outcome that err implies.
func (t *openTransaction) finish(err error) {
	class := client.ClassifyError(err)
	switch {
	case class == client.Success:
		t.Outcome = Committed
	case class == client.Unknown && t.mayCommit:
		t.Outcome = Unknown
	default:
		t.Outcome = Failed
	}
	if err != nil {
		t.Error, t.IsErrorUnexpected = err.Error(), class == client.Unexpected && !errors.Is(err, errRolledBack)
	}
	if t.conn != nil {
		t.Node = t.conn.Node.ID
	}
	w := t.workload
	w.mutex.Lock()
	defer w.mutex.Unlock()
	t.ID, t.End = len(w.history.Transactions), w.readClockLocked()
	w.history.Transactions = append(w.history.Transactions, t.Transaction)
	w.recordLastWritesLocked(t.Transaction)
}

// runExplicit runs body between begin and COMMIT. After an error the session rolls back.
func (t *openTransaction) runExplicit(begin string, body func() error) error {
	if _, err := t.conn.Query(begin); err != nil {
		return err
	}
	if err := body(); err != nil {
		return err
	}
	t.mayCommit = true
	_, err := t.conn.Query("COMMIT")
	return err
}

func (t *openTransaction) appendElement(key Key, element int) error {
	t.Operations = append(t.Operations, Operation{Action: Write, Key: key, Element: element})
	result, err := t.conn.Query(fmt.Sprintf(`INSERT INTO %s AS list VALUES ($1, $2, $3, 1, $4) ON CONFLICT (region, id)
		DO UPDATE SET elements = list.elements || excluded.elements, element_count = list.element_count + 1`, key.Table),
		key.Region, key.ID, key.ID/bucketSize, " "+strconv.Itoa(element))
	if err == nil && result.AffectedCount != 1 {
		return fmt.Errorf("the upsert of %v affected %d rows", key, result.AffectedCount)
	}
	return err
}

// reserve takes one unit. With returnsRow it also reads the counter, which needs an exclusive lock.
func (t *openTransaction) reserve(key Key, bit int, returnsRow bool) error {
	t.Operations = append(t.Operations, Operation{Action: Write, Key: key, Element: bit})
	sql := `UPDATE history_counters SET available = available - 1, reservations = reservations + $3
		WHERE region = $1 AND id = $2 AND available >= 1`
	if returnsRow {
		sql += " RETURNING region, id, available, reservations"
	}
	result, err := t.conn.Query(sql, key.Region, key.ID, 1<<bit)
	switch {
	case err != nil:
	case result.AffectedCount == 0:
		t.Operations[len(t.Operations)-1].Action = SoldOut
	case result.AffectedCount != 1:
		return fmt.Errorf("the update of %v affected %d rows", key, result.AffectedCount)
	case returnsRow:
		rows, err := parseRows(Counters, result)
		if err != nil {
			return err
		}
		t.Operations = append(t.Operations, Operation{Action: Read, Key: key, Elements: rows[key]})
	}
	return err
}

func (t *openTransaction) readRow(key Key, lockingClause string) error {
	return t.readRows(key.Table, []Key{key}, "region = $1 AND id = $2"+lockingClause, key.Region, key.ID)
}

// readRows selects the rows of table that match predicate. keys lists every
// written row that can match; one that is not returned is recorded as empty,
// which is how the dependency graph covers phantoms.
func (t *openTransaction) readRows(table Table, keys []Key, predicate string, arguments ...any) error {
	hint, columns := "", "element_count, elements"
	if t.Kind == BoundedStale {
		hint = fmt.Sprintf("/*+ max_staleness(%v) */ ", t.MaxStaleness)
	}
	if table == Counters {
		columns = "available, reservations"
	}
	result, err := t.conn.Query(fmt.Sprintf("%sSELECT region, id, %s FROM %s WHERE %s", hint, columns, table, predicate), arguments...)
	if err != nil {
		return err
	}
	if t.Kind == BoundedStale {
		timestamp, err := t.conn.ReadTimestamp()
		if err != nil {
			return err
		}
		t.ReadTimestamp = timestamp.Sub(t.workload.history.Origin)
	}
	mayPrecedeCounters := t.Kind == BoundedStale && t.ReadTimestamp < t.workload.history.MaxClockOffset
	rows, err := parseRows(table, result)
	if err != nil {
		return err
	}
	for _, key := range keys {
		elements, isReturned := rows[key]
		if table == Counters && !isReturned && !mayPrecedeCounters {
			return fmt.Errorf("%v is missing from %v", key, result)
		}
		t.Operations = append(t.Operations, Operation{Action: Read, Key: key, Elements: elements})
		delete(rows, key)
	}
	for key, elements := range rows {
		if len(elements) > 0 {
			return fmt.Errorf("%v = %v does not match %q, or was never written", key, elements, predicate)
		}
	}
	return nil
}

// parseRows returns the elements of each row, after checking that its two value columns agree.
func parseRows(table Table, result *client.Result) (map[Key][]int, error) {
	rows := map[Key][]int{}
	for row := range result.RowCount {
		key, count := Key{table, string(result.Bytes(row, 0)), result.Int(row, 1)}, result.Int(row, 2)
		var elements []int
		if table == Counters {
			count = counterStock - count
			for set := uint(result.Int(row, 3)); set != 0; set &= set - 1 {
				elements = append(elements, bits.TrailingZeros(set))
			}
		} else {
			for field := range strings.FieldsSeq(string(result.Bytes(row, 3))) {
				element, err := strconv.Atoi(field)
				if err != nil {
					return nil, fmt.Errorf("parsing the elements of %v: %w", key, err)
				}
				elements = append(elements, element)
			}
		}
		if _, isDuplicate := rows[key]; isDuplicate || len(elements) != count {
			return nil, fmt.Errorf("%v is returned twice, or has elements %v but a count of %d", key, elements, count)
		}
		rows[key] = elements
	}
	return rows, nil
}
