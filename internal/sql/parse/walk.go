package parse

import (
	pg_query "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// walkTree calls visit on message and, if that returns true, on the messages within it.
func walkTree(message proto.Message, visit func(proto.Message) bool) {
	if visit(message) {
		WalkChildren(message, visit)
	}
}

// WalkChildren calls visit on each child of message, in the order of the fields, and, if that returns true, on the
// messages within the child.
func WalkChildren(message proto.Message, visit func(proto.Message) bool) {
	reflected := message.ProtoReflect()
	walkField := func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		switch {
		case field.Message() == nil:
		case field.IsList():
			for i := range value.List().Len() {
				walkTree(value.List().Get(i).Message().Interface(), visit)
			}
		default:
			walkTree(value.Message().Interface(), visit)
		}
		return true
	}
	if _, isNode := message.(*pg_query.Node); isNode {
		reflected.Range(walkField) // At most one of its many fields is set.
		return
	}
	// The order of Range varies between builds.
	fields := reflected.Descriptor().Fields()
	for i := range fields.Len() {
		if field := fields.Get(i); field.Message() != nil && reflected.Has(field) {
			walkField(field, reflected.Get(field))
		}
	}
}

// ListNodes returns all messages of type T within root, in preorder.
func ListNodes[T proto.Message](root proto.Message) (found []T) {
	walkTree(root, func(message proto.Message) bool {
		if node, ok := message.(T); ok {
			found = append(found, node)
		}
		return true
	})
	return found
}

// measureDepth returns the number of messages on the longest path from root to a leaf.
func measureDepth(root proto.Message) int {
	childDepth := 0
	WalkChildren(root, func(child proto.Message) bool {
		childDepth = max(childDepth, measureDepth(child))
		return false
	})
	return childDepth + 1
}

// AsCreateTableAs returns statement, or its equivalent if it is a SELECT INTO. It returns nil for any other statement.
func AsCreateTableAs(statement *pg_query.Node) *pg_query.CreateTableAsStmt {
	if query := statement.GetSelectStmt(); query == nil || FindIntoClause(query) == nil {
		return statement.GetCreateTableAsStmt()
	}
	create := &pg_query.CreateTableAsStmt{Query: proto.CloneOf(statement), Objtype: pg_query.ObjectType_OBJECT_TABLE}
	into := FindIntoClause(create.Query.GetSelectStmt())
	create.Into, *into = *into, nil
	return create
}

// FindIntoClause returns the field that has the INTO clause of query, or nil if it has none.
func FindIntoClause(query *pg_query.SelectStmt) **pg_query.IntoClause {
	for query.Larg != nil {
		query = query.Larg
	}
	if query.IntoClause == nil {
		return nil
	}
	return &query.IntoClause
}
