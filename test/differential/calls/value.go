package calls

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/types"
)

// setupStatement creates moodType and pairType in both databases.
const setupStatement = "CREATE TYPE mood AS ENUM ('sad', 'ok', 'happy'); CREATE TYPE pair AS (a text, b jsonb)"

var (
	pairType = types.Definition{OID: 20002, ArrayOID: 20003, Name: "pair", Class: types.CompositeClass}.NewType()
	moodType = types.Definition{OID: 20000, ArrayOID: 20001, Name: "mood"}.NewType()
	// elementTypes stand in for polymorphic parameters. A repeated type is chosen more often.
	elementTypes = append(lookupTypes(`int4 int4 int4 text text text int2 int8 numeric float4 float8 bool varchar
		bpchar bytea uuid date time timestamp timestamptz interval json jsonb`), moodType)
	castTypes = append(lookupTypes(`int2 int4 int8 numeric float4 float8 bool text varchar bpchar char name bytea uuid
		date time timestamp timestamptz interval json jsonb jsonpath tsvector tsquery bit varbit inet cidr hstore oid xid int2vector oidvector
		int2[] int4[] int8[] numeric[] float8[] text[] varchar[] bool[] jsonb[] date[] oid[]`), moodType, pairType)
)

func lookupTypes(names string) (found []types.Type) {
	for name := range strings.FieldsSeq(names) {
		found = append(found, builtin.MustLookupType(name))
	}
	return found
}

func getArrayType(element types.Type) types.Type {
	array, err := types.ArrayOf(element)
	if err != nil {
		panic(err)
	}
	return array
}

func formatTypeName(t types.Type) string {
	if t.Is(types.Char) || t.Is(types.Bit) { // Without quotes, these names imply a length of 1.
		return `"` + t.Name() + `"`
	}
	if t.Name() == "_char" {
		return `"char"[]`
	}
	if element, isArray := strings.CutPrefix(t.Name(), "_"); isArray {
		return element + "[]"
	}
	return t.Name()
}

func quote(text string) string { return "'" + strings.ReplaceAll(text, "'", "''") + "'" }

// formatLiteral returns text as a constant of type t, or now and then a NULL.
func (g *generator) formatLiteral(text string, t types.Type) string {
	if g.drawOneIn(25) {
		return "NULL::" + formatTypeName(t)
	}
	return quote(text) + "::" + formatTypeName(t)
}

func (g *generator) generateValue(t types.Type) string {
	if !t.Is(types.Record) {
		return g.formatLiteral(g.generateText(t), t)
	}
	second := pick(g, types.Text, types.Text, types.Text, types.TextArray, pick(g, elementTypes...))
	return "ROW(" + g.generateValue(types.Bool) + ", " + g.generateValue(second) + ")"
}

// generateText returns valid input for type t.
func (g *generator) generateText(t types.Type) string {
	switch t.OID {
	case types.BoolOID:
		return g.pickWord("t f true FALSE yes off 1 0")
	case types.Int2OID, types.Int4OID, types.Int8OID:
		return g.generateInteger(8 * int(t.Size()))
	case types.OidOID, types.XIDOID:
		return g.pickWord("0 1 2 3 23 2147483647 2147483648 4294967295")
	case types.NumericOID:
		return g.generateNumeric()
	case types.Float4OID, types.Float8OID:
		return g.generateFloat(8 * int(t.Size()))
	case types.TextOID, types.VarcharOID, types.BPCharOID, types.NameOID, types.CharOID:
		return g.generateString()
	case types.ByteaOID:
		length := pick(g, 0, 1, 1, 2, 3, 4, 5, 57, 60)
		return `\x` + generateList(length, "", func() string {
			return g.pickWord("00 61 61 62 20 27 5c 7f 80 c3a9 ff")
		})
	case types.UUIDOID:
		return fmt.Sprintf("%08x-0000-4000-A000-%012x", pick(g, 0, math.MaxUint32, g.Uint32()), g.IntN(2))
	case types.InetOID, types.CIDROID:
		return g.generateNetwork(t)
	case types.HstoreOID:
		return generateList(g.IntN(4), pick(g, ",", " , "), func() string {
			return pick(g, "a", "b", "aa", `""`, `"a b"`, `\=\"`, "null") + pick(g, "=>", " => ") +
				pick(g, "1", "a", "NULL", `"NULL"`, `""`, `=>`, `"`+elementEscaper.Replace(g.generateString())+`"`)
		})
	case types.LSNOID:
		return g.pickWord("0/0 0/1 0/FFFFFFFF 1/0 16/b374d848 7FFFFFFF/FFFFFFFF 80000000/0 FFFFFFFF/FFFFFFFF")
	case types.DateOID, types.TimeOID, types.TimestampOID, types.TimestampTZOID:
		return g.generateDateTime(t)
	case types.IntervalOID:
		return g.generateInterval()
	case types.JSONOID, types.JSONBOID:
		return pick(g, "", "", " ") + g.generateJSON(t, 3)
	case types.TSVectorOID:
		return g.generateTextVector()
	case types.TSQueryOID:
		return g.generateTextQuery()
	case types.RegConfigOID:
		return g.pickWord("english english simple pg_catalog.English")
	case types.RegDictionaryOID:
		return g.pickWord("english_stem simple unaccent unaccent")
	case types.JSONPathOID:
		return g.generateJSONPath()
	case types.BitOID, types.VarbitOID:
		if g.drawOneIn(8) {
			return g.pickWord("x Xf x0A b101")
		}
		return generateList(pick(g, 0, 1, 4, 4, 4, 4, 8, 9, 32, 33, 64), "", func() string { return g.pickWord("0 1") })
	case types.Int2VectorOID, types.OidVectorOID:
		return generateList(g.IntN(4), " ", func() string { return g.pickWord("0 1 2 32767") })
	case pairType.OID:
		first := pick(g, "", "a", ` a"b,"""\) `, `"`+elementEscaper.Replace(g.generateString())+`"`)
		return "(" + first + "," + pick(g, "", "1", `"[1, 2]"`) + ")"
	case moodType.OID:
		return g.pickWord("sad ok happy")
	}
	if !t.IsArray() {
		panic("no generator for values of type " + t.Name())
	}
	return g.generateArray(func() string { return g.generateText(t.Element()) })
}

func (g *generator) generateInteger(bitCount int) string {
	maximum := int64(math.MaxInt64) >> (64 - bitCount)
	number := g.Int64N(10) - 3
	switch g.IntN(8) {
	case 0:
		number = pick(g, maximum, maximum-1, -maximum, -maximum-1)
	case 1:
		number = int64(g.Uint64()) >> (64 - bitCount + g.IntN(bitCount))
	case 2:
		number = g.Int64N(300) - 100
	}
	return strconv.FormatInt(number, 10)
}

func (g *generator) generateDigits(count int) string {
	alphabet := pick(g, "0123456789", "0123456789", "0123456789", "09", "0005", "9")
	return generateList(count, "", func() string { return string(alphabet[g.IntN(len(alphabet))]) })
}

func (g *generator) generateDecimal() string {
	whole := g.generateDigits(pick(g, 1, 1, 1, 2, 3, 5, 10, 19))
	fraction := g.generateDigits(pick(g, 0, 0, 1, 2, 3, 6, 15, 20))
	return pick(g, "", "", "-") + strings.TrimSuffix(whole+"."+fraction, ".")
}

const commonNumbers = "0 -0 1 -1 2 3 10 0.5 -0.5 1.5 2.5 0.1 0.9 1.1 1.0 0.00 100 NaN Infinity -Infinity"

func (g *generator) generateNumeric() string {
	switch g.IntN(8) {
	case 0, 1:
		return g.pickWord(commonNumbers)
	case 2:
		return g.pickWord(`32767.5 2147483647.5 -2147483648.5 9223372036854775807 -9223372036854775808
			9223372036854775808 999999999999999999 4.000000000000006 1e-20 1e100 1e-100 1e309 1e-400`)
	case 3:
		return fmt.Sprintf("%se%d", g.generateDecimal(), g.IntN(40)-20)
	}
	return g.generateDecimal()
}

func (g *generator) generateFloat(bitCount int) string {
	switch choice := g.IntN(8); {
	case choice < 2:
		return g.pickWord(commonNumbers)
	case choice == 2 && bitCount == 32:
		return g.pickWord("3.4028235e38 -3.4028235e38 1e-45 1.1754944e-38 16777216 2147483648 32767.5 1e6 1e-4")
	case choice == 2:
		return g.pickWord(`1.7976931348623157e308 -1.7976931348623157e308 5e-324 2.2250738585072014e-308 1e15 1e16
			9007199254740993 9223372036854775808 2147483647.5 1e-4 1e-5 1e200 1e-200 710 -746`)
	case choice == 3:
		return strconv.FormatFloat(g.NormFloat64()*math.Pow10(g.IntN(50)-25), 'g', -1, bitCount)
	}
	return g.generateDecimal()
}

var stringFragments = []string{
	"a", "a", "a", "b", "b", "c", "ab", "A", "B", "x", "0", "1", "12", "-1", " ", " ", "  ", ",", ".", "_", "%", "-",
	"'", `"`, `\`, "{", "}", "(", "\n", "\t", "é", "É", "ß", "İ", "ǆ", "σ", "Σ", "ж", "漢", "😀", "e\u0301",
	"\u00a0", "\u2003", "٣", "NULL", "null", "select", "true",
}

func (g *generator) generateString() string {
	length := pick(g, 0, 1, 1, 1, 1, 2, 2, 3, 4, 6, 9)
	if g.drawOneIn(100) {
		length = 60
	}
	return generateList(length, "", func() string {
		if g.drawOneIn(20) {
			// These blocks (Latin, Greek, Cyrillic and punctuation) are equal in all recent versions of Unicode.
			return string(pick(g, 1+g.Int32N(0x17F), 0x370+g.Int32N(0x190), 0x2000+g.Int32N(0x70)))
		}
		return pick(g, stringFragments...)
	})
}

// mutateText deletes, inserts or replaces one character.
func (g *generator) mutateText(text string) string {
	characters := []rune(text)
	start := g.IntN(len(characters) + 1)
	end := min(start+g.IntN(2), len(characters))
	if end > start && g.drawOneIn(2) {
		return string(slices.Delete(characters, start, end))
	}
	inserted := pick(g, []rune("  \t\n0019+-.,:eExa_\"\\{}[]é\u00a0")...)
	return string(slices.Replace(characters, start, end, inserted))
}

var elementEscaper = strings.NewReplacer(`"`, `\"`, `\`, `\\`)

func (g *generator) generateArray(generateElement func() string) string {
	if g.drawOneIn(10) {
		return "{}"
	}
	generate := func() string {
		if g.drawOneIn(12) {
			return "NULL"
		}
		text := generateElement()
		if text == "" || strings.ContainsAny(text, "\"\\{}, \t\nNn") {
			return `"` + elementEscaper.Replace(text) + `"`
		}
		return text
	}
	bounds := "="
	for range pick(g, 1, 1, 1, 1, 1, 1, 2, 2, 3) {
		length, lowerBound, generateInner := 1+g.IntN(3), g.IntN(5)-2, generate
		generate = func() string { return "{" + generateList(length, ",", generateInner) + "}" }
		bounds = fmt.Sprintf("[%d:%d]%s", lowerBound, lowerBound+length-1, bounds)
	}
	if g.drawOneIn(8) {
		return bounds + generate()
	}
	return generate()
}

// generateJSON draws keys from a small set, so that random paths often exist.
func (g *generator) generateJSON(t types.Type, depth int) string {
	separator, childCount := pick(g, ",", ", ", " , "), g.IntN(4)
	switch choice := g.IntN(2 + 2*depth); {
	case choice < 2:
		return g.generateJSONScalar(t)
	case choice%2 == 0 && choice < 6:
		return "[" + generateList(childCount, separator, func() string { return g.generateJSON(t, depth-1) }) + "]"
	}
	return "{" + generateList(childCount, separator, func() string {
		key := g.pickWord(`"a" "a" "a" "a" "b" "b" "b" "0" "1" "aa" "é" "" "\u0061"`)
		return key + pick(g, ":", ": ") + g.generateJSON(t, depth-1)
	}) + "}"
}

func (g *generator) generateJSONScalar(t types.Type) string {
	if t.Is(types.JSON) && g.drawOneIn(40) {
		return g.pickWord(`"\u0000" "\ud83d" "\ude00" "\ud83dx" "\ud83d\u0041"`) // Only json accepts these.
	}
	return g.pickWord(`null null true false 0 1 1 2 -1 1.0 1.50 -0 1e2 1E-2 32768 2.5 12345678901234567890
		"a" "a" "b" "" "1" "true" "{1}" "é" "\u00e9" "\ud83d\ude00" "\n\"\\\/" "\u001f"`)
}

func (g *generator) generateDateTime(t types.Type) string {
	clock := fmt.Sprintf("%02d:%02d:%02d%s", g.IntN(24), g.IntN(60), g.IntN(60),
		pick(g, "", "", ".5", ".025", ".123456"))
	if g.drawOneIn(4) {
		clock = g.pickWord("00:00:00 12:00 23:59:59.999999 24:00:00 01:30:00 02:30:00")
	}
	if t.Is(types.Time) {
		return clock
	}
	if g.drawOneIn(12) {
		return pick(g, "infinity", "-infinity", "epoch", "4714-11-25 BC", "0001-12-31 BC", "0001-01-01", "294276-12-30")
	}
	date := fmt.Sprintf("%d-%02d-%02d", 1890+g.IntN(200), 1+g.IntN(12), 1+g.IntN(28))
	if g.drawOneIn(3) {
		date = g.pickWord(`2000-01-01 1999-12-31 2024-02-29 2024-01-31 2024-03-10 2024-11-03 2024-03-31 2021-01-03
			1582-10-10 9999-12-31`)
	}
	switch t.OID {
	case types.DateOID:
		return date
	case types.TimestampTZOID:
		clock += pick(g, "", "", "Z", "+02", "-03:30", " Europe/Paris", " PST")
	}
	return date + " " + clock
}

func (g *generator) generateInterval() string {
	if g.drawOneIn(4) {
		return pick(g, "0", "1 day", "24:00:00", "1 mon", "30 days", "-1 hour", "15 minutes", "1-2", "3 04:05:06.7",
			"P1Y2M3DT4H5M6S", "1 day ago", "1 mon -1 day", "100000 years", "0.000001 seconds")
	}
	parts := []string{}
	for unit := range strings.FieldsSeq("years months days hours minutes") {
		if g.drawOneIn(3) {
			parts = append(parts, fmt.Sprintf("%d%s %s", g.IntN(60)-15, pick(g, "", "", "", ".5"), unit))
		}
	}
	return strings.Join(append(parts, g.pickWord("0 0 1 59.999999 -30.25 3600")+" seconds"), " ")
}
