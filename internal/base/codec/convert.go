package codec

// These functions convert lists between Go types and the types of protobuf messages.

// ConvertSlice returns the result of convert for each element, or nil if there is none.
func ConvertSlice[From, To any](elements []From, convert func(From) To) (converted []To) {
	for _, element := range elements {
		converted = append(converted, convert(element))
	}
	return converted
}

// ConvertIntegers is ConvertSlice for two integer types of 32 bits.
func ConvertIntegers[To, From ~uint32 | ~int32](elements []From) []To {
	return ConvertSlice(elements, func(element From) To { return To(element) })
}
