package calls

import (
	"slices"
	"strings"

	"regionsql/internal/sql/builtin"
)

// environmentTests name the tests that stand in for the fuzzer where results depend on the clock,
// chance, the session, the catalog or the cluster, or where PostgreSQL 15 lacks the function.
var environmentTests = []struct{ testName, functions string }{
	{"TestCallsReturnRecordedResults", `acldefault clock_timestamp col_description current_catalog current_database
		current_date current_role current_schema current_schemas current_setting current_timestamp current_user currval
		format_type gen_random_uuid has_any_column_privilege has_database_privilege has_schema_privilege
		has_sequence_privilege has_table_privilege information_schema._pg_expandarray lastval localtime localtimestamp
		nextval now obj_description pg_advisory_lock pg_advisory_lock_shared pg_advisory_unlock pg_advisory_unlock_all
		pg_advisory_unlock_shared pg_advisory_xact_lock pg_advisory_xact_lock_shared pg_backend_pid pg_char_to_encoding
		pg_collation_is_visible pg_conversion_is_visible pg_encoding_to_char pg_function_is_visible pg_get_constraintdef
		pg_get_expr pg_get_function_arguments pg_get_function_identity_arguments pg_get_function_result
		pg_get_function_sqlbody pg_get_indexdef pg_get_keywords pg_get_partition_constraintdef pg_get_partkeydef
		pg_get_ruledef pg_get_serial_sequence pg_get_statisticsobjdef pg_get_statisticsobjdef_columns
		pg_get_userbyid pg_get_viewdef pg_has_role pg_opclass_is_visible pg_operator_is_visible
		pg_opfamily_is_visible pg_partition_ancestors pg_relation_is_publishable pg_sleep
		pg_statistics_obj_is_visible pg_table_is_visible pg_tablespace_location
		pg_try_advisory_lock pg_try_advisory_lock_shared pg_try_advisory_xact_lock
		pg_try_advisory_xact_lock_shared pg_ts_config_is_visible pg_type_is_visible random session_user set_config
		setval shobj_description statement_timestamp to_regclass to_regnamespace to_regproc to_regrole to_regtype
		transaction_timestamp user version`},
	{"TestScripts/extensions.sql", "gen_random_bytes gen_salt uuid_generate_v1 uuid_generate_v1mc"},
	{"TestScripts/text_search.sql", "get_current_ts_config set_limit show_limit"},
	{"TestScripts/search_configurations.sql", "ts_token_type"},
	{"TestScripts/operator_classes.sql", "pg_column_size pg_index_column_has_property"},
	{"TestScripts/composite_types.sql", "has_type_privilege"},
	{"TestScripts/catalog.sql", "has_function_privilege pg_get_functiondef"},
	{"TestScripts/triggers.sql", "pg_trigger_depth suppress_redundant_updates_trigger tsvector_update_trigger tsvector_update_trigger_column"},
	{"TestScripts/trigger_definitions.sql", "pg_get_triggerdef"},
	{"TestScripts/row_security.sql", "row_security_active"},
	{"TestListenerThatLagsIsDisconnected", "pg_listening_channels pg_notification_queue_usage pg_notify"},
	{"TestSlotFunctions", `pg_create_logical_replication_slot pg_current_wal_flush_lsn pg_current_wal_insert_lsn pg_current_wal_lsn
		pg_drop_replication_slot pg_get_publication_tables pg_get_replica_identity_index pg_logical_slot_get_binary_changes
		pg_logical_slot_get_changes pg_logical_slot_peek_binary_changes pg_logical_slot_peek_changes pg_replication_slot_advance`},
	{"TestExportedSnapshotOutlastsItsExporter", "pg_export_snapshot"},
	{"TestTableSizes", "pg_database_size pg_indexes_size pg_relation_size pg_table_size pg_total_relation_size"},
	{"TestFunctionsThatPostgresLacks", "name_subscript uuid_generate_v4 uuidv4 uuidv7"},
	{"TestQueryIsShippedToItsRows", "gateway_region"},
	{"TestWaitingStatementIsInterrupted", "pg_cancel_backend"},
	{"TestWaitingStatementIsInterrupted", "pg_terminate_backend"},
	{"TestBoundedStaleQueryReportsItsTimestamp", "read_timestamp"},
	{"TestDecommissionUnderLoad", "regionsql.decommission_node"},
	{"TestRegionsChangeUnderOpenSessionsAndSurviveRestartAndRestore", "regionsql.add_region regionsql.drop_region"},
	{"TestUpgradeIsReversibleUntilFinalized", "regionsql.finalize_upgrade"},
	{"TestDrainLastsUntilRestart", "regionsql.drain_node"},
	{"TestOnlyOwnersAndSuperusersManageAJob", "regionsql.cancel_job regionsql.pause_job regionsql.resume_job"},
	{"TestExportSettingsTakeEffect", "regionsql.set_region"},
	{"TestMovesUnderLoadRefuseNoTransaction", "regionsql.move_range"},
	{"TestRangesAndGroupsFollowSize", "regionsql.split_range"},
}

func isEnvironmentFunction(f *builtin.Function) bool {
	for _, test := range environmentTests {
		if slices.Contains(strings.Fields(test.functions), f.Name) {
			return true
		}
	}
	return false
}
