package sqlhistory

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/tools/workload/client"
)

// This file draws histories whose statements name no region. An entry is stored in the region of its account,
// which can move, and the region of a voucher is generated from its code.

const (
	// The rows of these tables follow those of the others in a database. Each table has two.
	firstAccount  = rowID(tableCount * rowsPerTable)
	firstVoucher  = firstAccount + 2
	modelRowCount = firstVoucher + 2
	// homeColumn is where the model keeps the index, in builder.homes, of an account's region.
	homeColumn = note
)

func formatDerivedRegionSchema(target *client.Target) string {
	return fmt.Sprintf(`
		CREATE TABLE accounts (history int, item int, region text, version int DEFAULT 0,
			PRIMARY KEY (history, item))%[1]s;
		CREATE TABLE entries (history int, item int, line int, region text, PRIMARY KEY (history, item, line),
			FOREIGN KEY (history, item) REFERENCES accounts ON DELETE CASCADE ON UPDATE CASCADE)%[2]s;
		CREATE TABLE vouchers (code text PRIMARY KEY,
			region text GENERATED ALWAYS AS (split_part(code, '/', 1)) STORED)%[1]s`,
		target.FormatLocality(regionalByRow), target.FormatLocality(regionalByRow+", region_from = 'history, item'"))
}

// drawDerivedRegionHistory depends only on its arguments.
func drawDerivedRegionHistory(seed uint64, id int, homes []string) *history {
	g := newGenerator(seed, id, homes)
	g.appendStatement(g.buildAccountUpsert(0, 0))
	g.appendStatement(g.buildEntryInsert(0, 0))
	g.appendStatement(g.buildAccountUpsert(g.random.IntN(2), g.random.IntN(2)))
	h := &history{id: id, setup: g.finishTransaction(implicit)}
	h.concurrent = g.drawWriters(g.drawDerivedRegionStatement)
	for item := range 2 {
		g.appendStatement(g.buildAccountSelect(item))
		g.appendStatement(g.buildEntrySelect(item, "entries", "item + 0")) // This reads every region.
		g.appendStatement(g.buildVoucherCount(item))
	}
	h.final = g.finishTransaction(implicit)
	return h
}

// drawWriters returns transactions of a few results of drawStatement.
func (g *generator) drawWriters(drawStatement func() statement) (writers []*transaction) {
	for range maxWriterCount {
		sentAs := pick(g.random, g.protocols...)
		if sentAs != implicit {
			g.appendStatement(beginBlock)
		}
		for range 1 + g.random.IntN(3) {
			g.appendStatement(drawStatement())
		}
		if sentAs != implicit {
			g.appendStatement(commitBlock)
		}
		t := g.finishTransaction(sentAs)
		t.startDelay = time.Duration(g.random.Int64N(int64(g.startWindow)))
		writers = append(writers, t)
	}
	return writers
}

func (g *generator) drawDerivedRegionStatement() statement {
	item, line, home := g.random.IntN(2), g.random.IntN(linesPerRow), g.random.IntN(2)
	from := pick(g.random, "entries", "accounts JOIN entries USING (history, item)")
	entries := g.buildEntrySelect(item, from, "item")
	return pick(g.random,
		g.buildAccountUpsert(item, home), g.buildAccountMove(item, home), g.buildAccountMove(item, 1-home),
		g.buildAccountRenumbering(item), g.buildAccountDelete(item), g.buildAccountSelect(item),
		g.buildEntryInsert(item, line), g.buildEntryInsert(item, 1), g.buildEntryTransfer(item, line),
		entries, entries, addLockingClause(entries, "FOR UPDATE"),
		g.buildVoucherInsert(home), g.buildVoucherDelete(home), g.buildVoucherCount(home))
}

// buildAccountStatement replaces ACCOUNT in sql by the condition for item. apply also gets the other account.
func (b *builder) buildAccountStatement(item int, sql string, apply func(account, other *row) result) statement {
	id := firstAccount + rowID(item)
	sql = strings.Replace(sql, "ACCOUNT", fmt.Sprintf("history = %d AND item = %d", b.historyID, item), 1)
	rows := id.toSet() | (id ^ itemBit).toSet()
	return statement{kind: mutation, sql: sql, rows: rows, apply: func(d *database) result {
		return apply(&d[id], &d[id^itemBit])
	}}
}

// convertToRead marks a query that returns less than whole rows, or more than one.
func convertToRead(query statement) statement {
	query.kind, query.readsLines = plainRead, true
	return query
}

func countExisting(r *row) int {
	if r.exists {
		return 1
	}
	return 0
}

func deleteRow(r *row) result {
	deleted := result{rowCount: countExisting(r)}
	*r = row{}
	return deleted
}

func (b *builder) buildAccountUpsert(item, home int) statement {
	sql := fmt.Sprintf("INSERT INTO accounts AS a VALUES (%d, %d, '%s')", b.historyID, item, b.homes[home]) +
		" ON CONFLICT (history, item) DO UPDATE SET region = excluded.region, version = a.version + 1"
	return b.buildAccountStatement(item, sql, func(account, _ *row) result {
		account.exists, account.values[homeColumn] = true, int32(home)
		return result{rowCount: 1}
	})
}

func (b *builder) buildAccountMove(item, home int) statement {
	sql := fmt.Sprintf("UPDATE accounts SET region = '%s' WHERE ACCOUNT AND region <> '%[1]s'", b.homes[home])
	return b.buildAccountStatement(item, sql, func(account, _ *row) result {
		if !account.exists || account.values[homeColumn] == int32(home) {
			return result{}
		}
		account.values[homeColumn] = int32(home)
		return result{rowCount: 1}
	})
}

func (b *builder) buildAccountRenumbering(item int) statement {
	const sql = "UPDATE accounts SET item = 1 - item WHERE ACCOUNT"
	return b.buildAccountStatement(item, sql, func(account, other *row) result {
		if !account.exists {
			return result{}
		}
		if other.exists {
			return result{sqlState: pgerrcode.UniqueViolation}
		}
		*other, *account = *account, row{}
		return result{rowCount: 1}
	})
}

func (b *builder) buildAccountDelete(item int) statement {
	const sql = "DELETE FROM accounts WHERE ACCOUNT"
	return b.buildAccountStatement(item, sql, func(account, _ *row) result { return deleteRow(account) })
}

func (b *builder) buildAccountSelect(item int) statement {
	const sql = "SELECT region FROM accounts WHERE ACCOUNT"
	return convertToRead(b.buildAccountStatement(item, sql, func(account, _ *row) result {
		if !account.exists {
			return result{}
		}
		return newResult(1, []string{formatRow(b.homes[account.values[homeColumn]])})
	}))
}

func addEntry(account *row, line int) result {
	if !account.exists {
		return result{sqlState: pgerrcode.ForeignKeyViolation}
	}
	if account.hasLine[line] {
		return result{sqlState: pgerrcode.UniqueViolation}
	}
	account.hasLine[line] = true
	return result{rowCount: 1}
}

func (b *builder) buildEntryInsert(item, line int) statement {
	sql := fmt.Sprintf("INSERT INTO entries VALUES (%d, %d, %d)", b.historyID, item, line)
	return b.buildAccountStatement(item, sql, func(account, _ *row) result { return addEntry(account, line) })
}

// buildEntryTransfer gives an entry to the other account, which may be in another region.
func (b *builder) buildEntryTransfer(item, line int) statement {
	sql := fmt.Sprintf("UPDATE entries SET item = 1 - item WHERE ACCOUNT AND line = %d", line)
	return b.buildAccountStatement(item, sql, func(account, other *row) result {
		if !account.hasLine[line] {
			return result{}
		}
		account.hasLine[line] = false
		return addEntry(other, line)
	})
}

func (b *builder) buildEntrySelect(item int, from, itemExpression string) statement {
	sql := fmt.Sprintf("SELECT line FROM %s WHERE history = %d AND %s = %d", from, b.historyID, itemExpression, item)
	return convertToRead(b.buildAccountStatement(item, sql, func(account, _ *row) result {
		var rows []string
		for line, exists := range account.hasLine {
			if exists {
				rows = append(rows, formatRow(strconv.Itoa(line)))
			}
		}
		return newResult(len(rows), rows)
	}))
}

// buildVoucherStatement formats sql with the code of the voucher in home.
func (b *builder) buildVoucherStatement(home int, sql string, apply func(voucher *row) result) statement {
	id, code := firstVoucher+rowID(home), fmt.Sprintf("'%s/%d'", b.homes[home], b.historyID)
	return statement{kind: mutation, sql: fmt.Sprintf(sql, code), rows: id.toSet(), apply: func(d *database) result {
		return apply(&d[id])
	}}
}

func (b *builder) buildVoucherInsert(home int) statement {
	return b.buildVoucherStatement(home, "INSERT INTO vouchers VALUES (%s)", func(voucher *row) result {
		if voucher.exists {
			return result{sqlState: pgerrcode.UniqueViolation}
		}
		voucher.exists = true
		return result{rowCount: 1}
	})
}

func (b *builder) buildVoucherDelete(home int) statement {
	return b.buildVoucherStatement(home, "DELETE FROM vouchers WHERE code = %s", deleteRow)
}

func (b *builder) buildVoucherCount(home int) statement {
	const sql = "SELECT count(*) FROM vouchers WHERE code = %s"
	return convertToRead(b.buildVoucherStatement(home, sql, func(voucher *row) result {
		return newResult(1, []string{formatRow(strconv.Itoa(countExisting(voucher)))})
	}))
}
