package sqlhistory

import (
	"fmt"
	"strconv"

	"regionsql/internal/tools/workload/client"
)

// This file draws histories in which triggers maintain the balances of two wallets, in different regions. A posting
// that would make their sum negative is skipped. Only an unlocked read in a trigger enforces that, as in write skew.
// The model keeps the wallets in the rows of the accounts of derived_region.go, and the postings in their lines.

// postingAmounts is indexed by line.
var postingAmounts = [linesPerRow]int32{2, -3}

const initialBalance = 2

func formatTriggerSchema(target *client.Target) string {
	return fmt.Sprintf(`
		CREATE TABLE wallets (region text, history int, item int, balance int, PRIMARY KEY (region, history, item))%[1]s;
		CREATE INDEX ON wallets (history);
		CREATE TABLE postings (region text, history int, item int, line int, amount int, PRIMARY KEY (region, history, item, line))%[1]s;
		CREATE FUNCTION skip_overdraft() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			IF NEW.amount < 0 AND (SELECT sum(balance) FROM wallets WHERE history = NEW.history) + NEW.amount < 0 THEN RETURN NULL; END IF;
			RETURN NEW;
		END $$;
		CREATE FUNCTION add_posting() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			UPDATE wallets SET balance = balance + NEW.amount WHERE region = NEW.region AND history = NEW.history AND item = NEW.item;
			RETURN NULL;
		END $$;
		CREATE FUNCTION subtract_postings() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			UPDATE wallets w SET balance = balance - amount FROM (SELECT region, history, item, sum(amount) amount FROM removed GROUP BY 1, 2, 3) r
			WHERE w.region = r.region AND w.history = r.history AND w.item = r.item;
			RETURN NULL;
		END $$;
		CREATE FUNCTION check_balance() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			ASSERT (SELECT balance FROM wallets WHERE region = NEW.region AND history = NEW.history AND item = NEW.item) = %[2]d +
				(SELECT coalesce(sum(amount), 0) FROM postings WHERE region = NEW.region AND history = NEW.history AND item = NEW.item);
			RETURN NULL;
		END $$;
		CREATE FUNCTION try_post(posting postings) RETURNS bool LANGUAGE plpgsql AS $$ BEGIN
			INSERT INTO postings SELECT posting.*;
			RETURN FOUND;
		EXCEPTION WHEN unique_violation THEN RETURN false;
		END $$;
		CREATE TRIGGER skip_overdraft BEFORE INSERT ON postings FOR EACH ROW EXECUTE FUNCTION skip_overdraft();
		CREATE TRIGGER add_posting AFTER INSERT ON postings FOR EACH ROW EXECUTE FUNCTION add_posting();
		CREATE TRIGGER subtract_postings AFTER DELETE ON postings REFERENCING OLD TABLE removed EXECUTE FUNCTION subtract_postings();
		CREATE CONSTRAINT TRIGGER check_balance AFTER INSERT ON postings DEFERRABLE INITIALLY DEFERRED
			FOR EACH ROW WHEN (NEW.item = 0) EXECUTE FUNCTION check_balance()`,
		target.FormatLocality(regionalByRow), initialBalance)
}

// drawTriggerHistory depends only on its arguments.
func drawTriggerHistory(seed uint64, id int, homes []string) *history {
	g := newGenerator(seed, id, homes)
	for item := range 2 {
		sql := fmt.Sprintf("INSERT INTO wallets VALUES ('%s', %d, %d, %d)", g.homes[item], id, item, initialBalance)
		g.appendStatement(g.buildAccountStatement(item, sql, func(wallet, _ *row) result {
			wallet.exists, wallet.values[available] = true, initialBalance
			return result{rowCount: 1}
		}))
	}
	h := &history{id: id, setup: g.finishTransaction(implicit)}
	h.concurrent = g.drawWriters(func() statement {
		item, line := g.random.IntN(2), pick(g.random, 0, 1, 1)
		return pick(g.random, g.buildPostingInsert(item, line), g.buildPostingInsert(item, line), g.buildPostingCall(item, line),
			g.buildPostingDelete(item), g.buildBalanceSelect(item))
	})
	for item := range 2 {
		g.appendStatement(g.buildBalanceSelect(item))
		g.appendStatement(g.buildEntrySelect(item, "postings", "item"))
	}
	h.final = g.finishTransaction(implicit)
	return h
}

func (b *builder) formatPosting(item, line int) string {
	return fmt.Sprintf("('%s', %d, %d, %d, %d)", b.homes[item], b.historyID, item, line, postingAmounts[line])
}

func addPosting(wallet, other *row, line int) result {
	amount := postingAmounts[line]
	if amount < 0 && wallet.values[available]+other.values[available]+amount < 0 {
		return result{}
	}
	added := addEntry(wallet, line)
	if !added.hasFailed() {
		wallet.values[available] += amount
	}
	return added
}

func (b *builder) buildPostingInsert(item, line int) statement {
	return b.buildAccountStatement(item, "INSERT INTO postings VALUES "+b.formatPosting(item, line),
		func(wallet, other *row) result { return addPosting(wallet, other, line) })
}

func (b *builder) buildPostingCall(item, line int) statement {
	return b.buildAccountStatement(item, "SELECT try_post("+b.formatPosting(item, line)+")::int", func(wallet, other *row) result {
		return newResult(1, []string{formatRow(strconv.Itoa(addPosting(wallet, other, line).rowCount))})
	})
}

func (b *builder) buildPostingDelete(item int) statement {
	sql := fmt.Sprintf("DELETE FROM postings WHERE region = '%s' AND ACCOUNT", b.homes[item])
	return b.buildAccountStatement(item, sql, func(wallet, _ *row) (deleted result) {
		for line, exists := range wallet.hasLine {
			if exists {
				wallet.hasLine[line], wallet.values[available] = false, wallet.values[available]-postingAmounts[line]
				deleted.rowCount++
			}
		}
		return deleted
	})
}

func (b *builder) buildBalanceSelect(item int) statement {
	sql := fmt.Sprintf("SELECT balance FROM wallets WHERE region = '%s' AND ACCOUNT", b.homes[item])
	return convertToRead(b.buildAccountStatement(item, sql, func(wallet, _ *row) result {
		if !wallet.exists {
			return result{}
		}
		return newResult(1, []string{formatRow(formatValue(wallet.values[available]))})
	}))
}
