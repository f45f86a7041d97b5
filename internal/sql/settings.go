package sql

import (
	"cmp"
	"errors"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/codec"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/schema"
)

// Limits on the settings of one session.
const (
	maxChangedSettings = 256
	maxSettingBytes    = 64 << 10
)

// settings are the values of a session's settings. They are immutable once in use, so a
// transaction or savepoint saves them by keeping the pointer.
type settings struct {
	// values holds the canonical text of the settings that were changed, by lower-case name.
	values map[string]string

	// role is zero unless SET ROLE is in force.
	sessionRole, role schema.OID
	searchPath        []string
	searchPathText    string
	location          *time.Location

	statementTimeout, lockTimeout, unavailableTimeout time.Duration
	idleTransactionTimeout, idleSessionTimeout        time.Duration
	maxLoginStaleness                                 time.Duration
	maxStaleness, slowStatementDuration               time.Duration

	memoryLimit                              int64
	hasISOIntervals, isDayFirst              bool
	isDeferrableByDefault                    bool
	commitsDirectly                          bool
	constraintModes                          exec.ConstraintModes
	floatDigitsDropped                       int
	isReadOnlyByDefault, hasAdmissionControl bool
}

// getUser returns the role whose privileges apply: current_user.
func (c *settings) getUser() schema.OID { return cmp.Or(c.role, c.sessionRole) }

func newDefaultSettings() *settings {
	defaults := new(settings)
	for _, definition := range settingDefinitions {
		if definition.apply != nil {
			if _, err := definition.apply(defaults, definition.defaultValue); err != nil {
				panic("sql: invalid default of setting " + definition.name)
			}
		}
	}
	return defaults
}

var customSettingPattern = regexp.MustCompile(`^[\pL_][\pL\d_$]*(\.[\pL_][\pL\d_$]*)+$`)

func newUnknownSettingError(name string) error {
	return pgerror.New(pgerrcode.UndefinedObject, `unrecognized configuration parameter "%s"`, name)
}

// findSetting returns the definition of the lower-case name. As in PostgreSQL, an application may
// define any name that contains a dot.
func findSetting(name string) (*settingDefinition, error) {
	if definition := settingsByName[name]; definition != nil {
		return definition, nil
	} else if customSettingPattern.MatchString(name) {
		return &settingDefinition{name: name, apply: acceptText}, nil
	}
	return nil, newUnknownSettingError(name)
}

// withValue returns a copy of c in which the setting has value.
func (c *settings) withValue(definition *settingDefinition, value string) (*settings, error) {
	if definition.apply == nil {
		return nil, pgerror.New(pgerrcode.CantChangeRuntimeParam, `parameter "%s" cannot be changed`, definition.name)
	}
	changed := *c
	canonical, err := definition.apply(&changed, value)
	if _, hasCode := errors.AsType[*pgerror.Error](err); hasCode {
		return nil, err
	} else if err != nil {
		return nil, pgerror.New(pgerrcode.InvalidParameterValue, `invalid value for parameter "%s": "%s": %v`, definition.name, value, err)
	}
	changed.values = make(map[string]string, len(c.values)+1)
	maps.Copy(changed.values, c.values)
	changed.values[strings.ToLower(definition.name)] = canonical
	if len(changed.values) > maxChangedSettings || len(definition.name)+len(value) > maxSettingBytes {
		return nil, pgerror.New(pgerrcode.ProgramLimitExceeded, "a session may change at most %d settings, of %d bytes each", maxChangedSettings, maxSettingBytes)
	}
	return &changed, nil
}

// getValue returns the text of the setting name, which is in lower case.
func (c *settings) getValue(name string) (string, bool) {
	if value, ok := c.values[name]; ok {
		return value, true
	} else if definition := settingsByName[name]; definition != nil {
		return definition.defaultValue, true
	}
	return "", false
}

// shippedSettings are the settings that go with a forwarded statement.
type shippedSettings struct {
	sessionRole, role schema.OID
	namesAndValues    [][2]string
}

func (s *shippedSettings) Code(c *codec.Codec) {
	codec.Uint(c, &s.sessionRole)
	codec.Uint(c, &s.role)
	codec.Slice(c, &s.namesAndValues, func(c *codec.Codec, pair *[2]string) {
		codec.String(c, &pair[0])
		codec.String(c, &pair[1])
	})
}

func (c *settings) encode() []byte {
	shipped := shippedSettings{sessionRole: c.sessionRole, role: c.role}
	for _, name := range slices.Sorted(maps.Keys(c.values)) {
		shipped.namesAndValues = append(shipped.namesAndValues, [2]string{name, c.values[name]})
	}
	return codec.Append(nil, &shipped)
}

// decode returns a copy of c with the changes that encode wrote.
func (c *settings) decode(encoded []byte) (*settings, error) {
	var shipped shippedSettings
	if err := codec.Decode(encoded, &shipped); err != nil {
		return nil, err
	}
	decoded := new(*c)
	decoded.sessionRole, decoded.role = shipped.sessionRole, shipped.role
	for _, pair := range shipped.namesAndValues {
		definition, err := findSetting(pair[0])
		if err != nil {
			return nil, err
		}
		if decoded, err = decoded.withValue(definition, pair[1]); err != nil {
			return nil, err
		}
	}
	return decoded, nil
}
