package recovery

import (
	"maps"
	"testing"

	"regionsql/internal/testutil"
)

func TestMessagesKeepEveryField(t *testing.T) {
	keepTruePrefixes := func(r *request) {
		maps.DeleteFunc(r.Transfer.OmittedPrefixes, func(_ string, isOmitted bool) bool { return !isOmitted })
	}
	testutil.CheckRoundTrip(t, keepTruePrefixes, func(r *request) (*request, error) {
		data, err := encodeRequest(r)
		testutil.RequireNoError(t, err)
		return decodeRequest(data)
	})
	testutil.CheckRoundTrip(t, nil, func(r *reply) (*reply, error) { return decodeReply(encodeReply(r)) })
}

func FuzzDecodeMessages(f *testing.F) {
	f.Add(encodeReply(new(reply)))
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, data []byte) {
		if decoded, err := decodeReply(data); err == nil {
			_, err = decodeReply(encodeReply(decoded))
			testutil.RequireNoError(t, err)
		}
		if decoded, err := decodeRequest(data); err == nil {
			_, err = encodeRequest(decoded)
			testutil.RequireNoError(t, err)
		}
	})
}
