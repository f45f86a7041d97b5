package subscription

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/jobs"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// defaultConnectTimeout applies to each host of a connection string without connect_timeout.
const defaultConnectTimeout = 10 * time.Second

// textSettings give the values that the publisher prints the meaning with which the local session reads them.
var textSettings = map[string]string{
	"client_encoding": "UTF8", "datestyle": "ISO", "intervalstyle": "postgres", "extra_float_digits": "3", "search_path": "pg_catalog",
	"standard_conforming_strings": "on", "statement_timeout": "0", "lock_timeout": "0", "idle_in_transaction_session_timeout": "0",
}

// publisher is a replication connection. Its methods return the results of convertPublisherError.
type publisher struct {
	*pgconn.PgConn
	subscription *schema.Subscription
}

// parseConnectionString keeps the text, which may have a password, out of its error.
func parseConnectionString(text string) (*pgconn.Config, error) {
	config, err := pgconn.ParseConfig(text)
	if err != nil {
		return nil, pgerror.New(pgerrcode.SyntaxError, "invalid connection string: it has a syntax error, an invalid value or an unreadable file")
	}
	return config, nil
}

func (s *Service) connect(ctx context.Context, subscription *schema.Subscription) (*publisher, error) {
	config, err := parseConnectionString(subscription.ConnectionString)
	if err != nil {
		return nil, err
	}
	maps.Copy(config.RuntimeParams, textSettings)
	config.RuntimeParams["replication"] = "database"
	config.RuntimeParams["application_name"] = cmp.Or(config.RuntimeParams["application_name"], subscription.Name)
	config.ConnectTimeout = cmp.Or(config.ConnectTimeout, defaultConnectTimeout)
	config.LookupFunc = func(_ context.Context, host string) ([]string, error) { return []string{host}, nil }
	dialSocket := config.DialFunc
	config.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		if network == "unix" {
			return dialSocket(ctx, network, address)
		}
		return s.Dial(ctx, address)
	}
	connection, err := pgconn.ConnectConfig(ctx, config)
	if ctx.Err() != nil && err != nil {
		return nil, context.Cause(ctx)
	} else if err != nil {
		return nil, pgerror.New(pgerrcode.ConnectionFailure, "could not connect to the publisher: %v", err)
	}
	return &publisher{connection, subscription}, nil
}

func (p *publisher) close() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	_ = p.Close(ctx) // The socket is closed in any case.
}

// convertPublisherError keeps the SQLSTATE of an error that a retry would repeat. Any other gets 08006, which a job retries.
func convertPublisherError(ctx context.Context, err error) error {
	if err == nil {
		return nil
	} else if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	failure, hasCode := errors.AsType[*pgconn.PgError](err)
	if !hasCode {
		return pgerror.New(pgerrcode.ConnectionFailure, "the connection to the publisher failed: %v", err)
	}
	converted := pgerror.New(pgerrcode.ConnectionFailure, "the publisher reports %s: %s", failure.Code, failure.Message)
	converted.Detail, converted.Hint = failure.Detail, failure.Hint
	if code := failure.Code; pgerrcode.IsSyntaxErrororAccessRuleViolation(code) || pgerrcode.IsDataException(code) ||
		code == pgerrcode.FeatureNotSupported || code == pgerrcode.ObjectNotInPrerequisiteState {
		converted.Code = code
	}
	return converted
}

// query returns the rows of the last statement of text, in which nil is NULL.
func (p *publisher) query(ctx context.Context, format string, arguments ...any) ([][][]byte, error) {
	results, err := p.Exec(ctx, fmt.Sprintf(format, arguments...)).ReadAll()
	if err != nil || len(results) == 0 {
		return nil, convertPublisherError(ctx, err)
	}
	return results[len(results)-1].Rows, nil
}

func joinQuoted(texts []string, quote func(string) string) string {
	quoted := make([]string, len(texts))
	for i, text := range texts {
		quoted[i] = quote(text)
	}
	return strings.Join(quoted, ", ")
}

// tableName is equal on the publisher and here.
type tableName struct{ namespace, name string }

func (n tableName) String() string {
	return types.QuoteIdentifier(n.namespace) + "." + types.QuoteIdentifier(n.name)
}

func getTableName(catalog *schema.Catalog, table *schema.Table) tableName {
	return tableName{catalog.GetNamespace(table.Namespace).Name, table.Name}
}

func (n tableName) resolve(catalog *schema.Catalog, database schema.OID) (table *schema.Table, err error) {
	if namespace := catalog.FindNamespace(database, n.namespace); namespace != nil {
		table = catalog.FindTable(namespace.OID, n.name)
	}
	if table == nil {
		return nil, pgerror.New(pgerrcode.UndefinedTable, `relation "%s.%s" does not exist`, n.namespace, n.name)
	} else if table.GetSQLKind() != schema.TableKind {
		return nil, pgerror.New(pgerrcode.WrongObjectType, `cannot use relation "%s.%s" as logical replication target`, n.namespace, n.name)
	}
	return table, nil
}

func (p *publisher) listTables(ctx context.Context) (names []tableName, err error) {
	publications := p.subscription.Publications
	rows, err := p.query(ctx, "SELECT pubname FROM pg_publication")
	for _, name := range publications {
		if err == nil && !slices.ContainsFunc(rows, func(row [][]byte) bool { return string(row[0]) == name }) {
			err = pgerror.New(pgerrcode.UndefinedObject, `publication "%s" does not exist on the publisher`, name)
		}
	}
	if err != nil {
		return nil, err
	}
	rows, err = p.query(ctx, "SELECT DISTINCT schemaname, tablename FROM pg_publication_tables WHERE pubname IN (%s) ORDER BY 1, 2",
		joinQuoted(publications, types.QuoteLiteral))
	for _, row := range rows {
		names = append(names, tableName{string(row[0]), string(row[1])})
	}
	return names, err
}

// lockUnchangedTable keeps schema changes off table until the transaction of p ends. It returns errSnapshotOutdated if
// one has committed since that transaction's snapshot, because PostgreSQL then reads the new table with the old snapshot,
// in which a rewritten table is empty. current is a connection without a transaction.
func (p *publisher) lockUnchangedTable(ctx context.Context, table tableName, current *publisher) error {
	// LOCK TABLE would need more than the privilege to read the published columns.
	if _, err := p.query(ctx, "SELECT FROM %s LIMIT 0", table); err != nil {
		return err
	}
	// A cast to regclass would ignore the snapshot.
	description := fmt.Sprintf(`WITH RECURSIVE tree (member) AS (
			SELECT c.oid FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE nspname = %s AND relname = %s
			UNION ALL SELECT inhrelid FROM tree JOIN pg_inherits ON inhparent = member)
		SELECT member, relfilenode, attname FROM tree JOIN pg_class c ON c.oid = member JOIN pg_attribute ON attrelid = member
		WHERE attnum > 0 ORDER BY member, attnum`, types.QuoteLiteral(table.namespace), types.QuoteLiteral(table.name))
	atSnapshot, err := p.query(ctx, "%s", description)
	if err != nil {
		return err
	}
	latest, err := current.query(ctx, "%s", description)
	if err == nil && !reflect.DeepEqual(atSnapshot, latest) {
		return errSnapshotOutdated
	}
	return err
}

// describeCopy returns the published columns of table, and the statement that copies its published rows.
func (p *publisher) describeCopy(ctx context.Context, table tableName) (columns []string, statement string, err error) {
	entries := fmt.Sprintf("pg_publication_tables WHERE pubname IN (%s) AND schemaname = %s AND tablename = %s",
		joinQuoted(p.subscription.Publications, types.QuoteLiteral), types.QuoteLiteral(table.namespace), types.QuoteLiteral(table.name))
	const firstVersionWithFilters = 15
	columnCondition, filter := "true", "NULL"
	if version, _ := strconv.Atoi(fmt.Sprintf("%.2s", p.ParameterStatus("server_version"))); version >= firstVersionWithFilters {
		columnCondition, filter = "attname = ANY (attnames)", "rowfilter"
	}
	rows, err := p.query(ctx, `SELECT attname, relkind, (SELECT string_agg(coalesce(%s, 'true'), ' OR ') FROM %s)
		FROM pg_class c LEFT JOIN (SELECT attnum, attname FROM pg_attribute WHERE attrelid = %[3]s::regclass AND attnum > 0
			AND NOT attisdropped AND attgenerated = '' AND EXISTS (SELECT FROM %[2]s AND %[4]s)) published ON true
		WHERE c.oid = %[3]s::regclass AND EXISTS (SELECT FROM %[2]s) ORDER BY attnum`,
		filter, entries, types.QuoteLiteral(table.String()), columnCondition)
	if err != nil {
		return nil, "", err
	} else if len(rows) == 0 {
		return nil, "", jobs.MarkFinal(pgerror.New(pgerrcode.UndefinedTable, "the publications do not have the table %s", table))
	}
	for _, row := range rows {
		if row[0] != nil { // A table without published columns has one row of NULL.
			columns = append(columns, string(row[0]))
		}
	}
	source := table.String()
	if isPartitioned := string(rows[0][1]) == "p"; !isPartitioned {
		source = "ONLY " + source
	}
	return columns, fmt.Sprintf("COPY (SELECT %s FROM %s WHERE %s) TO STDOUT", joinQuoted(columns, types.QuoteIdentifier), source, rows[0][2]), nil
}
