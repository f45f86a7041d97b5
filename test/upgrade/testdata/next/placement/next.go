package placement

import (
	"regionsql/internal/base/codec"
	"regionsql/internal/clusterversion"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/transport"
)

// methodGetNextReport replaces protocol.MethodGetPlacementReport once clusterversion.Next is active.
const methodGetNextReport transport.Method = 250

// nextPrefix precedes the request of the earlier method.
type nextPrefix struct{ text string }

func (p *nextPrefix) Code(c *codec.Codec) { codec.String(c, &p.text) }

func (c *Controller) convertReportRequest(payload []byte) (transport.Method, []byte) {
	if !c.Registry.Get().IsVersionActive(clusterversion.Next) {
		return protocol.MethodGetPlacementReport, payload
	}
	return methodGetNextReport, append(codec.Append(nil, &nextPrefix{"message"}), payload...)
}

func (c *Controller) serveNextReport(call transport.Request) {
	var prefix nextPrefix
	call.Payload, _ = codec.DecodePrefix(call.Payload, &prefix) // After an error the test misses the text.
	clusterversion.ReportUse(prefix.text)
	c.serveReport(call)
}
