package localcluster

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"
)

// maxRoundTripMS keeps a simulated round trip within the transport's handshake timeout.
const maxRoundTripMS = 600

// Topology lists the regions and the round trips between them. It is the format of a topology file.
type Topology struct {
	// PrimaryRegion defaults to the first region.
	PrimaryRegion string   `json:"primary_region"`
	Regions       []string `json:"regions"`
	// RoundTripsMS holds each pair of regions in either order. A region paired with itself sets
	// the round trip between its zones.
	RoundTripsMS map[string]map[string]float64 `json:"rtt_ms"`
}

// NewDefaultTopology returns five regions, 80 to 240 ms apart.
func NewDefaultTopology() Topology {
	return Topology{
		PrimaryRegion: "us-east",
		Regions:       []string{"us-east", "us-west", "eu-west", "sa-east", "ap-northeast"},
		RoundTripsMS: map[string]map[string]float64{
			"us-east": {"us-west": 80, "eu-west": 90, "sa-east": 120, "ap-northeast": 160},
			"us-west": {"eu-west": 140, "sa-east": 180, "ap-northeast": 110},
			"eu-west": {"sa-east": 190, "ap-northeast": 220},
			"sa-east": {"ap-northeast": 240},
		},
	}
}

// NewSingleRegionTopology returns the primary region of the default topology alone.
func NewSingleRegionTopology() Topology {
	return Topology{PrimaryRegion: "us-east", Regions: []string{"us-east"}}
}

// LoadTopology reads a topology file.
func LoadTopology(path string) (Topology, error) {
	var topology Topology
	data, err := os.ReadFile(path)
	if err != nil {
		return topology, err
	}
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err = decoder.Decode(&topology); err == nil {
		err = topology.validate()
	}
	if err != nil {
		return topology, fmt.Errorf("topology file %s: %w", path, err)
	}
	return topology, nil
}

// SetZoneRoundTrip sets the round trip between the zones of each region.
func (t *Topology) SetZoneRoundTrip(roundTrip time.Duration) {
	*t = t.normalize()
	for _, region := range t.Regions {
		t.RoundTripsMS[region][region] = float64(roundTrip) / float64(time.Millisecond)
	}
}

// GetRoundTrip returns the round trip between two regions, or between the zones of one.
func (t Topology) GetRoundTrip(first, second string) time.Duration {
	milliseconds, _ := t.findRoundTripMS(first, second)
	return time.Duration(milliseconds * float64(time.Millisecond))
}

func (t Topology) findRoundTripMS(first, second string) (milliseconds float64, found bool) {
	if milliseconds, found = t.RoundTripsMS[first][second]; !found {
		milliseconds, found = t.RoundTripsMS[second][first]
	}
	return milliseconds, found
}

func (t Topology) checkRegions(regions ...string) error {
	for _, region := range regions {
		if !slices.Contains(t.Regions, region) {
			return fmt.Errorf("unknown region %q; the regions are %q", region, t.Regions)
		}
	}
	return nil
}

func (t Topology) validate() error {
	if len(t.Regions) == 0 {
		return errors.New(`"regions" is empty`)
	}
	for i, region := range t.Regions {
		if region == "" || slices.Contains(t.Regions[:i], region) {
			return fmt.Errorf("region name %q is empty or repeated", region)
		}
		for _, other := range t.Regions[:i] {
			if _, found := t.findRoundTripMS(other, region); !found {
				return fmt.Errorf(`"rtt_ms" has no round trip between %q and %q`, other, region)
			}
		}
	}
	for first, row := range t.RoundTripsMS {
		for second, milliseconds := range row {
			if err := t.checkRegions(first, second); err != nil {
				return err
			}
			if milliseconds < 0 || milliseconds > maxRoundTripMS {
				return fmt.Errorf("round trip between %q and %q must be from 0 to %d ms", first, second, maxRoundTripMS)
			}
			if reverse, _ := t.findRoundTripMS(second, first); reverse != milliseconds {
				return fmt.Errorf("round trip between %q and %q is given twice with different values", first, second)
			}
		}
	}
	if t.PrimaryRegion == "" {
		return nil
	}
	return t.checkRegions(t.PrimaryRegion)
}

// normalize returns a valid topology with the primary region first and each pair in both orders.
func (t Topology) normalize() Topology {
	primary := max(slices.Index(t.Regions, t.PrimaryRegion), 0)
	result := Topology{
		PrimaryRegion: t.Regions[primary],
		Regions:       slices.Concat(t.Regions[primary:primary+1], t.Regions[:primary], t.Regions[primary+1:]),
		RoundTripsMS:  make(map[string]map[string]float64),
	}
	for _, first := range t.Regions {
		result.RoundTripsMS[first] = make(map[string]float64)
		for _, second := range t.Regions {
			if milliseconds, found := t.findRoundTripMS(first, second); found {
				result.RoundTripsMS[first][second] = milliseconds
			}
		}
	}
	return result
}
