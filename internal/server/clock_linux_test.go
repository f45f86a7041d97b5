package server

import (
	"fmt"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"regionsql/internal/hlc"
	"regionsql/internal/testutil"
)

func TestS2ClockIsRefusedForAMeasuredErrorOfEachDaemon(t *testing.T) {
	for _, test := range []struct {
		description string
		state       unix.Timex
		isRefused   bool
	}{
		{"ntpd after its start", unix.Timex{Maxerror: 940_123, Esterror: 200, Offset: 300}, false},
		{"ntpd with an offset in microseconds", unix.Timex{Maxerror: 90_123, Esterror: 200, Offset: 85_000}, true},
		{"chrony with a distant source", unix.Timex{Maxerror: 40_123, Esterror: 900}, false},
		{"chrony during a slew", unix.Timex{Maxerror: 86_123, Esterror: 85_000}, true},
		{"systemd-timesyncd with a small offset", unix.Timex{Status: unix.STA_NANO, Offset: 85_000}, false},
		{"systemd-timesyncd during a slew", unix.Timex{Status: unix.STA_NANO, Offset: -85_000_000}, true},
		{"daemon without an estimate", unix.Timex{Esterror: 16_000_000}, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			clock := hlc.NewClock(50 * time.Millisecond)
			clock.RecordKernelError(hlc.KernelError{Bound: hlc.MaxKernelError})
			time.Sleep(time.Second)
			clock.RecordKernelError(convertTimex(test.state))
			if err := clock.Check(); (err != nil) != test.isRefused {
				t.Errorf("%s: got Check() = %v, expected a refusal: %t", test.description, err, test.isRefused)
			}
		})
	}
}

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
