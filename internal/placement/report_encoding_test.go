package placement

import (
	"testing"

	"regionsql/internal/testutil"
)

func TestReportKeepsEveryField(t *testing.T) {
	testutil.CheckRoundTrip(t, nil, func(report *NodeReport) (*NodeReport, error) { return decodeReport(encodeReport(report)) })
}
