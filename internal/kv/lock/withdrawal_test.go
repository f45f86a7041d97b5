package lock

import (
	"testing"

	"regionsql/internal/kv/protocol"
)

func TestWithdrawalReleasesEveryKindOfLockThatItsRequestCreated(t *testing.T) {
	for _, test := range []struct {
		verb, keys       string
		hasLoggedAttempt bool
		expectedCount    int
	}{
		{"lock", "m", false, 2},
		{"hold", "m", false, 2},
		{"hold", "m", true, 3},
		{"read", "m-p", false, 2},
	} {
		s := &script{T: t}
		s.run("1 hold a\n1 read b-c\n")
		byteCount := s.table.CountBytes()
		s.runCommand([]string{"1", test.verb, test.keys})
		owner := s.table.FindOwner(protocol.TxnID{Start: 1})
		last := owner.LockOptions.RequestNumber
		s.table.WithdrawRequests(owner, protocol.RequestRange{First: last, Last: last}, test.hasLoggedAttempt)
		if count := len(s.table.Describe()); count != test.expectedCount || (s.table.CountBytes() == byteCount) == test.hasLoggedAttempt {
			t.Errorf("%+v: %d locks of %d bytes remain, of %d bytes before the request", test, count, s.table.CountBytes(), byteCount)
		}
	}
}
