package main

import (
	"errors"
	"fmt"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"
)

// localitySchema has the tables whose inserts skip the check of their key in other regions. The column region of
// a customer is only a part of its key. The row and its addresses are stored in location, which changes.
const localitySchema = `
	CREATE TABLE tickets (id bigserial PRIMARY KEY, region text DEFAULT gateway_region())
		WITH (locality = 'regional_by_row', region_column = 'region');
	CREATE TABLE vouchers (code text PRIMARY KEY, id int,
		region text GENERATED ALWAYS AS (split_part(code, '/', 1)) STORED)
		WITH (locality = 'regional_by_row', region_column = 'region');
	CREATE TABLE customers (region text, id int, location text, PRIMARY KEY (region, id))
		WITH (locality = 'regional_by_row', region_column = 'location');
	CREATE TABLE addresses (region text, id int, amount bigint, location text, PRIMARY KEY (region, id, amount),
		FOREIGN KEY (region, id) REFERENCES customers)
		WITH (locality = 'regional_by_row', region_column = 'location', region_from = 'region,id')`

// misplacedRowQuery has no join, since one by the foreign key would read only the parent's region.
const misplacedRowQuery = `SELECT count(*) FROM (
	SELECT region, id, location FROM addresses EXCEPT SELECT region, id, location FROM customers
	UNION ALL SELECT region, id, code FROM vouchers WHERE code <> region || '/' || id) misplaced`

const (
	// maxKeyDistance keeps explicit keys and restarts so near the latest draw that they collide with draws.
	maxKeyDistance = 8
	// explicitKeysPerRestart leaves most draws to a sequence that needs no check in other regions.
	explicitKeysPerRestart = 20
	addressesPerMove       = 5
)

// drawTicket leaves the key to the sequence. It runs in a block, so the key is known even if the outcome is not.
func (c *client) drawTicket() error {
	request := &claim{Row: rowKey{Table: "tickets", Home: globalHome}}
	err := c.connection.QueryRow(c.ctx, "INSERT INTO tickets DEFAULT VALUES RETURNING id").Scan(&request.Row.ID)
	request.AnsweredAt = c.readClock()
	serverError, isFromServer := errors.AsType[*pgconn.PgError](err)
	switch {
	case err == nil:
		c.lastDrawnKey.Store(int64(request.Row.ID))
	case isFromServer && serverError.Code == pgerrcode.UniqueViolation:
		_, scanErr := fmt.Sscanf(serverError.Detail, "Key (id)=(%d)", &request.Row.ID)
		if scanErr != nil {
			return fmt.Errorf("find the key in the detail %q: %w", serverError.Detail, scanErr)
		}
		request.IsRejected = true
	default:
		return err
	}
	c.current.Claim = request
	return err
}

// overrideSequence inserts an explicit key near the latest draw, or sometimes restarts the sequence there.
func (c *client) overrideSequence() error {
	key := max(int(c.lastDrawnKey.Load())+c.random.IntN(2*maxKeyDistance)-maxKeyDistance, 1)
	if c.random.IntN(explicitKeysPerRestart) == 0 {
		return c.execute("SELECT setval('tickets_id_seq', $1)", key)
	}
	c.current.Claim = &claim{Row: rowKey{"tickets", globalHome, key}}
	return c.executeClaim(pgerrcode.UniqueViolation, "INSERT INTO tickets (id) VALUES ($1)", key)
}

// insertVoucher inserts a key from which its region is generated.
func (c *client) insertVoucher() error {
	c.current.Claim = c.rows.allocateClaim("vouchers", c.pickHome("vouchers"))
	row := c.current.Claim.Row
	statement := "INSERT INTO vouchers (code, id) VALUES ($1, $2)" + pickOne(c.random, "", " ON CONFLICT DO NOTHING")
	return c.executeClaim(pgerrcode.UniqueViolation, statement, fmt.Sprintf("%s/%d", row.Home, row.ID), row.ID)
}

// changeCustomer inserts an address without a location, or sometimes moves a customer with its addresses.
func (c *client) changeCustomer() error {
	if c.random.IntN(addressesPerMove) == 0 {
		row := c.rows.pickRecentRow("addresses", c.pickHome("addresses"), c.random)
		return c.execute("UPDATE customers SET location = $3"+byKey, row.Home, row.ID, pickOne(c.random, c.regions...))
	}
	statement, arguments := c.addWrite("INSERT INTO addresses (region, id, amount) VALUES ($1, $2, $3)", "addresses")
	return c.execute(statement, arguments...)
}
