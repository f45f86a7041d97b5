package subscription

import (
	"context"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pglogrepl"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// GetTag returns the command tag of a statement that Execute runs, or else "".
func GetTag(node *pg_query.Node) string {
	switch {
	case node.GetCreateSubscriptionStmt() != nil:
		return "CREATE SUBSCRIPTION"
	case node.GetAlterSubscriptionStmt() != nil:
		return "ALTER SUBSCRIPTION"
	case node.GetDropSubscriptionStmt() != nil:
		return "DROP SUBSCRIPTION"
	}
	return ""
}

// Request is a statement of a superuser, outside any transaction.
type Request struct {
	Statement *pg_query.Node
	// Catalog is the latest one.
	Catalog        *schema.Catalog
	Database, User schema.OID
	WriteNotice    func(severity string, notice *pgerror.Error)
}

// statement reports its errors by pgerror.Raise.
type statement struct {
	*Service
	Request
	ctx context.Context
}

// Execute commits the statement of request.
func (s *Service) Execute(ctx context.Context, request Request) (err error) {
	defer pgerror.RecoverRaised(&err)
	st, node := &statement{s, request, ctx}, request.Statement
	if create := node.GetCreateSubscriptionStmt(); create != nil {
		st.create(create)
	} else if alter := node.GetAlterSubscriptionStmt(); alter != nil {
		st.alter(alter)
	} else {
		st.drop(node.GetDropSubscriptionStmt())
	}
	return nil
}

func fail(code, format string, arguments ...any) {
	pgerror.Raise(pgerror.New(code, format, arguments...))
}

func (s *statement) writeNotice(format string, arguments ...any) {
	s.WriteNotice("NOTICE", pgerror.New(pgerrcode.SuccessfulCompletion, format, arguments...))
}

// options has the values of a WITH clause by name.
type options map[string]string

// settableOptions are those of ALTER SUBSCRIPTION ... SET.
const settableOptions = "slot_name synchronous_commit binary streaming disable_on_error"

// fixedOptions have only one supported value.
var fixedOptions = map[string]bool{"binary": false, "streaming": false, "two_phase": false, "disable_on_error": true}

func parseOptions(nodes []*pg_query.Node, allowedNames string) options {
	parsed := options{}
	for _, node := range nodes {
		name, argument := node.GetDefElem().Defname, node.GetDefElem().Arg
		if _, isRepeated := parsed[name]; isRepeated {
			fail(pgerrcode.SyntaxError, "conflicting or redundant options")
		} else if !slices.Contains(strings.Fields(allowedNames), name) {
			fail(pgerrcode.SyntaxError, `unrecognized subscription parameter: "%s"`, name)
		}
		switch value := argument.GetNode().(type) {
		case nil:
			parsed[name] = "true"
		case *pg_query.Node_Boolean:
			parsed[name] = strconv.FormatBool(value.Boolean.Boolval)
		case *pg_query.Node_Integer:
			parsed[name] = strconv.Itoa(int(value.Integer.Ival))
		case *pg_query.Node_TypeName:
			parsed[name] = strings.Join(listStrings(value.TypeName.Names), ".")
		default:
			parsed[name] = argument.GetString_().GetSval()
		}
		if supported, isFixed := fixedOptions[name]; isFixed && parsed.getBool(name, supported) != supported {
			pgerror.Raise(pgerror.Unsupported("a subscription with %s = %t", name, !supported))
		}
	}
	return parsed
}

func listStrings(nodes []*pg_query.Node) (texts []string) {
	for _, node := range nodes {
		texts = append(texts, node.GetString_().GetSval())
	}
	return texts
}

func (o options) getBool(name string, defaultValue bool) bool {
	text, isSet := o[name]
	if !isSet {
		return defaultValue
	}
	value, isValid := types.ParseBool(text)
	if !isValid {
		fail(pgerrcode.SyntaxError, "%s requires a Boolean value", name)
	}
	return value
}

// applySlotName also validates the name that subscription already has.
func (o options) applySlotName(subscription *schema.Subscription) {
	if name, isSet := o["slot_name"]; name == "none" {
		subscription.SlotName = ""
	} else if isSet {
		subscription.SlotName = name
	}
	if strings.Trim(subscription.SlotName, "abcdefghijklmnopqrstuvwxyz0123456789_") != "" {
		fail(pgerrcode.InvalidName, `replication slot name "%s" contains invalid character`, subscription.SlotName)
	} else if subscription.SlotName == "" && subscription.IsEnabled {
		fail(pgerrcode.ObjectNotInPrerequisiteState, "an enabled subscription needs a slot_name")
	}
}

func addPublications(subscription *schema.Subscription, nodes []*pg_query.Node) {
	for _, name := range listStrings(nodes) {
		if slices.Contains(subscription.Publications, name) {
			fail(pgerrcode.DuplicateObject, `publication "%s" is already in subscription "%s"`, name, subscription.Name)
		}
		subscription.Publications = append(subscription.Publications, name)
	}
}

func (s *statement) resolve(catalog *schema.Catalog, name string) *schema.Subscription {
	subscription := catalog.FindSubscription(s.Database, name)
	if subscription == nil {
		fail(pgerrcode.UndefinedObject, `subscription "%s" does not exist`, name)
	}
	return subscription
}

// commit saves the result of edit, which may run again.
func (s *statement) commit(edit func(kv.Txn, *schema.Editor)) {
	pgerror.Raise(kv.RunTransaction(s.ctx, s.Store.NewSession(), kv.TxnOptions{}, func(txn kv.Txn) (err error) {
		defer pgerror.RecoverRaised(&err)
		editor := pgerror.Must(s.Catalogs.LockCatalog(s.ctx, txn)).Edit()
		edit(txn, editor)
		return editor.Save(txn)
	}))
	s.Jobs.WakeCoordinator()
}

func (s *statement) put(txn kv.Txn, editor *schema.Editor, subscription *schema.Subscription) {
	if editor.Put(subscription); subscription.IsEnabled {
		pgerror.Must(s.Jobs.CreateUnlessActive(s.ctx, txn, defineJob(subscription)))
	}
}

func (s *statement) update(name string, edit func(*schema.Catalog, *schema.Subscription)) {
	s.commit(func(txn kv.Txn, editor *schema.Editor) {
		subscription := schema.Clone(s.resolve(editor.Catalog, name))
		edit(editor.Catalog, subscription)
		s.put(txn, editor, subscription)
	})
}

// setTables makes names the tables of subscription.
func setTables(catalog *schema.Catalog, subscription *schema.Subscription, names []tableName, copiesData bool) {
	previous := subscription.Tables
	subscription.Tables = nil
	for _, name := range names {
		table := schema.SubscribedTable{Table: pgerror.Must(name.resolve(catalog, subscription.Database)).OID}
		index := slices.IndexFunc(previous, func(t schema.SubscribedTable) bool { return t.Table == table.Table })
		if index >= 0 && !previous[index].IsRemoved {
			table = previous[index]
		} else if copiesData {
			table.CopyID = schema.NewRandomID()
		}
		subscription.Tables = append(subscription.Tables, table)
	}
	for _, table := range previous {
		if table.IsRemoved = true; catalog.GetTable(table.Table) != nil && subscription.FindTable(table.Table) == nil {
			subscription.Tables = append(subscription.Tables, table)
		}
	}
}

func (s *statement) create(create *pg_query.CreateSubscriptionStmt) {
	given := parseOptions(create.Options, settableOptions+" connect enabled create_slot copy_data two_phase")
	connects := given.getBool("connect", true)
	for _, name := range []string{"enabled", "create_slot", "copy_data"} {
		if given.getBool(name, false) && !connects {
			fail(pgerrcode.SyntaxError, "connect = false and %s = true are mutually exclusive options", name)
		}
	}
	created := &schema.Subscription{
		Object: schema.Object{Name: create.Subname, Owner: s.User}, Database: s.Database, ConnectionString: create.Conninfo,
		SlotName: create.Subname, IsEnabled: given.getBool("enabled", connects), ClusterID: s.ClusterID,
	}
	given.applySlotName(created)
	addPublications(created, create.Publication)
	pgerror.Must(parseConnectionString(create.Conninfo))
	createsSlot := given.getBool("create_slot", connects)
	if createsSlot && created.SlotName == "" {
		fail(pgerrcode.SyntaxError, "subscription with slot_name = NONE must also set create_slot = false")
	}
	var names []tableName
	complete := func(catalog *schema.Catalog) {
		if catalog.FindSubscription(s.Database, created.Name) != nil {
			fail(pgerrcode.DuplicateObject, `subscription "%s" already exists`, created.Name)
		}
		setTables(catalog, created, names, given.getBool("copy_data", connects))
	}
	save := func() {
		s.commit(func(txn kv.Txn, editor *schema.Editor) {
			complete(editor.Catalog)
			created.OID = editor.AllocateOID()
			s.put(txn, editor, schema.Clone(created))
		})
	}
	if !connects {
		save()
		s.WriteNotice("WARNING", pgerror.New(pgerrcode.Warning,
			"tables were not subscribed, you will have to run ALTER SUBSCRIPTION ... REFRESH PUBLICATION to subscribe the tables"))
		return
	}
	source := pgerror.Must(s.connect(s.ctx, created))
	defer source.close()
	names = pgerror.Must(source.listTables(s.ctx))
	if complete(s.Catalog); !createsSlot {
		save()
		return
	}
	slot := types.QuoteIdentifier(created.SlotName)
	pgerror.Must(source.query(s.ctx, "CREATE_REPLICATION_SLOT %s LOGICAL pgoutput NOEXPORT_SNAPSHOT", slot))
	s.writeNotice(`created replication slot "%s" on publisher`, created.SlotName)
	err := pgerror.Catch(save)
	if err != nil && pgerror.GetCode(err) != pgerrcode.StatementCompletionUnknown {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(s.ctx), defaultConnectTimeout)
		defer cancel()
		if _, err := source.query(ctx, "DROP_REPLICATION_SLOT %s", slot); err == nil {
			s.writeNotice(`dropped replication slot "%s" on publisher`, created.SlotName)
		}
	}
	pgerror.Raise(err)
}

func (s *statement) alter(alter *pg_query.AlterSubscriptionStmt) {
	var edit func(*schema.Subscription)
	switch alter.Kind {
	case pg_query.AlterSubscriptionType_ALTER_SUBSCRIPTION_OPTIONS:
		edit = parseOptions(alter.Options, settableOptions).applySlotName
	case pg_query.AlterSubscriptionType_ALTER_SUBSCRIPTION_CONNECTION:
		pgerror.Must(parseConnectionString(alter.Conninfo))
		edit = func(subscription *schema.Subscription) { subscription.ConnectionString = alter.Conninfo }
	case pg_query.AlterSubscriptionType_ALTER_SUBSCRIPTION_ENABLED:
		given := parseOptions(alter.Options, "enabled")
		edit = func(subscription *schema.Subscription) {
			if subscription.IsEnabled = given.getBool("enabled", true); subscription.IsEnabled {
				pgerror.Raise(s.checkCluster(subscription))
				given.applySlotName(subscription)
			}
		}
	case pg_query.AlterSubscriptionType_ALTER_SUBSCRIPTION_SKIP:
		text := parseOptions(alter.Options, "lsn")["lsn"]
		commit, err := pglogrepl.ParseLSN(text)
		if text != "none" && (err != nil || commit == 0) {
			fail(pgerrcode.InvalidParameterValue, "invalid WAL location (LSN): %s", text)
		}
		edit = func(subscription *schema.Subscription) { subscription.SkippedCommit = uint64(commit) }
	default:
		s.alterPublications(alter)
		return
	}
	s.update(alter.Subname, func(_ *schema.Catalog, subscription *schema.Subscription) { edit(subscription) })
}

func (s *statement) alterPublications(alter *pg_query.AlterSubscriptionStmt) {
	given, altered := parseOptions(alter.Options, "refresh copy_data"), schema.Clone(s.resolve(s.Catalog, alter.Subname))
	switch alter.Kind {
	case pg_query.AlterSubscriptionType_ALTER_SUBSCRIPTION_SET_PUBLICATION:
		altered.Publications = nil
		addPublications(altered, alter.Publication)
	case pg_query.AlterSubscriptionType_ALTER_SUBSCRIPTION_ADD_PUBLICATION:
		addPublications(altered, alter.Publication)
	case pg_query.AlterSubscriptionType_ALTER_SUBSCRIPTION_DROP_PUBLICATION:
		for _, name := range listStrings(alter.Publication) {
			index := slices.Index(altered.Publications, name)
			if index < 0 {
				fail(pgerrcode.InvalidObjectDefinition, `publication "%s" is not in subscription "%s"`, name, altered.Name)
			} else if altered.Publications = slices.Delete(altered.Publications, index, index+1); len(altered.Publications) == 0 {
				fail(pgerrcode.InvalidObjectDefinition, "cannot drop all the publications from a subscription")
			}
		}
	}
	var names []tableName
	refreshes := given.getBool("refresh", true)
	if refreshes {
		source := pgerror.Must(s.connect(s.ctx, altered))
		defer source.close()
		names = pgerror.Must(source.listTables(s.ctx))
	}
	s.update(alter.Subname, func(catalog *schema.Catalog, subscription *schema.Subscription) {
		if !slices.Equal(subscription.Publications, s.resolve(s.Catalog, alter.Subname).Publications) {
			fail(pgerrcode.SerializationFailure, `another statement has changed the publications of subscription "%s"`, alter.Subname)
		} else if subscription.Publications = altered.Publications; refreshes {
			setTables(catalog, subscription, names, given.getBool("copy_data", true))
		}
	})
}

// checkCluster refuses a subscription of a restored backup. Its slot is ahead of the rows, and may belong to a live cluster.
func (s *Service) checkCluster(subscription *schema.Subscription) error {
	if subscription.ClusterID == s.ClusterID {
		return nil
	}
	err := pgerror.New(pgerrcode.ObjectNotInPrerequisiteState, `subscription "%s" was restored from a backup`, subscription.Name)
	err.Hint = "Drop it, which leaves its slot on the publisher, and create another."
	return err
}

func (s *statement) drop(drop *pg_query.DropSubscriptionStmt) {
	if drop.MissingOk && s.Catalog.FindSubscription(s.Database, drop.Subname) == nil {
		s.writeNotice(`subscription "%s" does not exist, skipping`, drop.Subname)
		return
	}
	dropped := s.resolve(s.Catalog, drop.Subname)
	if dropped.SlotName != "" && s.checkCluster(dropped) == nil {
		s.dropSlot(dropped)
	}
	s.commit(func(txn kv.Txn, editor *schema.Editor) {
		if getSubscription(editor.Catalog, dropped.OID) != nil {
			editor.Remove(dropped.OID)
			pgerror.Raise(pgerror.Must(readProgress(s.ctx, txn, dropped.OID, kv.LockWait)).staging.discard(txn, dropped))
			pgerror.Raise(txn.Delete(getProgressKey(dropped.OID)))
		}
	})
}

func (s *statement) dropSlot(subscription *schema.Subscription) {
	source, err := s.connect(s.ctx, subscription)
	if failure, hasCode := err.(*pgerror.Error); hasCode && failure.Code == pgerrcode.ConnectionFailure {
		failure.Hint = "To leave the slot on the publisher, run ALTER SUBSCRIPTION ... DISABLE and ALTER SUBSCRIPTION ... SET (slot_name = NONE)."
	}
	pgerror.Raise(err)
	defer source.close()
	s.update(subscription.Name, func(_ *schema.Catalog, disabled *schema.Subscription) { disabled.IsEnabled = false })
	_, err = source.query(s.ctx, "DROP_REPLICATION_SLOT %s WAIT", types.QuoteIdentifier(subscription.SlotName))
	if pgerror.GetCode(err) != pgerrcode.UndefinedObject {
		pgerror.Raise(err)
		s.writeNotice(`dropped replication slot "%s" on publisher`, subscription.SlotName)
	}
}
