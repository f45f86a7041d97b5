package lock

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

var rewritesScripts = flag.Bool("rewrite", false, "replace the expected output in testdata/")

// TestScripts runs testdata/*.txt. A line is a comment, a command, or, if indented, the expected output of
// the command before it. Transactions are numbers, and a lower one is older.
//
//	TXN hold|lock|precede|write|read KEYS [OPTION...]   a request; KEYS lists keys and START-END spans, with commas
//	TXN end                                             commits its holds, and releases its locks
//	TXN global                                          it turns out to be a cross-region transaction
//	TXN stall                                           it announces that it waits for a cross-region one
//	traffic COUNT hold|lock KEY                         that many local transactions, one after another
//	tick DURATION
//
// "lock" is exclusive, "precede" too but beside global holds, and "write" also excludes readers. A request
// "read-other" is for a column that nobody changes. The options are global, interactive, victim, reports-stall,
// has-lock, retry-of=TXN, restocks, which adds a unit, and needs-all, a guard that any other hold puts in doubt.
func TestScripts(t *testing.T) {
	paths, _ := filepath.Glob("testdata/*.txt")
	if len(paths) == 0 {
		t.Fatal("testdata/ has no script")
	}
	for _, path := range paths {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".txt"), func(t *testing.T) {
			expected, err := os.ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			s := &script{T: t, now: hlc.Timestamp(time.Hour), deltas: map[string][]hlc.Timestamp{}}
			s.table.CountDeltas = s.countDeltas
			actual := s.run(string(expected))
			if *rewritesScripts {
				err = os.WriteFile(path, []byte(actual), 0o644)
			} else if actual != string(expected) {
				err = fmt.Errorf("%s differs from the output:\n%s", path, actual)
			}
			if err != nil {
				t.Error(err)
			}
		})
	}
}

type script struct {
	*testing.T
	table  Table
	now    hlc.Timestamp
	output strings.Builder
	// deltas holds the commit timestamps of each row's holds.
	deltas map[string][]hlc.Timestamp
}

func (s *script) commit(owner *Owner) {
	for _, held := range owner.holds {
		if held.escrow != nil {
			s.deltas[string(held.row.key)] = append(s.deltas[string(held.row.key)], s.now)
		}
	}
	s.table.Release(owner, protocol.NotReady)
}

func (s *script) countDeltas(key []byte, _ kvrow.ColumnSet, after hlc.Timestamp) int {
	earlierCount, _ := slices.BinarySearch(s.deltas[string(key)], after+1)
	return len(s.deltas[string(key)]) - earlierCount
}

func (s *script) run(text string) string {
	for line := range strings.Lines(text) {
		if strings.HasPrefix(line, " ") {
			continue
		}
		s.output.WriteString(line)
		if words := strings.Fields(line); len(words) > 0 && words[0] != "#" {
			s.runCommand(words)
			s.resumeWaiters(line)
		}
	}
	return s.output.String()
}

func (s *script) resumeWaiters(line string) {
	for tryCount := 0; s.table.HasResumable(); {
		for _, victim := range s.table.TakeVictims() {
			// A script ends the victim of a deadlock itself.
			owner := s.table.FindOwner(victim)
			if owner != nil && owner.hasStalled {
				fmt.Fprintf(&s.output, "  %d loses its locks\n", int64(victim.Start))
				s.table.Release(owner, protocol.NotReady)
			}
		}
		for continuation := range s.table.TakeResumable(s.now) {
			tryCount++
			if tryCount > 100 {
				s.Fatalf("%q resumes waiters without end", line)
			}
			continuation.(*scriptRequest).resume()
		}
	}
}

func (s *script) parseNumber(text string) int {
	number, err := strconv.Atoi(text)
	if err != nil {
		s.Fatal(err)
	}
	return number
}

func (s *script) runCommand(words []string) {
	switch words[0] {
	case "tick":
		duration, err := time.ParseDuration(words[1])
		if err != nil {
			s.Fatal(err)
		}
		s.now = s.now.Add(duration)
		s.table.ReviewWaiters(s.now)
		return
	case "traffic":
		s.runTraffic(s.parseNumber(words[1]), &scriptRequest{script: s, verb: words[2], keys: words[3]})
		return
	}
	txn := protocol.TxnID{Start: hlc.Timestamp(s.parseNumber(words[0]))}
	switch words[1] {
	case "end":
		s.commit(s.table.FindOwner(txn))
	case "global":
		s.table.ReleasePassingHolds(s.table.FindOwner(txn))
		s.table.SetGlobalTxn(s.table.FindOwner(txn), true)
	case "stall":
		s.table.SetGlobalTxn(s.table.FindOwner(txn), true)
		s.table.FindOwner(txn).MarkStalled()
	default:
		r := &scriptRequest{script: s, txn: txn, verb: words[1], keys: words[2], options: words[3:]}
		s.table.GetOrCreateOwner(txn, s.now).LockOptions.RequestNumber++
		r.waiter.ReportsStall = slices.Contains(r.options, "reports-stall")
		r.resume()
		if r.waiter.queue != nil {
			r.report("waits")
		}
	}
}

func (s *script) runTraffic(count int, r *scriptRequest) {
	for range count {
		owner := s.table.GetOrCreateOwner(protocol.TxnID{Start: s.now}, s.now)
		if r.acquire(owner) != nil {
			s.Fatalf("the traffic on %s has to wait", r.keys)
		}
		s.commit(owner)
	}
}

type scriptRequest struct {
	*script
	txn        protocol.TxnID
	verb, keys string
	options    []string
	waiter     Waiter
}

func (r *scriptRequest) report(event string) {
	fmt.Fprintf(&r.output, "  %d %s\n", int64(r.txn.Start), event)
}

func (r *scriptRequest) Cancel(status protocol.Status) {
	r.report(map[protocol.Status]string{
		protocol.Deadlock: "is a deadlock victim", protocol.OverBudget: "is refused", protocol.Stalled: "is stalled",
		protocol.NotReady: "is cancelled",
	}[status])
}

func (r *scriptRequest) resume() {
	owner := r.table.GetOrCreateOwner(r.txn, r.now)
	owner.LockOptions.IsInteractive = slices.Contains(r.options, "interactive")
	owner.LockOptions.WasVictim = slices.Contains(r.options, "victim")
	owner.LockOptions.HasExactLock = slices.Contains(r.options, "has-lock")
	for _, option := range r.options {
		if first, isRetry := strings.CutPrefix(option, "retry-of="); isRetry {
			owner.LockOptions.FirstStart = hlc.Timestamp(r.parseNumber(first))
		}
	}
	r.table.SetGlobalTxn(owner, slices.Contains(r.options, "global"))
	conflict := r.acquire(owner)
	if conflict == nil {
		r.report("is granted")
		return
	}
	r.table.Wait(&r.waiter, owner, conflict, r)
}

func (r *scriptRequest) acquire(owner *Owner) *Conflict {
	for keys := range strings.SplitSeq(r.keys, ",") {
		conflict := r.acquireSpan(owner, keys)
		if conflict != nil {
			return conflict
		}
	}
	return nil
}

func (r *scriptRequest) acquireSpan(owner *Owner, keys string) *Conflict {
	const column kvrow.ColumnID = 1
	span := kvkey.Span{Start: []byte(keys)}
	if start, end, isSpan := strings.Cut(keys, "-"); isSpan {
		span = kvkey.Span{Start: []byte(start), End: []byte(end)}
	}
	switch r.verb {
	case "hold":
		delta := kvrow.NewRow(nil).AppendInt(column, -1)
		if slices.Contains(r.options, "restocks") {
			delta = kvrow.NewRow(nil).AppendInt(column, 1)
		}
		write := &protocol.Write{
			Key: span.Start, Kind: protocol.Add, Changed: column.Set(), Value: delta,
			Hold: &protocol.Hold{Total: delta},
		}
		if slices.Contains(r.options, "needs-all") {
			write.Hold.Guards = []kv.Condition{{Terms: []kv.Term{{Column: column, Coefficient: 1}}, Minimum: 100}}
		}
		_, conflict := r.table.AcquireEscrow(owner, write, kvrow.NewRow(nil).AppendInt(column, 100))
		return conflict
	case "precede":
		return r.table.AcquirePreceding(owner, span.Start, func() bool { return true })
	case "lock":
		return r.table.Acquire(owner, span, Mode{IsExclusive: true})
	case "write":
		return r.table.Acquire(owner, span, Mode{IsExclusive: true, Changed: column.Set()})
	case "read":
		return r.table.Acquire(owner, span, Mode{Shared: column.Set()})
	case "read-other":
		return r.table.Acquire(owner, span, Mode{Shared: (column + 1).Set()})
	}
	r.Fatalf("unknown request %q", r.verb)
	return nil
}
