package logical

import (
	"encoding/binary"
	"regexp"
	"strconv"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/hlc"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// maxProtocolVersion is that of PostgreSQL 15. Versions 2 and 3 add only messages about transactions in progress.
const maxProtocolVersion = 3

// binaryPlugin is pgoutput. "Logical Replication Message Formats" in PostgreSQL's manual defines its messages.
type binaryPlugin struct {
	env              *types.Env
	publicationNames []string
	isBinary         bool
}

func newBinaryPlugin(options Options, env *types.Env) *binaryPlugin {
	p, version := &binaryPlugin{env: env}, 0
	for name, value := range options {
		switch name {
		case "proto_version":
			var err error
			if version, err = strconv.Atoi(value); err != nil {
				raiseOptionError("invalid proto_version")
			}
		case "publication_names":
			p.publicationNames = parseNameList(value)
		case "binary":
			p.isBinary = parseFlag(name, value)
		case "messages", "streaming": // Both only allow messages that never arise here.
			parseFlag(name, value)
		case "two_phase":
			if parseFlag(name, value) {
				pgerror.Raise(ErrTwoPhase)
			}
		default:
			raiseOptionError("unrecognized pgoutput option: %s", name)
		}
	}
	if version < 1 || version > maxProtocolVersion {
		pgerror.Raise(pgerror.New(pgerrcode.FeatureNotSupported,
			"client sent proto_version=%d but the server only supports protocols 1 to %d", version, maxProtocolVersion))
	}
	if len(p.publicationNames) == 0 {
		raiseOptionError("publication_names parameter missing")
	}
	return p
}

var listElementPattern = regexp.MustCompile(`^\s*("(?:[^"]|"")*"|[^\s,"]+)\s*(?:,|$)`)

func parseNameList(text string) (names []string) {
	for text != "" {
		match := listElementPattern.FindStringSubmatch(text)
		if match == nil {
			pgerror.Raise(pgerror.New(pgerrcode.InvalidName, "invalid publication_names syntax"))
		}
		names, text = append(names, types.ParseIdentifier(match[1])), text[len(match[0]):]
	}
	return names
}

func (p *binaryPlugin) listPublications(
	catalog *schema.Catalog, database schema.OID,
) (publications []*schema.Publication, missing string) {
	for _, name := range p.publicationNames {
		if publication := catalog.FindPublication(database, name); publication != nil {
			publications = append(publications, publication)
		} else {
			missing = name
		}
	}
	return publications, missing
}

func (*binaryPlugin) hasGeneratedColumns() bool { return false }

func appendString(buffer []byte, text string) []byte { return append(append(buffer, text...), 0) }

func (p *binaryPlugin) describeRelation(r *relation) (messages [][]byte) {
	message := binary.BigEndian.AppendUint32([]byte{'R'}, r.table.OID)
	message = append(appendString(appendString(message, r.getNamespaceName()), r.table.Name), r.table.GetReplicaIdentityCode())
	message = binary.BigEndian.AppendUint16(message, uint16(len(r.ordinals)))
	for _, ordinal := range r.ordinals {
		column, flags := &r.table.Columns[ordinal], byte(0)
		if r.isIdentity[ordinal] {
			flags = 1
		}
		message = binary.BigEndian.AppendUint32(appendString(append(message, flags), column.Name), column.Type.GetCatalogOID())
		modifier := column.Type.Modifier
		if column.Type.IsDomain() {
			modifier = types.NoModifier
		}
		if message = binary.BigEndian.AppendUint32(message, uint32(modifier)); column.Type.Definition != nil {
			messages = append(messages, describeType(column.Type))
		}
	}
	return append(messages, message)
}

// describeType names the base type of a domain. The schema pg_catalog is empty.
func describeType(described types.Type) []byte {
	base, namespaceName := described.StripDomain(), ""
	if base.Definition != nil {
		namespaceName = base.Definition.NamespaceName
	}
	return appendString(appendString(binary.BigEndian.AppendUint32([]byte{'Y'}, described.GetCatalogOID()), namespaceName), base.Name())
}

func (*binaryPlugin) appendBegin(buffer []byte, timestamp hlc.Timestamp) []byte {
	buffer = binary.BigEndian.AppendUint64(append(buffer, 'B'), uint64(getCommitLSN(timestamp)))
	buffer = binary.BigEndian.AppendUint64(buffer, encodeTime(timestamp.Time()))
	return binary.BigEndian.AppendUint32(buffer, GetTransactionID(timestamp))
}

func (*binaryPlugin) appendCommit(buffer []byte, timestamp hlc.Timestamp) []byte {
	buffer = binary.BigEndian.AppendUint64(append(buffer, 'C', 0), uint64(getCommitLSN(timestamp)))
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(GetEndLSN(timestamp)))
	return binary.BigEndian.AppendUint64(buffer, encodeTime(timestamp.Time()))
}

// appendTuple sends NULL for the columns outside the identity if kind is 'K'.
func (p *binaryPlugin) appendTuple(buffer []byte, kind byte, r *relation, row []types.Value) []byte {
	buffer = binary.BigEndian.AppendUint16(append(buffer, kind), uint16(len(r.ordinals)))
	for _, ordinal := range r.ordinals {
		value, columnType := row[ordinal], r.table.Columns[ordinal].Type
		if value.IsNull() || kind == 'K' && !r.isIdentity[ordinal] {
			buffer = append(buffer, 'n')
			continue
		}
		start := len(buffer) + 5
		if p.isBinary {
			buffer = types.AppendBinary(append(buffer, 'b', 0, 0, 0, 0), columnType, value)
		} else {
			buffer = types.AppendText(append(buffer, 't', 0, 0, 0, 0), p.env, columnType, value)
		}
		binary.BigEndian.PutUint32(buffer[start-4:], uint32(len(buffer)-start))
	}
	return buffer
}

func (p *binaryPlugin) appendOldTuple(buffer []byte, r *relation, oldRow []types.Value) []byte {
	if r.hasIdentityKey {
		return p.appendTuple(buffer, 'K', r, oldRow)
	}
	return p.appendTuple(buffer, 'O', r, oldRow)
}

func (p *binaryPlugin) appendInsert(buffer []byte, r *relation, newRow []types.Value) []byte {
	return p.appendTuple(binary.BigEndian.AppendUint32(append(buffer, 'I'), r.table.OID), 'N', r, newRow)
}

func (p *binaryPlugin) appendUpdate(buffer []byte, r *relation, oldRow, newRow []types.Value) []byte {
	buffer = binary.BigEndian.AppendUint32(append(buffer, 'U'), r.table.OID)
	if r.needsOldRow(oldRow, newRow) {
		buffer = p.appendOldTuple(buffer, r, oldRow)
	}
	return p.appendTuple(buffer, 'N', r, newRow)
}

func (p *binaryPlugin) appendDelete(buffer []byte, r *relation, oldRow []types.Value) []byte {
	return p.appendOldTuple(binary.BigEndian.AppendUint32(append(buffer, 'D'), r.table.OID), r, oldRow)
}

func (*binaryPlugin) appendTruncate(buffer []byte, relations []*relation, flags schema.Truncation) []byte {
	var bits byte
	if flags.Cascades {
		bits |= 1
	}
	if flags.RestartsSequences {
		bits |= 2
	}
	buffer = append(binary.BigEndian.AppendUint32(append(buffer, 'T'), uint32(len(relations))), bits)
	for _, r := range relations {
		buffer = binary.BigEndian.AppendUint32(buffer, r.table.OID)
	}
	return buffer
}
