package pgcatalog

import (
	"slices"
	"strings"

	"regionsql/internal/kvrow"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

func (s snapshot) visitTriggers(visit func(*schema.Table, *schema.Trigger)) {
	for _, table := range s.listTables() {
		for _, trigger := range table.Triggers {
			visit(table, trigger)
		}
	}
}

// findTrigger returns nil unless the trigger oid exists.
func (s snapshot) findTrigger(oid schema.OID) (*schema.Table, *schema.Trigger) {
	for _, table := range s.Catalog.FilterTables(func(t *schema.Table) bool { return t.GetTrigger(oid) != nil }) {
		return table, table.GetTrigger(oid)
	}
	return nil, nil
}

func getTriggerFunctionOID(trigger *schema.Trigger) schema.OID {
	return chooseValue(trigger.Function != 0, trigger.Function, listedOIDs[trigger.BuiltinFunction+"()"])
}

func addTriggers(s *rowSet) {
	s.visitTriggers(func(table *schema.Table, t *schema.Trigger) {
		var arguments string
		for _, argument := range t.Arguments {
			arguments += argument + "\x00"
		}
		added := s.add("oid", t.OID, "tgrelid", table.OID, "tgparentid", t.Inherited, "tgname", t.Name, "tgfoid", getTriggerFunctionOID(t), "tgtype", t.GetType(),
			"tgenabled", t.Mode[0], "tgnargs", len(t.Arguments), "tgattr", toVector(t.Columns), "tgargs", arguments,
			"tgqual", nullIfEmpty(t.Condition), "tgoldtable", nullIfEmpty(t.OldTable), "tgnewtable", nullIfEmpty(t.NewTable))
		if c := t.Constraint; c != nil {
			added.set("tgconstraint", c.OID, "tgconstrrelid", c.ReferencedTable, "tgdeferrable", c.Deferrable, "tginitdeferred", c.InitiallyDeferred)
		}
	})
}

func (s *rowSet) addTriggerConstraints() {
	s.visitTriggers(func(table *schema.Table, t *schema.Trigger) {
		if c := t.Constraint; c != nil {
			s.add("oid", c.OID, "conname", c.Name, "connamespace", table.Namespace, "contype", "t", "conrelid", table.OID,
				"condeferrable", c.Deferrable, "condeferred", c.InitiallyDeferred, "convalidated", true, "connoinherit", true,
				"confupdtype", " ", "confdeltype", " ", "confmatchtype", " ")
		}
	})
}

// findTriggerConstraint returns nil unless oid is the constraint of a trigger.
func (s snapshot) findTriggerConstraint(oid schema.OID) (found *schema.TriggerConstraint) {
	s.visitTriggers(func(_ *schema.Table, t *schema.Trigger) {
		if t.Constraint != nil && t.Constraint.OID == oid {
			found = t.Constraint
		}
	})
	return found
}

func (s *rowSet) addTriggerDependencies() {
	parents := map[schema.OID]schema.OID{}
	if s.isDumping() {
		s.visitTriggers(func(_ *schema.Table, t *schema.Trigger) { parents[t.OID] = t.Inherited })
	}
	s.visitTriggers(func(table *schema.Table, t *schema.Trigger) {
		s.add("classid", getCatalogOID("pg_trigger"), "objid", t.OID, "refclassid", getCatalogOID("pg_class"), "refobjid", table.OID, "deptype", "a")
		// pg_dump sets the mode of a partition's trigger after it has created the parent's. It ignores a parent whose mode is
		// inherited too, so it gets all ancestors.
		for ancestor := t.Inherited; ancestor != 0; ancestor = parents[ancestor] {
			s.add("classid", getCatalogOID("pg_trigger"), "objid", t.OID, "refclassid", getCatalogOID("pg_trigger"), "refobjid", ancestor, "deptype", "P")
		}
		if t.Function != 0 {
			s.addNormalDependency("pg_trigger", t.OID, "pg_proc", t.Function)
		}
		s.addCallDependencies("pg_trigger", t.OID, t.Condition)
	})
}

func formatTriggerTiming(t *schema.Trigger) string { return chooseValue(t.IsBefore, "BEFORE", "AFTER") }

func formatTriggerLevel(t *schema.Trigger) string {
	return chooseValue(t.IsRowLevel, "ROW", "STATEMENT")
}

func (s snapshot) formatTriggerAction(t *schema.Trigger) string {
	name := t.BuiltinFunction
	if t.Function != 0 {
		name = s.FormatRoutineName(s.Catalog.GetRoutine(t.Function))
	}
	arguments := mapSlice(t.Arguments, func(argument string) string { return "'" + strings.ReplaceAll(argument, "'", "''") + "'" })
	return "EXECUTE FUNCTION " + name + "(" + strings.Join(arguments, ", ") + ")"
}

// formatTrigger implements pg_get_triggerdef.
func (s snapshot) formatTrigger(oid schema.OID, isPretty bool) string {
	table, t := s.findTrigger(oid)
	if t == nil {
		return ""
	}
	formatTable := func(named *schema.Table) string {
		return chooseValue(isPretty || named != table, s.getRelationName(named.OID), qualifyName(s.getNamespaceName(named), named.Name))
	}
	events := t.Events.FormatTriggerEvents()
	if len(t.Columns) > 0 {
		columns := formatColumnList(table, t.Columns)
		events = strings.Replace(events, "UPDATE", "UPDATE OF "+columns[1:len(columns)-1], 1)
	}
	words := []string{
		chooseValue(t.Constraint != nil, "CREATE CONSTRAINT TRIGGER", "CREATE TRIGGER"), types.QuoteIdentifier(t.Name),
		formatTriggerTiming(t), events, "ON", formatTable(table),
	}
	if c := t.Constraint; c != nil {
		if c.ReferencedTable != 0 {
			words = append(words, "FROM", formatTable(s.Catalog.GetTable(c.ReferencedTable)))
		}
		words = append(words, chooseValue(c.Deferrable, "DEFERRABLE", "NOT DEFERRABLE"), "INITIALLY",
			chooseValue(c.InitiallyDeferred, "DEFERRED", "IMMEDIATE"))
	}
	words = append(words, chooseValue(t.HasTransitionTables(), "REFERENCING", ""),
		chooseValue(t.OldTable != "", "OLD TABLE AS "+types.QuoteIdentifier(t.OldTable), ""),
		chooseValue(t.NewTable != "", "NEW TABLE AS "+types.QuoteIdentifier(t.NewTable), ""), "FOR EACH", formatTriggerLevel(t),
		chooseValue(t.Condition != "", "WHEN ("+s.formatExpression(t.Condition, isPretty)+")", ""), s.formatTriggerAction(t))
	return strings.Join(slices.DeleteFunc(words, func(word string) bool { return word == "" }), " ")
}

// addTriggerRow starts a row of information_schema about the trigger t of table.
func (s *rowSet) addTriggerRow(table *schema.Table, t *schema.Trigger) row {
	return s.setName(s.add(), "trigger", table, t.Name).set("event_object_catalog", s.session.CurrentDatabase(),
		"event_object_schema", s.getNamespaceName(table), "event_object_table", table.Name)
}

func (s snapshot) canSeeTriggers(table *schema.Table) bool {
	return s.Catalog.HasPrivilege(s.User, table, schema.GetAllPrivileges(table)&^schema.Select) || s.Catalog.HasPrivilegesOf(s.User, table.Owner)
}

func addStandardTriggers(s *rowSet) {
	type group struct {
		table                schema.OID
		event                schema.Privileges
		isBefore, isRowLevel bool
	}
	counts := map[group]int{}
	s.visitTriggers(func(table *schema.Table, t *schema.Trigger) {
		for _, event := range []schema.Privileges{schema.Insert, schema.Delete, schema.Update} {
			if t.Events&event == 0 || !s.canSeeTriggers(table) {
				continue
			}
			key := group{table.OID, event, t.IsBefore, t.IsRowLevel}
			counts[key]++
			added := s.addTriggerRow(table, t).set("event_manipulation", event.FormatTriggerEvents(), "action_order", counts[key],
				"action_statement", s.formatTriggerAction(t), "action_orientation", formatTriggerLevel(t), "action_timing", formatTriggerTiming(t),
				"action_reference_old_table", nullIfEmpty(t.OldTable), "action_reference_new_table", nullIfEmpty(t.NewTable))
			if s.Catalog.HasPrivilegesOf(s.User, table.Owner) {
				added.set("action_condition", nullIfEmpty(s.formatExpression(t.Condition, false)))
			}
		}
	})
}

func addTriggeredUpdateColumns(s *rowSet) {
	s.visitTriggers(func(table *schema.Table, t *schema.Trigger) {
		for _, id := range chooseValue(s.canSeeTriggers(table), t.Columns, []kvrow.ColumnID(nil)) {
			s.addTriggerRow(table, t).set("event_object_column", table.GetColumn(id).Name)
		}
	})
}
