package shop

import (
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/tools/workload/client"
)

// commonTableNames are the tables of every design. shop_dataset marks the others as this workload's.
var commonTableNames = []string{"shop_dataset", "stock_adjustments"}

// findLoadedDesign returns the design whose tables an earlier Init created, even if its load was interrupted, or nil.
func findLoadedDesign(conn *client.Conn) (*design, error) {
	exists, err := hasTable(conn, "shop_dataset")
	if err != nil || !exists {
		return nil, err
	}
	result, err := conn.QueryText(`SELECT column_default FROM information_schema.columns
		WHERE table_schema = current_schema() AND table_name = 'shop_dataset' AND column_name = 'design'`)
	if err != nil {
		return nil, err
	}
	for _, candidate := range designs {
		if strings.HasPrefix(string(result.Bytes(0, 0)), "'"+candidate.name+"'") {
			return candidate, nil
		}
	}
	return standardDesign, nil
}

// checkTablesAreReplaceable keeps Init from dropping an application's tables of the same names.
func checkTablesAreReplaceable(conn *client.Conn, previous, chosen *design) error {
	var names []string
	if previous == nil {
		names = commonTableNames
	}
	if previous != chosen {
		names = slices.Concat(names, chosen.tableNames)
	}
	for _, name := range names {
		exists, err := hasTable(conn, name)
		if err != nil {
			return err
		}
		if exists {
			return fmt.Errorf("table %q exists and was not created by this workload: drop it or use another database", name)
		}
	}
	return nil
}

func hasTable(conn *client.Conn, name string) (bool, error) {
	_, err := conn.QueryText("SELECT 1 FROM " + name + " LIMIT 0")
	if client.GetSQLState(err) == pgerrcode.UndefinedTable {
		return false, nil
	}
	return err == nil, err
}

// localityClauses holds the WITH clauses of a design's tables. They are empty for PostgreSQL.
type localityClauses struct {
	global, replicated, homeOnly, withOrders string
}

// listSchemaStatements returns the statements that replace the tables of previous, which may be nil, with those of chosen.
func listSchemaStatements(target *client.Target, previous, chosen *design) []string {
	const byRow = "locality = 'regional_by_row', region_column = 'region', "
	locality := localityClauses{
		global:     target.FormatLocality("locality = 'global'"),
		replicated: target.FormatLocality(byRow + "read_replicas = 2"),
		homeOnly:   target.FormatLocality(byRow + "read_replicas = 0"),
		withOrders: target.FormatLocality(byRow + "read_replicas = 0, colocate_with = 'orders'"),
	}
	droppedNames := slices.Concat(commonTableNames, chosen.tableNames)
	if previous != nil && previous != chosen {
		droppedNames = append(droppedNames, previous.tableNames...)
	}
	statements := []string{`DROP TABLE IF EXISTS ` + strings.Join(droppedNames, ", ")}
	statements = append(statements, chosen.listTableStatements(locality)...)
	if !target.IsPostgreSQL { // See Init.
		statements = append(statements, chosen.indexStatements...)
	}
	return append(statements,
		// Changes of stock that no order explains. Up to unknown_quantity more units may have been taken.
		`CREATE TABLE stock_adjustments (
			region text NOT NULL, adjustment_id uuid NOT NULL, sku bigint NOT NULL,
			quantity bigint NOT NULL, unknown_quantity bigint NOT NULL,
			PRIMARY KEY (region, adjustment_id))`+locality.homeOnly,

		// One row, inserted when the load is complete.
		`CREATE TABLE shop_dataset (
			id bigint PRIMARY KEY, product_count bigint NOT NULL, shopper_count bigint NOT NULL,
			order_count bigint NOT NULL, design text NOT NULL DEFAULT '`+chosen.name+`')`+locality.global,
	)
}
