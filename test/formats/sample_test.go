package formats

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"regionsql/internal/base/codec"
	"regionsql/internal/base/invariant"
	"regionsql/internal/clusterversion"
)

const (
	// sampleCount is enough to take every branch of a Code method, and to tell any two boolean fields apart.
	sampleCount = 300
	// maxPointerDepth keeps a sample out of the node's other state.
	maxPointerDepth = 2
	// foreignEnumSize covers the enumerations of other modules, such as raftpb.MessageType.
	foreignEnumSize = 24
)

var messageInterface = reflect.TypeFor[codec.Message]()

// sampler builds values of coded types. A field's value depends only on the sample's number and the field's path of
// names, so it is the same after a reordering of the declaration, and differs from that of its neighbours.
type sampler struct {
	version clusterversion.Version
	// enumerations holds the integer constants of version, by the name of their type.
	enumerations map[string][]uint64
	// messages holds the coded types of version, which are the candidates for a field of an interface type.
	messages []reflect.Type

	// These describe the current sample. Sample 0 has no empty field.
	sampleIndex int
	hasMap      bool
}

// describeEncoding returns the bytes of the first valid sample, and a hash of those of all samples.
func (s *sampler) describeEncoding(coded reflect.Type) (string, error) {
	var first []byte
	hash, validCount := sha256.New(), 0
	for s.sampleIndex = range sampleCount {
		s.hasMap = false
		sample := reflect.New(coded)
		s.fillValue(sample.Elem(), 0, nil, 0)
		var encoded, reencoded []byte
		if !runWithoutPanic(func() { encoded = codec.Append(nil, sample.Interface().(codec.Message)) }) {
			continue // The sample violates an invariant of its type.
		}
		if validCount++; validCount == 1 {
			first = encoded
		}
		// The round trip covers the branches that only decode. A map is encoded in random order.
		runWithoutPanic(func() {
			decoded := reflect.New(coded).Interface().(codec.Message)
			if !s.hasMap && codec.Decode(bytes.Clone(encoded), decoded) == nil {
				reencoded = codec.Append(nil, decoded)
			}
		})
		fmt.Fprintf(hash, "%d %x %t\n", s.sampleIndex, encoded, bytes.Equal(encoded, reencoded))
	}
	if validCount == 0 {
		return "", fmt.Errorf("the Code method of %s panics on every sample", getTypeName(coded))
	}
	return fmt.Sprintf("bytes=%x hash=%x", first, hash.Sum(nil)[:8]), nil
}

func runWithoutPanic(body func()) (isComplete bool) {
	defer func() { _ = recover() }()
	return invariant.CaptureViolation(body) == ""
}

func extendPath(path uint64, name string) uint64 {
	return xxhash.Sum64String(strconv.FormatUint(path, 16) + name)
}

// fillValue sets value, which is addressable. ancestors holds the struct types that contain it.
func (s *sampler) fillValue(value reflect.Value, path uint64, ancestors []reflect.Type, pointerDepth int) {
	random := extendPath(path, strconv.Itoa(s.sampleIndex))
	isEmpty := s.sampleIndex > 0 && random%4 == 0
	random /= 4
	valueType := value.Type()
	fillPart := func(part reflect.Value, name string) {
		s.fillValue(part, extendPath(path, name), ancestors, pointerDepth)
	}
	switch kind := value.Kind(); {
	case kind == reflect.Struct:
		if isRuntimeState(valueType) || slices.Contains(ancestors, valueType) {
			return
		}
		ancestors = append(ancestors, valueType)
		for field, fieldValue := range value.Fields() {
			if clusterversion.GetFieldVersion(field) <= s.version {
				writable := reflect.NewAt(field.Type, fieldValue.Addr().UnsafePointer()).Elem()
				fillPart(writable, cmp.Or(field.Tag.Get("golden"), field.Name))
			}
		}
	case kind == reflect.Array:
		for i := range value.Len() {
			fillPart(value.Index(i), strconv.Itoa(i))
		}
	case kind == reflect.Interface:
		candidates := s.listImplementations(valueType)
		if len(candidates) > 0 && pointerDepth < maxPointerDepth {
			value.Set(reflect.New(candidates[random%uint64(len(candidates))]))
			s.fillValue(value.Elem().Elem(), path, ancestors, pointerDepth+1)
		}
	case kind == reflect.Bool:
		value.SetBool(s.sampleIndex == 0 || random%2 == 0)
	case value.CanInt():
		value.SetInt(int64(s.chooseInteger(valueType, random, isEmpty)))
	case value.CanUint():
		value.SetUint(s.chooseInteger(valueType, random, isEmpty))
	case kind == reflect.Map:
		s.hasMap = true
		value.Set(reflect.MakeMap(valueType))
		if !isEmpty {
			key, element := reflect.New(valueType.Key()).Elem(), reflect.New(valueType.Elem()).Elem()
			fillPart(key, "key")
			fillPart(element, "value")
			value.SetMapIndex(key, element)
		}
	case isEmpty:
	case value.CanFloat():
		value.SetFloat(float64(random % 1000))
	case kind == reflect.String:
		value.SetString(strconv.FormatUint(random%1000, 36))
	case kind == reflect.Slice:
		length := 1 + int(random%2)*min(s.sampleIndex, 1)
		value.Set(reflect.MakeSlice(valueType, length, length))
		for i := range length {
			fillPart(value.Index(i), strconv.Itoa(i))
		}
	case kind == reflect.Pointer && pointerDepth < maxPointerDepth:
		value.Set(reflect.New(valueType.Elem()))
		s.fillValue(value.Elem(), extendPath(path, "*"), ancestors, pointerDepth+1)
	}
}

func (s *sampler) chooseInteger(integerType reflect.Type, random uint64, isEmpty bool) uint64 {
	switch constants := s.enumerations[getTypeName(integerType)]; {
	case len(constants) > 1:
		return constants[random%uint64(len(constants))]
	case isEmpty:
		return 0
	case strings.Contains(integerType.PkgPath(), "."):
		return random % foreignEnumSize
	case integerType.Size() == 1:
		return 1 + random%127
	}
	return 1 + random%10_000
}

// isRuntimeState reports whether a struct type is not data, like a mutex. Of other modules, only Raft's types are coded.
func isRuntimeState(structType reflect.Type) bool {
	path := structType.PkgPath()
	return path != "" && !strings.HasPrefix(path, internalPrefix) && !strings.HasSuffix(path, "/raftpb")
}

func (s *sampler) listImplementations(interfaceType reflect.Type) []reflect.Type {
	if !interfaceType.Implements(messageInterface) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(s.messages), func(coded reflect.Type) bool {
		return !reflect.PointerTo(coded).Implements(interfaceType)
	})
}
