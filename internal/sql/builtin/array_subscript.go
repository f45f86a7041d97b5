package builtin

import (
	"slices"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/memory"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/types"
)

// BuildArray evaluates ARRAY[...]. It may keep elements. If areArrays, they become the sub-arrays
// of a result with one more dimension.
func BuildArray(elements []Value, areArrays bool) (Value, error) {
	dimensions := []types.Dimension{{Length: int32(len(elements)), LowerBound: 1}}
	if !areArrays {
		return newCheckedArray(elements, dimensions...)
	}
	if !slices.ContainsFunc(elements, func(array Value) bool { return len(getElements(array)) > 0 }) {
		return types.NewArray(nil), nil
	}
	var flattened []Value
	for _, array := range elements {
		if array.IsNull() || !slices.Equal(array.Array().Dimensions, elements[0].Array().Dimensions) {
			return types.Null, pgerror.New(pgerrcode.ArraySubscriptError,
				"multidimensional arrays must have array expressions with matching dimensions")
		}
		flattened = append(flattened, getElements(array)...)
		if err := types.CheckArrayLength(len(flattened)); err != nil {
			return types.Null, err
		}
	}
	return newCheckedArray(flattened, append(dimensions, elements[0].Array().Dimensions...)...)
}

// findElementIndex returns the index in Elements that subscripts address, if there is one.
func findElementIndex(array Value, subscripts []Value) (index int64, ok bool) {
	if array.IsNull() || len(subscripts) != len(array.Array().Dimensions) {
		return 0, false
	}
	for i, dimension := range array.Array().Dimensions {
		offset := subscripts[i].Int() - int64(dimension.LowerBound)
		if subscripts[i].IsNull() || offset < 0 || offset >= int64(dimension.Length) {
			return 0, false
		}
		index = index*int64(dimension.Length) + offset
	}
	return index, len(subscripts) > 0
}

// GetElement evaluates array[i][j]... It returns NULL for a NULL operand or a missing element.
func GetElement(array Value, subscripts []Value) Value {
	if index, ok := findElementIndex(array, subscripts); ok {
		return getElements(array)[index]
	}
	return types.Null
}

// SetElement evaluates the assignment array[i][j]... = element. A one-dimensional array grows as
// needed, with NULLs in between.
func SetElement(array Value, subscripts []Value, element Value) (Value, error) {
	if index, ok := findElementIndex(array, subscripts); ok {
		elements := slices.Clone(getElements(array))
		elements[index] = element
		return types.NewShapedArray(elements, array.Array().Dimensions), nil
	}
	if countNulls(subscripts) > 0 {
		return types.Null, pgerror.New(pgerrcode.NullValueNotAllowedDataException,
			"array subscript in assignment must not be null")
	}
	if len(subscripts) != 1 || getDimension(array, 2).Length > 0 {
		return types.Null, pgerror.New(pgerrcode.ArraySubscriptError, "array subscript out of range")
	}
	subscript, old := int32(subscripts[0].Int()), getDimension(array, 1)
	if old.Length == 0 {
		old.LowerBound = subscript
	} else if canAppendInPlace(old) && subscript == old.UpperBound()+1 {
		return array.Array().AppendElement(element)
	}
	lowerBound := min(subscript, old.LowerBound)
	length := int(max(subscript, old.UpperBound())) - int(lowerBound) + 1
	if err := types.CheckArrayLength(length); err != nil {
		return types.Null, err
	}
	elements, err := memory.Grow([]Value{}, length)
	if err != nil {
		return types.Null, err
	}
	elements = elements[:length]
	copy(elements[old.LowerBound-lowerBound:], getElements(array))
	elements[subscript-lowerBound] = element
	return newCheckedArray(elements, types.Dimension{Length: int32(length), LowerBound: lowerBound})
}

// GetSlice evaluates array[lower:upper]... A NULL bound stands for an omitted one.
func GetSlice(array Value, lower, upper []Value) Value {
	if array.IsNull() {
		return types.Null
	}
	elements, dimensions := getElements(array), slices.Clone(array.Array().Dimensions)
	if len(lower) > len(dimensions) {
		return types.NewArray(nil)
	}
	blockSize := len(elements)
	for axis, dimension := range dimensions {
		start, end := 0, int(dimension.Length)
		if bound := getOptional(lower, axis, types.Null); !bound.IsNull() {
			start = max(start, int(bound.Int())-int(dimension.LowerBound))
		}
		if bound := getOptional(upper, axis, types.Null); !bound.IsNull() {
			end = min(end, int(bound.Int())-int(dimension.LowerBound)+1)
		}
		if start >= end {
			return types.NewArray(nil)
		}
		var kept []Value
		stride := blockSize / int(dimension.Length)
		for block := range slices.Chunk(elements, blockSize) {
			kept = append(kept, block[start*stride:end*stride]...)
		}
		elements, blockSize, dimensions[axis] = kept, stride, types.Dimension{Length: int32(end - start), LowerBound: 1}
	}
	return types.NewShapedArray(elements, dimensions)
}
