package calls

import (
	"fmt"

	"regionsql/internal/sql/types"
)

const (
	dateTimeWords = `2024-05-06 2013-06-01 2024-03-10 5/6/24 13.05.2024 06-May-2024 May-06-2024 2024/may/6
		240506 20240506
		2024.127 2023-366 2024 24 6 13 127 May sept mon J2451545 J2451545.5 07:08 02:30:00 7:8:9.5 12:00 23:59:60 24:00
		070809 0708 070809.5 070809-05 T T0708 am PM BC ad at Z -05 +0530 -03:30:15 +16 PST edt MSK VET dst Europe/Paris
		us/eastern Etc/GMT+3 Japan UTC+3 epoch infinity -infinity allballs`
	intervalWords = `1 2 -3 +4 1.5 -0.25 .5 7. 1-2 -1-11 4:05 -4:05:06.7 5:06.5 100:00 2147483647 9223372036854775807
		@ ago us ms msecs milliseconds s second min hours h day days w mon months y decade century mil qtr`
	isoIntervalWords = "1Y -2M 1.5W 3D 0.5Y T T T4H 5M 6.5S 1e2S 0001-02-03 1-2 00010203 T04:05:06 T040506"
	templateWords    = `YYYY YYYY YYY YY Y Y,YYY CC BC MM MM Mon Month RM DD DD DDD WW W D Dy Day IYYY IY IW ID IDDD J Q
		HH24 HH24 HH12 MI MI SS SSSS MS US FF1 FF3 FF5 AM a.m. TZH TZM FMDD FMMonth DDth FX "T" "at"`
)

// dateTimeTargets cover the input syntax, templates and zones, which random values of a type rarely reach.
var dateTimeTargets = []target{
	{"date and time literal", func(g *generator) string {
		text := generateList(1+g.IntN(4), pick(g, " ", " ", " ", ", ", ""), func() string {
			return g.pickWord(dateTimeWords)
		})
		return quote(pick(g, text, text, g.mutateText(text))) + "::" + g.pickWord("date time timestamp timestamptz")
	}},
	{"interval literal", func(g *generator) string {
		text := generateList(1+g.IntN(4), pick(g, " ", " ", ""), func() string { return g.pickWord(intervalWords) })
		if g.drawOneIn(3) {
			text = "P" + joinWords(3, isoIntervalWords)(g)
		}
		fields := pick(g, "", "", "", "year", "day to hour", "minute to second", "hour to minute", "second(1)")
		return "interval " + quote(pick(g, text, text, g.mutateText(text))) + " " + fields
	}},
	{"to_timestamp of to_char", func(g *generator) string {
		template := generateList(1+g.IntN(6), "", func() string {
			return g.pickWord(templateWords) + pick(g, "", " ", " ", "-", ":", "  ", ", ")
		})
		text := fmt.Sprintf("to_char(%s, %s)", g.generateValue(types.TimestampTZ), quote(template))
		return fmt.Sprintf("%s, to_timestamp(%[1]s, %s)", text, quote(pick(g, template, g.mutateText(template))))
	}},
	{"to_char with a usual template", func(g *generator) string {
		template := pick(g, "", "", "FM", "S", "FMS", "MI", "$") +
			g.pickWord("9 0 999 990 0999 9,999,999 99999999999999999") +
			pick(g, "", ".", ".9", ".00", "D099", ".9999999") + pick(g, "", "", "S", "MI", "%", ` "net"`)
		number := g.generateValue(pick(g, types.Int4, types.Numeric, types.Numeric, types.Float4, types.Float8))
		return fmt.Sprintf("to_char(%s, %s)", number, quote(template))
	}},
	{"time zone setting", func(g *generator) string {
		zone := g.pickWord(zoneNames + " -3.5 5.75 0 +8 20 168 <+04>-4 abc+20:30 +0530 us/pacific europe/isle_of_man")
		return fmt.Sprintf("set_config('TimeZone', %s, true); "+
			"SELECT set_config('TimeZone', current_setting('TimeZone'), true)"+
			" || to_char(v, ' HH24:MI TZ OF ') || v FROM unnest(ARRAY[%s]) v",
			quote(zone), g.generateValue(types.TimestampTZ))
	}},
	{"make_timestamptz of valid fields", func(g *generator) string {
		return fmt.Sprintf("make_timestamptz(%s, %d, %d, %d, %d, %s, %s)",
			g.pickWord("-44 1 1900 2013 2024"), 1+g.IntN(12), 1+g.IntN(31), g.IntN(25), g.IntN(61),
			g.pickWord("0 1.5 59.9999999 60"), quote(g.pickWord(zoneNames+" 5 +16")))
	}},
}
