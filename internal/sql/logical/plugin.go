package logical

import (
	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/hlc"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// The names of the output plugins.
const (
	BinaryPluginName = "pgoutput"
	TextPluginName   = "test_decoding"
)

// plugin selects tables and encodes messages. Its methods raise their errors.
type plugin interface {
	// listPublications returns the requested ones that exist, and the name of one that does not, if any.
	listPublications(catalog *schema.Catalog, database schema.OID) (publications []*schema.Publication, missing string)
	hasGeneratedColumns() bool
	// describeRelation returns the messages that precede the first change of r.
	describeRelation(r *relation) [][]byte

	appendBegin(buffer []byte, timestamp hlc.Timestamp) []byte
	appendCommit(buffer []byte, timestamp hlc.Timestamp) []byte
	appendInsert(buffer []byte, r *relation, newRow []types.Value) []byte
	appendUpdate(buffer []byte, r *relation, oldRow, newRow []types.Value) []byte
	appendDelete(buffer []byte, r *relation, oldRow []types.Value) []byte
	appendTruncate(buffer []byte, relations []*relation, flags schema.Truncation) []byte
}

func checkPluginName(name string) error {
	if name == BinaryPluginName || name == TextPluginName {
		return nil
	}
	err := pgerror.Unsupported(`the output plugin "%s"`, name)
	err.Hint = `The output plugins are "` + BinaryPluginName + `" and "` + TextPluginName + `".`
	return err
}

func newPlugin(name string, config *DecoderConfig) plugin {
	if name == BinaryPluginName {
		return newBinaryPlugin(config.Options, &config.Context.Env)
	}
	return newTextPlugin(config.Options, &config.Context.Env, config.Environment.SearchPath)
}

func raiseOptionError(format string, arguments ...any) {
	pgerror.Raise(pgerror.New(pgerrcode.InvalidParameterValue, format, arguments...))
}
