package pgcatalog

import (
	"regexp"
	"slices"
	"strconv"
	"strings"

	"regionsql/internal/clusterversion"
	"regionsql/internal/sql/parse"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// pg_dump copies storage parameters and expressions verbatim, and PostgreSQL rejects those that
// concern locality. The catalog therefore shows them to pg_dump in another form.

// localityForm is how the catalog presents locality parameters and gateway_region().
type localityForm int

const (
	// nativeForm is for all clients but pg_dump, and for regionsql.dump_locality = on.
	nativeForm localityForm = iota
	// hintForm uses the comments of schema/dump_hint.go.
	hintForm
	// omittedForm is for regionsql.dump_locality = off, whose dump suits a cluster with other regions.
	omittedForm
)

var (
	localityParameters = []string{
		"locality", "region_column", "region_from", "home_region", "read_replicas", "colocate_with", "read_lease",
		"durability", schema.TTLColumnParameter, schema.TTLParameter, schema.TTLOverrideParameter, schema.TTLAwaitedDependentsParameter,
	}
	// randomUUIDCall also matches quoted tokens, so that it never starts inside one.
	randomUUIDCall = regexp.MustCompile(`(?:(?:` + identifierPattern + `|[\w$]+)\.)?` +
		`\b(?:uuid_generate_v4|uuidv4|gen_random_uuid)\(\)|` + identifierPattern + `|` + stringPattern)
)

// DumpApplicationName is the application_name by which the server recognizes pg_dump.
const DumpApplicationName = "pg_dump"

func (s snapshot) isDumping() bool {
	application, _ := s.session.GetSetting("application_name")
	return application == DumpApplicationName
}

func (s snapshot) getLocalityForm() localityForm {
	if !s.isDumping() {
		return nativeForm
	}
	setting, _ := s.session.GetSetting("regionsql.dump_locality") // The error means that it is unset.
	if setting == "" {
		return hintForm
	}
	if isOn, _ := types.ParseBool(setting); isOn {
		return nativeForm
	}
	return omittedForm
}

func isLocalityParameter(parameter schema.Parameter) bool {
	return slices.Contains(localityParameters, parameter.Name)
}

// listParameters returns a new slice of the storage parameters of table.
func (s snapshot) listParameters(table *schema.Table) (parameters []schema.Parameter) {
	for _, parameter := range table.Parameters {
		if parameter.Name == "colocate_with" && s.isDumping() { // A dump restores with an empty search path.
			target := s.findColocationTarget(table)
			if target == nil {
				continue
			}
			parameter.Value = qualifyName(s.getNamespaceName(target), target.Name)
		}
		parameters = append(parameters, parameter)
	}
	if exemption := s.Catalog.FindExemption(table); exemption.TTL != "" && s.isDumping() {
		parameters = append(parameters, schema.Parameter{Name: schema.TTLColumnParameter, Value: exemption.Column},
			schema.Parameter{Name: schema.TTLParameter, Value: exemption.TTL})
	}
	if s.Catalog.HasHiddenOverride(table) && s.isDumping() {
		parameters = append(parameters, schema.Parameter{Name: schema.TTLOverrideParameter, Value: "on"})
	}
	hasTTL := slices.ContainsFunc(parameters, schema.IsExpiryParameter) || s.Catalog.GetExpiryParameters(table) != schema.ExpiryParameters{}
	if hasTTL && s.isDumping() && s.txn.GetClusterVersion() >= clusterversion.Version6 { // An older node would refuse the dump.
		if count := s.Catalog.CountDeletionDependents(table); count > table.GetAwaitedDependentCount() {
			parameters = append(slices.DeleteFunc(parameters, schema.IsAwaitedDependentsParameter),
				schema.Parameter{Name: schema.TTLAwaitedDependentsParameter, Value: strconv.Itoa(count)})
		}
	}
	return parameters
}

// listStorageOptions returns pg_class.reloptions.
func (s snapshot) listStorageOptions(table *schema.Table) (options []string) {
	for _, parameter := range s.listParameters(table) {
		// pg_dump would quote "toast.name" as one identifier, which PostgreSQL rejects.
		isPortable := !isLocalityParameter(parameter) && !strings.HasPrefix(parameter.Name, "toast.")
		if isPortable || s.getLocalityForm() == nativeForm {
			options = append(options, parameter.Name+"="+parameter.Value)
		}
	}
	return options
}

// listFirstColumnOptions returns pg_attribute.attoptions of the first column of table.
func (s snapshot) listFirstColumnOptions(table *schema.Table) []string {
	isPortable := func(parameter schema.Parameter) bool { return !isLocalityParameter(parameter) }
	parameters := slices.DeleteFunc(s.listParameters(table), isPortable)
	if len(parameters) == 0 || s.getLocalityForm() != hintForm {
		return nil
	}
	return []string{schema.FormatLocalityHint(parameters)}
}

// findColocationTarget returns the table that the parameter colocate_with of table names, or nil.
func (s snapshot) findColocationTarget(table *schema.Table) *schema.Table {
	index := slices.IndexFunc(table.Parameters, func(parameter schema.Parameter) bool {
		return parameter.Name == "colocate_with"
	})
	if index < 0 {
		return nil
	}
	parts, _ := types.SplitQualifiedName(table.Parameters[index].Value) // A malformed name matches no table.
	targets := s.Catalog.FilterTables(func(other *schema.Table) bool {
		if other.Name != parts[2] || other == table || other.Kind != schema.TableKind {
			return false
		}
		hasSameGroups := other.Locality.Kind == table.Locality.Kind &&
			other.Locality.Partition == table.Locality.Partition
		return hasSameGroups && other.PrimaryIndex().Keyspace == table.PrimaryIndex().Keyspace
	})
	return append(targets, nil)[0]
}

// inlineGatewayRegion replaces each call of gateway_region in expression by its result.
func (s snapshot) inlineGatewayRegion(expression string) string {
	constant := types.QuoteLiteral(s.session.GatewayRegion()) + "::text"
	if s.getLocalityForm() == hintForm {
		constant = parse.FormatGatewayRegionHint(s.session.GatewayRegion())
	}
	return parse.ReplaceGatewayRegionCalls(expression, constant)
}

// getAttributeDefault is getDefaultExpression for pg_attrdef. PostgreSQL has no region_from, so a dump gives a default to a
// column that only that parameter fills.
func (s snapshot) getAttributeDefault(table *schema.Table, column schema.Column) string {
	key := schema.FindRegionKey(table.ForeignKeys)
	if key == nil || key.SharedRegion.Column != column.ID || s.Catalog.GetEffectiveDefault(&column) != "" {
		return getDefaultExpression(column)
	}
	switch s.getLocalityForm() {
	case hintForm:
		return schema.FormatAbsentDefaultHint(s.session.GatewayRegion())
	case omittedForm:
		return "gateway_region()"
	}
	return ""
}

// formatQuotedBody returns pg_proc.prosrc. Only a hint is inlined, since a constant could not be restored.
func (s snapshot) formatQuotedBody(r *schema.Routine) string {
	if r.BodyForm != schema.StringBody {
		return ""
	} else if s.getLocalityForm() != hintForm {
		return r.Body
	}
	return s.inlineGatewayRegion(r.Body)
}

// respellRandomUUIDCalls replaces each call that returns a version 4 UUID by the one that PostgreSQL 15 has
// without an extension.
func respellRandomUUIDCalls(expression string) string {
	return randomUUIDCall.ReplaceAllStringFunc(expression, func(token string) string {
		return chooseValue(token[len(token)-1] == ')' && len(schema.ListCalledRoutines(token)) == 0, "gen_random_uuid()", token)
	})
}
