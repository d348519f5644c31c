package views

// Most rows break no constraint, and most new values have never been used. The functions of quick.sql show that with
// one plain search of each layer, where the exact searches also work out which version is visible. They run with Tine's
// rights, so they serve only constraints that compare stored columns with PostgreSQL's own operators.

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/rows/schema"
)

const plainEqual = "OPERATOR(pg_catalog.=)"

// AddsQuickly reports whether the template "add" can serve the table.
func (t table) AddsQuickly() bool {
	return t.PartitionBy == "" && len(t.Extras()) == 0 && slices.ContainsFunc(t.Uniques(), unique.IsKey) && t.checksQuickly()
}

func (t table) checksQuickly() bool {
	return !slices.ContainsFunc(t.Uniques(), func(u unique) bool { return !u.Quick() }) &&
		!slices.ContainsFunc(t.References(), func(f foreignKey) bool { return !f.quick() })
}

// NotesPending reports whether the template "note pending" has anything to do.
func (t table) NotesPending() bool {
	return slices.ContainsFunc(slices.Concat(t.References(), t.Referrers()), func(f foreignKey) bool { return f.Deferrable })
}

// Quick reports whether the index is on plain columns of every row, and is not one that main's table lacks.
func (u unique) Quick() bool {
	_, added := u.aside()
	return !added && u.Unique && u.Predicate == "" && !u.NullsNotDistinct && u.part.Name == u.t.Name && len(u.t.Key) > 0 && !u.t.Inherited &&
		!slices.ContainsFunc(u.t.Keys(), func(c *schema.Column) bool { return c.Extra }) &&
		!slices.ContainsFunc(u.Keys, func(k schema.IndexKey) bool {
			c := u.t.Column(k.Column)
			return c == nil || c.Extra || c.Generated == "v" || k.Operator != plainEqual || k.As != "" || k.Collation != c.Collation
		})
}

// Values is true of a row r of the side tables that has tine_new's entry in a Quick index.
func (u unique) Values() string {
	terms := make([]string, len(u.Keys))
	for i, key := range u.Keys {
		terms[i] = fmt.Sprintf("r.%s = tine_new.%s", u.t.Column(key.Column).Field, schema.Quote(key.Column))
	}
	return strings.Join(terms, " AND ")
}

func (f foreignKey) quick() bool {
	for i, c := range f.Columns {
		if p := f.ParentColumns[i]; c.Collation != p.Collation || p.Extra || p.Equal != plainEqual || f.Operators[i] != plainEqual || !hashable(p) {
			return false
		}
	}
	return !f.Period && f.ByKey() && f.constraint == ""
}

// Excused is true if tine_new needs no parent.
func (f foreignKey) Excused() string {
	needed := 1
	if f.MatchFull {
		needed = len(f.Columns)
	}
	return fmt.Sprintf("num_nulls(%s) >= %d", each(f.Columns, "tine_new.@name", ", "), needed)
}

// parentKey returns tine_new's value for each column of its parent's key.
func (f foreignKey) parentKey() (values []string) {
	for _, c := range f.Parent.Keys() {
		child := f.Columns[slices.Index(f.ForeignKey.ParentColumns, c.Name)]
		value := "tine_new." + schema.Quote(child.Name)
		if child.Stored != c.Stored {
			value += "::" + c.Stored
		}
		values = append(values, value)
	}
	return values
}

// ParentHash is Hash of tine_new's parent.
func (f foreignKey) ParentHash() string { return hashOf(strings.Join(f.parentKey(), ", ")) }

// ParentValues is true of a row r of the parent's side tables that has that key.
func (f foreignKey) ParentValues() string {
	terms := f.parentKey()
	for i, c := range f.Parent.Keys() {
		terms[i] = "r." + c.Field + " = " + terms[i]
	}
	return strings.Join(terms, " AND ")
}

// InPlace makes the template "no row has" pass over the versions of tine_new itself, which is stored before it is checked.
func (t table) InPlace() table { return t.Assigning(Variant{InPlace: "UPDATE"}) }

// IsInPlace reports whether the table is narrowed to a write in place.
func (t table) IsInPlace() bool { return t.inPlace != nil }
