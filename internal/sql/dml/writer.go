package dml

import (
	"slices"

	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
)

// writer is the compiled write path of one table. All mutations and referential actions of a
// statement share it. Its mutable counterpart is batch.
type writer struct {
	*rowRules
	group *writerGroup
	// local holds the batch, and actionLocal the rowWriter of the referential actions.
	local, actionLocal int
	foreignKeys        []*foreignKey
	// identityOrdinals are the columns by which a check recognizes its row: the primary key, and those that an
	// action can assign.
	identityOrdinals []int
	// references are the foreign keys whose parent rows the statement may delete or change, in the order of
	// their creation.
	references []*reference
	// parentRegion is nil unless the table has region_from.
	parentRegion *parentRegion
	// rebuild is nil unless a schema change is in progress.
	rebuild *rebuild
	// rowIDOrdinal is the hidden key of a table without a primary key, or -1.
	rowIDOrdinal  int
	mutationCount int
	// tracksRows is set if the statement may reach a row that it has already written.
	tracksRows  bool
	isPublished bool
	// hasOperationRecords is the result of schema.Catalog.HasOperationRecords.
	hasOperationRecords bool
	// identityErrors has the result of checkReplicaIdentity for updates and for deletions, if isPublished is set.
	identityErrors struct{ update, deletion error }
	// isActionTarget is set if a referential action may change the table.
	isActionTarget bool
	// writesNewRows is set unless all mutations and actions of the table are deletes.
	writesNewRows bool
	// isRepeatable and reservesKeys are passed on in kv.ReadOptions.
	isRepeatable, reservesKeys bool
}

// writerGroup is the writers of one statement.
type writerGroup struct {
	writers    []*writer
	insertions []*insertion
	// actionRouters are shared by the referential actions on the partitions of one table.
	actionRouters []*router
	// local holds the eventQueue.
	local           int
	eventKinds      []*eventKind
	foreignKeyCount int
	// runsStatements is set if a trigger or a function of the mutations may run nested statements.
	runsStatements bool
	hasTriggers    bool
	// callsRoutines is runsStatements without the functions of triggers.
	callsRoutines  bool
	beforeTriggers []*schema.Trigger
}

func getWriterGroup(scope *plan.Scope) *writerGroup {
	cell := scope.GetMutationState()
	if *cell == nil {
		*cell = &writerGroup{local: scope.AllocateLocal()}
	}
	return (*cell).(*writerGroup)
}

func getWriter(scope *plan.Scope, target *schema.Table) (*writer, error) {
	group := getWriterGroup(scope)
	for _, w := range group.writers {
		if w.table.OID == target.OID {
			return w, nil
		}
	}
	rules, err := compileRules(scope, target)
	if err != nil {
		return nil, err
	}
	w := &writer{rowRules: rules, group: group, local: scope.AllocateLocal(), actionLocal: scope.AllocateLocal(),
		rowIDOrdinal: -1}
	if primary := target.PrimaryIndex(); primary.Hidden {
		w.rowIDOrdinal = target.GetOrdinal(primary.Columns[0].Column)
	}
	w.compilePublications(scope.Environment.Catalog)
	w.compileForeignKeys(scope.Environment)
	if err := w.compileParentRegion(scope); err != nil {
		return nil, err
	}
	for i := range w.indexes {
		w.indexes[i].enclosingKey = w.findEnclosingKey(&w.indexes[i])
	}
	if target.Change != nil {
		if w.rebuild, err = compileRebuild(scope, rules); err != nil {
			return nil, err
		}
	}
	group.writers = append(group.writers, w)
	scope.AddWriterTable(target.OID)
	return w, nil
}

// Finish implements exec.Mutation.
func (w *writer) Finish(s *exec.State) error {
	q := w.group.getQueue(s)
	if q.pending.count+len(q.deferred)+len(q.parents.checks)+len(q.parents.unsatisfiable) == 0 {
		return nil
	}
	err := q.runEvents()
	q.changeSets = nil
	return err
}

// addEventKind numbers kind, which belongs to key.
func (g *writerGroup) addEventKind(kind *eventKind, key *foreignKey, r *reference) {
	*kind = eventKind{number: len(g.eventKinds), key: key, reference: r}
	g.eventKinds = append(g.eventKinds, kind)
}

func (w *writer) compileForeignKeys(environment *plan.Environment) {
	for _, constraint := range w.table.ListEnforcedForeignKeys() {
		key := newForeignKey(environment, w, constraint)
		key.number, w.group.foreignKeyCount = w.group.foreignKeyCount, w.group.foreignKeyCount+1
		w.group.addEventKind(&key.check, key, nil)
		w.foreignKeys, w.identityOrdinals = append(w.foreignKeys, key), append(w.identityOrdinals, key.childOrdinals...)
	}
	w.identityOrdinals = append(w.identityOrdinals, w.layout.ListPrimaryKeyOrdinals()...)
	slices.Sort(w.identityOrdinals)
	w.identityOrdinals = slices.Compact(w.identityOrdinals)
}
