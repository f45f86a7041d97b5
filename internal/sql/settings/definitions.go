package settings

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// maxDurationSetting bounds timeouts and staleness, so that adding one to a time cannot overflow.
const maxDurationSetting = 365 * 24 * time.Hour

// applyFunc validates value, stores its parsed form in target, and returns its canonical text.
type applyFunc func(target *Values, value string) (string, error)

// Definition describes one setting.
type Definition struct {
	Name, DefaultValue string
	// apply is nil for a read-only setting.
	apply applyFunc
	// IsReported marks a setting that is sent as a ParameterStatus.
	IsReported bool
	// isRestricted marks a setting that only a superuser can change, with ALTER ROLE or ALTER DATABASE.
	isRestricted bool
}

// AdmissionControl may be turned off by a superuser only.
const AdmissionControl = "admission_control"

// replicationRole decides which triggers fire. Only a superuser may change it.
const replicationRole = "session_replication_role"

var isolationLevels = []string{"serializable", "repeatable read", "read committed", "read uncommitted"}

// Definitions lists the built-in settings.
var Definitions = []Definition{
	{
		Name: AdmissionControl, DefaultValue: "on",
		apply: acceptFlag(func(c *Values) *bool { return &c.HasAdmissionControl }),
	},
	{Name: "allow_connection_staleness", DefaultValue: "off", apply: acceptBoolean, isRestricted: true},
	{Name: "application_name", apply: acceptText, IsReported: true},
	{Name: "client_min_messages", DefaultValue: "notice",
		apply: acceptOneOf("debug5", "debug4", "debug3", "debug2", "debug1", "debug", "log", "info", "notice",
			"warning", "error")},
	// With "region" the loss of a region loses no acknowledged commit. That is not the default because each local commit
	// then takes a round trip to the nearest region, and needs three regions (journal/design/export-frontier.md).
	{Name: "commit_durability", DefaultValue: schema.ZoneDurability, apply: applyDurability},
	{Name: "DateStyle", DefaultValue: "ISO, MDY", apply: applyDateStyle, IsReported: true},
	{Name: "default_transaction_isolation", DefaultValue: "serializable", apply: applyIsolation},
	{
		Name: "default_transaction_read_only", DefaultValue: "off",
		apply: acceptFlag(func(c *Values) *bool { return &c.IsReadOnlyByDefault }), IsReported: true,
	},
	{Name: "default_text_search_config", DefaultValue: "pg_catalog.english", apply: acceptTextSearchConfig},
	{Name: "extra_float_digits", DefaultValue: "1", apply: applyFloatDigits},
	{
		Name: "idle_in_transaction_session_timeout", DefaultValue: "0",
		apply: acceptDuration(func(c *Values) *time.Duration { return &c.IdleTransactionTimeout }),
	},
	{
		Name: "idle_session_timeout", DefaultValue: "0",
		apply: acceptDuration(func(c *Values) *time.Duration { return &c.IdleSessionTimeout }),
	},
	{Name: "IntervalStyle", DefaultValue: "postgres", apply: applyIntervalStyle, IsReported: true},
	// This spares most statements the call to a leader. It is off because it closes connections when leaders move,
	// and loads few nodes. Turn it on for pooled clients that list their region's nodes (journal/design/leader-routing.md).
	{Name: "leader_routing", DefaultValue: "off", apply: acceptBoolean},
	// For an application's tests. Off by default because a few statements must cross regions (journal/measurements/locality.md).
	{Name: "local_only", DefaultValue: "off", apply: acceptFlag(func(c *Values) *bool { return &c.IsLocalOnly })},
	{
		Name: "lock_timeout", DefaultValue: "0",
		apply: acceptDuration(func(c *Values) *time.Duration { return &c.LockTimeout }),
	},
	{Name: "log_min_duration_statement", DefaultValue: "2s", isRestricted: true,
		apply: acceptDuration(func(c *Values) *time.Duration { return &c.SlowStatementDuration })},
	{Name: "max_login_staleness", DefaultValue: "5min", isRestricted: true,
		apply: acceptDuration(func(c *Values) *time.Duration { return &c.MaxLoginStaleness })},
	{
		Name: "max_staleness", DefaultValue: "0",
		apply: acceptDuration(func(c *Values) *time.Duration { return &c.MaxStaleness }),
	},
	// The quota, the region and the shard of the replication slots that the session creates.
	{Name: "max_slot_wal_keep_size", DefaultValue: "-1", apply: applySlotQuota, isRestricted: true},
	{Name: SlotRegion, apply: acceptText},
	{Name: "replication_slot_shard", apply: applySlotShard},
	{Name: "role", DefaultValue: "none", apply: acceptText},
	{Name: "search_path", DefaultValue: `"$user", public`, apply: applySearchPath},
	{Name: replicationRole, DefaultValue: "origin", apply: applyReplicationRole},
	{Name: "session_authorization", apply: acceptText, IsReported: true},
	{
		Name: "statement_memory_limit", DefaultValue: strconv.Itoa(exec.DefaultMemoryLimit>>20) + "MB",
		apply: applyMemoryLimit, isRestricted: true,
	},
	{
		Name: "statement_timeout", DefaultValue: "0",
		apply: acceptDuration(func(c *Values) *time.Duration { return &c.StatementTimeout }),
	},
	{Name: "TimeZone", DefaultValue: "UTC", apply: applyTimeZone, IsReported: true},
	{Name: "transaction_isolation", DefaultValue: "serializable", apply: applyIsolation},
	{Name: "transaction_read_only", DefaultValue: "off", apply: acceptBoolean},
	{Name: "unavailable_timeout", DefaultValue: "5s", apply: applyUnavailableTimeout},
	{Name: "wal_sender_timeout", DefaultValue: "1min", apply: acceptDuration(func(c *Values) *time.Duration { return &c.SenderTimeout })},

	// Settings of which one value is supported.
	{Name: "array_nulls", DefaultValue: "on", apply: acceptOnly("array_nulls", "on", "true|yes|1")},
	{Name: "bytea_output", DefaultValue: "hex", apply: acceptOnly("bytea_output", "hex", "")},
	{
		Name: "client_encoding", DefaultValue: "UTF8",
		apply: acceptOnly("client_encoding", "UTF8", "'?(utf[-_]?8|unicode|sql_ascii)'?"), IsReported: true,
	},
	{
		Name: "default_table_access_method", DefaultValue: "heap",
		apply: acceptOnly("default_table_access_method", "heap", ""),
	},
	{Name: "default_tablespace", apply: acceptOnly("default_tablespace", "", "pg_default")},
	{Name: "default_with_oids", DefaultValue: "off", apply: acceptOnly("default_with_oids", "off", "false|no|0")},
	{
		Name: "standard_conforming_strings", DefaultValue: "on",
		apply: acceptOnly("standard_conforming_strings", "on", "true|yes|1"), IsReported: true,
	},
	{Name: "transaction_timeout", DefaultValue: "0", apply: acceptOnly("transaction_timeout", "0", "")},

	// Settings for features that do not exist here, so that any value holds.
	{Name: "check_function_bodies", DefaultValue: "on", apply: acceptBoolean},
	{Name: "default_transaction_deferrable", DefaultValue: "off",
		apply: acceptFlag(func(c *Values) *bool { return &c.IsDeferrableByDefault })},
	{Name: "escape_string_warning", DefaultValue: "on", apply: acceptBoolean},
	{Name: "jit", DefaultValue: "off", apply: acceptBoolean},
	{Name: "maintenance_work_mem", DefaultValue: "64MB", apply: acceptText},
	{Name: "max_parallel_workers_per_gather", DefaultValue: "0", apply: acceptText},
	{
		Name: "plan_cache_mode", DefaultValue: "auto",
		apply: acceptOneOf("auto", "force_generic_plan", "force_custom_plan"),
	},
	{Name: "row_security", DefaultValue: "on", apply: acceptBoolean},
	{Name: "synchronize_seqscans", DefaultValue: "on", apply: acceptBoolean},
	{
		Name: "synchronous_commit", DefaultValue: "on",
		apply: acceptOnly("synchronous_commit", "on", "off|true|false|local|remote_write|remote_apply"),
	},
	{Name: "transaction_deferrable", DefaultValue: "off", apply: acceptBoolean},
	{Name: "pg_trgm.similarity_threshold", DefaultValue: "0.3", apply: acceptFraction},
	{Name: "pg_trgm.strict_word_similarity_threshold", DefaultValue: "0.5", apply: acceptFraction},
	{Name: "pg_trgm.word_similarity_threshold", DefaultValue: "0.6", apply: acceptFraction},
	{Name: "work_mem", DefaultValue: "4MB", apply: acceptText},
	{Name: "xmloption", DefaultValue: "content", apply: acceptOneOf("content", "document")},

	// Read-only settings. Session.GetSetting computes those without a default.
	{Name: "data_directory_mode", DefaultValue: "0700"},
	{Name: "autovacuum", DefaultValue: "off"}, // Nothing needs it. Monitors read its parameters anyway.
	{Name: "autovacuum_naptime", DefaultValue: "1min"},
	{Name: "autovacuum_vacuum_scale_factor", DefaultValue: "0.2"},
	{Name: "autovacuum_vacuum_threshold", DefaultValue: "50"},
	{Name: "in_hot_standby", DefaultValue: "off", IsReported: true},
	{Name: "integer_datetimes", DefaultValue: "on", IsReported: true},
	{Name: "is_superuser", IsReported: true},
	{Name: "last_read_timestamp"},
	{Name: "lc_collate", DefaultValue: "C"},
	{Name: "lc_ctype", DefaultValue: "C.UTF-8"},
	{Name: "max_connections"},
	{Name: "max_identifier_length", DefaultValue: "63"},
	{Name: "max_index_keys", DefaultValue: "32"},
	{Name: "max_prepared_transactions", DefaultValue: "0"},
	{Name: "max_replication_slots", DefaultValue: "256"},
	{Name: "max_wal_senders", DefaultValue: "256"},
	{Name: "password_encryption", DefaultValue: "scram-sha-256"},
	{Name: "regions"},
	{Name: "regionsql_version", IsReported: true},
	{Name: "server_encoding", DefaultValue: "UTF8", IsReported: true},
	{Name: "server_version", DefaultValue: "15.0", IsReported: true},
	{Name: "server_version_num", DefaultValue: "150000"},
	{Name: "wal_level", DefaultValue: "logical"},
}

var definitionsByName = func() map[string]*Definition {
	byName := map[string]*Definition{}
	for i, definition := range Definitions {
		byName[strings.ToLower(definition.Name)] = &Definitions[i]
	}
	return byName
}()

func acceptText(_ *Values, value string) (string, error) { return value, nil }

// FormatBoolean returns the text of a Boolean setting.
func FormatBoolean(value bool) string {
	if value {
		return "on"
	}
	return "off"
}

func acceptBoolean(_ *Values, value string) (string, error) {
	parsed, err := types.ParseText(nil, types.Bool, value)
	if err != nil {
		return "", errors.New("expected on or off")
	}
	return FormatBoolean(parsed.Bool()), nil
}

func acceptOneOf(choices ...string) applyFunc {
	return func(_ *Values, value string) (string, error) {
		value = strings.ToLower(value)
		if !slices.Contains(choices, value) {
			return "", fmt.Errorf("expected one of %s", strings.Join(choices, ", "))
		}
		return value, nil
	}
}

// acceptOnly accepts canonical, and as its synonyms the matches of a regular expression.
func acceptOnly(name, canonical, synonyms string) applyFunc {
	pattern := regexp.MustCompile(`(?i)^(` + synonyms + `)$`)
	return func(_ *Values, value string) (string, error) {
		if !strings.EqualFold(value, canonical) && (value == "" || !pattern.MatchString(value)) {
			err := pgerror.Unsupported(`%s = "%s"`, name, value)
			err.Hint = fmt.Sprintf(`The supported value is "%s".`, canonical)
			return "", err
		}
		return canonical, nil
	}
}

// applyIsolation accepts every level. All of them run as serializable.
func applyIsolation(target *Values, value string) (string, error) {
	_, err := acceptOneOf(isolationLevels...)(target, value)
	return isolationLevels[0], err
}

func applyReplicationRole(target *Values, value string) (string, error) {
	canonical, err := acceptOneOf("origin", "replica", "local")(target, value)
	target.IsReplica = canonical == "replica"
	return canonical, err
}

func applyDurability(target *Values, value string) (string, error) {
	canonical, err := acceptOneOf(schema.ZoneDurability, schema.RegionDurability)(target, value)
	target.IsRegionDurable = canonical == schema.RegionDurability
	return canonical, err
}

func acceptFlag(getField func(*Values) *bool) applyFunc {
	return func(target *Values, value string) (string, error) {
		canonical, err := acceptBoolean(target, value)
		*getField(target) = canonical == "on"
		return canonical, err
	}
}

// applyDateStyle keeps the order of day and month unless value names one.
func applyDateStyle(target *Values, value string) (string, error) {
	hasOrder := false
	for word := range strings.FieldsSeq(strings.ToLower(strings.ReplaceAll(value, ",", " "))) {
		isDayFirst, isOrder := map[string]bool{"mdy": false, "us": false, "dmy": true, "euro": true,
			"european": true}[word]
		switch {
		case isOrder && hasOrder && isDayFirst != target.IsDayFirst:
			return "", errors.New("expected only one of MDY and DMY")
		case isOrder:
			target.IsDayFirst, hasOrder = isDayFirst, true
		case word != "iso":
			err := pgerror.Unsupported(`DateStyle = "%s"`, value)
			err.Hint = `The supported values are "ISO, MDY" and "ISO, DMY".`
			return "", err
		}
	}
	if target.IsDayFirst {
		return "ISO, DMY", nil
	}
	return "ISO, MDY", nil
}

func applyIntervalStyle(target *Values, value string) (string, error) {
	value = strings.ToLower(value)
	target.HasISOIntervals = value == "iso_8601"
	if !target.HasISOIntervals && value != "postgres" {
		return "", pgerror.Unsupported(`IntervalStyle = "%s"`, value)
	}
	return value, nil
}

func acceptFraction(_ *Values, value string) (string, error) {
	number, err := strconv.ParseFloat(strings.TrimSpace(value), 64)
	if err != nil || !(number >= 0 && number <= 1) {
		return "", errors.New("expected a number from 0 to 1")
	}
	return strconv.FormatFloat(number, 'g', -1, 64), nil
}

func acceptTextSearchConfig(_ *Values, value string) (string, error) {
	config, err := types.ParseText(nil, types.RegConfig, value)
	if object := types.GetTextSearchObject(types.RegConfig, config); err == nil && object != nil {
		return "pg_catalog." + object.Name, nil
	} else if pgerror.GetCode(err) == pgerrcode.FeatureNotSupported {
		return "", err
	}
	return "", errors.New("expected simple or english")
}

func applyFloatDigits(target *Values, value string) (string, error) {
	digits, err := strconv.Atoi(value)
	if err != nil || digits < -15 || digits > 3 {
		return "", errors.New("expected an integer from -15 to 3")
	}
	target.FloatDigitsDropped = max(0, 1-digits)
	return strconv.Itoa(digits), nil
}

var memorySizePattern = regexp.MustCompile(`^([1-9]\d{0,6}) ?([kMG])B$`)

// applyMemoryLimit accepts PostgreSQL's units, which are powers of 1024.
func applyMemoryLimit(target *Values, value string) (_ string, err error) {
	target.MemoryLimit, err = parseSize(value)
	return value, err
}

func parseSize(value string) (byteCount int64, err error) {
	match := memorySizePattern.FindStringSubmatch(value)
	if match == nil {
		return 0, errors.New("expected a size in kB, MB or GB")
	}
	count, err := strconv.ParseInt(match[1], 10, 64)
	return count << (10 * (strings.Index("kMG", match[2]) + 1)), err
}

// SlotRegion is the setting that limits new replication slots to one home.
const SlotRegion = "replication_slot_region"

// applySlotQuota takes -1 for the default, a tenth of each node's disk.
func applySlotQuota(target *Values, value string) (_ string, err error) {
	if target.SlotQuotaBytes = 0; value != "-1" {
		target.SlotQuotaBytes, err = parseSize(value)
	}
	return value, err
}

var shardPattern = regexp.MustCompile(`^([1-9]\d{0,2})/([1-9]\d{0,2})$`)

func applySlotShard(target *Values, value string) (string, error) {
	target.SlotShardIndex, target.SlotShardCount = 0, 0
	if match := shardPattern.FindStringSubmatch(value); match != nil {
		number, _ := strconv.Atoi(match[1]) // The pattern bounds both numbers.
		target.SlotShardIndex = number - 1
		target.SlotShardCount, _ = strconv.Atoi(match[2])
	}
	if value != "" && target.SlotShardIndex >= target.SlotShardCount {
		return "", errors.New("expected a shard number and a shard count, from 1/8 to 8/8 for example")
	}
	return value, nil
}

func applyTimeZone(target *Values, value string) (_ string, err error) {
	if target.Location, err = types.LoadLocation(value); err != nil {
		return "", err
	}
	return target.Location.String(), nil
}

func applySearchPath(target *Values, value string) (_ string, err error) {
	target.SearchPathText = value
	target.SearchPath, err = types.ParseSearchPath(value)
	return value, err
}

// ParseDuration accepts milliseconds, a Go duration or a PostgreSQL interval.
func ParseDuration(value string) (time.Duration, error) {
	value = strings.TrimSpace(value)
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
	for i, unit := range []time.Duration{
		24 * time.Hour, time.Hour, time.Minute, time.Second, time.Millisecond, time.Microsecond,
	} {
		if duration%unit == 0 {
			return strconv.FormatInt(int64(duration/unit), 10) + []string{"d", "h", "min", "s", "ms", "us"}[i]
		}
	}
	return duration.String()
}

func acceptDuration(getField func(*Values) *time.Duration) applyFunc {
	return func(target *Values, value string) (string, error) {
		duration, err := ParseDuration(value)
		*getField(target) = duration
		return formatDuration(duration), err
	}
}

func applyUnavailableTimeout(target *Values, value string) (_ string, err error) {
	target.UnavailableTimeout, err = ParseDuration(value)
	if err == nil && target.UnavailableTimeout == 0 {
		err = errors.New("expected a positive duration")
	}
	return formatDuration(target.UnavailableTimeout), err
}
