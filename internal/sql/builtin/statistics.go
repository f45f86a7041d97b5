package builtin

import (
	"errors"
	"math"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/types"
)

// dispersion selects among variance and standard deviation, of a sample or a population.
type dispersion struct {
	// correction is subtracted from the row count: 1 for a sample.
	correction  int64
	isDeviation bool
}

func init() {
	for names, measure := range map[string]dispersion{
		"var_pop": {0, false}, "variance var_samp": {1, false}, "stddev_pop": {0, true}, "stddev stddev_samp": {
			1, true,
		},
	} {
		for _, signature := range expandSignature(names+"(T) numeric", integerTypes+" numeric") {
			Declare(signature, Function{NewAccumulator: func() Accumulator {
				return &exactMoments{dispersion: measure, sum: newWholeNumeric(0), sumOfSquares: newWholeNumeric(0)}
			}})
		}
		defineMomentAggregate(names+"(float8) float8", measure.computeFloat)
	}
	defineMomentAggregate("covar_pop(float8, float8) float8", dispersion{0, false}.computeFloat)
	defineMomentAggregate("covar_samp(float8, float8) float8", dispersion{1, false}.computeFloat)
	defineMomentAggregate("corr(float8, float8) float8", func(m *floatMoments) Value {
		correlation := m.products / math.Sqrt(m.x.squares*m.y.squares)
		return nullUnless(m.x.squares != 0 && m.y.squares != 0, types.NewFloat(correlation))
	})
	defineMomentAggregate("regr_slope(float8, float8) float8", func(m *floatMoments) Value {
		return nullUnless(m.x.squares != 0, types.NewFloat(m.products/m.x.squares))
	})
	defineMomentAggregate("regr_intercept(float8, float8) float8", func(m *floatMoments) Value {
		return nullUnless(m.x.squares != 0, types.NewFloat((m.y.sum-m.x.sum*m.products/m.x.squares)/m.count))
	})
	for _, signature := range expandSignature("avg(T) float8", "float4 float8") {
		defineMomentAggregate(signature, func(m *floatMoments) Value {
			return nullUnless(m.count > 0, types.NewFloat(m.y.sum/m.count))
		})
	}
	for signature, finish := range map[string]typedFunc{
		"percentile_disc(float8, anyelement) anyelement": adaptPercentile(findDiscretePercentile),
		"percentile_disc(float8[], anyelement) anyarray": adaptPercentile(findDiscretePercentile),
		"percentile_cont(float8, float8) float8":         adaptPercentile(findContinuousPercentile),
		"percentile_cont(float8[], float8) float8[]":     adaptPercentile(findContinuousPercentile),
	} {
		function := newCollection(finish)
		function.IsOrderedSet = true
		function.CheckResult = checkScalarFraction
		Declare(signature, function)
	}
	mode := newCollection(findMode)
	mode.IsOrderedSet = true
	Declare("mode(anyelement) anyelement", mode)
}

// floatMoments holds centred sums of the arguments (y) or (y, x), updated by the numerically stable
// Youngs-Cramer method. The order of operations decides the last digit, so it is PostgreSQL's.
type floatMoments struct {
	finish          func(*floatMoments) Value
	count, products float64
	y, x            variableMoments
}

type variableMoments struct{ sum, squares float64 }

// addValue adds row number count. It returns count times the value's distance from the new mean, and
// whether all values so far are finite.
func (v *variableMoments) addValue(value, count float64) (deviation float64, isFinite bool) {
	isFinite = !isInfinite(v.sum) && !isInfinite(value)
	v.sum += value
	return float64(value*count) - v.sum, isFinite // The conversion prevents a fused multiply-add.
}

func (v *variableMoments) checkSum(hasFiniteInputs bool) error {
	_, err := checkFloat(types.Float8, v.sum, !hasFiniteInputs, true)
	return err
}

// addMoment makes an infinite moment NaN if an infinite input explains it, and an error otherwise.
func addMoment(moment *float64, term float64, hasFiniteInputs bool) error {
	*moment += term
	_, err := checkFloat(types.Float8, *moment, !hasFiniteInputs, true)
	if isInfinite(*moment) {
		*moment = math.NaN()
	}
	return err
}

func defineMomentAggregate(signature string, finish func(*floatMoments) Value) {
	Declare(signature, Function{NewAccumulator: func() Accumulator { return &floatMoments{finish: finish} }})
}

func (m *floatMoments) Add(_ *Context, arguments []Value) error {
	m.count++
	divisor := max(1, m.count*(m.count-1))
	deviationY, isFiniteY := m.y.addValue(arguments[0].Float(), m.count)
	if len(arguments) == 1 {
		err := addMoment(&m.products, deviationY*deviationY/divisor, isFiniteY)
		return errors.Join(err, m.y.checkSum(isFiniteY))
	}
	deviationX, isFiniteX := m.x.addValue(arguments[1].Float(), m.count)
	factor := 1 / divisor
	return errors.Join(m.y.checkSum(isFiniteY), m.x.checkSum(isFiniteX),
		addMoment(&m.y.squares, deviationY*deviationY*factor, isFiniteY),
		addMoment(&m.x.squares, deviationX*deviationX*factor, isFiniteX),
		addMoment(&m.products, deviationX*deviationY*factor, isFiniteX && isFiniteY))
}

func (m *floatMoments) Result(*Context) (Value, error) { return m.finish(m), nil }

func (d dispersion) computeFloat(m *floatMoments) Value {
	degrees := m.count - float64(d.correction)
	result := m.products / degrees
	if d.isDeviation {
		result = math.Sqrt(result)
	}
	return nullUnless(degrees > 0, types.NewFloat(result))
}

type exactMoments struct {
	dispersion
	count             int64
	sum, sumOfSquares Value
}

func (m *exactMoments) Add(_ *Context, arguments []Value) error {
	v := convertToNumeric(types.Int8, arguments[0])
	m.count++
	m.sum = types.AddUnbounded(m.sum, v)
	m.sumOfSquares = types.AddUnbounded(m.sumOfSquares, types.MultiplyUnbounded(v, v))
	return nil
}

func (m *exactMoments) Result(*Context) (Value, error) {
	if m.count <= m.correction {
		return types.Null, nil
	}
	count := newWholeNumeric(m.count)
	squaredSum := types.MultiplyUnbounded(m.sum, m.sum)
	numerator := types.AddUnbounded(types.MultiplyUnbounded(count, m.sumOfSquares), types.NegateNumeric(squaredSum))
	if numerator.Sign() <= 0 {
		return newWholeNumeric(0), nil
	}
	denominator := types.MultiplyUnbounded(count, newWholeNumeric(m.count-m.correction))
	variance, err := types.DivideNumerics(numerator, denominator)
	if err != nil || !m.isDeviation || !variance.IsFinite() {
		return variance, err
	}
	return types.ComputeSquareRoot(variance, variance.Scale()), nil
}

// listFractions validates the direct argument of a percentile, which is a fraction or an array of them.
func listFractions(argument Value) ([]Value, error) {
	fractions := []Value{argument}
	if array := argument.Array(); array != nil {
		fractions = array.Elements
	}
	for _, fraction := range fractions {
		if isInRange := fraction.Float() >= 0 && fraction.Float() <= 1; !isInRange {
			const format = "percentile value %g is not between 0 and 1"
			return nil, pgerror.New(pgerrcode.NumericValueOutOfRange, format, fraction.Float())
		}
	}
	return fractions, nil
}

// checkScalarFraction is the CheckResult of percentiles. PostgreSQL validates an array only if there are rows.
func checkScalarFraction(_ *Context, arguments []Value) (_ Value, err error) {
	if arguments[0].Array() == nil {
		_, err = listFractions(arguments[0])
	}
	return arguments[1], err
}

// adaptPercentile calls find for each fraction of an aggregate whose rows are (fractions, value).
func adaptPercentile(find func(fraction float64, rows []Value) Value) typedFunc {
	return func(_ *Context, _ []types.Type, rows []Value) (Value, error) {
		fractions, err := listFractions(rows[0])
		if err != nil {
			return types.Null, err
		}
		results := make([]Value, len(fractions))
		for i, fraction := range fractions {
			if !fraction.IsNull() {
				results[i] = find(fraction.Float(), rows)
			}
		}
		array := rows[0].Array()
		if array == nil {
			return results[0], nil
		}
		return types.NewShapedArray(results, array.Dimensions), nil
	}
}

func findDiscretePercentile(fraction float64, rows []Value) Value {
	return rows[2*max(1, int(math.Ceil(fraction*float64(len(rows)/2))))-1]
}

func findContinuousPercentile(fraction float64, rows []Value) Value {
	index, weight := math.Modf(fraction * float64(len(rows)/2-1))
	lower := rows[2*int(index)+1].Float()
	if weight > 0 {
		lower += weight * (rows[2*int(index)+3].Float() - lower)
	}
	return types.NewFloat(lower)
}

func findMode(_ *Context, _ []types.Type, sorted []Value) (mode Value, _ error) {
	longestRun := 0
	for i, v := range sorted {
		if types.Equal(v, sorted[i-longestRun]) {
			mode, longestRun = sorted[i-longestRun], longestRun+1
		}
	}
	return mode, nil
}
