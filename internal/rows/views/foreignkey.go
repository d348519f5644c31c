package views

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/rows/schema"
)

// foreignKey is a foreign key with both of its ends resolved.
type foreignKey struct {
	schema.ForeignKey
	Child, Parent          table
	ChildName, ParentName  schema.Name // either may be a partition's
	Columns, ParentColumns []*schema.Column
	constraint             string // of the child's partition
}

// References are the foreign keys that the table holds.
func (t table) References() []foreignKey {
	keys := t.references()
	for _, f := range keys {
		t.b.needs[need{table: f.Parent.ID}] = true
	}
	return keys
}

func (t table) references() []foreignKey {
	var keys []foreignKey
	for _, part := range t.Parts() {
		for _, key := range part.ForeignKeys {
			parent := t.b.table(t.b.Catalog.Table(key.Parent))
			if parent.Table != nil {
				keys = append(keys, foreignKey{key, t, parent, part.Name, key.Parent, t.named(key.Columns), parent.named(key.ParentColumns), part.Constraint})
			}
		}
	}
	return slices.DeleteFunc(keys, t.sparesChild)
}

// Unverifiable gives, for each foreign key whose other end Tine does not version, a condition on a trigger's rows that needs a search of that.
func (t table) Unverifiable() (conditions []string) {
	for _, part := range t.Parts() {
		for _, key := range part.ForeignKeys {
			if columns := t.named(key.Columns); t.b.Catalog.Table(key.Parent) == nil {
				now, before := each(columns, "tine_new.@name", ", "), each(columns, "OLD.@name", ", ")
				conditions = append(conditions, fmt.Sprintf("num_nonnulls(%s) > 0 AND NOT %s", now, identical(now, before)))
			}
		}
	}
	if columns := t.HeldByExtensions(); len(columns) > 0 {
		before := each(columns, "OLD.@name", ", ")
		conditions = append(conditions, fmt.Sprintf("num_nonnulls(%s) > 0 AND NOT %s", before, identical(each(columns, "tine_new.@name", ", "), before)))
	}
	return conditions
}

// HeldByExtensions returns the columns to which extensions' tables refer. A branch cannot search those tables, so it takes away no such value.
func (t table) HeldByExtensions() (columns []*schema.Column) {
	for _, child := range t.b.Catalog.Views {
		for _, key := range child.References {
			if key.Table == t.OID {
				columns = append(columns, slices.DeleteFunc(t.All(), func(c *schema.Column) bool { return !slices.Contains(key.Fields, c.Field) })...)
			}
		}
	}
	return columns
}

// Referrers are the foreign keys that point at the table.
func (t table) Referrers() []foreignKey {
	t.b.needs[need{table: t.ID, referrers: true}] = true
	var keys []foreignKey
	isPart := func(key schema.ForeignKey) bool { return key.Parent == t.Name || t.Partition(key.Parent) != nil }
	for _, child := range t.b.Catalog.Tables {
		if len(child.Partitions) == 0 && !slices.ContainsFunc(child.ForeignKeys, isPart) {
			continue
		}
		keys = append(keys, slices.DeleteFunc(t.b.table(child).references(), func(f foreignKey) bool { return f.Parent.Table != t.Table })...)
	}
	return slices.DeleteFunc(keys, t.sparesParent)
}

func (f foreignKey) identity() string    { return f.ChildName.SQL() + f.Name }
func (f foreignKey) ChildEvent() string  { return "child " + f.identity() }
func (f foreignKey) ParentEvent() string { return "parent " + f.identity() }
func (f foreignKey) Rule() rule          { return rule{f.Name, f.Deferrable, f.Deferred} }

// ParentRule is Rule for a change to the parent. Only NO ACTION can wait.
func (f foreignKey) ParentRule(deleted bool) rule {
	return rule{f.Name, f.Deferrable && f.kind(deleted) == "a", f.Deferred}
}

func (f foreignKey) kind(deleted bool) string {
	if deleted {
		return f.OnDelete
	}
	return f.OnUpdate
}

// Pairs fills in pattern for each pair of columns. @equal compares @parent with @referring, which is @child in the key's type, and @=parents and @=children two at one end.
func (f foreignKey) Pairs(pattern, separator string) string {
	parts := make([]string, len(f.Columns))
	for i := range parts {
		child, parent := f.Columns[i], f.ParentColumns[i]
		equal, parents, children := f.Operators[i], f.Parent.Equality(parent.Name), "="
		if child.Collation != parent.Collation && child.Collation != "" && parent.Collation != "" {
			equal = "COLLATE " + parent.Collation + " " + equal
		}
		if child.Stored == parent.Stored {
			children = parents
		}
		parts[i] = strings.NewReplacer("@=parents", parents, "@=children", children,
			"@referring", schema.Quote(child.Name)+child.Referring(parent),
			"@child", schema.Quote(child.Name), "@parent", schema.Quote(parent.Name), "@equal", equal).Replace(pattern)
	}
	return strings.Join(parts, separator)
}

// ByKey reports whether a child's values, as they are, make its parent's key.
func (f foreignKey) ByKey() bool {
	for i, c := range f.Columns {
		p := f.ParentColumns[i]
		if !slices.Contains(f.Parent.Key, p.Name) || c.Stored != p.Stored && (c.Stored != "integer" || p.Stored != "bigint") {
			return false
		}
	}
	return len(f.Columns) == len(f.Parent.Key) && f.ParentName == f.Parent.Name
}

func (f foreignKey) Applies() string {
	if f.constraint == "" {
		return ""
	}
	return "AND (" + f.Child.Expression(f.constraint, "tine_new") + ")"
}

// IsDeferred is true while a child's check is put off, and empty if it cannot be. The check locks the parent, so it must not be made early.
func (f foreignKey) IsDeferred() string {
	if !f.Deferrable || f.Period {
		return ""
	}
	return fmt.Sprintf("tine_run.deferred(%s, %t)", schema.Literal(f.Name), f.Deferred)
}

// ChildEnabled is true if the key's trigger on the child fires for this change, and ParentEnabled likewise.
func (f foreignKey) ChildEnabled() string {
	return fmt.Sprintf("(CASE WHEN tine_had THEN %s ELSE %s END)",
		f.Child.enabled(f.Switches, schema.ChildUpdate, "O", "tine_new"), f.Child.enabled(f.Switches, schema.ChildInsert, "O", "tine_new"))
}

func (f foreignKey) ParentEnabled() string {
	return fmt.Sprintf("(CASE WHEN tine_has THEN %s ELSE %s END)",
		f.Parent.enabled(f.Switches, schema.ParentUpdate, "O", "tine_old"), f.Parent.enabled(f.Switches, schema.ParentDelete, "O", "tine_old"))
}

// ActsOnNone reports whether an action has an effect even where there is no child: it fires statement triggers.
func (f foreignKey) ActsOnNone() bool {
	return strings.ContainsAny(f.OnDelete+f.OnUpdate, "cnd") && f.Child.HasStatementTriggers(Variant{Partition: f.Child.Partition(f.ChildName)})
}

// ChildUnchanged is false for a row that may have come from another partition.
func (f foreignKey) ChildUnchanged() string {
	if f.constraint != "" {
		return "false"
	}
	return unchanged(f.Columns)
}

func (f foreignKey) ParentUnchanged() string { return unchanged(f.ParentColumns) }

func unchanged(columns []*schema.Column) string {
	return identical(each(columns, "tine_new.@name", ", "), each(columns, "tine_old.@name", ", "))
}

// These four name functions that find a row at one end, given a row at either.

func (f foreignKey) ParentOfChild() string {
	return f.Parent.probe(f.Child, f.ParentName, f.Pairs("t.@parent @equal ($1).@referring", " AND "))
}

func (f foreignKey) ChildOfParent() string {
	return f.Child.probe(f.Parent, f.ChildName, f.Pairs("($1).@parent @equal t.@referring", " AND "))
}

func (f foreignKey) Successor() string {
	return f.Parent.probe(f.Parent, f.ParentName, f.Pairs("t.@parent @=parents ($1).@parent", " AND "))
}

func (f foreignKey) Sibling() string {
	if f.MatchFull && len(f.Columns) > 1 {
		return f.Child.probe(f.Child, f.ChildName, f.Pairs("(t.@child @=children ($1).@child OR num_nulls(t.@child, ($1).@child) = 2)", " AND "))
	}
	return f.Child.probe(f.Child, f.ChildName, f.Pairs("t.@child @=children ($1).@child", " AND "))
}

// action is what a foreign key does to the children of tine_old.
type action struct {
	Key       foreignKey
	Kind, SQL string
}

func (f foreignKey) Action(deleted bool) action {
	a := action{Key: f, Kind: f.kind(deleted)}
	if a.Kind == "a" || a.Kind == "r" {
		return a
	}
	if f.Child.HasRules {
		a.SQL = "PERFORM " + refusal("a foreign key's action on a relation with rules")
		return a
	}
	set := f.ForeignKey.Columns
	if deleted && len(f.SetColumns) > 0 {
		set = f.SetColumns
	}
	defer f.Child.b.AsOwnerOf(&f.Child.Object)()
	b, children := f.Child.b, f.Pairs("tine_old.@parent @equal tine_t.@referring", " AND ")
	if deleted && a.Kind == "c" && b.WritesSets(f.Child.Table, "DELETE", nil) { // one parent may have many children
		v := f.setAction()
		v.Singly = b.Singly
		a.SQL = b.InSets(f.Child.Table, v, fmt.Sprintf("DELETE FROM %s tine_t WHERE %s", b.Writer(f.Child.Table, v).SQL(), children), "tine_t")
		return a
	}
	writer := b.Writer(f.Child.Table, Variant{Partition: f.Child.Partition(f.ChildName), Set: set, Repeat: RepeatSkip, Probed: f.childSeek(), Cascade: true}).SQL()
	assignments := f.Pairs("@child = tine_new.@parent", ", ")
	switch {
	case a.Kind == "n":
		assignments = each(f.Child.named(set), "@name = NULL", ", ")
	case a.Kind == "d":
		assignments = each(f.Child.named(set), "@name = DEFAULT", ", ")
	case deleted:
		a.SQL = fmt.Sprintf("DELETE FROM %s tine_t WHERE %s", writer, children)
		return a
	}
	a.SQL = fmt.Sprintf("UPDATE %s tine_t SET %s WHERE %s", writer, assignments, children)
	return a
}
