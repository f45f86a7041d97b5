package schema

import (
	"regexp"
	"slices"
	"strconv"

	"regionsql/internal/sql/textsearch"
	"regionsql/internal/sql/types"
)

// SearchConfiguration is a user-defined text search configuration.
type SearchConfiguration struct {
	Object
	Namespace OID
	Mappings  textsearch.Mappings
}

// HasSameMappings reports whether c and other give the same lexemes.
func (c *SearchConfiguration) HasSameMappings(other *SearchConfiguration) bool {
	return slices.EqualFunc(c.Mappings[:], other.Mappings[:], slices.Equal)
}

// getConfigurationKey keeps the names of configurations apart from those of relations and types: no identifier has a NUL.
func getConfigurationKey(namespace OID, name string) qualifiedName {
	return qualifiedName{namespace, name + "\x00"}
}

// GetSearchConfiguration returns the configuration oid.
func (c *Catalog) GetSearchConfiguration(oid OID) *SearchConfiguration {
	return castDescriptor[*SearchConfiguration](c.descriptors[oid])
}

// FindSearchConfiguration returns the configuration name in namespace.
func (c *Catalog) FindSearchConfiguration(namespace OID, name string) *SearchConfiguration {
	return castDescriptor[*SearchConfiguration](c.names[getConfigurationKey(namespace, name)])
}

// ListSearchConfigurations returns those of database, ordered by OID.
func (c *Catalog) ListSearchConfigurations(database OID) []*SearchConfiguration {
	return listDescriptors(c, func(s *SearchConfiguration) bool { return c.findDatabaseOf(s.Namespace) == database })
}

// GetSearchMappings returns those of the built-in or user-defined configuration oid, or nil.
func (c *Catalog) GetSearchMappings(oid OID) *textsearch.Mappings {
	if configuration := c.GetSearchConfiguration(oid); configuration != nil {
		return &configuration.Mappings
	} else if object := types.GetTextSearchObject(types.RegConfig, types.NewInt(int64(oid))); object != nil {
		return object.Mappings
	}
	return nil
}

// LookupSearchConfiguration returns the value of the regconfig input text. The built-in configurations come first.
func (r *Resolver) LookupSearchConfiguration(text string) (OID, error) {
	value, builtinErr := types.ParseText(nil, types.RegConfig, text)
	parts, err := types.SplitQualifiedName(text)
	if builtinErr == nil || err != nil {
		return OID(value.Int()), builtinErr
	}
	namespaces := r.ListSearchedNamespaces()
	if parts[1] != "" {
		namespaces = []*Namespace{r.FindNamespace(parts[1])}
	}
	for _, namespace := range namespaces {
		if namespace == nil {
			continue
		} else if found := r.Catalog.FindSearchConfiguration(namespace.OID, parts[2]); found != nil {
			return found.OID, r.Catalog.CheckPrivilege(r.User, namespace, Usage)
		}
	}
	return 0, builtinErr
}

// configurationLiteral is how stored text names a SearchConfiguration. It also matches other quoted tokens, so that it
// never starts inside one.
var configurationLiteral = regexp.MustCompile(`'([0-9]+)'::(?:pg_catalog\.)?regconfig\b|"[^"]*"|'[^']*'`)

// ReplaceConfigurationLiterals returns the stored text with the result of format in place of each such literal.
func ReplaceConfigurationLiterals(text string, format func(oid OID) string) string {
	return configurationLiteral.ReplaceAllStringFunc(text, func(token string) string {
		oid, _ := strconv.ParseUint(configurationLiteral.FindStringSubmatch(token)[1], 10, 32)
		if OID(oid) < FirstUserOID {
			return token
		}
		return types.QuoteLiteral(format(OID(oid))) + "::regconfig"
	})
}

// ListUsedConfigurations returns the user-defined configurations that the stored text names.
func ListUsedConfigurations(text string) (oids []OID) {
	ReplaceConfigurationLiterals(text, func(oid OID) string {
		oids = append(oids, oid)
		return ""
	})
	return oids
}
