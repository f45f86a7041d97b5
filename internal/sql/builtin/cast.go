package builtin

import (
	"math"
	"strings"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/types"
)

// CastContext says where a conversion happens. Each context allows the casts of the earlier ones.
type CastContext uint8

// The cast contexts.
const (
	Implicit CastContext = iota
	Assignment
	Explicit
	forbidden
)

// CastFunc converts a value that is not NULL.
type CastFunc = func(c *Context, v Value) (Value, error)

// Cast is a conversion between two types. Eval is nil if values need no change.
type Cast struct {
	Eval       CastFunc
	Volatility Volatility
}

// FindCast returns the conversion from one type to another, including the application of the
// target's modifier, and whether context allows it.
func FindCast(from, to types.Type, context CastContext) (Cast, bool) {
	cast, required := findBaseCast(from, to)
	if required > context {
		return Cast{}, false
	}
	if to.Modifier < 0 || from.Is(to) && from.Modifier == to.Modifier {
		return cast, true
	}
	convert := cast.Eval
	cast.Eval = func(c *Context, v Value) (_ Value, err error) {
		if convert != nil {
			if v, err = convert(c, v); err != nil {
				return types.Null, err
			}
		}
		return types.ApplyModifier(to, v, context == Explicit)
	}
	return cast, true
}

func canCastImplicitly(from, to types.Type) bool {
	_, required := findBaseCast(from, to)
	return required == Implicit
}

func findBaseCast(from, to types.Type) (Cast, CastContext) {
	switch {
	case from.Is(to):
		return Cast{}, Implicit
	case isUnknown(from):
		return newInputCast(to), Implicit
	case from.IsArray() && to.IsArray():
		return findArrayCast(from, to)
	case from.IsComposite() && to.Is(types.Record):
		return Cast{}, Implicit
	case from.Is(types.Record) && to.IsComposite():
		return Cast{newRecordCast(to), Stable}, Implicit
	case from.Category() == types.StringCategory:
		return findCastFromString(from, to)
	case to.Category() == types.StringCategory:
		return findCastToString(from, to)
	case from.Category() == types.NumericCategory && to.Category() == types.NumericCategory:
		eval, context := findNumberCast(from, to)
		return Cast{Eval: eval}, context
	case from.Category() == types.DateTimeCategory && to.Category() == types.DateTimeCategory:
		return findDateTimeCast(from, to)
	case from.IsNetwork() && to.IsNetwork():
		return findNetworkCast(to)
	case from.IsBitString() || to.IsBitString():
		return findBitStringCast(from, to)
	case from.Is(types.JSONB) && (numberRanks[to.OID] > 0 || to.Is(types.Bool)):
		return Cast{Eval: newJSONScalarCast(to)}, Explicit
	}
	if special, ok := specialCasts[[2]types.OID{from.OID, to.OID}]; ok {
		return Cast{Eval: func(_ *Context, v Value) (Value, error) { return special.convert(v) }}, special.context
	}
	return Cast{}, forbidden
}

func findArrayCast(from, to types.Type) (Cast, CastContext) {
	cast, context := findBaseCast(from.Element(), to.Element())
	if cast.Eval == nil && from.IsVector() && !from.Element().Is(to.Element()) {
		cast.Eval = func(_ *Context, v Value) (Value, error) { return v, nil } // MapArray drops an empty dimension.
	}
	if cast.Eval != nil {
		cast.Eval = NewElementCast(cast.Eval)
	}
	if to.IsVector() {
		context = forbidden
	}
	return cast, context
}

// NewElementCast returns the conversion of an array that applies convert to each element.
func NewElementCast(convert CastFunc) CastFunc {
	return func(c *Context, array Value) (Value, error) {
		return types.MapArray(array, func(v Value) (Value, error) { return convert(c, v) })
	}
}

var specialCasts = map[[2]types.OID]struct {
	context CastContext
	convert func(Value) (Value, error)
}{
	{types.Int4OID, types.BoolOID}: {Explicit, func(v Value) (Value, error) { return types.NewBool(v.Bool()), nil }},
	{types.BoolOID, types.Int4OID}: {Explicit, func(v Value) (Value, error) { return v, nil }},
	{types.JSONOID, types.JSONBOID}: {
		Assignment, func(v Value) (Value, error) { return types.ParseText(nil, types.JSONB, v.Text()) },
	},
	{types.JSONBOID, types.JSONOID}: {
		Assignment, func(v Value) (Value, error) { return types.NewString(v.Text()), nil },
	},
	{types.HstoreOID, types.JSONOID}:       {Explicit, func(v Value) (Value, error) { return types.NewString(v.Text()), nil }},
	{types.HstoreOID, types.JSONBOID}:      {Explicit, func(v Value) (Value, error) { return v, nil }},
	{types.TextArray.OID, types.HstoreOID}: {Explicit, convertArrayToHstore},
	{types.CharOID, types.Int4OID}: {
		Explicit, func(v Value) (Value, error) { return types.NewInt(int64(int8((v.Text() + "\x00")[0]))), nil },
	},
	{types.Int4OID, types.CharOID}: {Explicit, func(v Value) (Value, error) {
		_, err := checkInteger(types.Char, v.Int(), true)
		return types.NewChar(byte(v.Int())), err
	}},
	{types.TimeOID, types.IntervalOID}: {Implicit, func(v Value) (Value, error) {
		return types.NewInterval(types.Duration{Microseconds: v.Int()}), nil
	}},
	{types.IntervalOID, types.TimeOID}: {
		Assignment, func(v Value) (Value, error) { return types.NewInt(addToTime(0, v.Interval())), nil },
	},
}

// getFormatVolatility reports whether the text format of t depends on the session.
func getFormatVolatility(t types.Type) Volatility {
	if t.IsArray() {
		t = t.Element()
	}
	if t.Category() == types.DateTimeCategory || t.IsComposite() || t.IsObjectIdentifier() && !t.Is(types.Oid) && !t.Is(types.RegDictionary) {
		return Stable
	}
	return Immutable
}

func newInputCast(to types.Type) Cast {
	if to.Is(types.Text) || to.Is(types.Varchar) {
		return Cast{}
	}
	if !to.Is(types.Interval) { // An interval's modifier decides the unit of a bare number.
		to = to.Base()
	}
	return Cast{
		func(c *Context, v Value) (Value, error) { return types.ParseText(&c.Env, to, v.Text()) },
		getFormatVolatility(to),
	}
}

// newTextualCast returns the cast that parses the result of format as a value of type to.
func newTextualCast(to types.Type, format func(*Context, Value) string) Cast {
	cast := newInputCast(to)
	parse := cast.Eval
	cast.Eval = func(c *Context, v Value) (Value, error) {
		v = types.NewString(format(c, v))
		if parse == nil {
			return v, nil
		}
		return parse(c, v)
	}
	return cast
}

func findCastFromString(from, to types.Type) (Cast, CastContext) {
	cast := newInputCast(to)
	if from.Is(types.BPChar) && to.Category() == types.StringCategory {
		cast = newTextualCast(to, func(_ *Context, v Value) string { return strings.TrimRight(v.Text(), " ") })
	}
	if to.Contains(types.Type.IsEnum) {
		cast.Volatility = Stable
	}
	switch isString := to.Category() == types.StringCategory; {
	case to.Is(types.Char) || from.Is(types.Name) && isString && !to.Is(types.Text):
		return cast, Assignment
	case isString || to.Is(types.RegClass) && (from.Is(types.Text) || from.Is(types.Varchar)):
		return cast, Implicit
	}
	return cast, Explicit
}

// convertCharToPadded refuses the zero byte and bytes beyond ASCII, from which PostgreSQL makes invalid text.
func convertCharToPadded(_ *Context, v Value) (Value, error) {
	if v.Text() == "" || types.ValidateText(v.Text()) != nil {
		return types.Null, pgerror.Unsupported(`a cast of an empty or non-ASCII "char" to character`)
	}
	return types.NewPaddedString(v.Text()), nil
}

func findCastToString(from, to types.Type) (Cast, CastContext) {
	if from.Is(types.Char) && to.Is(types.BPChar) {
		return Cast{Eval: convertCharToPadded}, Assignment
	}
	cast := newTextualCast(to, func(c *Context, v Value) string {
		if from.Is(types.Bool) && !to.Is(types.Name) {
			return formatBool(v)
		}
		if from.IsNetwork() && !to.Is(types.Name) { // Unlike the text format of an inet, this always has the mask length.
			return types.FormatNetwork(types.CIDR, v.Network())
		}
		return types.FormatText(&c.Env, from, v)
	})
	cast.Volatility = getFormatVolatility(from)
	if from.Contains(types.Type.IsEnum) || from.Is(types.Interval) || from.Element().Is(types.Interval) {
		cast.Volatility = Stable // A label can be renamed, and IntervalStyle can change.
	}
	if from.Info().Kind == types.FloatKind || from.Element().Info().Kind == types.FloatKind {
		cast.Volatility = FloatFormatted
	}
	if from.Category() == types.InternalCategory && to.Is(types.Text) {
		return cast, Implicit
	}
	return cast, Assignment
}

func formatBool(v Value) string { return [...]string{"false", "true"}[v.Int()] }

// numberRanks orders the number types: a cast to a higher rank is implicit.
var numberRanks = map[types.OID]int{
	types.Int2OID: 1, types.Int4OID: 2, types.Int8OID: 3, types.NumericOID: 4, types.Float4OID: 5, types.Float8OID: 6,
}

func findNumberCast(from, to types.Type) (CastFunc, CastContext) {
	if from.IsObjectIdentifier() || to.IsObjectIdentifier() {
		return findObjectIdentifierCast(from, to)
	}
	context := Assignment
	if numberRanks[from.OID] < numberRanks[to.OID] {
		context = Implicit
		if from.Info().Kind == to.Info().Kind {
			return nil, Implicit
		}
	}
	switch to.Info().Kind {
	case types.IntKind:
		return func(_ *Context, v Value) (Value, error) { return convertToInteger(to, v) }, context
	case types.FloatKind:
		return func(_ *Context, v Value) (Value, error) { return convertToFloat(to, v) }, context
	}
	return func(_ *Context, v Value) (Value, error) { return convertToNumeric(from, v), nil }, context
}

func findObjectIdentifierCast(from, to types.Type) (CastFunc, CastContext) {
	switch {
	case from.IsObjectIdentifier() && to.IsObjectIdentifier():
		if from.Is(types.Oid) || to.Is(types.Oid) {
			return nil, Implicit
		}
		return nil, Explicit
	case from.IsInteger():
		return func(_ *Context, v Value) (Value, error) {
			if from.Is(types.Int8) && int64(uint32(v.Int())) != v.Int() {
				return types.Null, pgerror.New(pgerrcode.NumericValueOutOfRange, "OID out of range")
			}
			return newInt(uint32(v.Int())), nil
		}, Implicit
	case to.Is(types.Int8):
		return nil, Assignment
	case to.Is(types.Int4):
		return func(_ *Context, v Value) (Value, error) { return newInt(int32(v.Int())), nil }, Assignment
	}
	return nil, forbidden
}

// checkInteger returns number, or 22003 if it exceeds the size of t or fits is false.
func checkInteger(t types.Type, number int64, fits bool) (Value, error) {
	if unusedBits := 64 - 8*uint(t.Size()); !fits || number<<unusedBits>>unusedBits != number {
		return types.Null, types.NewRangeError(t)
	}
	return types.NewInt(number), nil
}

// roundToInt64 rounds half to even and reports whether the result fits.
func roundToInt64(number float64) (int64, bool) {
	number = math.RoundToEven(number)
	return int64(number), number >= math.MinInt64 && number < -math.MinInt64
}

func convertToInteger(to types.Type, v Value) (Value, error) {
	number, fits := v.Int(), true
	switch v.Kind() {
	case types.FloatKind:
		number, fits = roundToInt64(v.Float())
	case types.NumericKind:
		if !v.IsFinite() {
			return types.Null, pgerror.New(pgerrcode.FeatureNotSupported, "cannot convert %s to %s",
				types.FormatText(nil, types.Numeric, v), to)
		}
		number, fits = types.RoundNumeric(v, 0, types.RoundHalfAway).ScaledInt(0)
	}
	return checkInteger(to, number, fits)
}

func convertToFloat(to types.Type, v Value) (Value, error) {
	switch {
	case v.Kind() == types.NumericKind:
		return types.ParseText(nil, to, types.FormatText(nil, types.Numeric, v))
	case v.Kind() == types.FloatKind:
		return checkFloat(to, v.Float(), isInfinite(v.Float()), v.Float() == 0)
	case to.Is(types.Float4):
		return types.NewFloat(float64(float32(v.Int()))), nil
	}
	return types.NewFloat(float64(v.Int())), nil
}

func convertToNumeric(from types.Type, v Value) Value {
	switch v.Kind() {
	case types.IntKind:
		return types.NewNumeric(v.Int(), 0)
	case types.FloatKind:
		return types.FloatToNumeric(v.Float(), from.FloatDigits())
	}
	return v
}

func findDateTimeCast(from, to types.Type) (Cast, CastContext) {
	cast := Cast{Eval: func(c *Context, v Value) (Value, error) { return convertDateTime(&c.Env, from, to, v) }}
	if from.Is(types.TimestampTZ) || to.Is(types.TimestampTZ) {
		cast.Volatility = Stable
	}
	switch {
	case from.Is(types.Time) || from.Is(types.Date) && to.Is(types.Time):
		return cast, forbidden
	case from.Is(types.Date) || to.Is(types.TimestampTZ):
		return cast, Implicit
	}
	return cast, Assignment
}

func convertDateTime(env *types.Env, from, to types.Type, v Value) (Value, error) {
	civil, isFinite := types.ToCivilTime(env, from, v)
	switch {
	case !isFinite && to.Is(types.Time):
		return types.Null, nil
	case !isFinite:
		return types.NewInfiniteTime(to, v.Sign()), nil
	case !from.Is(types.TimestampTZ):
		civil = types.InterpretInZone(civil, env.GetLocationFor(to))
	}
	return types.FromCivilTime(to, civil)
}

func newJSONScalarCast(to types.Type) CastFunc {
	expected, scalarType := types.JSONNumber, types.Numeric
	if to.Is(types.Bool) {
		expected, scalarType = types.JSONBoolean, types.Bool
	}
	cast, _ := findBaseCast(scalarType, to)
	return func(c *Context, v Value) (Value, error) {
		if actual := v.JSON().Type; actual != expected {
			return types.Null, newParameterError("cannot cast jsonb %s to type %s", actual, to)
		}
		v, err := types.ParseText(nil, scalarType, v.Text())
		if err != nil || cast.Eval == nil {
			return v, err
		}
		return cast.Eval(c, v)
	}
}
