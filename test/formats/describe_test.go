package formats

import (
	"cmp"
	"fmt"
	"go/constant"
	"maps"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"regionsql/internal/clusterversion"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

// jsonFiles lists the files that import encoding/json, each with the stored documents that it encodes.
var jsonFiles = map[string][]string{
	"base/codec/json.go":          nil,
	"feed/feed.go":                {"feed.Feed"},
	"feed/quota.go":               {"feed.Usage"},
	"health/cluster.go":           {"health.Problem"},
	"sql/backup/archive_point.go": {"sql/backup.Manifest"},
	"sql/backup/export.go":        {"sql/backup.Manifest"},
	"sql/backup/format.go":        {"sql/backup.Manifest"},
	"sql/backup/location.go":      {"sql/backup.locationManifest"},
	"sql/builtin/json_modify.go":  nil,
	"sql/ddl/fill_record.go":      {"sql/ddl.Fill"},
	"sql/exec/explain_format.go":  nil,
	"sql/logical/node.go":         {"sql/logical.HoldStatus", "sql/logical.ExportedSnapshot"},
	"sql/logical/slot.go":         {"sql/logical.SlotState"},
	"sql/subscription/service.go": {"sql/subscription.Status"},
	"sql/schema/storage.go":       {"sql/schema.document"},
	"status/page.go":              nil,
	"status/report.go":            {"status.nodeReport"},
}

// temporaryTypes are coded types that never leave their process.
var temporaryTypes = []string{"sql/types.UntypedRow", "kv/txn.spilledEntry", "kv/txn.spilledEntries"}

// The categories of an entryKey.
const (
	bytesCategory    = "bytes"
	codecCategory    = "codec"
	constantCategory = "constant"
	jsonCategory     = "json"
	protobufCategory = "protobuf"
)

// entryKey names one part of a format: a coded type, or a member of any other type.
type entryKey struct{ category, typeName, member string }

// entries describes the formats of one cluster version.
type entries map[entryKey]string

// describer derives entries from the code.
type describer struct {
	*testing.T
	source *sourceIndex
	linked map[string]reflect.Type
}

// describeFormats describes how this binary writes version. released holds the golden entries of a released version, whose
// samples use no later constant or type. It is nil for the version in development.
func (d *describer) describeFormats(version clusterversion.Version, released entries) entries {
	described := entries{}
	coded := map[string]reflect.Type{}
	for _, name := range d.source.codedTypes {
		if !slices.Contains(temporaryTypes, name) {
			coded[name] = d.findType(name)
			described[entryKey{codecCategory, name, ""}] = ""
		}
	}
	reached := d.describeDocuments(described, version)
	for _, codedType := range coded {
		// A pointer leads to another coded type, or to state that is not encoded.
		addReachableTypes(reached, codedType, func(field reflect.StructField) bool { return field.Type.Kind() != reflect.Pointer })
	}
	d.describeConstants(described, reached)
	describeProtobufFiles(described)
	describeRowFormats(described)
	if version >= clusterversion.Version6 {
		describeOperationRecords(described)
		rowKey := append(kvkey.AppendIndexPrefix(nil, kvkey.Partition{Home: 1, Class: 2}, 3, 4), 5)
		described[entryKey{bytesCategory, "kv.entryRecordKey", "sample"}] = fmt.Sprintf("%x", kvkey.AppendEntryRecordKey(nil, rowKey, 6))
	}
	if released == nil {
		released = described
	}
	d.describeEncodings(described, coded, newSampler(version, released, coded))
	return described
}

func (d *describer) findType(name string) reflect.Type {
	if d.linked[name] == nil {
		d.Fatalf("the test binary lacks the type %s; use it in a node, or extend listLinkedTypes", name)
	}
	return d.linked[name]
}

func newSampler(version clusterversion.Version, known entries, coded map[string]reflect.Type) sampler {
	s := sampler{version: version, enumerations: map[string][]uint64{}}
	for _, key := range known.sortKeys() {
		if key.category == codecCategory && coded[key.typeName] != nil {
			s.messages = append(s.messages, coded[key.typeName])
		}
		isIdentifier := strings.HasSuffix(key.typeName, "ID") // Its constants are a few of its values.
		if value, err := strconv.ParseUint(known[key], 10, 64); err == nil && key.category == constantCategory && !isIdentifier {
			s.enumerations[key.typeName] = append(s.enumerations[key.typeName], value)
			slices.Sort(s.enumerations[key.typeName])
		}
	}
	return s
}

func (d *describer) describeEncodings(described entries, coded map[string]reflect.Type, template sampler) {
	var mutex sync.Mutex
	var tasks sync.WaitGroup
	for name, codedType := range coded {
		tasks.Go(func() {
			description, err := new(template).describeEncoding(codedType)
			if err != nil {
				d.Error(err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			described[entryKey{codecCategory, name, ""}] = description
		})
	}
	tasks.Wait()
}

// describeDocuments adds the fields of the JSON documents, and returns the types that those are built from.
func (d *describer) describeDocuments(described entries, version clusterversion.Version) map[string]reflect.Type {
	isEncoded := func(field reflect.StructField) bool {
		return (field.IsExported() || field.Anonymous) && field.Tag.Get("json") != "-" && clusterversion.GetFieldVersion(field) <= version
	}
	reached := map[string]reflect.Type{}
	for _, file := range d.source.importers["encoding/json"] {
		documents, isListed := jsonFiles[file]
		if !isListed {
			d.Errorf("%s imports encoding/json; use protobuf for a format, or add the file to jsonFiles", file)
		}
		for _, name := range documents {
			addReachableTypes(reached, d.findType(name), isEncoded)
		}
	}
	for name, document := range reached {
		if document.Kind() != reflect.Struct {
			continue
		}
		for field := range document.Fields() {
			jsonName, options, _ := strings.Cut(field.Tag.Get("json"), ",")
			if isEncoded(field) {
				described[entryKey{jsonCategory, name, cmp.Or(jsonName, field.Name)}] = field.Type.String()
			}
			if clusterversion.GetFieldVersion(field) > clusterversion.First && !strings.Contains(options, "omit") {
				d.Errorf("%s.%s needs omitempty or omitzero, because older nodes refuse the field", name, field.Name)
			}
		}
	}
	return reached
}

// describeConstants adds the constants of the reached types, and the numbers that select a coded type: methods and kinds.
func (d *describer) describeConstants(described entries, reached map[string]reflect.Type) {
	for typeName, constants := range d.source.constants {
		isInCodedPackage := slices.ContainsFunc(d.source.codedTypes, func(coded string) bool {
			return getPackagePath(coded) == getPackagePath(typeName) && !slices.Contains(temporaryTypes, coded)
		})
		if reached[typeName] == nil && typeName != "transport.Method" && !(isInCodedPackage && strings.HasSuffix(typeName, "Kind")) {
			continue
		}
		for _, object := range constants {
			if object.Val().Kind() != constant.Unknown {
				described[entryKey{constantCategory, typeName, object.Pkg().Name() + "." + object.Name()}] = object.Val().ExactString()
			}
		}
	}
}

func getPackagePath(typeName string) string { return typeName[:strings.Index(typeName, ".")] }

// describeRowFormats adds the encodings of keys and rows that have no Code method.
func describeRowFormats(described entries) {
	key := kvkey.AppendIndexPrefix(nil, kvkey.Partition{Home: 1, Class: 2}, 3, 4)
	row := kvrow.NewRow(nil).AppendInt(1, -5).AppendBytes(2, []byte("a"))
	write := &protocol.Write{Key: append(slices.Clone(key), 6, 7), Changed: kvrow.ColumnID(2).Set(), Value: row}
	for name, data := range map[string][]byte{
		"key": key, "routingKey": kvkey.AppendRoutingKey(nil, write.Key), "row": row,
		"delta": kvrow.NewRow(nil).AppendAssignment(1, row).AppendAssignment(2, row).AppendAssignment(3, row).AppendInt(4, 8),
		"chunk": protocol.AppendToChunk(nil, key, write),
	} {
		described[entryKey{bytesCategory, "kv." + name, ""}] = fmt.Sprintf("%x", data)
	}
}

func describeOperationRecords(described entries) {
	rowKey := append(kvkey.AppendIndexPrefix(nil, kvkey.Partition{Home: 1, Class: 2}, 3, 4), 5)
	for name, operation := range map[string]kvkey.Operation{
		"Insertion": kvkey.Insertion, "Update": kvkey.Update, "Deletion": kvkey.Deletion, "UpdateSource": kvkey.UpdateSource,
		"UpdateTarget": kvkey.UpdateTarget, "IdenticalUpdate": kvkey.IdenticalUpdate, "Backfill": kvkey.Backfill,
	} {
		described[entryKey{bytesCategory, "kv.operationKey", name}] = fmt.Sprintf("%x", kvkey.AppendOperationKey(nil, rowKey, 6, operation))
	}
}

func describeProtobufFiles(described entries) {
	for file := range protoregistry.GlobalFiles.RangeFiles {
		if strings.HasPrefix(string(file.Package()), "regionsql.") {
			describeProtobufTypes(described, file.Messages(), file.Enums())
		}
	}
}

func describeProtobufTypes(described entries, messages protoreflect.MessageDescriptors, enums protoreflect.EnumDescriptors) {
	addMember := func(member protoreflect.Descriptor, description string) {
		typeName := strings.TrimPrefix(string(member.Parent().FullName()), "regionsql.")
		described[entryKey{protobufCategory, typeName, string(member.Name())}] = description
	}
	for i := range enums.Len() {
		for values, j := enums.Get(i).Values(), 0; j < values.Len(); j++ {
			addMember(values.Get(j), fmt.Sprint(values.Get(j).Number()))
		}
	}
	for i := range messages.Len() {
		message := messages.Get(i)
		for fields, j := message.Fields(), 0; j < fields.Len(); j++ {
			field := fields.Get(j)
			fieldType := field.Kind().String()
			if field.Message() != nil {
				fieldType = string(field.Message().Name())
			}
			addMember(field, fmt.Sprintf("%d %v %s", field.Number(), field.Cardinality(), fieldType))
		}
		describeProtobufTypes(described, message.Messages(), message.Enums())
	}
}

func (e entries) sortKeys() []entryKey {
	return slices.SortedFunc(maps.Keys(e), func(a, b entryKey) int {
		return cmp.Or(cmp.Compare(a.typeName, b.typeName), cmp.Compare(a.category, b.category), cmp.Compare(a.member, b.member))
	})
}
