package pgcatalog

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// addOwnerGrant returns the grants of descriptor, preceded by its owner's implicit one.
func addOwnerGrant(descriptor schema.Descriptor) []schema.Grant {
	object := descriptor.GetObject()
	held := schema.GetAllPrivileges(descriptor) &^ object.RevokedFromOwner
	if held == 0 {
		return object.Grants
	}
	return append([]schema.Grant{{Grantee: object.Owner, Privileges: held}}, object.Grants...)
}

// listACL returns the aclitems of descriptor. NULL means the default privileges, which for a database
// include some for PUBLIC.
func (s snapshot) listACL(descriptor schema.Descriptor) types.Value {
	object := descriptor.GetObject()
	_, isDatabase := descriptor.(*schema.Database)
	if !isDatabase && len(object.Grants) == 0 && object.RevokedFromOwner == 0 {
		return types.Null
	}
	return s.formatACL(descriptor)
}

func (s snapshot) formatACL(descriptor schema.Descriptor) types.Value {
	return types.NewArray(mapSlice(s.formatGrants(addOwnerGrant(descriptor), descriptor.GetObject().Owner), types.NewString))
}

func (s snapshot) formatGrants(grants []schema.Grant, owner schema.OID) []string {
	return mapSlice(grants, func(grant schema.Grant) string {
		var letters string
		for i, letter := range schema.PrivilegeLetters {
			if grant.Privileges>>i&1 != 0 {
				letters += string(letter) + chooseValue(grant.Grantable>>i&1 != 0, "*", "")
			}
		}
		return s.formatACLItem(grant.Grantee, letters, cmp.Or(grant.Grantor, owner))
	})
}

func (s snapshot) formatACLItem(grantee schema.OID, letters string, grantor schema.OID) string {
	return s.GetObjectName(types.RegRole, grantee) + "=" + letters + "/" + s.GetObjectName(types.RegRole, grantor)
}

// defaultPrivilegeLetters holds, for each object type of acldefault, those of PUBLIC and the owner.
var defaultPrivilegeLetters = map[string][2]string{
	"r": {"", "arwdDxt"}, "s": {"", "rwU"}, "n": {"", "UC"}, "d": {"Tc", "CTc"}, "T": {"U", "U"}, "f": {"X", "X"},
	"l": {"U", "U"}, "t": {"", "C"},
}

func init() {
	defineInquiry("acldefault(char, oid) aclitem[]", func(s snapshot, arguments []types.Value) any {
		var items []string
		owner := getOID(arguments[1])
		for i, grantee := range []schema.OID{schema.PublicRole, owner} {
			if letters := defaultPrivilegeLetters[arguments[0].Text()][i]; letters != "" {
				items = append(items, s.formatACLItem(grantee, letters, owner))
			}
		}
		return items
	})
	for _, argument := range []string{"text", "oid"} {
		builtin.Define("row_security_active("+argument+") bool stable", func(c *builtin.Context, arguments []types.Value) (types.Value, error) {
			s := getSnapshot(c)
			oid, err := s.resolveArgument(types.RegClass, arguments[0])
			table := s.Catalog.GetTable(oid)
			return types.NewBool(table != nil && s.Catalog.IsDeniedByRowSecurity(s.User, table)), err
		})
	}
	for names, objectType := range map[string]types.Type{
		"has_table_privilege has_sequence_privilege has_any_column_privilege": types.RegClass,
		"has_type_privilege": types.RegType, "has_function_privilege": types.RegProcedure,
		"has_schema_privilege": types.RegNamespace, "has_database_privilege": types.Oid, "pg_has_role": types.RegRole,
	} {
		for _, leading := range []string{"text", "oid", "name, text", "name, oid", "oid, text", "oid, oid"} {
			builtin.Define(fmt.Sprintf("%s(%s, text) bool stable", names, leading),
				func(c *builtin.Context, arguments []types.Value) (types.Value, error) {
					return getSnapshot(c).checkPrivileges(objectType, arguments)
				})
		}
	}
}

// resolveArgument returns the OID of an object given by OID or by name. types.Oid means a database.
func (s snapshot) resolveArgument(objectType types.Type, v types.Value) (schema.OID, error) {
	switch {
	case v.Kind() == types.IntKind:
		return getOID(v), nil
	case objectType.Is(types.RegClass) || objectType.Is(types.RegType) || objectType.Is(types.RegProcedure):
		return s.LookupObject(objectType, v.Text())
	case !objectType.Is(types.Oid):
		return s.LookupObject(objectType, types.QuoteIdentifier(v.Text()))
	}
	if database := s.Catalog.FindDatabase(v.Text()); database != nil {
		return database.OID, nil
	}
	return 0, pgerror.New(pgerrcode.InvalidCatalogName, `database "%s" does not exist`, v.Text())
}

// checkPrivileges takes an optional role, an object and a list of privileges, of which one suffices.
func (s snapshot) checkPrivileges(objectType types.Type, arguments []types.Value) (_ types.Value, err error) {
	role := s.User
	if len(arguments) == 3 {
		if role, err = s.resolveArgument(types.RegRole, arguments[0]); err != nil {
			return types.Null, err
		}
		arguments = arguments[1:]
	}
	oid, err := s.resolveArgument(objectType, arguments[0])
	descriptor := s.Catalog.GetDescriptor(oid)
	if objectType.Is(types.RegType) {
		descriptor = s.Catalog.GetTypeDescriptor(oid)
	}
	if err != nil || descriptor == nil && oid >= schema.FirstUserOID {
		return types.Null, err
	}
	held, grantable := schema.Select|schema.Usage|schema.Execute, schema.Privileges(0) // Everyone may read virtual objects.
	if objectType.Is(types.RegClass) && (oid == verifierTableOID || oid == verifierViewOID) && !s.Catalog.IsSuperuser(role) {
		held = 0
	} else if descriptor != nil && (!objectType.Is(types.RegType) || schema.IsStandaloneType(descriptor)) {
		held, grantable = s.Catalog.GetPrivileges(role, descriptor)
	}
	isHeld := false
	for item := range strings.SplitSeq(strings.ToUpper(arguments[1].Text()), ",") {
		switch name, needsGrantOption := strings.CutSuffix(strings.TrimSpace(item), " WITH GRANT OPTION"); {
		case objectType.Is(types.RegRole) && name == "MEMBER":
			isHeld = isHeld || s.Catalog.CanSetRole(role, oid)
		case objectType.Is(types.RegRole) && name == "USAGE":
			isHeld = isHeld || s.Catalog.HasPrivilegesOf(role, oid)
		case schema.ParsePrivilege(name) == 0:
			return types.Null, pgerror.New(pgerrcode.InvalidParameterValue, `unrecognized privilege type: "%s"`, name)
		default:
			isHeld = isHeld || chooseValue(needsGrantOption, grantable, held)&schema.ParsePrivilege(name) != 0
		}
	}
	return types.NewBool(isHeld), nil
}
