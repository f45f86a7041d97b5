package builtin

import (
	"math"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/types"
)

func init() {
	for signature, get := range map[string]func(Session) string{
		"gateway_region() text":                   Session.GatewayRegion,
		"current_database current_catalog() name": Session.CurrentDatabase,
		"current_user current_role user() name":   Session.CurrentUser, "session_user() name": Session.SessionUser,
	} {
		Define(signature+" stable", func(c *Context, _ []Value) (Value, error) {
			return types.NewString(get(c.Session)), nil
		})
	}
	Define("read_timestamp() timestamptz stable reads_tables", func(c *Context, _ []Value) (Value, error) {
		return types.NewTimestamp(c.Session.ReadTimestamp()), nil
	})
	Define("pg_backend_pid() int4 stable", func(c *Context, _ []Value) (Value, error) {
		return newInt(c.Session.BackendPID()), nil
	})
	Define("version() text stable", func(c *Context, _ []Value) (Value, error) {
		version, err := c.Session.GetSetting("server_version")
		return types.NewString("PostgreSQL " + version + " on regionsql"), err
	})
	Define("pg_is_in_recovery() bool stable", func(c *Context, _ []Value) (Value, error) {
		standby, err := c.Session.GetSetting("in_hot_standby")
		return types.NewBool(standby == "on"), err
	})
	Define("current_schemas(bool) name[] stable", func(c *Context, arguments []Value) (Value, error) {
		return types.NewArray(listSchemas(c, arguments[0].Bool())), nil
	})
	Define("current_schema() name stable", func(c *Context, _ []Value) (Value, error) {
		return getOptional(listSchemas(c, false), 0, types.Null), nil
	})
	Define("current_setting(text) text stable", getSetting)
	Define("current_setting(text, bool) text stable", getSetting)
	Define("set_config(text, text, bool) text volatile nonstrict", changeSetting)
	Define("pg_sleep(float8) void volatile", sleepSeconds)
	defineTyped("pg_typeof(any) regtype stable nonstrict",
		func(_ *Context, argumentTypes []types.Type, _ []Value) (Value, error) {
			return newInt(argumentTypes[0].GetCatalogOID()), nil
		})
	defineTyped("pg_column_size(any) int4 stable", measureColumn)
	defineSequenceFunctions()
	for _, suffix := range []string{"", "_shared"} {
		defineAdvisoryLocks(suffix, "(int8)")
		defineAdvisoryLocks(suffix, "(int4, int4)")
	}
	Define("pg_advisory_unlock_all() void volatile uses_advisory_locks", func(c *Context, _ []Value) (Value, error) {
		return types.VoidValue, c.Session.ReleaseAdvisoryLocks(c.Ctx)
	})
}

// measureColumn returns the size of a type of fixed length, or else that of the binary format with a length word.
func measureColumn(_ *Context, argumentTypes []types.Type, arguments []Value) (_ Value, err error) {
	const lengthBytes = 4
	defer pgerror.RecoverRaised(&err)
	if size := argumentTypes[0].Size(); size > 0 {
		return newInt(int(size)), nil
	}
	return newInt(lengthBytes + len(types.AppendBinary(nil, argumentTypes[0], arguments[0]))), nil
}

func listSchemas(c *Context, includeImplicit bool) (schemas []Value) {
	for _, name := range c.Session.SearchPath(includeImplicit) {
		schemas = append(schemas, types.NewString(name))
	}
	return schemas
}

// changeSetting resets the setting if its value is NULL.
func changeSetting(c *Context, arguments []Value) (_ Value, err error) {
	switch name, value, isLocal := arguments[0], arguments[1], arguments[2].Bool(); {
	case name.IsNull():
		err = pgerror.New(pgerrcode.NullValueNotAllowedDataException, "SET requires parameter name")
	case value.IsNull():
		err = c.Session.ResetSetting(name.Text(), isLocal)
	default:
		err = c.Session.SetSetting(name.Text(), value.Text(), isLocal)
	}
	if err != nil {
		return types.Null, err
	}
	return getSetting(c, arguments[:1])
}

func getSetting(c *Context, arguments []Value) (Value, error) {
	setting, err := c.Session.GetSetting(arguments[0].Text())
	if missingOK := getOptional(arguments, 1, types.False); err != nil && missingOK.Bool() {
		return types.Null, nil
	}
	return types.NewString(setting), err
}

func sleepSeconds(c *Context, arguments []Value) (Value, error) {
	duration := time.Duration(min(arguments[0].Float()*float64(time.Second), math.MaxInt64/2))
	return types.VoidValue, ctxtime.Sleep(c.Ctx, duration)
}

func defineSequenceFunctions() {
	Define("nextval(regclass) int8 volatile changes_sequences", func(c *Context, arguments []Value) (Value, error) {
		next, err := c.Session.NextSequenceValue(c.Ctx, uint32(arguments[0].Int()))
		return types.NewInt(next), err
	})
	for _, call := range []string{"currval(regclass)", "lastval()"} {
		Define(call+" int8 volatile", func(c *Context, arguments []Value) (Value, error) {
			current, err := c.Session.GetSequenceValue(uint32(getOptional(arguments, 0, types.NewInt(0)).Int()))
			return types.NewInt(current), err
		})
	}
	for _, call := range []string{"setval(regclass, int8)", "setval(regclass, int8, bool)"} {
		Define(call+" int8 volatile changes_sequences", func(c *Context, arguments []Value) (Value, error) {
			return arguments[1], c.Session.SetSequenceValue(c.Ctx, uint32(arguments[0].Int()), arguments[1].Int(),
				getOptional(arguments, 2, types.True).Bool())
		})
	}
}

func defineAdvisoryLocks(suffix, parameters string) {
	newLock := func(arguments []Value, isTransactional bool) AdvisoryLock {
		lock := AdvisoryLock{
			Key: arguments[0].Int(), IsPair: len(arguments) == 2, IsShared: suffix != "",
			IsTransactional: isTransactional,
		}
		if lock.IsPair {
			lock.Key = lock.Key<<32 | int64(uint32(arguments[1].Int()))
		}
		return lock
	}
	signature := suffix + parameters + " volatile uses_advisory_locks "
	for name, isTransactional := range map[string]bool{"advisory_lock": false, "advisory_xact_lock": true} {
		Define("pg_"+name+signature+"void", func(c *Context, arguments []Value) (Value, error) {
			_, err := c.Session.AcquireAdvisoryLock(c.Ctx, newLock(arguments, isTransactional), true)
			return types.VoidValue, err
		})
		Define("pg_try_"+name+signature+"bool", func(c *Context, arguments []Value) (Value, error) {
			isAcquired, err := c.Session.AcquireAdvisoryLock(c.Ctx, newLock(arguments, isTransactional), false)
			return types.NewBool(isAcquired), err
		})
	}
	Define("pg_advisory_unlock"+signature+"bool", func(c *Context, arguments []Value) (Value, error) {
		wasHeld, err := c.Session.ReleaseAdvisoryLock(c.Ctx, newLock(arguments, false))
		return types.NewBool(wasHeld), err
	})
}
