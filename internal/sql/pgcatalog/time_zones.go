package pgcatalog

import (
	_ "embed"
	"strings"
	"time"

	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/types"
)

// zoneNames lists the zones of the IANA database, which package time cannot enumerate.
//
//go:embed time_zones.txt
var zoneNames string

func init() {
	Register("pg_catalog.pg_timezone_names", "name text, abbrev text, utc_offset interval, is_dst bool", listTimeZones)
}

func listTimeZones(c *exec.Context) (rows [][]types.Value, _ error) {
	for name := range strings.FieldsSeq(zoneNames) {
		location, err := types.LoadLocation(name)
		if err != nil {
			return nil, err
		}
		now := c.GetNow().In(location)
		abbreviation, offsetSeconds := now.Zone()
		offset := types.Duration{Microseconds: int64(offsetSeconds) * time.Second.Microseconds()}
		rows = append(rows, []types.Value{toValue(name), toValue(abbreviation), types.NewInterval(offset), toValue(now.IsDST())})
	}
	return rows, nil
}
