package types

import (
	"strings"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/textsearch"
)

// TextSearchObject is a built-in value of regconfig, which has Mappings, or of regdictionary.
type TextSearchObject struct {
	TypeOID, OID OID
	Name         string
	Mappings     *textsearch.Mappings
	Dictionary   textsearch.Dictionary
}

// UnaccentDictionaryOID is the dictionary of the extension unaccent.
const UnaccentDictionaryOID = 3768

// TextSearchObjects has OIDs that stored values refer to. Only those of "simple" are fixed in PostgreSQL.
var TextSearchObjects = []TextSearchObject{
	{RegConfigOID, 3748, "simple", textsearch.SimpleMappings, nil},
	{RegConfigOID, 3749, "english", textsearch.EnglishMappings, nil},
	{RegDictionaryOID, 3765, textsearch.SimpleDictionary, nil, strings.ToLower},
	{RegDictionaryOID, 3747, textsearch.EnglishDictionary, nil, textsearch.StemEnglish},
	{RegDictionaryOID, UnaccentDictionaryOID, textsearch.UnaccentDictionary, nil, textsearch.RemoveAccents},
}

// unsupportedLanguages are the other configurations of PostgreSQL 15.
const unsupportedLanguages = ` arabic armenian basque catalan danish dutch finnish french german greek hindi hungarian indonesian` +
	` irish italian lithuanian nepali norwegian portuguese romanian russian serbian spanish swedish tamil turkish yiddish `

// GetTextSearchObject returns the object that the value v of type t names, or nil.
func GetTextSearchObject(t Type, v Value) *TextSearchObject {
	for i := range TextSearchObjects {
		if object := &TextSearchObjects[i]; object.TypeOID == t.OID && int64(object.OID) == v.Int() {
			return object
		}
	}
	return nil
}

func parseTextSearchObject(t Type, text string) (Value, error) {
	if text == "-" {
		return NewInt(0), nil
	} else if digits, rest := cutDigits(text); digits != "" && rest == "" {
		return parseObjectIdentifier(nil, t, text)
	}
	parts, err := SplitQualifiedName(text)
	if err != nil {
		return Null, err
	}
	for _, object := range TextSearchObjects {
		isInSchema := parts[1] == "" || parts[1] == "pg_catalog" || object.OID == UnaccentDictionaryOID
		if object.TypeOID == t.OID && object.Name == parts[2] && isInSchema {
			return NewInt(int64(object.OID)), nil
		}
	}
	kind, language := "configuration", parts[2]
	if t.OID == RegDictionaryOID {
		kind, language = "dictionary", strings.TrimSuffix(language, "_stem")
	}
	if strings.Contains(unsupportedLanguages, " "+language+" ") {
		return Null, pgerror.Unsupported(`text search %s "%s"`, kind, parts[2])
	}
	return Null, pgerror.New(pgerrcode.UndefinedObject, `text search %s "%s" does not exist`, kind, text)
}

// NewTextVector returns a tsvector.
func NewTextVector(vector textsearch.Vector) Value { return NewString(string(vector)) }

// TextVector returns the content of a tsvector.
func (v Value) TextVector() textsearch.Vector { return textsearch.Vector(v.Text()) }

// NewTextQuery returns a tsquery, which holds its output text.
func NewTextQuery(query *textsearch.Query) Value { return NewString(query.String()) }

// TextQuery parses the content of a tsquery.
func (v Value) TextQuery() *textsearch.Query { return textsearch.ParseQuery(v.Text()) }

// convertTextSearchInput returns the error that the parser of either format raises.
func convertTextSearchInput[I, T any](input I, parse func(I) T, newValue func(T) Value) (_ Value, err error) {
	defer pgerror.RecoverRaised(&err)
	return newValue(parse(input)), nil
}
