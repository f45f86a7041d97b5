package pgcatalog

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

const utf8Encoding = 6

func init() {
	defineDefinitionFunctions()
	defineLookupFunctions()
	defineCommentFunctions()
	defineHelperFunctions()
	definePartitionFunctions()
	defineTemporarySchemaFunctions()
	defineSearchFunctions()
	defineAbsentObjectFunctions()
}

// defineInquiry defines a stable function whose Go result toValue converts. "" becomes NULL.
func defineInquiry(signature string, inquire func(s snapshot, arguments []types.Value) any) {
	builtin.Define(signature+" stable", func(c *builtin.Context, arguments []types.Value) (types.Value, error) {
		result := inquire(getSnapshot(c), arguments)
		return chooseValue(result == "", types.Null, toValue(result)), nil
	})
}

func getOID(v types.Value) schema.OID { return schema.OID(v.Int()) }

// getOptional returns the argument at index, or NULL, which reads as 0 and as false.
func getOptional(arguments []types.Value, index int) types.Value {
	if index < len(arguments) {
		return arguments[index]
	}
	return types.Null
}

func defineDefinitionFunctions() {
	for _, optional := range []string{"", ", bool"} {
		defineInquiry("pg_get_expr(pg_node_tree, oid"+optional+") text", func(s snapshot, arguments []types.Value) any {
			if text := arguments[0].Text(); text == defaultBound || strings.HasPrefix(text, boundPrefix) {
				return text
			}
			return s.formatExpression(arguments[0].Text(), getOptional(arguments, 2).Bool())
		})
		defineInquiry("pg_get_constraintdef(oid"+optional+") text", func(s snapshot, arguments []types.Value) any {
			return s.formatConstraint(getOID(arguments[0]), getOptional(arguments, 1).Bool())
		})
		defineInquiry("pg_get_triggerdef(oid"+optional+") text", func(s snapshot, arguments []types.Value) any {
			return s.formatTrigger(getOID(arguments[0]), getOptional(arguments, 1).Bool())
		})
		builtin.Define("pg_get_viewdef(text"+optional+") text stable", getViewDefinition)
		builtin.Define("pg_get_viewdef(oid"+optional+") text stable", getViewDefinition)
	}
	for _, optional := range []string{"", ", int4, bool"} {
		defineInquiry("pg_get_indexdef(oid"+optional+") text", func(s snapshot, arguments []types.Value) any {
			return s.formatIndex(getOID(arguments[0]), int(getOptional(arguments, 1).Int()),
				getOptional(arguments, 2).Bool())
		})
	}
	defineInquiry("pg_index_column_has_property(regclass, int4, text) bool", func(s snapshot, arguments []types.Value) any {
		return s.getIndexColumnProperty(getOID(arguments[0]), int(arguments[1].Int()), arguments[2].Text())
	})
	defineInquiry("format_type(oid, int4) text nonstrict", func(s snapshot, arguments []types.Value) any {
		return chooseValue(arguments[0].IsNull(), "", s.formatType(getOID(arguments[0]), arguments[1]))
	})
}

func getViewDefinition(c *builtin.Context, arguments []types.Value) (types.Value, error) {
	oid, err := getSnapshot(c).resolveArgument(types.RegClass, arguments[0])
	return nullIfEmpty(getSnapshot(c).formatView(oid)), err
}

func defineLookupFunctions() {
	defineInquiry("pg_get_userbyid(oid) name", func(s snapshot, arguments []types.Value) any {
		return s.getRoleName(getOID(arguments[0]))
	})
	defineInquiry("pg_table_is_visible(oid) bool", func(s snapshot, arguments []types.Value) any {
		_, name := s.locateRelation(getOID(arguments[0]))
		return chooseValue[any](name == "", types.Null, s.isVisible(getOID(arguments[0]), name))
	})
	defineInquiry("pg_type_is_visible(oid) bool", func(s snapshot, arguments []types.Value) any {
		t, exists := s.Catalog.GetType(getOID(arguments[0]))
		return chooseValue(exists, types.NewBool(s.isTypeVisible(t)), types.Null)
	})
	for _, t := range []types.Type{types.RegClass, types.RegType, types.RegNamespace, types.RegRole, types.RegProc} {
		defineInquiry("to_"+t.Name()+"(text) "+t.Name(), func(s snapshot, arguments []types.Value) any {
			oid, err := s.LookupObject(t, arguments[0].Text())
			return chooseValue[any](err == nil, oid, types.Null)
		})
	}
	builtin.Define("pg_get_serial_sequence(text, text) text stable", getSerialSequence)
}

func getSerialSequence(c *builtin.Context, arguments []types.Value) (types.Value, error) {
	s, columnName := getSnapshot(c), arguments[1].Text()
	oid, err := s.LookupObject(types.RegClass, arguments[0].Text())
	if err != nil {
		return types.Null, err
	}
	if table := s.Catalog.GetTable(oid); table == nil || table.FindColumn(columnName) < 0 {
		return types.Null, pgerror.New(pgerrcode.UndefinedColumn, `column "%s" of relation "%s" does not exist`,
			columnName, arguments[0].Text())
	}
	for _, owned := range s.Catalog.ListOwnedSequences(oid) {
		if column := s.getOwnerColumn(owned.Sequence); column != nil && column.Name == columnName {
			return types.NewString(qualifyName(s.getNamespaceName(owned), owned.Name)), nil
		}
	}
	return types.Null, nil
}

func defineCommentFunctions() {
	// OIDs are unique across catalogs here, so the catalog name is redundant.
	for _, signature := range []string{
		"obj_description(oid) text", "obj_description shobj_description(oid, name) text",
	} {
		defineInquiry(signature, func(s snapshot, arguments []types.Value) any {
			return s.getComment(getOID(arguments[0]))
		})
	}
	defineInquiry("col_description(oid, int4) text", func(s snapshot, arguments []types.Value) any {
		if table := s.Catalog.GetTable(getOID(arguments[0])); table != nil {
			if column := table.GetColumn(kvrow.ColumnID(arguments[1].Int())); column != nil {
				return column.Comment
			}
		}
		return types.Null
	})
}

func (s snapshot) getComment(oid schema.OID) string {
	for _, extension := range s.getDatabase().Extensions {
		if extension.OID == oid {
			return extension.Comment
		}
	}
	if descriptor := s.Catalog.GetTypeDescriptor(oid); schema.IsStandaloneType(descriptor) {
		return descriptor.GetObject().Comment
	}
	if descriptor := s.Catalog.GetDescriptor(oid); descriptor != nil {
		return descriptor.GetObject().Comment
	}
	if _, index := s.Catalog.GetIndex(oid); index != nil {
		return index.Comment
	}
	if _, trigger := s.findTrigger(oid); trigger != nil {
		return trigger.Comment
	} else if constraint := s.findTriggerConstraint(oid); constraint != nil {
		return constraint.Comment
	}
	found, _ := s.findConstraint(oid)
	return found.Comment
}

func defineHelperFunctions() {
	defineInquiry("pg_encoding_to_char(int4) name", func(_ snapshot, arguments []types.Value) any {
		return types.NewString(chooseValue(arguments[0].Int() == utf8Encoding, "UTF8", ""))
	})
	defineInquiry("pg_char_to_encoding(name) int4", func(_ snapshot, arguments []types.Value) any {
		return chooseValue(strings.EqualFold(arguments[0].Text(), "UTF8"), utf8Encoding, -1)
	})
	builtin.Define("getdatabaseencoding pg_client_encoding() name", builtin.ReturnConstant(types.NewString("UTF8")))
	builtin.Define("name_subscript(name, int4) char",
		func(_ *builtin.Context, arguments []types.Value) (types.Value, error) {
			name, index := arguments[0].Text()+"\x00", int(arguments[1].Int())
			return chooseValue(index < 0 || index > types.MaxNameBytes, types.Null,
				types.NewChar(name[min(max(index, 0), len(name)-1)])), nil
		})
	builtin.DefineSet("pg_options_to_table(text[]) table option_name text option_value text",
		func(_ *builtin.Context, arguments []types.Value) (rows []types.Value, _ error) {
			for _, option := range arguments[0].Array().Elements {
				if option.IsNull() {
					return nil, pgerror.New(pgerrcode.NullValueNotAllowedDataException, "an option must not be null")
				}
				name, value, hasValue := strings.Cut(option.Text(), "=")
				rows = append(rows, toValue(name), chooseValue(hasValue, toValue(value), types.Null))
			}
			return rows, nil
		})
	builtin.DefineSet("information_schema._pg_expandarray(anyarray) table x anyelement n int4",
		func(_ *builtin.Context, arguments []types.Value) (rows []types.Value, _ error) {
			for i, element := range arguments[0].Array().Elements {
				rows = append(rows, element, toValue(i+1))
			}
			return rows, nil
		})
	builtin.DefineSet("pg_get_keywords() table word text catcode char",
		func(*builtin.Context, []types.Value) (rows []types.Value, _ error) {
			for _, word := range slices.Sorted(maps.Keys(types.Keywords)) {
				rows = append(rows, toValue(word), toValue(types.Keywords[word]))
			}
			return rows, nil
		})
}

func defineTemporarySchemaFunctions() {
	builtin.Define("pg_is_other_temp_schema(oid) bool stable", func(c *builtin.Context, arguments []types.Value) (types.Value, error) {
		s := getUnrecordedSnapshot(c)
		return types.NewBool(s.IsOfOtherSession(s.Catalog.GetNamespace(schema.OID(arguments[0].Int())))), nil
	})
	builtin.Define("pg_my_temp_schema() oid stable", func(c *builtin.Context, _ []types.Value) (types.Value, error) {
		return toValue(cmp.Or(getUnrecordedSnapshot(c).FindNamespace(schema.TemporaryNamespaceName), &schema.Namespace{}).OID), nil
	})
}

// defineAbsentObjectFunctions defines what clients call about features that this database lacks.
// NULL is PostgreSQL's answer for an object that does not exist.
func defineAbsentObjectFunctions() {
	for _, signature := range []string{
		"pg_get_ruledef pg_get_statisticsobjdef " +
			"pg_get_statisticsobjdef_columns(oid) text",
		"pg_get_ruledef(oid, bool) text",
		"pg_conversion_is_visible pg_opclass_is_visible pg_opfamily_is_visible pg_operator_is_visible " +
			"pg_statistics_obj_is_visible(oid) bool",
	} {
		builtin.Define(signature, builtin.ReturnConstant(types.Null))
	}
	builtin.Define("pg_collation_is_visible(oid) bool", builtin.ReturnConstant(types.True))
	builtin.Define("pg_tablespace_location(oid) text", builtin.ReturnConstant(types.NewString("")))
}
