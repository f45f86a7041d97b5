package dml

import (
	"bytes"
	"slices"

	"regionsql/internal/clusterid"
	"regionsql/internal/kvkey"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/types"
)

// randomFunctionNames return a fresh random UUID.
var randomFunctionNames = []string{"gen_random_uuid", "uuid_generate_v4", "uuidv4", "uuidv7"}

func isRandomCall(expression exec.Expr) bool {
	call, isCall := expression.(*exec.Call)
	return isCall && slices.Contains(randomFunctionNames, call.Function.Name)
}

// isRandomKey reports whether expression is a fresh random UUID, or the whole text of one.
func isRandomKey(expression exec.Expr) bool {
	const uuidTextLength = 36
	cast, isCast := expression.(*exec.Cast)
	if !isCast {
		return isRandomCall(expression)
	}
	isText := cast.Result.Is(types.Text) || cast.Result.Is(types.Varchar) || cast.Result.Is(types.BPChar)
	length, isLimited := cast.Result.MaxLength()
	return isText && (!isLimited || length >= uuidTextLength) && isRandomKey(cast.Input)
}

// isRepeatable reports whether a restart of the statement undoes every effect of expression.
func isRepeatable(expression exec.Expr) bool {
	hasLastingEffect := func(e exec.Expr) bool {
		if isRandomCall(e) {
			return false
		}
		_, isSubquery := e.(*exec.Subquery)
		return isSubquery || exec.GetOwnEffects(e).HasAny(builtin.Varies)
	}
	return expression == nil || !exec.Contains(expression, hasLastingEffect)
}

// canRunTwice reports whether n has a list of values, and can run a second time unnoticed and cheaply.
func (n *insertion) canRunTwice(returning []exec.Expr) bool {
	for _, expression := range slices.Concat(n.Describe().Expressions, returning) {
		if !isRepeatable(expression) {
			return false
		}
	}
	for i := range n.indexes {
		if index := &n.indexes[i]; index.isCheckedEverywhere() && !n.isUsuallyFresh(index) {
			return false // A key that seems absent here is locked in every other region.
		}
	}
	return n.source == nil
}

// findEnclosingKey returns a validated foreign key whose columns are all in the unique key of index, or nil.
// An entry of index then exists only if its parent does. Of several, it prefers the one that starts earliest.
func (w *writer) findEnclosingKey(index *indexRule) *foreignKey {
	ordinals := []int{w.layout.RegionOrdinal}
	for _, column := range index.KeyColumns[:index.PointColumnCount] {
		ordinals = append(ordinals, column.Ordinal)
		isOutside := func(ordinal int) bool { return !slices.Contains(ordinals, ordinal) }
		for _, key := range w.foreignKeys {
			isRegional := key.parentIndex.Layout.Homes[0] != clusterid.GlobalHome
			if isRegional && key.holdsForStoredRows() && !slices.ContainsFunc(key.childOrdinals, isOutside) {
				return key
			}
		}
	}
	return nil
}

func (k *foreignKey) holdsForStoredRows() bool {
	child, parent := k.child.table, k.parentIndex.Layout.Table
	return child.Change == nil && parent.Change == nil && child.HasValidForeignKey(k.OID)
}

// commonParent finds the parent that all keys of a batch's next locking Get depend on.
type commonParent struct {
	// key is the parent of childCount of those keys.
	key        []byte
	childCount int

	otherKey []byte
	values   []types.Value
}

// addChild is called for a key of row, in index and in home, that the next Get will read.
func (p *commonParent) addChild(index *indexRule, row []types.Value, home clusterid.RegionID) {
	key := index.enclosingKey
	if key == nil || countNulls(row, key.childOrdinals) > 0 {
		return
	}
	p.values = appendProjection(p.values[:0], row, key.childOrdinals)
	if !slices.Contains(key.parentPrefix.listHomes(p.values), home) {
		return
	}
	p.otherKey = key.parentPrefix.appendKey(p.otherKey[:0], home, p.values)
	if p.childCount == 0 {
		p.key = append(p.key[:0], p.otherKey...)
	}
	if bytes.Equal(p.key, p.otherKey) {
		p.childCount++
	}
}

// takeKey returns the parent if it is that of all keyCount keys, or else "". It starts the next Get.
func (p *commonParent) takeKey(keyCount int) string {
	isCommon := p.childCount == keyCount
	p.childCount = 0
	if !isCommon {
		return ""
	}
	return kvkey.ViewKey(p.key)
}
