package exec

import (
	"regionsql/internal/base/memory"
	"regionsql/internal/sql/types"
)

const (
	// With arguments below minReservedArgumentBytes, estimateCallBytes is too small for a reservation.
	minReservedArgumentBytes = 4 << 10
	// jsonNodeBytes is a types.JSONNode, and its share of the arrays that its parent has outgrown.
	jsonNodeBytes = 160
	// A result is built from a copy of the arguments, in a buffer that may grow.
	argumentCopyCount = 2
)

func isJSON(t types.Type) bool { return t.Is(types.JSON) || t.Info().Kind == types.JSONBKind }

// estimateJSONNodes counts the commas and opening brackets of text that are outside its strings.
func estimateJSONNodes(text string) int {
	nodeCount, isInString := 0, false
	for i := 0; i < len(text); i++ {
		switch text[i] {
		case '\\':
			i++
		case '"':
			isInString = !isInString
		case ',', '[', '{':
			if !isInString {
				nodeCount++
			}
		}
	}
	return min(nodeCount, types.MaxJSONNodes)
}

// estimateCallBytes returns what o allocates to parse and copy its arguments. A function whose result can be many
// times their size also uses memory.Grow.
func (o *Operation) estimateCallBytes(arguments []types.Value, isCast bool) int {
	category := o.Result.Category()
	isComposite := category == types.ArrayCategory || o.Result.Record != nil
	nodeCount, copiedBytes := 0, 0
	for i, argument := range arguments {
		if isCast && isJSON(o.Result) || isJSON(o.Arguments[i].Type()) {
			nodeCount += estimateJSONNodes(argument.Text())
		}
		if isComposite {
			copiedBytes += argument.GetPayloadSize()
		} else if o.Result.Info().Size < 0 {
			copiedBytes = min(copiedBytes+argument.GetExpandedSize(), types.MaxValueBytes)
		}
	}
	return nodeCount*jsonNodeBytes + argumentCopyCount*copiedBytes
}

// callReserved runs call, which applies o to arguments, while the memory for it is reserved.
func callReserved[T any](
	o *Operation, arguments []types.Value, isCast bool, call func() (T, error),
) (result T, _ error) {
	byteCount := o.estimateCallBytes(arguments, isCast)
	if err := memory.Reserve(byteCount); err != nil {
		return result, err
	}
	defer memory.Release(byteCount)
	return call()
}

func needsReservation(arguments ...types.Value) bool {
	byteCount := 0
	for _, argument := range arguments {
		byteCount += argument.GetExpandedSize()
	}
	return byteCount >= minReservedArgumentBytes
}
