package dml

import (
	"fmt"
	"strings"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// maxDetailValueBytes is where PostgreSQL truncates each value of a failing row.
const maxDetailValueBytes = 64

func formatValue(s *exec.State, t types.Type, value types.Value) string {
	if value.IsNull() {
		return "null"
	}
	return types.FormatText(&s.Env, t, value)
}

// formatKey returns "(a, b)=(1, 2)".
func formatKey(s *exec.State, owner *schema.Table, columns []schema.IndexColumn, values []types.Value) string {
	names, texts := make([]string, len(columns)), make([]string, len(columns))
	for i, part := range columns {
		if column := owner.GetColumn(part.Column); column != nil {
			part.Expression, part.Type = column.Name, column.Type
		}
		names[i], texts[i] = schema.OmitRoutineQualifiers(part.Expression), formatValue(s, part.Type, values[i])
	}
	return fmt.Sprintf("(%s)=(%s)", strings.Join(names, ", "), strings.Join(texts, ", "))
}

func formatColumnKey(s *exec.State, owner *schema.Table, ids []kvrow.ColumnID, values []types.Value) string {
	columns := make([]schema.IndexColumn, len(ids))
	for i, id := range ids {
		columns[i].Column = id
	}
	return formatKey(s, owner, columns, values)
}

// newViolation omits detail, which shows stored values, unless the user may read the table.
func (r *rowRules) newViolation(code, constraint, message, detail string) *pgerror.Error {
	if !r.isReadable {
		detail = ""
	}
	return &pgerror.Error{
		Code: code, Message: message, Detail: detail, Schema: r.namespaceName, Table: r.table.Name,
		Constraint: constraint,
	}
}

func (r *rowRules) describeFailingRow(s *exec.State, row []types.Value) string {
	var texts []string
	for ordinal, column := range r.table.Columns {
		text := formatValue(s, column.Type, row[ordinal])
		if len(text) > maxDetailValueBytes {
			text = strings.ToValidUTF8(text[:maxDetailValueBytes], "") + "..."
		}
		if !column.Hidden {
			texts = append(texts, text)
		}
	}
	return fmt.Sprintf("Failing row contains (%s).", strings.Join(texts, ", "))
}

func (r *rowRules) newNullError(s *exec.State, row []types.Value, ordinal int, isExisting bool) error {
	format, detail := `column "%s" of relation "%s" contains null values`, ""
	if !isExisting {
		format = `null value in column "%s" of relation "%s" violates not-null constraint`
		detail = r.describeFailingRow(s, row)
	}
	name := r.table.Columns[ordinal].Name
	violation := r.newViolation(pgerrcode.NotNullViolation, "", fmt.Sprintf(format, name, r.table.Name), detail)
	violation.Column = name
	return violation
}

func (r *rowRules) newCheckError(s *exec.State, row []types.Value, name string, isExisting bool) error {
	if name == "" && isExisting {
		return r.newViolation(pgerrcode.CheckViolation, "", fmt.Sprintf(`partition constraint of relation "%s" is violated by some row`, r.table.Name), "")
	} else if name == "" {
		return r.newViolation(pgerrcode.CheckViolation, "", fmt.Sprintf(`new row for relation "%s" violates partition constraint`, r.table.Name),
			r.describeFailingRow(s, row))
	} else if isExisting {
		return r.newViolation(pgerrcode.CheckViolation, name,
			fmt.Sprintf(`check constraint "%s" of relation "%s" is violated by some row`, name, r.table.Name), "")
	}
	return r.newViolation(pgerrcode.CheckViolation, name,
		fmt.Sprintf(`new row for relation "%s" violates check constraint "%s"`,
			r.table.Name, name), r.describeFailingRow(s, row))
}

// appendDeclaredValues appends the values that row has in the declared columns of the index.
func (x *indexRule) appendDeclaredValues(values, row []types.Value) []types.Value {
	expressions := x.expressions
	for i := range x.Columns {
		if id := x.Columns[i].Column; id != 0 {
			values = append(values, row[x.Layout.Table.GetOrdinal(id)])
		} else {
			values, expressions = append(values, row[expressions[0].ordinal]), expressions[1:]
		}
	}
	return values
}

func (r *rowRules) newUniqueError(s *exec.State, index *indexRule, values []types.Value, isExisting bool) error {
	message, detail := `duplicate key value violates unique constraint "%s"`, "Key %s already exists."
	if isExisting {
		message, detail = `could not create unique index "%s"`, "Key %s is duplicated."
	} else if s.IsRegionDurable || r.isRegionDurable {
		// A client that retries after 40003 takes this error as the acknowledgement of its first attempt.
		if err := s.Txn.AwaitDurableReads(s.Ctx); err != nil {
			return err
		}
	}
	return r.newViolation(pgerrcode.UniqueViolation, index.Name, fmt.Sprintf(message, index.Name),
		fmt.Sprintf(detail, formatKey(s, r.table, index.Columns, values)))
}

func (k *foreignKey) newMissingParentError(s *exec.State, values []types.Value) error {
	err := k.newChildError(fmt.Sprintf(`Key %s is not present in table "%s".`,
		formatColumnKey(s, k.child.table, k.Columns, values), k.parentIndex.Layout.Table.Name))
	if k.SharesRegion() {
		err.Hint = "Because of region_from, the referenced row must be in the region of the referencing row."
	}
	return err
}

func (k *foreignKey) newChildError(detail string) *pgerror.Error {
	return k.child.newViolation(pgerrcode.ForeignKeyViolation, k.Name,
		fmt.Sprintf(`insert or update on table "%s" violates foreign key constraint "%s"`,
			k.child.table.Name, k.Name), detail)
}

func (k *foreignKey) newReferencedError(s *exec.State, values []types.Value) error {
	parent, child := k.parentIndex.Layout.Table, k.child.table
	return k.child.newViolation(pgerrcode.ForeignKeyViolation, k.Name,
		fmt.Sprintf(`update or delete on table "%s" violates foreign key constraint "%s" on table "%s"`,
			parent.Name, k.Name, child.Name),
		fmt.Sprintf(`Key %s is still referenced from table "%s".`,
			formatColumnKey(s, parent, k.ParentColumns, values), child.Name))
}
