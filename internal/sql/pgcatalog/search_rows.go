package pgcatalog

import (
	"strconv"
	"strings"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/textsearch"
	"regionsql/internal/sql/types"
)

const defaultParserOID = 3722

// listSearchConfigurations includes the built-in ones.
func (s snapshot) listSearchConfigurations() (configurations []*schema.SearchConfiguration) {
	for _, object := range types.TextSearchObjects {
		if object.Mappings != nil {
			configurations = append(configurations, &schema.SearchConfiguration{
				Object:    schema.Object{OID: object.OID, Name: object.Name, Owner: schema.RootRoleOID},
				Namespace: systemNamespaceOIDs[catalogNamespace], Mappings: *object.Mappings,
			})
		}
	}
	return append(configurations, s.Catalog.ListSearchConfigurations(s.Database)...)
}

func addSearchConfigurations(s *rowSet) {
	for _, c := range s.listSearchConfigurations() {
		s.add("oid", c.OID, "cfgname", c.Name, "cfgnamespace", c.Namespace, "cfgowner", c.Owner, "cfgparser", defaultParserOID)
	}
}

func addSearchMappings(s *rowSet) {
	for _, c := range s.listSearchConfigurations() {
		for kind, names := range c.Mappings {
			for i, name := range names {
				s.add("mapcfg", c.OID, "maptokentype", kind, "mapseqno", i+1, "mapdict", pgerror.Must(types.ParseText(nil, types.RegDictionary, name)))
			}
		}
	}
}

func addSearchDictionaries(s *rowSet) {
	for _, object := range types.TextSearchObjects {
		if object.Dictionary != nil {
			s.add("oid", object.OID, "dictname", object.Name, "dictnamespace", systemNamespaceOIDs[catalogNamespace], "dictowner", schema.RootRoleOID)
		}
	}
}

func addSearchParsers(s *rowSet) {
	s.add("oid", defaultParserOID, "prsname", "default", "prsnamespace", systemNamespaceOIDs[catalogNamespace])
}

// getConfigurationName qualifies the name of a user-defined configuration unless the search path finds it.
func (s snapshot) getConfigurationName(oid schema.OID) string {
	c := s.Catalog.GetSearchConfiguration(oid)
	if c == nil {
		return ""
	} else if found, _ := s.LookupSearchConfiguration(types.QuoteIdentifier(c.Name)); found == oid {
		return types.QuoteIdentifier(c.Name)
	}
	return qualifyName(s.Catalog.GetNamespace(c.Namespace).Name, c.Name)
}

// getUnaccentName returns the name of the dictionary, which a dump qualifies with the schema of its extension.
func (s snapshot) getUnaccentName() string {
	if namespace := s.findExtensionNamespace("unaccent"); namespace != nil && s.isDumping() {
		return qualifyName(namespace.Name, textsearch.UnaccentDictionary)
	}
	return textsearch.UnaccentDictionary
}

func defineSearchFunctions() {
	builtin.Define("pg_ts_config_is_visible(oid) bool stable", func(c *builtin.Context, arguments []types.Value) (types.Value, error) {
		s := getSnapshot(c)
		for _, configuration := range s.listSearchConfigurations() {
			if int64(configuration.OID) == arguments[0].Int() {
				found, _ := s.LookupSearchConfiguration(types.QuoteIdentifier(configuration.Name))
				return types.NewBool(found == configuration.OID), nil
			}
		}
		return types.Null, nil
	})
	for _, parameter := range []types.Type{types.Oid, types.Text} {
		builtin.DefineSet("ts_token_type("+parameter.String()+") table tokid int4 alias text description text",
			func(_ *builtin.Context, arguments []types.Value) (rows []types.Value, _ error) {
				name := strings.TrimPrefix(types.FormatText(nil, parameter, arguments[0]), catalogNamespace+".")
				if name != chooseValue(parameter.Is(types.Oid), strconv.Itoa(defaultParserOID), "default") {
					return nil, pgerror.New(pgerrcode.UndefinedObject, `text search parser "%s" does not exist`, name)
				}
				for kind := 1; kind < len(textsearch.TokenTypes); kind++ {
					rows = append(rows, toValue(kind), toValue(textsearch.TokenTypes[kind].Alias), toValue(textsearch.TokenTypes[kind].Description))
				}
				return rows, nil
			})
	}
}
