package codec

import (
	"fmt"

	"google.golang.org/protobuf/proto"
)

// This file helps with the formats outside the request path, which use protobuf.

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

// MarshalProtobuf encodes a message whose strings are known to be valid UTF-8, so that it cannot fail.
func MarshalProtobuf(message proto.Message) []byte {
	data, err := proto.Marshal(message)
	if err != nil {
		panic(fmt.Sprintf("codec: a %T is not serializable: %v", message, err))
	}
	return data
}
