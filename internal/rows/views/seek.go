package views

// The versions' index on the key begins with the branch, so it can serve any search, by reading all that the branch has
// written. While there are few versions that looks as cheap as the right index, and the plan outlives their being few.
//
// So a search by another index has one more condition. It is always true, the planner takes it to be costly, and that index's
// own predicate implies it. Every other plan would have to test it. See tine.mirror_predicate.

import (
	"fmt"
	"slices"

	"github.com/tinedb/tine/internal/rows/schema"
)

// A Seek is the kind of index by which a statement finds a few rows. The zero Seek is none.
type Seek string

// The kinds. The last two are mirrors, with one predicate or the other.
const (
	ByKey     Seek = "key"
	byField   Seek = "field"
	byKeyPart Seek = "part of the key"
)

func (s Seek) identity() string { return string(s) }

// SeekOf chooses for a search that gives some columns' values.
func SeekOf(t *schema.Table, given []string) Seek {
	depth := func(columns []string) (n int) {
		for n < len(columns) && slices.Contains(given, columns[n]) {
			n++
		}
		return n
	}
	seek, deepest := ByKey, depth(t.Key)
	if deepest == len(t.Key) {
		return seek
	}
	for _, index := range t.Indexes {
		kind, columns := mirrorOf(t, index)
		if n := depth(columns); n > deepest {
			seek, deepest = kind, n
		}
	}
	return seek
}

// mirrorOf describes an index's mirror on the versions. It gives no columns if there is none.
func mirrorOf(t *schema.Table, index schema.Index) (kind Seek, columns []string) {
	for _, key := range index.Keys {
		if c := t.Column(key.Column); c == nil || c.Extra || index.Method != "btree" {
			return "", nil
		}
		columns = append(columns, key.Column)
	}
	if index.NullsNotDistinct || slices.Contains(t.Key, columns[0]) {
		return byKeyPart, columns
	}
	return byField, columns
}

// Steer returns that condition on a row of the versions, after an AND, or nothing.
func (t table) Steer(s Seek, row string) string { return t.steer(s, row, "@field") }

// steer takes the pattern by which the row's columns are named.
func (t table) steer(s Seek, row, column string) string {
	implied := ""
	if s == byKeyPart {
		implied = "NOT " + row + ".tine_deleted OR "
	}
	for _, index := range t.Indexes {
		if kind, columns := mirrorOf(t.Table, index); s == byField && kind == s {
			implied += fmt.Sprintf("%s.%s IS NOT NULL OR ", row, each(t.named(columns[:1]), column, ""))
		}
	}
	if implied == "" {
		return ""
	}
	return fmt.Sprintf(" AND (%stine_run.detour(%s.tine_branch))", implied, row)
}

// Seek is that of a search for one entry of the index.
func (u unique) Seek() Seek {
	_, columns := mirrorOf(u.t.Table, u.Index)
	return SeekOf(u.t.Table, columns)
}

// childSeek is that of a search for one parent's children.
func (f foreignKey) childSeek() Seek { return SeekOf(f.Child.Table, f.ForeignKey.Columns) }
