package regional

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/replica"
)

func TestCheckpointKeepsExactlyTheNeededOutcomes(t *testing.T) {
	const outcomeCount, groupCount = 3*outcomePageSize + 10, 4
	random := rand.New(rand.NewPCG(1, 2))
	var log outcomeLog
	var outcomes []outcome
	for index := range outcomeCount {
		added := outcome{
			outcomeHeader{participantCount: 1, commitTimestamp: hlc.Timestamp(1 + index + random.IntN(100))},
			[]clusterid.GroupID{clusterid.GroupID(random.IntN(groupCount - 1))},
		}
		if index%outcomePageSize == outcomePageSize-1 {
			added.participants[0] = groupCount - 1 // Only the last outcome of a page has this group.
		}
		log.appendOutcome(added)
		outcomes = append(outcomes, added)
	}
	for range 500 {
		resolved := replica.Watermarks{}
		for group := range clusterid.GroupID(groupCount) {
			if random.IntN(10) > 0 {
				resolved[group] = hlc.Timestamp(random.IntN(2 * outcomeCount))
			}
		}
		var expected []outcome
		for _, candidate := range outcomes {
			if resolved[candidate.participants[0]] < candidate.commitTimestamp {
				expected = append(expected, candidate)
			}
		}
		body := checkpointBody{outcomePages: log.pages}
		if body.DropResolved(resolved); !reflect.DeepEqual(body.outcomes, expected) {
			t.Fatalf("at the watermarks %v the checkpoint has %d outcomes, expected %d", resolved, len(body.outcomes), len(expected))
		}
	}
}
