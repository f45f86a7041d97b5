package server

import (
	"fmt"
	"os"
	"testing"
	"time"

	"regionsql/internal/testutil"
)

func TestUptimeIsThatOfTheMachine(t *testing.T) {
	for offsets, expected := range map[string]time.Duration{
		"": 0,
		"monotonic      172800         0\nboottime           -7       500\n": -7*time.Second + 500,
	} {
		if actual := parseBootTimeOffset(offsets); actual != expected {
			t.Errorf("got the offset %v from %q, expected %v", actual, offsets, expected)
		}
	}
	// /proc/uptime includes suspensions and the offset of the time namespace, and is truncated to 10 ms.
	earliest := ReadUptime() - 11*time.Millisecond
	text, err := os.ReadFile("/proc/uptime")
	testutil.RequireNoError(t, err)
	var seconds float64
	_, err = fmt.Sscan(string(text), &seconds)
	testutil.RequireNoError(t, err)
	if uptime := time.Duration(seconds*1e9) - getBootTimeOffset(); uptime < earliest || uptime > ReadUptime() {
		t.Errorf("/proc/uptime gives %v, expected from %v to %v", uptime, earliest, ReadUptime())
	}
}
