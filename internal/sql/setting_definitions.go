package sql

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/types"
)

// maxDurationSetting bounds timeouts and staleness, so that adding one to a time cannot overflow.
const maxDurationSetting = 365 * 24 * time.Hour

// applyFunc validates value, stores its parsed form in target, and returns its canonical text.
type applyFunc func(target *settings, value string) (string, error)

type settingDefinition struct {
	name, defaultValue string
	// apply is nil for a read-only setting.
	apply applyFunc
	// isReported marks a setting that is sent as a ParameterStatus.
	isReported bool
	// isRestricted marks a setting that only a superuser can change, with ALTER ROLE or ALTER DATABASE.
	isRestricted bool
}

// admissionControlSetting may be turned off by a superuser only.
const admissionControlSetting = "admission_control"

var isolationLevels = []string{"serializable", "repeatable read", "read committed", "read uncommitted"}

var settingDefinitions = []settingDefinition{
	{name: admissionControlSetting, defaultValue: "on", apply: acceptFlag(func(c *settings) *bool { return &c.hasAdmissionControl })},
	{name: "allow_connection_staleness", defaultValue: "off", apply: acceptBoolean, isRestricted: true},
	{name: "application_name", apply: acceptText, isReported: true},
	{name: "client_min_messages", defaultValue: "notice",
		apply: acceptOneOf("debug5", "debug4", "debug3", "debug2", "debug1", "debug", "log", "info", "notice", "warning", "error")},
	{name: "DateStyle", defaultValue: "ISO, MDY", apply: applyDateStyle, isReported: true},
	{name: "default_transaction_isolation", defaultValue: "serializable", apply: applyIsolation},
	{name: "default_transaction_read_only", defaultValue: "off", apply: acceptFlag(func(c *settings) *bool { return &c.isReadOnlyByDefault }), isReported: true},
	// kv.TxnOptions.CommitsDirectly says what this gains, why it is off and when to turn it on (journal/direct-commit.md).
	{name: "direct_commit", defaultValue: "off", apply: acceptFlag(func(c *settings) *bool { return &c.commitsDirectly })},
	{name: "extra_float_digits", defaultValue: "1", apply: applyFloatDigits},
	{name: "idle_in_transaction_session_timeout", defaultValue: "0", apply: acceptDuration(func(c *settings) *time.Duration { return &c.idleTransactionTimeout })},
	{name: "idle_session_timeout", defaultValue: "0", apply: acceptDuration(func(c *settings) *time.Duration { return &c.idleSessionTimeout })},
	{name: "IntervalStyle", defaultValue: "postgres", apply: applyIntervalStyle, isReported: true},
	{name: "lock_timeout", defaultValue: "0", apply: acceptDuration(func(c *settings) *time.Duration { return &c.lockTimeout })},
	{name: "log_min_duration_statement", defaultValue: "2s", isRestricted: true,
		apply: acceptDuration(func(c *settings) *time.Duration { return &c.slowStatementDuration })},
	{name: "max_login_staleness", defaultValue: "5min", isRestricted: true,
		apply: acceptDuration(func(c *settings) *time.Duration { return &c.maxLoginStaleness })},
	{name: "max_staleness", defaultValue: "0", apply: acceptDuration(func(c *settings) *time.Duration { return &c.maxStaleness })},
	{name: "role", defaultValue: "none", apply: acceptText},
	{name: "search_path", defaultValue: `"$user", public`, apply: applySearchPath},
	{name: "session_authorization", apply: acceptText, isReported: true},
	{name: "statement_memory_limit", defaultValue: strconv.Itoa(exec.DefaultMemoryLimit>>20) + "MB", apply: applyMemoryLimit, isRestricted: true},
	{name: "statement_timeout", defaultValue: "0", apply: acceptDuration(func(c *settings) *time.Duration { return &c.statementTimeout })},
	{name: "TimeZone", defaultValue: "UTC", apply: applyTimeZone, isReported: true},
	{name: "transaction_isolation", defaultValue: "serializable", apply: applyIsolation},
	{name: "transaction_read_only", defaultValue: "off", apply: acceptBoolean},
	{name: "unavailable_timeout", defaultValue: "5s", apply: applyUnavailableTimeout},

	// Settings of which one value is supported.
	{name: "array_nulls", defaultValue: "on", apply: acceptOnly("array_nulls", "on", "true|yes|1")},
	{name: "bytea_output", defaultValue: "hex", apply: acceptOnly("bytea_output", "hex", "")},
	{name: "client_encoding", defaultValue: "UTF8", apply: acceptOnly("client_encoding", "UTF8", "'?(utf[-_]?8|unicode|sql_ascii)'?"), isReported: true},
	{name: "default_table_access_method", defaultValue: "heap", apply: acceptOnly("default_table_access_method", "heap", "")},
	{name: "default_tablespace", apply: acceptOnly("default_tablespace", "", "pg_default")},
	{name: "default_with_oids", defaultValue: "off", apply: acceptOnly("default_with_oids", "off", "false|no|0")},
	{name: "standard_conforming_strings", defaultValue: "on", apply: acceptOnly("standard_conforming_strings", "on", "true|yes|1"), isReported: true},
	{name: "transaction_timeout", defaultValue: "0", apply: acceptOnly("transaction_timeout", "0", "")},

	// Settings for features that do not exist here, so that any value holds.
	{name: "check_function_bodies", defaultValue: "on", apply: acceptBoolean},
	{name: "default_transaction_deferrable", defaultValue: "off",
		apply: acceptFlag(func(c *settings) *bool { return &c.isDeferrableByDefault })},
	{name: "escape_string_warning", defaultValue: "on", apply: acceptBoolean},
	{name: "jit", defaultValue: "off", apply: acceptBoolean},
	{name: "maintenance_work_mem", defaultValue: "64MB", apply: acceptText},
	{name: "max_parallel_workers_per_gather", defaultValue: "0", apply: acceptText},
	{name: "plan_cache_mode", defaultValue: "auto", apply: acceptOneOf("auto", "force_generic_plan", "force_custom_plan")},
	{name: "row_security", defaultValue: "on", apply: acceptBoolean},
	{name: "synchronize_seqscans", defaultValue: "on", apply: acceptBoolean},
	{name: "synchronous_commit", defaultValue: "on", apply: acceptOnly("synchronous_commit", "on", "off|true|false|local|remote_write|remote_apply")},
	{name: "transaction_deferrable", defaultValue: "off", apply: acceptBoolean},
	{name: "work_mem", defaultValue: "4MB", apply: acceptText},
	{name: "xmloption", defaultValue: "content", apply: acceptOneOf("content", "document")},

	// Read-only settings. Session.GetSetting computes those without a default.
	{name: "in_hot_standby", defaultValue: "off", isReported: true},
	{name: "integer_datetimes", defaultValue: "on", isReported: true},
	{name: "is_superuser", isReported: true},
	{name: "last_read_timestamp"},
	{name: "lc_collate", defaultValue: "C"},
	{name: "lc_ctype", defaultValue: "C.UTF-8"},
	{name: "max_connections"},
	{name: "max_identifier_length", defaultValue: "63"},
	{name: "max_index_keys", defaultValue: "32"},
	{name: "max_prepared_transactions", defaultValue: "0"},
	{name: "password_encryption", defaultValue: "scram-sha-256"},
	{name: "regions"},
	{name: "regionsql_version", isReported: true},
	{name: "server_encoding", defaultValue: "UTF8", isReported: true},
	{name: "server_version", defaultValue: "15.0", isReported: true},
	{name: "server_version_num", defaultValue: "150000"},
}

var settingsByName = func() map[string]*settingDefinition {
	byName := map[string]*settingDefinition{}
	for i, definition := range settingDefinitions {
		byName[strings.ToLower(definition.name)] = &settingDefinitions[i]
	}
	return byName
}()

func acceptText(_ *settings, value string) (string, error) { return value, nil }

func formatBoolean(value bool) string {
	if value {
		return "on"
	}
	return "off"
}

func acceptBoolean(_ *settings, value string) (string, error) {
	parsed, err := types.ParseText(nil, types.Bool, value)
	if err != nil {
		return "", errors.New("expected on or off")
	}
	return formatBoolean(parsed.Bool()), nil
}

func acceptOneOf(choices ...string) applyFunc {
	return func(_ *settings, value string) (string, error) {
		if value = strings.ToLower(value); !slices.Contains(choices, value) {
			return "", fmt.Errorf("expected one of %s", strings.Join(choices, ", "))
		}
		return value, nil
	}
}

// acceptOnly accepts canonical, and as its synonyms the matches of a regular expression.
func acceptOnly(name, canonical, synonyms string) applyFunc {
	pattern := regexp.MustCompile(`(?i)^(` + synonyms + `)$`)
	return func(_ *settings, value string) (string, error) {
		if !strings.EqualFold(value, canonical) && (value == "" || !pattern.MatchString(value)) {
			err := pgerror.Unsupported(`%s = "%s"`, name, value)
			err.Hint = fmt.Sprintf(`The supported value is "%s".`, canonical)
			return "", err
		}
		return canonical, nil
	}
}

// applyIsolation accepts every level. All of them run as serializable.
func applyIsolation(target *settings, value string) (string, error) {
	_, err := acceptOneOf(isolationLevels...)(target, value)
	return isolationLevels[0], err
}

func acceptFlag(getField func(*settings) *bool) applyFunc {
	return func(target *settings, value string) (string, error) {
		canonical, err := acceptBoolean(target, value)
		*getField(target) = canonical == "on"
		return canonical, err
	}
}

// applyDateStyle keeps the order of day and month unless value names one.
func applyDateStyle(target *settings, value string) (string, error) {
	hasOrder := false
	for word := range strings.FieldsSeq(strings.ToLower(strings.ReplaceAll(value, ",", " "))) {
		isDayFirst, isOrder := map[string]bool{"mdy": false, "us": false, "dmy": true, "euro": true, "european": true}[word]
		switch {
		case isOrder && hasOrder && isDayFirst != target.isDayFirst:
			return "", errors.New("expected only one of MDY and DMY")
		case isOrder:
			target.isDayFirst, hasOrder = isDayFirst, true
		case word != "iso":
			err := pgerror.Unsupported(`DateStyle = "%s"`, value)
			err.Hint = `The supported values are "ISO, MDY" and "ISO, DMY".`
			return "", err
		}
	}
	if target.isDayFirst {
		return "ISO, DMY", nil
	}
	return "ISO, MDY", nil
}

func applyIntervalStyle(target *settings, value string) (string, error) {
	value = strings.ToLower(value)
	if target.hasISOIntervals = value == "iso_8601"; !target.hasISOIntervals && value != "postgres" {
		return "", pgerror.Unsupported(`IntervalStyle = "%s"`, value)
	}
	return value, nil
}

func applyFloatDigits(target *settings, value string) (string, error) {
	digits, err := strconv.Atoi(value)
	if err != nil || digits < -15 || digits > 3 {
		return "", errors.New("expected an integer from -15 to 3")
	}
	target.floatDigitsDropped = max(0, 1-digits)
	return strconv.Itoa(digits), nil
}

var memorySizePattern = regexp.MustCompile(`^([1-9]\d{0,6}) ?([kMG])B$`)

// applyMemoryLimit accepts PostgreSQL's units, which are powers of 1024.
func applyMemoryLimit(target *settings, value string) (string, error) {
	match := memorySizePattern.FindStringSubmatch(value)
	if match == nil {
		return "", errors.New("expected a size in kB, MB or GB")
	}
	count, err := strconv.ParseInt(match[1], 10, 64)
	target.memoryLimit = count << (10 * (strings.Index("kMG", match[2]) + 1))
	return value, err
}

func applyTimeZone(target *settings, value string) (_ string, err error) {
	if target.location, err = types.LoadLocation(value); err != nil {
		return "", err
	}
	return target.location.String(), nil
}

var pathElementPattern = regexp.MustCompile(`^(?:"((?:[^"]|"")*)"|([^\s,"]+))\s*(?:,\s*|$)`)

func applySearchPath(target *settings, value string) (string, error) {
	target.searchPath, target.searchPathText = nil, value
	for rest := strings.TrimSpace(value); rest != ""; {
		match := pathElementPattern.FindStringSubmatch(rest)
		if match == nil {
			return "", errors.New("expected schema names separated by commas")
		}
		target.searchPath = append(target.searchPath, strings.ReplaceAll(match[1], `""`, `"`)+strings.ToLower(match[2]))
		rest = rest[len(match[0]):]
	}
	return value, nil
}

// parseDuration accepts milliseconds, a Go duration or a PostgreSQL interval.
func parseDuration(value string) (time.Duration, error) {
	if _, err := strconv.ParseFloat(value, 64); err == nil {
		value += "ms"
	}
	duration, err := time.ParseDuration(value)
	if err != nil {
		interval, err := types.ParseText(nil, types.Interval, value)
		if err != nil {
			return 0, errors.New("expected a duration such as 500ms or 5s")
		}
		duration = interval.Interval().ToGoDuration()
	}
	if duration < 0 || duration > maxDurationSetting {
		return 0, fmt.Errorf("expected a duration from 0 to %s", formatDuration(maxDurationSetting))
	}
	return duration, nil
}

// formatDuration uses the largest of PostgreSQL's units that divides duration.
func formatDuration(duration time.Duration) string {
	if duration == 0 {
		return "0"
	}
	for i, unit := range []time.Duration{24 * time.Hour, time.Hour, time.Minute, time.Second, time.Millisecond, time.Microsecond} {
		if duration%unit == 0 {
			return strconv.FormatInt(int64(duration/unit), 10) + []string{"d", "h", "min", "s", "ms", "us"}[i]
		}
	}
	return duration.String()
}

func acceptDuration(getField func(*settings) *time.Duration) applyFunc {
	return func(target *settings, value string) (string, error) {
		duration, err := parseDuration(value)
		*getField(target) = duration
		return formatDuration(duration), err
	}
}

func applyUnavailableTimeout(target *settings, value string) (_ string, err error) {
	if target.unavailableTimeout, err = parseDuration(value); err == nil && target.unavailableTimeout == 0 {
		err = errors.New("expected a positive duration")
	}
	return formatDuration(target.unavailableTimeout), err
}
