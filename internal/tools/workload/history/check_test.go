package history

import (
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"
)

var (
	x       = Key{RegionalLists, "east", 1}
	y       = Key{RegionalLists, "west", 2}
	counter = Key{Counters, "east", 3}
)

func newWrite(key Key, element int) Operation {
	return Operation{Action: Write, Key: key, Element: element}
}

func newRead(key Key, elements ...int) Operation {
	return Operation{Action: Read, Key: key, Elements: elements}
}

func convertMS(milliseconds int) time.Duration { return time.Duration(milliseconds) * time.Millisecond }

// builder assembles the history of one region's clients. Its times are milliseconds.
type builder struct{ History }

func newBuilder() *builder {
	b := &builder{History{Regions: []string{"east"}, MaxClockOffset: convertMS(50), Duration: convertMS(10_000)}}
	b.addCommit(-2, -1, newWrite(Key{ID: 99}, 1))
	return b
}

func (b *builder) addCommit(start, end int, operations ...Operation) *Transaction {
	t := &Transaction{ID: len(b.Transactions), Kind: Explicit, Region: "east", Start: convertMS(start), End: convertMS(end),
		Outcome: Committed, Operations: operations}
	b.Transactions = append(b.Transactions, t)
	return t
}

func (b *builder) addFinalRead(operations ...Operation) {
	b.addCommit(20_000, 20_001, operations...).Kind = Final
}

// addStaleRead adds a read from 2000 to 2001 with a bound of 1000.
func (b *builder) addStaleRead(timestamp int, operation Operation) *Transaction {
	t := b.addCommit(2000, 2001, operation)
	t.Kind, t.MaxStaleness, t.ReadTimestamp = BoundedStale, time.Second, convertMS(timestamp)
	return t
}

func (b *builder) addReservations(start, count int) {
	var bits []int
	for bit := range count {
		b.addCommit(start, start+1, newWrite(counter, bit))
		bits = append(bits, bit)
	}
	b.addFinalRead(newRead(counter, bits...))
}

func (b *builder) newInterval(region string, from, to int) []Interval {
	return []Interval{{region, b.Origin.Add(convertMS(from)), b.Origin.Add(convertMS(to))}}
}

var checkCases = []struct {
	name     string
	expected []string
	build    func(*builder)
}{
	{"serial history", nil, func(b *builder) {
		b.addCommit(0, 1, newRead(x), newWrite(x, 1), newRead(x, 1))
		b.addCommit(2, 3, newRead(x, 1), newWrite(x, 2), newWrite(y, 3))
		b.addCommit(4, 5, newWrite(x, 4), newRead(x, 1, 2, 4)).Outcome = Failed
		b.addFinalRead(newRead(x, 1, 2), newRead(y, 3))
	}},
	{"unknown outcomes commit late or never", nil, func(b *builder) {
		b.addCommit(0, 1, newWrite(x, 1)).Outcome = Unknown
		b.addCommit(0, 1, newWrite(y, 2)).Outcome = Unknown
		b.addCommit(2, 3, newRead(x), newWrite(x, 3))
		b.addFinalRead(newRead(x, 3, 1), newRead(y))
	}},
	{"read-only transaction sees only the later of two concurrent writes", nil, func(b *builder) {
		b.addCommit(0, 9, newRead(x), newRead(y, 2))
		b.addCommit(1, 2, newWrite(x, 1))
		b.addCommit(3, 4, newWrite(y, 2))
		b.addFinalRead(newRead(x, 1), newRead(y, 2))
	}},
	{"writer sees only the later of two concurrent writes", []string{notStrict}, func(b *builder) {
		b.addCommit(0, 9, newRead(x), newWrite(y, 3))
		b.addCommit(1, 2, newWrite(x, 1))
		b.addCommit(3, 4, newWrite(y, 2))
		b.addFinalRead(newRead(x, 1), newRead(y, 2, 3))
	}},
	{"write skew on absent rows", []string{notSerializable}, func(b *builder) {
		b.addCommit(0, 2, newRead(x), newWrite(y, 1))
		b.addCommit(1, 3, newRead(y), newWrite(x, 2))
		b.addFinalRead(newRead(x, 2), newRead(y, 1))
	}},
	{"lost update", []string{notSerializable}, func(b *builder) {
		b.addCommit(0, 2, newRead(x), newWrite(x, 1))
		b.addCommit(1, 3, newRead(x), newWrite(x, 2))
		b.addFinalRead(newRead(x, 1, 2))
	}},
	{"write cycle", []string{notSerializable}, func(b *builder) {
		b.addCommit(0, 2, newWrite(x, 1), newWrite(y, 2))
		b.addCommit(1, 3, newWrite(x, 3), newWrite(y, 4)).Outcome = Unknown
		b.addFinalRead(newRead(x, 1, 3), newRead(y, 4, 2))
	}},
	{"intermediate read", []string{notSerializable}, func(b *builder) {
		b.addCommit(0, 3, newWrite(x, 1), newWrite(x, 2))
		b.addCommit(1, 2, newRead(x, 1))
		b.addFinalRead(newRead(x, 1, 2))
	}},
	{"snapshot splits a reservation from its order", []string{notSerializable}, func(b *builder) {
		b.addCommit(0, 3, newWrite(counter, 0), newWrite(y, 1))
		b.addCommit(1, 2, newRead(counter), newRead(y, 1))
		b.addFinalRead(newRead(counter, 0), newRead(y, 1))
	}},
	{"lost write", []string{lostWrite, staleRead}, func(b *builder) {
		b.addCommit(0, 1, newWrite(x, 1))
		b.addFinalRead(newRead(x))
	}},
	{"stale read", []string{staleRead}, func(b *builder) {
		b.addCommit(0, 1, newWrite(x, 1))
		b.addCommit(2, 3, newRead(x))
		b.addFinalRead(newRead(x, 1))
	}},
	{"read goes back before the commit is acknowledged", []string{nonMonotonicRead}, func(b *builder) {
		b.addCommit(0, 9, newWrite(x, 1))
		b.addCommit(1, 2, newRead(x, 1))
		b.addCommit(3, 4, newRead(x))
	}},
	{"failed commit is read", []string{failedWriteVisible}, func(b *builder) {
		b.addCommit(0, 1, newWrite(x, 1)).Outcome = Failed
		b.addFinalRead(newRead(x, 1))
	}},
	{"retry applies a write twice", []string{duplicateWrite}, func(b *builder) {
		b.addCommit(0, 1, newWrite(x, 1))
		b.addFinalRead(newRead(x, 1, 1))
	}},
	{"half of a transaction in doubt", []string{partialCommit}, func(b *builder) {
		b.addCommit(0, 1, newWrite(x, 1), newWrite(y, 2)).Outcome = Unknown
		b.addFinalRead(newRead(x), newRead(y, 2))
	}},
	{"value that nobody wrote", []string{unwrittenValue}, func(b *builder) { b.addFinalRead(newRead(x, 7)) }},
	{"replicas diverge", []string{divergentVersions}, func(b *builder) {
		b.addCommit(0, 2, newWrite(x, 1))
		b.addCommit(1, 3, newWrite(x, 2))
		b.addFinalRead(newRead(x, 1, 2))
		b.addFinalRead(newRead(x, 2, 1))
	}},
	{"own write is invisible", []string{ownWriteMissed}, func(b *builder) {
		b.addCommit(0, 1, newWrite(x, 1), newRead(x))
		b.addFinalRead(newRead(x, 1))
	}},
	{"stale read within its bound", nil, func(b *builder) {
		b.addCommit(1400, 1500, newWrite(x, 1))
		b.addStaleRead(1520, newRead(x))
	}},
	{"stale timestamp beyond the bound", []string{stalenessBound}, func(b *builder) { b.addStaleRead(999, newRead(x)) }},
	{"stale data beyond the bound", []string{stalenessBound}, func(b *builder) {
		b.addCommit(900, 990, newWrite(x, 1))
		b.addStaleRead(1010, newRead(x))
	}},
	{"slow clock reported for a bound below the clock offset", nil, func(b *builder) {
		b.addStaleRead(1970, newRead(x)).MaxStaleness = convertMS(10)
	}},
	{"slow clock reported for a read that is not fresh", []string{stalenessBound}, func(b *builder) {
		b.addCommit(1994, 1995, newWrite(x, 1))
		b.addStaleRead(1970, newRead(x)).MaxStaleness = convertMS(10)
	}},
	{"timestamp newer than the data", []string{wrongTimestamp}, func(b *builder) {
		b.addCommit(1400, 1500, newWrite(x, 1))
		b.addStaleRead(1560, newRead(x))
	}},
	{"timestamp older than the data", []string{wrongTimestamp}, func(b *builder) {
		b.addCommit(1400, 1500, newWrite(x, 1))
		b.addStaleRead(1340, newRead(x, 1))
	}},
	{"timestamp in the future", []string{wrongTimestamp}, func(b *builder) { b.addStaleRead(2060, newRead(x)) }},
	{"true sold-out", nil, func(b *builder) {
		b.addReservations(0, counterStock)
		b.addCommit(2, 3, Operation{Action: SoldOut, Key: counter})
	}},
	{"oversell", []string{oversell}, func(b *builder) { b.addReservations(0, counterStock+1) }},
	{"sold out because of a hold that was rolled back", []string{falseSoldOut}, func(b *builder) {
		b.addReservations(0, counterStock-1)
		b.addCommit(0, 9, newWrite(counter, 20)).Outcome = Failed
		b.addCommit(2, 3, Operation{Action: SoldOut, Key: counter})
	}},
	{"sold out before the stock was taken", []string{falseSoldOut}, func(b *builder) {
		b.addCommit(2, 3, Operation{Action: SoldOut, Key: counter})
		b.addReservations(4, counterStock)
	}},
	{"write inside a cut within 3 s", nil, func(b *builder) {
		b.Isolations = b.newInterval("east", 1000, 9000)
		b.addCommit(3900, 3901, newWrite(x, 1))
	}},
	{"write inside a cut after 3 s", []string{commitWhileIsolated}, func(b *builder) {
		b.Isolations = b.newInterval("east", 1000, 9000)
		b.addCommit(4100, 4101, newWrite(x, 1))
	}},
	{"write across a cut", []string{commitWhileIsolated}, func(b *builder) {
		b.Isolations = b.newInterval("west", 1000, 9000)
		b.addCommit(1100, 1101, newWrite(y, 1))
	}},
	{"short outage", nil, func(b *builder) {
		b.Available = b.newInterval("east", 0, 5000)
		b.addCommit(2400, 2500, newWrite(x, 1)).Kind = Probe
	}},
	{"long outage", []string{regionUnavailable}, func(b *builder) {
		b.Available = b.newInterval("east", 0, 5000)
		b.addCommit(1400, 1500, newWrite(x, 1)).Kind = Probe
	}},
	{"internal error", []string{unexpectedError}, func(b *builder) { b.addCommit(0, 1).IsErrorUnexpected = true }},
	{"region without a final read", []string{incompleteHistory}, func(b *builder) { b.Regions = append(b.Regions, "west") }},
	{"no acknowledged write", []string{incompleteHistory}, func(b *builder) { b.Transactions = nil }},
}

func TestCheckReportsExactlyThePlantedAnomalies(t *testing.T) {
	for _, test := range checkCases {
		t.Run(test.name, func(t *testing.T) {
			b := newBuilder()
			test.build(b)
			b.addFinalRead()
			result := Check(&b.History)
			var kinds []string
			for _, violation := range result.Violations {
				kinds = append(kinds, violation.Kind)
			}
			if !slices.Equal(kinds, test.expected) {
				t.Errorf("violations %q, expected %q\n%v", kinds, test.expected, result.Err())
			}
		})
	}
}

func TestSaveAndLoad(t *testing.T) {
	b := newBuilder()
	b.addStaleRead(1500, newRead(x, 1, 2))
	path := filepath.Join(t.TempDir(), "history.json")
	if err := b.Save(path); err != nil {
		t.Fatal(err)
	}
	if loaded, err := Load(path); err != nil || !reflect.DeepEqual(loaded, &b.History) {
		t.Errorf("loaded %+v, error %v; expected %+v", loaded, err, b.History)
	}
}
