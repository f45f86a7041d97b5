// Package admissiontest provides overloaded gateways to tests in virtual time.
package admissiontest

import (
	"testing"
	"time"

	"regionsql/internal/admission"
	"regionsql/internal/clusterid"
)

// StartGateway returns a gateway that runs until the test ends. Its own processors are idle, and each probe of a node
// finds queueDelay.
func StartGateway(t testing.TB, queueDelay time.Duration) *admission.Gateway {
	return StartVaryingGateway(t, func() time.Duration { return queueDelay })
}

// StartVaryingGateway is StartGateway with a queue delay that each probe gets from getQueueDelay.
func StartVaryingGateway(t testing.TB, getQueueDelay func() time.Duration) *admission.Gateway {
	gateway := admission.NewGateway()
	go gateway.Run(t.Context(), admission.GatewayConfig{
		HasManySessions:   func() bool { return true },
		MeasureQueueDelay: func() time.Duration { return 0 },
		ProbeNode:         func(_ clusterid.NodeID, report func(time.Duration)) { report(getQueueDelay()) },
	})
	time.Sleep(time.Second)
	return gateway
}

// StartOverloadedGateway returns a gateway at which destinations have standing queues and full windows. No call there
// ever ends, so they refuse every transaction.
func StartOverloadedGateway(t testing.TB, destinations ...admission.DestinationID) *admission.Gateway {
	gateway := StartGateway(t, time.Second)
	FillWindows(gateway, destinations...)
	return gateway
}

// FillWindows overloads destinations at a gateway whose probes find a queue.
func FillWindows(gateway *admission.Gateway, destinations ...admission.DestinationID) {
	for _, id := range destinations {
		for range 10_000 {
			gateway.GetDestination(id).BeginCall(1)
		}
	}
	time.Sleep(time.Second)
}
