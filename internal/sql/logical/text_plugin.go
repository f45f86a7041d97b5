package logical

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"regionsql/internal/hlc"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// textPlugin is test_decoding, the default of pg_recvlogical. It prints the changes of all tables.
type textPlugin struct {
	env                            *types.Env
	searchPath                     []string
	includesIDs, includesTimestamp bool
}

func newTextPlugin(options Options, env *types.Env, searchPath []string) *textPlugin {
	p := &textPlugin{env: env, searchPath: searchPath, includesIDs: true}
	for name, value := range options {
		switch name {
		case "include-xids":
			p.includesIDs = parseFlag(name, value)
		case "include-timestamp":
			p.includesTimestamp = parseFlag(name, value)
		case "skip-empty-xacts", "stream-changes": // There are neither empty transactions nor ones in progress.
			parseFlag(name, value)
		default:
			raiseOptionError(`option "%s" = "%s" is unknown`, name, value)
		}
	}
	return p
}

func (*textPlugin) listPublications(*schema.Catalog, schema.OID) ([]*schema.Publication, string) {
	return []*schema.Publication{{HasAllTables: true, Operations: schema.AllOperations}}, ""
}

func (*textPlugin) hasGeneratedColumns() bool           { return true }
func (*textPlugin) describeRelation(*relation) [][]byte { return nil }

func (p *textPlugin) appendID(buffer []byte, timestamp hlc.Timestamp) []byte {
	if !p.includesIDs {
		return buffer
	}
	return strconv.AppendUint(append(buffer, ' '), uint64(GetTransactionID(timestamp)), 10)
}

func (p *textPlugin) appendBegin(buffer []byte, timestamp hlc.Timestamp) []byte {
	return p.appendID(append(buffer, "BEGIN"...), timestamp)
}

func (p *textPlugin) appendCommit(buffer []byte, timestamp hlc.Timestamp) []byte {
	buffer = p.appendID(append(buffer, "COMMIT"...), timestamp)
	if !p.includesTimestamp {
		return buffer
	}
	return append(types.AppendText(append(buffer, " (at "...), p.env, types.TimestampTZ, types.NewTimestamp(timestamp.Time())), ')')
}

func appendHeader(buffer []byte, command string, relations ...*relation) []byte {
	buffer = append(buffer, "table "...)
	for i, r := range relations {
		if i > 0 {
			buffer = append(buffer, ", "...)
		}
		buffer = append(append(append(buffer, types.QuoteIdentifier(r.getNamespaceName())...), '.'), types.QuoteIdentifier(r.table.Name)...)
	}
	return append(append(append(buffer, ": "...), command...), ':')
}

// appendRow omits NULLs and the columns outside the identity if isOld is set.
func (p *textPlugin) appendRow(buffer []byte, r *relation, row []types.Value, isOld bool) []byte {
	for _, ordinal := range r.ordinals {
		column, value := &r.table.Columns[ordinal], row[ordinal]
		if isOld && (value.IsNull() || !r.isIdentity[ordinal]) {
			continue
		}
		buffer = fmt.Appendf(buffer, " %s[%s]:", types.QuoteIdentifier(column.Name), p.formatType(column.Type))
		buffer = p.appendLiteral(buffer, column.Type, value)
	}
	return buffer
}

func (p *textPlugin) formatType(columnType types.Type) string {
	if columnType.Definition == nil || slices.Contains(p.searchPath, columnType.Definition.NamespaceName) {
		return columnType.WithoutModifier().String()
	}
	return types.QuoteIdentifier(columnType.Definition.NamespaceName) + "." + columnType.String()
}

func (p *textPlugin) appendLiteral(buffer []byte, columnType types.Type, value types.Value) []byte {
	if value.IsNull() {
		return append(buffer, "null"...)
	}
	switch columnType.GetCatalogOID() {
	case types.Int2OID, types.Int4OID, types.Int8OID, types.OidOID, types.Float4OID, types.Float8OID, types.NumericOID:
		return types.AppendText(buffer, p.env, columnType, value)
	case types.BoolOID:
		return strconv.AppendBool(buffer, value.Bool())
	case types.BitOID, types.VarbitOID:
		buffer = append(buffer, 'B')
	}
	text := strings.ReplaceAll(types.FormatText(p.env, columnType, value), "'", "''")
	return append(append(append(buffer, '\''), text...), '\'')
}

func (p *textPlugin) appendInsert(buffer []byte, r *relation, newRow []types.Value) []byte {
	return p.appendRow(appendHeader(buffer, "INSERT", r), r, newRow, false)
}

func (p *textPlugin) appendUpdate(buffer []byte, r *relation, oldRow, newRow []types.Value) []byte {
	buffer = appendHeader(buffer, "UPDATE", r)
	if r.needsOldRow(oldRow, newRow) {
		buffer = append(p.appendRow(append(buffer, " old-key:"...), r, oldRow, true), " new-tuple:"...)
	}
	return p.appendRow(buffer, r, newRow, false)
}

func (p *textPlugin) appendDelete(buffer []byte, r *relation, oldRow []types.Value) []byte {
	buffer = appendHeader(buffer, "DELETE", r)
	if !slices.Contains(r.isIdentity, true) {
		return append(buffer, " (no-tuple-data)"...)
	}
	return p.appendRow(buffer, r, oldRow, true)
}

func (*textPlugin) appendTruncate(buffer []byte, relations []*relation, flags schema.Truncation) []byte {
	buffer = appendHeader(buffer, "TRUNCATE", relations...)
	if flags.RestartsSequences {
		buffer = append(buffer, " restart_seqs"...)
	}
	if flags.Cascades {
		buffer = append(buffer, " cascade"...)
	}
	if !flags.RestartsSequences && !flags.Cascades {
		buffer = append(buffer, " (no-flags)"...)
	}
	return buffer
}
