package settings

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
	"regionsql/internal/sql/pgnames"
	"regionsql/internal/sql/schema"
)

// Limits on the settings of one session.
const (
	maxChangedSettings = 256
	maxSettingBytes    = 64 << 10
	// maxCustomNames bounds the part of maxChangedSettings that settings without a value can take.
	maxCustomNames = maxChangedSettings / 2
)

// Values are the values of a session's settings. They are immutable once in use, so a
// transaction or savepoint saves them by keeping the pointer.
type Values struct {
	// These apply to replication slots. A quota of zero is the default.
	SlotQuotaBytes                 int64
	SlotShardIndex, SlotShardCount int
	SenderTimeout                  time.Duration

	// texts holds the canonical text of the settings that were changed, by lower-case name.
	texts map[string]string

	// role is zero unless SET ROLE is in force.
	SessionRole, role schema.OID
	SearchPath        []string
	SearchPathText    string
	Location          *time.Location

	StatementTimeout, LockTimeout, UnavailableTimeout time.Duration
	IdleTransactionTimeout, IdleSessionTimeout        time.Duration
	MaxLoginStaleness                                 time.Duration
	MaxStaleness, SlowStatementDuration               time.Duration

	MemoryLimit                              int64
	HasISOIntervals, IsDayFirst              bool
	IsDeferrableByDefault, IsReplica         bool
	IsLocalOnly, IsRegionDurable             bool
	ConstraintModes                          exec.ConstraintModes
	TemporaryRoutines                        *schema.TemporaryRoutines
	FloatDigitsDropped                       int
	IsReadOnlyByDefault, HasAdmissionControl bool
}

// GetUser returns the role whose privileges apply: current_user.
func (c *Values) GetUser() schema.OID { return cmp.Or(c.role, c.SessionRole) }

var defaults = newDefaults()

func newDefaults() *Values {
	initial := new(Values)
	for _, definition := range Definitions {
		if definition.apply != nil {
			if _, err := definition.apply(initial, definition.DefaultValue); err != nil {
				panic("settings: invalid default of setting " + definition.Name)
			}
		}
	}
	return initial
}

var customSettingPattern = regexp.MustCompile(`^[\pL_][\pL\d_$]*(\.[\pL_][\pL\d_$]*)+$`)

func newUnknownSettingError(name string) error {
	if pgnames.HasName(pgnames.Setting, name) {
		return pgerror.Unsupported(`configuration parameter "%s"`, name)
	}
	return pgerror.New(pgerrcode.UndefinedObject, `unrecognized configuration parameter "%s"`, name)
}

// Find returns the definition of the lower-case name. As in PostgreSQL, an application may
// define any name that contains a dot.
func Find(name string) (*Definition, error) {
	if definition := definitionsByName[name]; definition != nil {
		return definition, nil
	} else if customSettingPattern.MatchString(name) {
		return &Definition{Name: name, apply: acceptText}, nil
	}
	return nil, newUnknownSettingError(name)
}

// withValue returns a copy of c in which the setting has value.
func (c *Values) withValue(definition *Definition, value string) (*Values, error) {
	if definition.apply == nil {
		return nil, pgerror.New(pgerrcode.CantChangeRuntimeParam, `parameter "%s" cannot be changed`, definition.Name)
	}
	changed := *c
	canonical, err := definition.apply(&changed, value)
	if _, hasCode := errors.AsType[*pgerror.Error](err); hasCode {
		return nil, err
	} else if err != nil {
		return nil, pgerror.New(pgerrcode.InvalidParameterValue,
			`invalid value for parameter "%s": "%s": %v`, definition.Name, value, err)
	}
	changed.texts = make(map[string]string, len(c.texts)+1)
	maps.Copy(changed.texts, c.texts)
	changed.texts[strings.ToLower(definition.Name)] = canonical
	if len(changed.texts) > maxChangedSettings || len(definition.Name)+len(value) > maxSettingBytes {
		return nil, pgerror.New(pgerrcode.ProgramLimitExceeded,
			"a session may change at most %d settings, of %d bytes each", maxChangedSettings, maxSettingBytes)
	}
	return &changed, nil
}

// withCustomSettings returns c, or a copy in which those of names that c lacks are empty.
func (c *Values) withCustomSettings(names []string) *Values {
	for _, name := range names {
		if _, isDefined := c.texts[name]; !isDefined {
			extended, _ := c.With(name, "") // It fails only at maxChangedSettings.
			c = cmp.Or(extended, c)
		}
	}
	return c
}

// With returns a copy of c in which the setting name, which is in lower case, has value.
func (c *Values) With(name, value string) (*Values, error) {
	definition, err := Find(name)
	if err != nil {
		return nil, err
	}
	return c.withValue(definition, value)
}

// GetLoginStaleness returns max_login_staleness of the stored settings of a role or database, or else its default.
func GetLoginStaleness(stored map[string]string) (staleness time.Duration, isSet bool) {
	const name = "max_login_staleness"
	text, isSet := stored[name]
	if values, err := defaults.With(name, text); isSet && err == nil {
		return values.MaxLoginStaleness, true
	}
	return defaults.MaxLoginStaleness, false
}

// FindText returns the text of the setting name, which is in lower case, or 42704.
func (c *Values) FindText(name string) (string, error) {
	if value, ok := c.texts[name]; ok {
		return value, nil
	} else if definition := definitionsByName[name]; definition != nil {
		return definition.DefaultValue, nil
	}
	return "", newUnknownSettingError(name)
}

// GetText is FindText, but returns "" for an unknown setting.
func (c *Values) GetText(name string) string {
	text, _ := c.FindText(name)
	return text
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

func (c *Values) encode() []byte {
	shipped := shippedSettings{sessionRole: c.SessionRole, role: c.role}
	for _, name := range slices.Sorted(maps.Keys(c.texts)) {
		shipped.namesAndValues = append(shipped.namesAndValues, [2]string{name, c.texts[name]})
	}
	return codec.Append(nil, &shipped)
}

// Decode is the inverse of State.Encode.
func Decode(encoded []byte) (*Values, error) {
	var shipped shippedSettings
	if err := codec.Decode(encoded, &shipped); err != nil {
		return nil, err
	}
	texts := map[string]string{}
	for _, pair := range shipped.namesAndValues {
		texts[pair[0]] = pair[1]
	}
	return Import(shipped.sessionRole, shipped.role, texts)
}
