package transport

import (
	"bytes"
	"testing"

	"regionsql/internal/clusterversion"
)

// All cluster versions share these encodings.
func TestFrameAndHandshakeKeepTheirBytes(t *testing.T) {
	const expectedHeader = "\x01\x00\x00\x00" + "\x02\x03" + "\x04\x00\x00\x00\x00\x00\x00\x00" + "\x05\x00\x00\x00\x00\x00\x00\x00"
	sample := header{payloadBytes: 1, kind: kindRequest, method: 3, callID: 4, timestamp: 5}
	if data := appendHeader(nil, sample); string(data) != expectedHeader || parseHeader(data) != sample {
		t.Errorf("the header is %q and decodes as %+v, expected %q and %+v", data, parseHeader(data), expectedHeader, sample)
	}
	const expectedReply = "RSQL\x05\x00\x04\x00" + "\x01a\x06\x07"
	var reply bytes.Buffer
	err := writeHandshake(&reply, &helloReply{Refusal: "a", Versions: clusterversion.Range{Oldest: 6, Latest: 7}})
	if err != nil || reply.String() != expectedReply {
		t.Errorf("the handshake is %q with error %v, expected %q", reply.String(), err, expectedReply)
	}
}
