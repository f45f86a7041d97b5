package sqlhistory

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"regionsql/internal/tools/workload/client"
)

// In a function history, statements read other rows only through functions, in each position that takes an expression.
// Routines and triggers run several statements of any shape, with and without handlers, so a restart has writes to discard.

// callValueCount bounds the results of the functions that read a row.
const callValueCount = 4

// readerDefinitions gives the options and the body of those functions, by the prefix of their names.
var readerDefinitions = [...]struct{ prefix, format string }{
	{"stable", "LANGUAGE sql STABLE AS $$ %s $$"},
	{"handled", "LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN (%s); EXCEPTION WHEN data_exception THEN RETURN -1; END $$"},
	{"volatile", "LANGUAGE sql VOLATILE AS $$ %s $$"},
}

const volatileReader = len(readerDefinitions) - 1

func formatFunctionSchema(target *client.Target) string {
	statements := []string{`CREATE SEQUENCE fetch_numbers;
		CREATE TABLE scripts (region text, statements text[], has_handler bool, row_counts text)` + target.FormatLocality(regionalByRow) + `;
		CREATE FUNCTION run_script(statements text[], has_handler bool) RETURNS text LANGUAGE plpgsql AS $$
		DECLARE source text; changed int; row_counts text := '';
		BEGIN
			FOREACH source IN ARRAY statements LOOP
				IF has_handler THEN
					BEGIN EXECUTE source; GET DIAGNOSTICS changed = ROW_COUNT;
					EXCEPTION WHEN integrity_constraint_violation OR numeric_value_out_of_range THEN changed := -1; END;
				ELSE
					EXECUTE source; GET DIAGNOSTICS changed = ROW_COUNT;
				END IF;
				row_counts := row_counts || changed || '/';
			END LOOP;
			RETURN row_counts;
		END $$;
		CREATE FUNCTION run_inserted_script() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			NEW.row_counts := run_script(NEW.statements, NEW.has_handler);
			RETURN NEW;
		END $$;
		CREATE TRIGGER run_inserted_script BEFORE INSERT ON scripts FOR EACH ROW WHEN (NEW.statements IS NOT NULL)
			EXECUTE FUNCTION run_inserted_script()`}
	for t := range tableCount {
		for item := range 2 {
			query := fmt.Sprintf("SELECT (abs(coalesce((SELECT available FROM %s WHERE region = $1 AND shard = $2 AND history = $3 "+
				"AND item = '%d'), 0)) %% %d)::int", t, item, callValueCount)
			for _, reader := range readerDefinitions {
				statements = append(statements, fmt.Sprintf("CREATE FUNCTION %s_%s_%d(text, int, int) RETURNS int "+reader.format,
					reader.prefix, t, item, query))
			}
		}
	}
	return strings.Join(statements, "; ")
}

// drawFunctionHistory depends only on its arguments.
func drawFunctionHistory(seed uint64, id int, homes []string) *history {
	g := newGenerator(seed, id, homes)
	nestedShapes := slices.Concat(g.shapes, []shape{{30, (*generator).appendStatementWithCall}})
	g.shapes = []shape{
		{pick(g.random, 1, 8), (*generator).appendStatementWithCall},
		{pick(g.random, 1, 8), func(g *generator, id rowID) { g.appendScript(id, nestedShapes) }},
		{2, func(g *generator, id rowID) { g.appendPointUpdate(id, g.drawDelta(1)) }},
	}
	first := rowID(pick(g.random, stockTable, countersTable) * rowsPerTable)
	switch g.random.IntN(4) {
	case 0: // Forwarded single statements, each of which reads the row that others write.
		g.hotRows, g.clientRegions, g.protocols = []rowID{first, first ^ itemBit}, g.homes[1:], []protocol{implicit}
		g.shapes, g.startWindow = g.shapes[:1], drawDuration(g.random, time.Millisecond, 50*time.Millisecond)
	case 1: // A call that reads another region moves the snapshot past a change of the script's first row.
		g.hotRows, g.clientRegions, g.protocols = []rowID{first, first, first ^ itemBit, first ^ regionBit}, g.homes[:1], []protocol{implicit}
		g.shapes, g.startWindow = g.shapes[2:], drawDuration(g.random, 10*time.Millisecond, 100*time.Millisecond)
		g.shapes = append(g.shapes, shape{2, func(g *generator, id rowID) {
			g.appendScript(id, []shape{{1, func(g *generator, _ rowID) {
				g.appendPointRead(first)
				g.appendPointUpdate(first^itemBit, g.drawDelta(1))
				g.appendCall(first^itemBit, first^regionBit)
			}}})
		}})
	}
	h := &history{id: id, setup: g.drawSetup()}
	for range 4 + g.random.IntN(maxWriterCount-3) {
		h.concurrent = append(h.concurrent, g.drawWriter(pick(g.random, g.protocols...)))
	}
	for _, writer := range h.concurrent[:3] {
		h.concurrent = append(h.concurrent, g.drawCursorReader(writer, pick(g.random, homes...)))
	}
	h.final = g.drawFinalRead()
	return h
}

// buildWithCall returns the statement that build makes of a call that reads source. The model evaluates the call first,
// so a volatile one must not read a row that the statement writes. build must draw no random number.
func (b *builder) buildWithCall(reader int, source rowID, build func(call string, value int32) statement) statement {
	call := fmt.Sprintf("%s_%s_%d('%s', %d, %d)", readerDefinitions[reader].prefix, source.getTable(), source.getKeyValue(itemBit),
		b.getHome(source), source.getKeyValue(shardBit), b.historyID)
	var variants [callValueCount]statement
	rows, earlierArguments := source.toSet(), slices.Clip(b.arguments)
	for value := range variants {
		b.arguments = earlierArguments
		variants[value] = build(call, int32(value))
		rows |= variants[value].rows
	}
	return statement{kind: variants[0].kind, sql: variants[0].sql, rows: rows, apply: func(d *database) result {
		var value int32
		if stored := d[source].values[available]; d[source].exists && stored != null {
			value = max(stored, -stored) % callValueCount
		}
		return variants[value].apply(d)
	}}
}

func (g *generator) appendStatementWithCall(id rowID) { g.appendCall(id, g.drawOtherRow(id)) }

// appendCall appends a statement on id with a call that usually reads source, another row.
func (g *generator) appendCall(id, source rowID) {
	reader, position := g.random.IntN(len(readerDefinitions)), pick(g.random, callPositions...)
	if reader == volatileReader && source == id^shardBit || g.drawOneIn(8) {
		source, reader = pick(g.random, id, source), 0
	}
	g.appendStatement(g.buildWithCall(reader, source, func(call string, value int32) statement {
		return position(&g.builder, id, call, value)
	}))
}

// callPosition builds a statement on the row id, or on that of the other shard. Its model assumes that call returns value.
type callPosition func(b *builder, id rowID, call string, value int32) statement

var callPositions = []callPosition{
	buildCallInGuard, buildCallInGuard, buildCallInAmount, buildCallInAmount, buildCallInOutput,
	func(b *builder, id rowID, call string, value int32) statement {
		change := assignment{"note = " + call, func(r *row) { r.values[note] = value }}
		return b.buildUpdate(b.selectByKey(id, wholeKey), joinAssignments(b.assignSum(available, 1), change), projection{})
	},
	func(b *builder, id rowID, call string, value int32) statement {
		return b.buildUpdate(b.selectByShard(id, "= "+call+" % 2", value%2), b.assignSum(available, 1), projection{})
	},
	func(b *builder, id rowID, call string, value int32) statement {
		return b.buildUpdate(b.selectByShard(id, "IN (2, "+call+" % 2)", value%2), b.assignSum(available, 1), projection{})
	},
	func(b *builder, id rowID, call string, value int32) statement {
		isAbove := condition{"capacity - 1 > " + call, func(r row) bool { return r.values[capacity]-1 > value }}
		return b.buildUpdate(b.selectByKey(id, wholeKey).addCondition(isAbove), b.assignSum(available, 1), projection{})
	},
	func(b *builder, id rowID, call string, value int32) statement {
		update := b.buildUpdate(b.selectByKey(id, wholeKey), b.assignSum(available, 1), projection{})
		apply := update.apply
		update.sql += " RETURNING " + call
		update.apply = func(d *database) result {
			updated := apply(d)
			if updated.rowCount > 0 {
				updated.rows = formatRow(formatValue(value))
			}
			return updated
		}
		return update
	},
	func(b *builder, id rowID, call string, value int32) statement {
		upsert := b.buildUpsert(id, 1+value)
		amount := "$" + strconv.Itoa(len(b.arguments))
		b.arguments = b.arguments[:len(b.arguments)-1]
		upsert.sql = strings.Replace(upsert.sql, amount, "1 + "+call, 1)
		return upsert
	},
	func(b *builder, id rowID, call string, value int32) statement {
		return b.buildDelete(b.selectByKey(id, wholeKey).addCondition(requireAboveCall(call, value)), projection{})
	},
	func(b *builder, id rowID, call string, value int32) statement {
		return buildCount(b.selectByKey(id, 0).addCondition(requireAboveCall(call, value)))
	},
	func(_ *builder, _ rowID, call string, value int32) statement {
		return statement{kind: plainRead, sql: "SELECT 0 FROM generate_series(1, 9) LIMIT " + call, apply: func(*database) result {
			return newResult(int(value), slices.Repeat([]string{formatRow("0")}, int(value)))
		}}
	},
	// The region of an insert beside another mutation, and a subquery that runs for rows that are never read.
	func(b *builder, id rowID, call string, value int32) statement {
		update := b.buildUpdate(b.selectByKey(id, wholeKey), b.assignSum(available, 1), projection{})
		update.sql = fmt.Sprintf("WITH logged AS (INSERT INTO scripts VALUES ((ARRAY['%s', '%s'])[1 + %s %% 2])) %s", b.homes[0], b.homes[1], call, update.sql)
		return update
	},
	func(b *builder, id rowID, call string, _ int32) statement {
		from := b.selectByKey(id, wholeKey)
		count := buildCount(from)
		count.sql = fmt.Sprintf("SELECT found FROM generate_series(1, 3) n, LATERAL (SELECT count(*) found FROM %s WHERE %s "+
			"AND CASE n WHEN 1 THEN true ELSE n + %s > 0 END) counted LIMIT 1", from.table, from.sql, call)
		return count
	},
}

func requireAboveCall(call string, value int32) condition {
	return condition{"available > " + call, func(r row) bool { return r.values[available] > value }}
}

func (b *builder) selectByShard(id rowID, comparison string, shard int32) selection {
	selected := b.selectByKey(id, regionBit|itemBit)
	selected.sql += " AND shard " + comparison
	selected.rows = (id&^shardBit | rowID(shard)*shardBit).toSet()
	return selected
}

func buildCallInGuard(b *builder, id rowID, call string, value int32) statement {
	hasUnits := condition{"available >= " + call + " - 1", func(r row) bool { return r.values[available] >= value-1 }}
	return b.buildUpdate(b.selectByKey(id, wholeKey).addCondition(hasUnits), b.assignSum(available, -1), projection{})
}

func buildCallInAmount(b *builder, id rowID, call string, value int32) statement {
	change := assignment{"available = available + 1 + " + call, func(r *row) { r.addAmount(available, 1+value) }}
	return b.buildUpdate(b.selectByKey(id, wholeKey), change, projection{})
}

func buildCallInOutput(_ *builder, _ rowID, call string, value int32) statement {
	return statement{kind: plainRead, sql: "SELECT " + call, apply: func(*database) result {
		return newResult(1, []string{formatRow(formatValue(value))})
	}}
}

// drawCursorReader returns a transaction that fetches the result of a call just after writer has ended.
func (g *generator) drawCursorReader(writer *transaction, region string) *transaction {
	fetch := g.buildWithCall(g.random.IntN(len(readerDefinitions)), g.drawRow(), func(call string, value int32) statement {
		return buildCallInOutput(&g.builder, 0, call, value)
	})
	query := fetch.sql + pick(g.random, "", " + 0 * nextval('fetch_numbers')") + " FROM generate_series(1, 2)"
	fetch.sql = "FETCH units"
	for _, next := range []statement{beginBlock, {kind: control, sql: "DECLARE units CURSOR FOR " + query}, fetch, commitBlock} {
		g.appendStatement(next)
	}
	t := g.finishTransaction(pick(g.random, interactive, pipelined))
	t.region, t.trigger, t.usesParameters = region, writer, false
	return t
}

// appendScript appends one statement that runs some of shapes in a function or a trigger, and returns their row counts.
func (g *generator) appendScript(id rowID, shapes []shape) {
	outerSteps, isInBlock, recoversFromErrors := g.steps, g.isInBlock, g.recoversFromErrors
	g.steps, g.isInBlock, g.recoversFromErrors = nil, false, false
	for range 1 + g.random.IntN(3) {
		g.drawShape(shapes).append(g, id)
		id = g.drawRow()
	}
	script := buildScript(g.steps, g.drawOneIn(2))
	g.steps, g.isInBlock, g.recoversFromErrors = outerSteps, isInBlock, recoversFromErrors
	if g.drawOneIn(3) {
		script.sql = fmt.Sprintf("INSERT INTO scripts VALUES ('%s', %s) RETURNING row_counts", g.getHome(id), script.sql)
	} else {
		script.sql = fmt.Sprintf("SELECT run_script(%s)", script.sql)
	}
	g.appendStatement(script)
}

// buildScript returns a statement whose text is only the arguments of run_script.
func buildScript(steps []step, hasHandler bool) statement {
	script := statement{kind: mutation}
	for _, nested := range steps {
		script.rows |= nested.rows
	}
	texts := listTexts(steps, func(s *statement) string { return "'" + strings.ReplaceAll(s.inlineArguments(), "'", "''") + "'" })
	script.sql = fmt.Sprintf("ARRAY[%s], %t", strings.Join(texts, ", "), hasHandler)
	script.apply = func(d *database) result {
		var rowCounts strings.Builder
		for _, nested := range steps {
			savepoint := *d
			answer := nested.apply(d)
			if answer.hasFailed() && !hasHandler {
				return answer
			} else if answer.hasFailed() {
				*d, answer.rowCount = savepoint, -1
			}
			fmt.Fprint(&rowCounts, answer.rowCount, "/")
		}
		return newResult(1, []string{formatRow(rowCounts.String())})
	}
	script.isWriteReported = func(answer result) bool {
		for i, text := range strings.Split(strings.Trim(answer.rows, "(/)"), "/") {
			if rowCount, _ := strconv.Atoi(text); rowCount > 0 && steps[i].kind == mutation {
				return true
			}
		}
		return false
	}
	return script
}
