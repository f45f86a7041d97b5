package types

import (
	"bytes"
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"testing"

	"regionsql/internal/kvrow"
)

const samplesPerType = 3000

func mustLookup(name string, modifiers ...int32) Type {
	t, err := Lookup(name, modifiers...)
	if err != nil {
		panic(err)
	}
	return t
}

var sampleTypes = []Type{Bool, Int2, Int4, Int8, Oid, Float4, Float8, Numeric, mustLookup("numeric", 10, 2), mustLookup("numeric", 40, 5),
	mustLookup("numeric", 5, -2), Text, Bytea, mustLookup("bpchar", 5), UUID, Date, Time, Timestamp, TimestampTZ, Interval, JSONB,
	Int8Array, TextArray, mustLookup("_numeric"), mustLookup("_jsonb")}

func pickOne[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// generateInt is uniform in bit length, so that every encoded length and boundary occurs.
func generateInt(random *rand.Rand) int64 { return int64(random.Uint64()) >> random.IntN(64) }

func generateString(random *rand.Rand, alphabet ...string) (text string) {
	for range random.IntN(5) {
		text += pickOne(random, alphabet...)
	}
	return text
}

func generateFiniteNumeric(random *rand.Rand) Value {
	coefficient := big.NewInt(pickOne(random, generateInt(random), generateInt(random), math.MinInt64, math.MaxInt64))
	return newBigNumeric(coefficient.Mul(coefficient, big.NewInt(pickOne(random, 1, 1, 100, generateInt(random)))), random.IntN(24))
}

func generateJSON(random *rand.Rand, depth int) string {
	if depth == 0 || random.IntN(2) == 0 {
		return pickOne(random, "null", "true", "false", "1", "1.0", "-2e3", `""`, `"a\n"`, "[]", "{}")
	}
	return fmt.Sprintf(pickOne(random, "[%s,%s]", `{"b":%s,"a":%s}`, `{"aa":%s,"":%s}`), generateJSON(random, depth-1), generateJSON(random, depth-1))
}

func generateValue(random *rand.Rand, t Type) Value {
	for {
		if v, err := generateBaseValue(random, t); err == nil {
			if v, err = ApplyModifier(t, v, false); err == nil {
				return v
			}
		}
	}
}

func generateBaseValue(random *rand.Rand, t Type) (Value, error) {
	number := generateInt(random)
	switch t.Info().Kind {
	case IntKind:
		return parseBaseBinary(t, appendBigEndian(nil, uint64(number), t.Size()))
	case FloatKind:
		float := pickOne(random, math.Float64frombits(random.Uint64()), float64(number)/8, math.NaN(), math.Inf(int(number)), math.Copysign(0, float64(number)))
		return parseBaseBinary(t, AppendBinary(nil, t, NewFloat(float)))
	case NumericKind:
		return pickOne(random, generateFiniteNumeric(random), generateFiniteNumeric(random), pickOne(random, specialNumerics...)), nil
	case UUIDKind:
		return Value{kind: UUIDKind, first: number >> 60, second: generateInt(random)}, nil
	case IntervalKind:
		return NewInterval(Duration{int32(number >> 32), int32(generateInt(random) >> 32), generateInt(random)}), nil
	case JSONBKind:
		return parseJSONB(generateJSON(random, 3))
	case ArrayKind:
		dimensions := pickOne(random, nil, []Dimension{{1, 1}}, []Dimension{{2, 1}}, []Dimension{{2, -1}}, []Dimension{{2, 1}, {1, 1}})
		count, err := CountElements(dimensions)
		elements := make([]Value, count)
		for i := range elements {
			elements[i] = pickOne(random, Null, generateValue(random, t.Element()))
		}
		return NewShapedArray(elements, dimensions), err
	}
	if t.Is(Bytea) {
		return NewString(generateString(random, "\x00", "\x01", "\xFE", "\xFF")), nil
	}
	return parseBaseText(nil, t, generateString(random, "a", " ", "\x01", "é", `"`, `\`, ",", "{", "NULL"))
}

func forEachType(t *testing.T, check func(t *testing.T, sqlType Type, random *rand.Rand)) {
	for i, sqlType := range sampleTypes {
		t.Run(sqlType.String(), func(t *testing.T) {
			random := rand.New(rand.NewPCG(1, uint64(i)))
			for range samplesPerType {
				check(t, sqlType, random)
			}
		})
	}
}

func TestKeyOrderEqualsValueOrder(t *testing.T) {
	forEachType(t, func(t *testing.T, sqlType Type, random *rand.Rand) {
		a, b := generateValue(random, sqlType), generateValue(random, sqlType)
		order := KeyOrder{Descending: random.IntN(2) == 0, NullsFirst: random.IntN(2) == 0}
		expected := Compare(a, b)
		if order.Descending {
			expected = -expected
		}
		key, description := AppendKey(nil, a, order), FormatText(nil, sqlType, a)+" and "+FormatText(nil, sqlType, b)
		if actual := bytes.Compare(AppendSortKey(nil, a, order), AppendSortKey(nil, b, order)); actual != expected {
			t.Fatalf("sort keys of %s under %+v compare %d, expected %d", description, order, actual, expected)
		}
		actual := bytes.Compare(key, AppendKey(nil, b, order))
		if !sqlType.HasOrderedKeys() && (containsEmptyJSONArray(a) || containsEmptyJSONArray(b)) {
			actual, expected = actual*actual, expected*expected // Only equality is promised.
		}
		if actual != expected || key[0] == 0xFF {
			t.Fatalf("keys of %s under %+v compare %d, expected %d; first key %x", description, order, actual, expected, key)
		}
		if nullKey := AppendKey(nil, Null, order); (bytes.Compare(nullKey, key) < 0) != order.NullsFirst || !IsNullKey(nullKey) || IsNullKey(key) {
			t.Fatalf("NULL key %x is misplaced relative to %x under %+v", nullKey, key, order)
		}
		if bytes.Equal(AppendGroupKey(nil, a), AppendGroupKey(nil, b)) != Equal(a, b) {
			t.Fatalf("group keys of %s disagree with Equal", description)
		}
	})
}

func TestKeyIsSelfDelimitingAndDecodes(t *testing.T) {
	forEachType(t, func(t *testing.T, sqlType Type, random *rand.Rand) {
		v, suffix := generateValue(random, sqlType), generateString(random, "\x00", "\x01", "\xFF")
		key := append(AppendKey(nil, v, KeyOrder{Descending: random.IntN(2) == 0}), suffix...)
		decoded, rest, err := DecodeKey(key, sqlType)
		expected, actual := FormatText(nil, sqlType, v), FormatText(nil, sqlType, decoded)
		if err != nil || string(rest) != suffix || !Equal(v, decoded) || sqlType.IsKeyLossless() && actual != expected {
			t.Fatalf("DecodeKey(%x) = %s, %x, %v; expected %s, %x", key, actual, rest, err, expected, suffix)
		}
	})
}

func TestLosslessFormatsRoundTrip(t *testing.T) {
	location, err := LoadLocation("america/new_york")
	if err != nil {
		t.Fatal(err)
	}
	env := &Env{Location: location}
	formats := map[string]func(Type, Value) (Value, error){
		"text":   func(t Type, v Value) (Value, error) { return ParseText(env, t, FormatText(env, t, v)) },
		"binary": func(t Type, v Value) (Value, error) { return ParseBinary(env, t, AppendBinary(nil, t, v)) },
		"value": func(t Type, v Value) (Value, error) {
			v, _, err := DecodeValue(AppendValue(nil, t, v), t)
			return v, err
		},
		"field": func(t Type, v Value) (Value, error) {
			fields := AppendField(kvrow.NewRow(nil), 300, t, v).Fields()
			fields.Next()
			return DecodeField(&fields, t)
		},
	}
	forEachType(t, func(t *testing.T, sqlType Type, random *rand.Rand) {
		v := generateValue(random, sqlType)
		for name, roundTrip := range formats {
			decoded, err := roundTrip(sqlType, v)
			if expected, actual := FormatText(env, sqlType, v), FormatText(env, sqlType, decoded); err != nil || actual != expected || !Equal(v, decoded) {
				t.Fatalf("%s round trip of %s returned %s, %v", name, expected, actual, err)
			}
		}
	})
}

func TestNumericArithmeticEqualsRationalArithmetic(t *testing.T) {
	toRational := func(v Value) *big.Rat { return new(big.Rat).SetFrac(v.getCoefficient(), getPowerOfTen(v.Scale())) }
	random := rand.New(rand.NewPCG(2, 0))
	for range 10 * samplesPerType {
		a, b := generateFiniteNumeric(random), generateFiniteNumeric(random)
		check := func(name string, operate func(a, b Value) (Value, error), reference func(z, x, y *big.Rat) *big.Rat) {
			actual, err := operate(a, b)
			expected, _ := ParseNumeric(reference(new(big.Rat), toRational(a), toRational(b)).FloatString(actual.Scale()))
			if err != nil || toRational(actual).Cmp(toRational(expected)) != 0 {
				t.Fatalf("%s(%s, %s) = %s, %v; expected %s", name, toRational(a), toRational(b), toRational(actual), err, toRational(expected))
			}
		}
		check("add", AddNumerics, (*big.Rat).Add)
		check("subtract", SubtractNumerics, (*big.Rat).Sub)
		check("multiply", MultiplyNumerics, (*big.Rat).Mul)
		check("round", func(a, b Value) (Value, error) { return RoundNumeric(a, b.Scale(), RoundHalfAway), nil }, func(_, x, _ *big.Rat) *big.Rat { return x })
		check("compare", func(a, b Value) (Value, error) { return NewNumeric(int64(Compare(a, b)), 0), nil },
			func(z, x, y *big.Rat) *big.Rat { return z.SetInt64(int64(x.Cmp(y))) })
		if b.Sign() != 0 {
			check("divide", DivideNumerics, (*big.Rat).Quo)
		}
	}
}

func TestCommonTypesDoNotAllocate(t *testing.T) {
	for sqlType, text := range map[Type]string{
		Int8: "-123456789", Text: "us-east", mustLookup("numeric", 10, 2): "19.90", Float8: "1.5",
		UUID: "0190a6f0-7b1c-7def-8123-456789abcdef", TimestampTZ: "2024-05-06 07:08:09.123",
	} {
		buffer := make([]byte, 0, 256)
		allocations := testing.AllocsPerRun(10, func() {
			v, _ := ParseText(nil, sqlType, text)
			AppendKey(AppendText(buffer, nil, sqlType, v), v, KeyOrder{})
			fields := AppendField(kvrow.NewRow(buffer), 1, sqlType, v).Fields()
			fields.Next()
			_, fieldErr := DecodeField(&fields, sqlType)
			if _, err := ParseBinary(nil, sqlType, AppendBinary(buffer, sqlType, v)); err != nil || fieldErr != nil {
				t.Fatal(err, fieldErr)
			}
		})
		if allocations != 0 {
			t.Errorf("%s: %v allocations, expected none", sqlType, allocations)
		}
	}
}

// FuzzDecoders checks that no input panics a decoder, and that accepted text has a stable format.
func FuzzDecoders(f *testing.F) {
	random := rand.New(rand.NewPCG(3, 0))
	for i, sqlType := range sampleTypes {
		for range 4 {
			v := generateValue(random, sqlType)
			for _, data := range [][]byte{AppendText(nil, nil, sqlType, v), AppendBinary(nil, sqlType, v), AppendKey(nil, v, KeyOrder{})} {
				f.Add(uint8(i), data)
				f.Add(uint8(i), data[:len(data)/2])
			}
		}
	}
	f.Fuzz(func(t *testing.T, typeIndex uint8, data []byte) {
		sqlType := sampleTypes[int(typeIndex)%len(sampleTypes)]
		if v, _, err := DecodeKey(data, sqlType); err == nil {
			FormatText(nil, sqlType, v)
		}
		checkStableInput(t, sqlType, data)
	})
}

func FuzzNetworkAndHstoreInput(f *testing.F) {
	seeds := map[string]string{"inet": "::1.2.3.4/64", "cidr": "10.1/16", "hstore": `a=>NULL, "b \"c"=>d`}
	for name, text := range seeds {
		v, err := ParseText(nil, mustLookup(name), text)
		if err != nil {
			f.Fatal(err)
		}
		f.Add([]byte(text))
		f.Add(AppendBinary(nil, mustLookup(name), v))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		for name := range seeds {
			checkStableInput(t, mustLookup(name), data)
		}
	})
}

// checkStableInput checks that each value which data denotes, in either format, has a text format that denotes it too.
func checkStableInput(t *testing.T, sqlType Type, data []byte) {
	checkStable := func(v Value, err error) {
		if err != nil {
			return
		}
		text := FormatText(nil, sqlType, v)
		if again, err := ParseText(nil, sqlType, text); err != nil || !Equal(v, again) {
			t.Fatalf("%s input %q prints as %q, which parses as %q, %v", sqlType, data, text, FormatText(nil, sqlType, again), err)
		}
	}
	checkStable(ParseText(nil, sqlType, string(data)))
	checkStable(ParseBinary(nil, sqlType, data))
}
