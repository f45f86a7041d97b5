package plan

import (
	"slices"

	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/table"
	"regionsql/internal/sql/tablestats"
	"regionsql/internal/sql/types"
)

// Without statistics every table is large, and an equality on an indexed column is selective. That favours the
// plans whose worst case is mild.
const (
	tableRowCount    = 100_000
	computedRowCount = 100
	// listRowCount is the length of an unknown array, and the value of an unknown LIMIT.
	listRowCount = 10

	// An indexed number or uuid is most likely a reference to another table. Text is more often a status or a name.
	indexedDistinctCount     = 5000
	indexedTextDistinctCount = 1000
	defaultDistinctCount     = 200
	enumDistinctCount        = 5

	// nullSelectivity is high for columns such as deleted_at.
	nullSelectivity        = 0.5
	boundSelectivity       = 0.1
	patternSelectivity     = 0.02
	containmentSelectivity = 0.005
	otherSelectivity       = 0.4
	// minSelectivity is the share of rows that the sample lacks, such as those with the latest times.
	minSelectivity = 0.0001
)

// columnEstimate is what is known or assumed about the values of an expression.
type columnEstimate struct {
	distinctCount float64
	// histogram is nil without statistics. It describes rowCount rows.
	histogram *tablestats.Column
	rowCount  float64
}

// estimator computes selectivities: the fractions of rows that conditions pass.
type estimator struct {
	*compiler
	// ignoresStatistics gives the estimates for rows about which nothing is known.
	ignoresStatistics bool
}

func (c *compiler) estimateSelectivity(filters []exec.Expr) float64 {
	return estimator{compiler: c}.estimateConjunction(filters)
}

// findTable returns the table that has every column of expressions, or nil.
func (c *compiler) findTable(expressions ...exec.Expr) *tableSource {
	slots := exec.CollectSlots(expressions...)
	if len(slots) == 0 {
		return nil
	}
	index, _ := slices.BinarySearchFunc(c.tables, slots[0], func(t *tableSource, slot int) int {
		return t.firstSlot + len(t.slots) - 1 - slot
	})
	if index == len(c.tables) || !slots.IsSubset(c.tables[index].slots) {
		return nil
	}
	return c.tables[index]
}

func (e estimator) describeColumn(expression exec.Expr) columnEstimate {
	table := e.findTable(expression)
	result := columnEstimate{distinctCount: guessDistinctCount(table, expression)}
	if table == nil || table.statistics == nil || e.ignoresStatistics {
		return result
	}
	result.rowCount = max(1, table.statistics.RowCount)
	if slot := getSlot(expression); slot >= 0 {
		result.histogram = table.statistics.Columns[table.layout.Table.Columns[slot-table.firstSlot].ID]
	}
	switch {
	case table.isUnique(expression):
		result.distinctCount = result.rowCount
	case result.histogram != nil:
		result.distinctCount = result.histogram.DistinctCount
	default:
		result.distinctCount = min(result.distinctCount, result.rowCount)
	}
	return result
}

// guessDistinctCount goes by the schema alone. table may be nil.
func guessDistinctCount(table *tableSource, expression exec.Expr) float64 {
	switch category := expression.Type().Category(); {
	case category == types.BooleanCategory:
		return 2
	case category == types.EnumCategory:
		return enumDistinctCount
	case table == nil:
		return defaultDistinctCount
	case table.region != nil && areSameValue(table.region, expression):
		return float64(len(table.layout.Homes))
	case table.isUnique(expression):
		return tableRowCount
	case !table.isIndexed(expression):
		return defaultDistinctCount
	case category == types.StringCategory:
		return indexedTextDistinctCount
	}
	return indexedDistinctCount
}

// findColumnComparison reads filter as a comparison of a table's columns with something else, or returns nil.
func (e estimator) findColumnComparison(filter exec.Expr) []comparison {
	call, isCall := filter.(*exec.Call)
	if isCall && (call.Function == notFunction || call.Function.Name == "~~") {
		return nil
	}
	terms := filterSlice(listComparisons(filter), func(term comparison) bool {
		return len(exec.CollectSlots(term.subject)) > 0
	})
	// The lossy comparisons are the bounds that the filter implies for a plain column.
	lossy, exact := partitionSlice(terms, func(term comparison) bool { return term.isLossy })
	if len(lossy) > 0 {
		return lossy
	}
	if len(exact) > 1 && e.findTable(exact[0].subject) == nil {
		return exact[1:]
	}
	return exact[:min(1, len(exact))]
}

// estimateConjunction assumes that filters on different columns are independent.
func (e estimator) estimateConjunction(filters []exec.Expr) float64 {
	selectivity := 1.0
	var terms []comparison
	for _, filter := range filters {
		comparisons := e.findColumnComparison(filter)
		if len(comparisons) == 0 {
			selectivity *= e.estimateOther(filter)
		}
		terms = append(terms, comparisons...)
	}
	return selectivity * e.estimateComparisons(terms)
}

func (e estimator) estimateOther(filter exec.Expr) float64 {
	switch condition := filter.(type) {
	case *exec.Or:
		rejectedFraction := 1.0
		for _, arm := range condition.Arguments {
			rejectedFraction *= 1 - e.estimateConjunction(exec.SplitConjuncts(arm))
		}
		return 1 - rejectedFraction
	case *exec.Call:
		switch condition.Function.Name {
		case notFunction.Name:
			return 1 - e.estimateConjunction(exec.SplitConjuncts(condition.Arguments[0]))
		case "~~", "~~*":
			return e.estimateLike(condition)
		case "@>", "<@", "&&", "?", "?|", "?&", "@?", "@@", "@@@", "%", "<%", "%>", "<<%", "%>>":
			return containmentSelectivity
		case "~", "~*":
			return patternSelectivity
		}
	}
	return otherSelectivity
}

// estimateLike tries the pattern on the histogram of a text column, which may be converted by upper or lower.
func (e estimator) estimateLike(like *exec.Call) float64 {
	text, pattern := stripCasts(like.Arguments[0]), like.Arguments[1]
	if call, isCall := text.(*exec.Call); isCall && (call.Function.Name == "upper" || call.Function.Name == "lower") {
		text = stripCasts(call.Arguments[0])
	}
	column := e.describeColumn(text)
	if column.histogram == nil || !table.IsText(text.Type()) {
		return patternSelectivity
	}
	key := estimateKey{slot: getSlot(text), operands: [2]exec.Expr{pattern, like}}
	return e.estimateForArguments(key, func(values evaluator) float64 {
		value, isKnown := values.evaluate(pattern)
		if !isKnown {
			return column.rowCount * patternSelectivity
		}
		return column.rowCount * max(minSelectivity, estimatePattern(column.histogram, like, text, value))
	}) / column.rowCount
}

// estimatePattern returns the selectivity of like for pattern. histogram describes text, which is part of like.
func estimatePattern(histogram *tablestats.Column, like *exec.Call, text exec.Expr, pattern types.Value) float64 {
	prefix := getPatternPrefix(pattern)
	if prefix != "" && like.Function.Name == "~~" && areSameValue(text, like.Arguments[0]) {
		return histogram.EstimateBelow(types.NewString(prefix+"\xFF"), false) -
			histogram.EstimateBelow(types.NewString(prefix), false)
	}
	sampled, state := exec.NewConstant(text.Type(), types.Null), newFoldingState()
	test := replaceExpression(like, like.Arguments[1], exec.NewConstant(types.Text, pattern))
	test = replaceExpression(test, text, sampled)
	return histogram.EstimateMatchingText(func(candidate string) bool {
		sampled.Value = types.NewString(candidate)
		matches, err := test.Eval(state)
		return err == nil && matches.Bool()
	})
}

// valueRange holds the bounds of one subject. Either may be nil.
type valueRange struct {
	subject      exec.Expr
	lower, upper *comparison
}

func (e estimator) estimateComparisons(terms []comparison) float64 {
	// The columns of a composite key are not independent, so only the most selective join equality counts.
	selectivity, joinSelectivity := 1.0, 1.0
	var ranges []valueRange
	for _, term := range terms {
		switch {
		case term.operator == "=" && e.findTable(term.operand) != nil:
			distinctCount := max(e.describeColumn(term.subject).distinctCount,
				e.describeColumn(term.operand).distinctCount)
			joinSelectivity = min(joinSelectivity, 1/distinctCount)
		case term.isBound():
			ranges = addBound(ranges, &term)
		default:
			selectivity *= min(1, e.estimateComparison(term))
		}
	}
	for _, bounds := range ranges {
		selectivity *= e.estimateRange(bounds)
	}
	return selectivity * joinSelectivity
}

func addBound(ranges []valueRange, bound *comparison) []valueRange {
	index := slices.IndexFunc(ranges, func(r valueRange) bool { return areSameValue(r.subject, bound.subject) })
	if index < 0 {
		index = len(ranges)
		ranges = append(ranges, valueRange{subject: bound.subject})
	}
	if bound.operator[0] == '>' {
		ranges[index].lower = bound
	} else {
		ranges[index].upper = bound
	}
	return ranges
}

func (e estimator) estimateComparison(term comparison) float64 {
	column := e.describeColumn(term.subject)
	nullFraction := nullSelectivity
	if column.histogram != nil {
		nullFraction = column.histogram.NullFraction
	}
	switch term.operator {
	case isNullOperator:
		return max(nullFraction, minSelectivity)
	case isNotNullOperator:
		return max(1-nullFraction, minSelectivity)
	case "<>":
		return max(1-e.estimateEquality(column, term), minSelectivity)
	}
	return e.estimateEquality(column, term)
}

func (e estimator) estimateEquality(column columnEstimate, term comparison) float64 {
	isList := term.operator == inListOperator
	average := estimateChoiceCount(exec.KeyValue{Value: term.operand, IsList: isList}) / column.distinctCount
	if column.histogram == nil {
		return average
	}
	average *= 1 - column.histogram.NullFraction
	if !isList && column.histogram.MaxFraction*column.rowCount < smallRowCount {
		return average
	}
	key := estimateKey{slot: getSlot(term.subject), operands: [2]exec.Expr{term.operand, term.operand}}
	return e.estimateForArguments(key, func(values evaluator) float64 {
		value, isKnown := values.evaluate(term.operand)
		switch {
		case !isKnown:
			return column.rowCount * average
		case isList && !value.IsNull():
			return column.rowCount * estimateList(column.histogram, value.Array().Elements)
		}
		return column.rowCount * column.histogram.EstimateEqual(value)
	}) / column.rowCount
}

func estimateList(histogram *tablestats.Column, elements []types.Value) (selectivity float64) {
	const maxEstimatedElements = 32
	estimated := elements[:min(len(elements), maxEstimatedElements)]
	for _, element := range estimated {
		selectivity += histogram.EstimateEqual(element) * float64(len(elements)) / float64(len(estimated))
	}
	return selectivity
}

func (e estimator) estimateRange(bounds valueRange) float64 {
	column, guess := e.describeColumn(bounds.subject), 1.0
	key := estimateKey{slot: getSlot(bounds.subject), isRange: true}
	for i, bound := range [...]*comparison{bounds.lower, bounds.upper} {
		if bound != nil {
			key.operands[i] = bound.getSource()
			guess *= boundSelectivity
		}
	}
	if column.histogram == nil {
		return guess
	}
	return e.estimateForArguments(key, func(values evaluator) float64 {
		return column.rowCount * bounds.estimateFraction(column, values)
	}) / column.rowCount
}

func (r valueRange) estimateFraction(column columnEstimate, values evaluator) float64 {
	// ends holds the fractions of the rows below the start and below the end of the range.
	ends, unknownSelectivity := [2]float64{0, 1 - column.histogram.NullFraction}, 1.0
	for i, bound := range [...]*comparison{r.lower, r.upper} {
		if bound == nil {
			continue
		}
		value, isKnown := values.evaluateBound(bound.operand)
		if isKnown && !value.IsNull() {
			ends[i] = column.histogram.EstimateBelow(value, bound.operator == ">" || bound.operator == "<=")
		} else {
			unknownSelectivity *= boundSelectivity
		}
	}
	return max((ends[1]-ends[0])*unknownSelectivity, minSelectivity)
}

// estimateGroupCount returns the number of distinct combinations of keys among rowCount rows that pass filters.
func (c *compiler) estimateGroupCount(keys, filters []exec.Expr, rowCount float64) float64 {
	terms := slices.Concat(mapSlice(filters, listComparisons)...)
	groupCount := 1.0
	for _, key := range keys {
		isFixed := slices.ContainsFunc(terms, func(term comparison) bool {
			return term.operator == "=" && areSameValue(term.subject, key) && exec.IsStatementConstant(term.operand)
		})
		if !isFixed {
			groupCount = min(groupCount*estimator{compiler: c}.describeColumn(key).distinctCount, rowCount)
		}
	}
	return groupCount
}
