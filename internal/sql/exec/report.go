package exec

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/types"
)

// A report is a query whose aggregate reads one long scan, through filters, projections and lookups. It starts like any
// query. Once the scan has proved long, it ends early, and the groups that hold its unread spans each aggregate their
// part at the same snapshot. The gateway merges their results, and itself reads whatever a group leaves unread.

const (
	// A scan is long after pagesBeforeDistribution pages, which take about one round trip to the farthest region, or
	// after roundTripsBeforeDistribution of those.
	pagesBeforeDistribution      = 128
	roundTripsBeforeDistribution = 2
	// partDuration is how long a group works on one request. It bounds the work after a cancellation.
	partDuration = time.Second
	// maxPartialBytes bounds the groups of a part. With more of them, an aggregate saves little traffic.
	maxPartialBytes = 2 << 20
)

// ReportDistributor is a RemoteReadObserver that can run parts of its query on other nodes.
type ReportDistributor interface {
	// DivideSpans returns the parts of spans in each group.
	DivideSpans(spans []kvkey.Span) [][]kvkey.Span
	// RunParts calls Statement.RunReportPart for each of parts in parallel. A part that fails has a nil result.
	RunParts(planHash uint64, parts [][]kvkey.Span) ([]*PartialResult, error)
}

// PartialResult is the aggregate of a part, except for its unread spans.
type PartialResult struct {
	// Values has, for each group, its slots, and then the state and the row count of each call.
	Values      []types.Value
	UnreadSpans []kvkey.Span
	// IsFull is set if the groups reached their size limit.
	IsFull bool
}

// reportRun is the state of the report of one execution.
type reportRun struct {
	aggregate *Aggregate
	scan      *Scan
	// assignedSpans, unless nil, replace those of the scan.
	assignedSpans, unreadSpans []kvkey.Span
	// shouldStop, unless nil, is asked before each page after the first.
	shouldStop func(unreadSpans []kvkey.Span) bool
}

// findReport returns the report of st, or nil. Its aggregate runs at most once in an execution.
func (st *Statement) findReport() *reportRun {
	report := &reportRun{}
	for node := st.Root; ; node = node.Describe().Inputs[0] {
		switch n := node.(type) {
		case *Project, *Filter, *LookupJoin:
		case *Sort, *Limit, *Distinct:
			if report.aggregate != nil {
				return nil
			}
		case *Aggregate:
			if report.aggregate != nil || n.IsSorted || n.EmptySets != nil || slices.ContainsFunc(n.Calls, (*AggregateCall).needsAllRows) {
				return nil
			}
			report.aggregate = n
		case *Scan:
			if report.scan = n; report.aggregate == nil || n.Access.IsPoint || n.Access.HomeRule != nil {
				return nil
			}
			return report
		default:
			return nil
		}
	}
}

func (c *AggregateCall) needsAllRows() bool {
	_, isPartial := c.Function.NewAccumulator().(builtin.PartialAccumulator)
	return !isPartial || c.IsDistinct || len(c.SortValues) > 0
}

// getPartSlots returns the slots of a group that its gateway needs.
func (r *reportRun) getPartSlots() SlotSet { return r.aggregate.saved.Union(r.aggregate.GroupSlots) }

// hashPlan differs between two nodes whose statistics have led to different plans.
func (r *reportRun) hashPlan() uint64 {
	hash := xxhash.New()
	fmt.Fprint(hash, r.getPartSlots(), r.aggregate.GroupSlots, r.scan.FirstSlot)
	for node := Node(r.aggregate); ; node = node.Describe().Inputs[0] {
		description := node.Describe()
		if fmt.Fprint(hash, description.Title, description.Details, CollectSlots(description.Expressions...)); node == r.scan {
			return hash.Sum64()
		}
	}
}

// getReport returns the report whose scan is read, or nil.
func (s *State) getReport(read *TableRead) *reportRun {
	if s.report == nil || read != &s.report.scan.TableRead {
		return nil
	}
	return s.report
}

// assignSpans makes spans the only group of the reader.
func (r *indexReader) assignSpans(spans []kvkey.Span) {
	r.scans, r.pages, r.groupBounds = make([]kv.Scan, len(spans)), resizeSlice(r.pages, len(spans)), append(r.groupBounds, len(spans))
	clear(r.pages)
	for i, span := range spans {
		r.scans[i].Span = span
	}
}

// stopScan asks the report whether the reader should request no further page.
func (r *reportRun) stopScan(reader *indexReader) (isStopped bool) {
	if r == nil || r.shouldStop == nil {
		return false
	}
	var unreadSpans []kvkey.Span
	for _, scan := range reader.scans {
		if !scan.Done {
			unreadSpans = append(unreadSpans, scan.Span)
		}
	}
	if !r.shouldStop(unreadSpans) {
		return false
	}
	for _, span := range unreadSpans {
		r.unreadSpans = append(r.unreadSpans, kvkey.Span{Start: slices.Clone(span.Start), End: slices.Clone(span.End)})
	}
	for i := range reader.scans {
		reader.scans[i].Done = true
	}
	return true
}

// isFull leaves room for the results of all parts in the memory budget.
func (it *aggregateIterator) isFull() bool {
	return it.overflow != nil || int64(it.countHeldBytes()) > min(maxPartialBytes, it.s.GetMemoryLimit()/8)
}

// addInputRows aggregates the whole input, with the help of other nodes if that is a long report.
func (it *aggregateIterator) addInputRows() error {
	s := it.s
	distributor, isDistributable := s.RemoteReads.(ReportDistributor)
	// The wait for region-durable reads covers only those of this transaction.
	if !isDistributable || s.IsRegionDurable || s.report != nil || s != s.root {
		return forEachRow(it.input, it.addRow)
	}
	template := s.Statement.getReportTemplate()
	if template == nil || template.aggregate != it.Aggregate {
		return forEachRow(it.input, it.addRow)
	}
	report, pageCount := *template, 0
	s.report = &report
	defer func() { s.report = nil }()
	report.shouldStop = func(unreadSpans []kvkey.Span) bool {
		pageCount++
		isLong := pageCount >= pagesBeforeDistribution || s.Txn.Stats().CrossRegionRoundTrips >= roundTripsBeforeDistribution
		return isLong && !it.isFull() && len(distributor.DivideSpans(unreadSpans)) > 1
	}
	if err := forEachRow(it.input, it.addRow); err != nil || report.unreadSpans == nil {
		return err
	}
	localSpans, err := it.mergeParts(distributor, &report)
	if err != nil || localSpans == nil {
		return err
	}
	report.assignedSpans, report.shouldStop = localSpans, nil
	return forEachRow(it.input, it.addRow)
}

func isSQLError(err error) bool {
	_, hasCode := errors.AsType[*pgerror.Error](err)
	return hasCode
}

// mergeParts returns the spans that the gateway must read itself.
func (it *aggregateIterator) mergeParts(distributor ReportDistributor, report *reportRun) (localSpans []kvkey.Span, _ error) {
	valueHash, err := report.hashSharedValues(it.s, skipMask)
	if isSQLError(err) {
		return report.unreadSpans, nil // No row may need that value.
	} else if err != nil {
		return nil, err
	}
	// The parts cannot move the snapshot or wait for it on behalf of this transaction.
	if err := it.s.Txn.RequireSnapshot(it.s.Ctx, kv.SettledSnapshot); err != nil {
		return nil, err
	}
	mayMerge := func() bool { return it.overflow == nil && !it.s.HasUsedHalfOfBudget() }
	spans := report.unreadSpans
	for len(spans) > 0 && mayMerge() {
		parts := distributor.DivideSpans(spans)
		results, err := distributor.RunParts(report.hashPlan()+valueHash, parts)
		spans = nil
		needsAllValues := false
		for i := 0; i < len(results) && err == nil; i++ {
			switch result := results[i]; {
			case result == nil && valueHash&skipMask != 0:
				spans, needsAllValues = append(spans, parts[i]...), true
			case result == nil || !mayMerge():
				localSpans = append(localSpans, parts[i]...)
			case result.IsFull:
				localSpans, err = append(localSpans, result.UnreadSpans...), it.mergeGroups(report.getPartSlots(), result.Values)
			default:
				spans, err = append(spans, result.UnreadSpans...), it.mergeGroups(report.getPartSlots(), result.Values)
			}
		}
		if err == nil && needsAllValues {
			if valueHash, err = report.hashSharedValues(it.s, 0); isSQLError(err) {
				break
			}
		}
		if err != nil {
			return nil, err
		}
	}
	return append(localSpans, spans...), nil
}

func (it *aggregateIterator) mergeGroups(slots SlotSet, values []types.Value) (err error) {
	for len(values) > 0 && err == nil {
		for _, slot := range slots {
			it.s.Slots[slot], values = values[0], values[1:]
		}
		group, isNew := 0, false
		if len(it.GroupSlots) > 0 {
			if group, isNew, err = it.keys.add(it.s, it.s.encodeSlots(it.GroupSlots)); isNew && err == nil {
				err = it.addGroup()
			}
		}
		for i := 0; i < len(it.calls) && err == nil; i++ {
			accumulator := it.calls[i].accumulators[group].(builtin.PartialAccumulator)
			err, values = accumulator.AddState(&it.s.Context.Context, values[0], values[1].Int()), values[2:]
		}
	}
	return err
}

func (st *Statement) getReportTemplate() *reportRun {
	st.reportOnce.Do(func() { st.reportTemplate = st.findReport() })
	return st.reportTemplate
}

// RunReportPart aggregates the first rows of spans. The result is nil unless st and its shared values are those of planHash.
func (st *Statement) RunReportPart(c *Context, parameters []types.Value, planHash uint64, spans []kvkey.Span) (_ *PartialResult, err error) {
	defer pgerror.RecoverRaised(&err)
	template := st.getReportTemplate()
	if template == nil {
		return nil, nil
	}
	s, report, aggregate := NewState(c, st.Layout), *template, *template.aggregate
	defer c.TemporaryFiles.closeFiles(func(_ TemporaryFile, owner *State) bool { return owner == s })
	c.Statement, s.Parameters, s.report, aggregate.saved = st, parameters, &report, report.getPartSlots()
	expectedHash := planHash - template.hashPlan()
	if valueHash, err := template.hashSharedValues(s, expectedHash); err != nil || valueHash != expectedHash {
		return nil, err
	}
	it, deadline := aggregate.NewIterator(s).(*aggregateIterator), time.Now().Add(partDuration)
	report.assignedSpans, report.shouldStop = spans, func([]kvkey.Span) bool { return it.isFull() || time.Now().After(deadline) }
	if err := it.Open(); err != nil || it.overflow != nil {
		return nil, err
	}
	if valueHash, err := template.hashSharedValues(s, expectedHash); err != nil || valueHash&skipMask != expectedHash&skipMask {
		return nil, err // A row has needed a value that the gateway has omitted.
	}
	result := &PartialResult{UnreadSpans: report.unreadSpans, IsFull: it.isFull()}
	for group := range it.groups.rowCount {
		result.Values = append(result.Values, it.groups.getRow(group)...)
		for _, call := range it.calls {
			state, rowCount := call.accumulators[group].(builtin.PartialAccumulator).GetState()
			result.Values = append(result.Values, state, types.NewInt(rowCount))
		}
	}
	return result, nil
}
