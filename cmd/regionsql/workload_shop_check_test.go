package main

import (
	"testing"
	"time"

	"regionsql/internal/tools/workload/client"
)

func TestKeptThroughNeedsARegionAndATime(t *testing.T) {
	target := &client.Target{Regions: []string{"us-east", "sa-east"}}
	keptThrough, err := parseKeptThrough(target, map[string]string{"sa-east": "2027-01-08T12:52:41.739288Z"})
	if expected := time.Date(2027, 1, 8, 12, 52, 41, 739288000, time.UTC); err != nil || !keptThrough["sa-east"].Equal(expected) {
		t.Errorf("got %v and %v, expected %v", keptThrough, err, expected)
	}
	for region, text := range map[string]string{"eu-west": "2027-01-08T12:52:41Z", "sa-east": "12:52"} {
		if _, err := parseKeptThrough(target, map[string]string{region: text}); err == nil {
			t.Errorf("%s=%s was accepted", region, text)
		}
	}
}
