package views

// A row that goes through the triggers costs a hundred microseconds. So a statement that may write many takes only its
// first rows that way. It gathers the rest into sets, and for each set takes the locks, checks each constraint, and
// stores the versions, in one step apiece.
//
// What must hold: a set is stored only if its rows, taken singly and in order, would have been stored without an error or an
// event. On any doubt it is undone and they are taken so, which is also where every error comes from. Nothing may
// look at the table between a statement's rows, so a table has no such writer if a trigger for the command does more than edit its row, or if
// the user's functions are in its definition. The caller sees to the functions that the statement itself calls,
// and the door to an error that comes while rows are being gathered: see tine_run.note_gathering.

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/rows/schema"
)

// WritesSets reports whether Variant.Sets may be a command, which assigns these columns.
func (b *Builder) WritesSets(of *schema.Table, command string, set []string) bool {
	t := b.table(of).With(Variant{Sets: command, Set: set})
	narrowed := t.InSets()
	switch {
	case b.Singly < 0, t.PartitionBy != "" && !t.partitionsAgree(), t.HasRules, len(t.Unverifiable()) > 0,
		slices.ContainsFunc(t.triggers(), func(g trigger) bool {
			return slices.Contains(g.Operations, command) && (command == "DELETE" || !g.onlyEdits())
		}),
		slices.ContainsFunc(t.Keys(), func(c *schema.Column) bool { return c.Extra || c.Equal != plainEqual }),
		(command != "INSERT" || len(t.Key) > 0) && !slices.ContainsFunc(t.Uniques(), unique.IsKey):
		return false
	case command == "DELETE":
		return !slices.ContainsFunc(t.Referrers(), func(f foreignKey) bool { return f.Period || f.ActsOnNone() })
	case command == "UPDATE" && (overlap(narrowed.inPlace.Set, t.Key) || len(narrowed.Referrers()) > 0),
		slices.ContainsFunc(narrowed.Uniques(), func(u unique) bool { return u.Excludes() || u.NullsNotDistinct }):
		return false
	}
	runsCode := func(expression string) bool { return strings.Contains(expression, Prefix) }
	return !slices.ContainsFunc(t.Breaches(), runsCode) &&
		!slices.ContainsFunc(t.Columns, func(c schema.Column) bool { return c.Generated != "" || runsCode(t.Default(c)) })
}

// partitionsAgree reports whether a row's partition decides nothing but whether the row by itself is allowed.
func (t table) partitionsAgree() bool {
	apart := func(f foreignKey) bool {
		return f.Deferrable || f.ChildName != f.Child.Name || f.ParentName != f.Parent.Name
	}
	return len(t.triggers()) == 0 && !slices.ContainsFunc(slices.Concat(t.References(), t.Referrers()), apart) &&
		!slices.ContainsFunc(t.Uniques(), func(u unique) bool { return u.part.Name != t.Name })
}

const nextval = "tine_run.nextval("

var sequenceWords = lazy.Compile(`(next|curr|last|set)val|pg_\w*sequence`)

// UsesSequence reports whether an expression, or a function or view of that name, may see or move a sequence.
func UsesSequence(text string) bool { return sequenceWords.MatchString(text) }

// DrawsInSets returns the column of which the default is just a sequence's next value, if nothing else in the table's definition uses a sequence.
func (b *Builder) DrawsInSets(of *schema.Table) (name string) {
	t := b.table(of)
	for _, c := range t.Columns {
		if !UsesSequence(t.Default(c)) {
			continue
		}
		plain := c.Identity != "" || strings.HasPrefix(c.Default, "nextval('") && strings.Index(c.Default, "'::regclass)") == len(c.Default)-len("'::regclass)")
		if name != "" || !plain || !strings.HasPrefix(t.Default(c), nextval) || !slices.Contains([]string{"integer", "bigint"}, c.Type) {
			return ""
		}
		name = c.Name
	}
	if slices.ContainsFunc(t.Breaches(), UsesSequence) || b.MaySkipInserts(of) { // a trigger may read the key
		return ""
	}
	return name
}

// Draws is an array of so many values of a column that DrawsInSets has returned.
func (t table) Draws(name, count string) string {
	return "tine_run.nextvals(" + count + ", " + strings.TrimPrefix(t.Default(*t.Column(name)), nextval)
}

// InSets narrows the table to the constraints that its Variant's command can break.
func (t table) InSets() table {
	if v := t.Arg.(Variant); v.Sets != "INSERT" {
		return t.Assigning(Variant{InPlace: v.Sets, Set: slices.Concat(v.Set, t.edited())})
	}
	return t
}

func (g trigger) onlyEdits() bool {
	if !g.Row || g.Timing != "BEFORE" || fault.Slow("edits") {
		return false
	}
	_, only := g.t.b.translator.Edits(g.stored.Function)
	return only && !strings.Contains(g.Fires(), Prefix) && !UsesSequence(g.Fires())
}

// Editors are the triggers that its Variant's command fires, all of which only edit their row.
func (t table) Editors() []trigger {
	v := t.Arg.(Variant)
	return slices.DeleteFunc(t.Triggers(v, "BEFORE", true), func(g trigger) bool { return !slices.Contains(g.Operations, v.Sets) })
}

// EditsUpdates reports whether an UPDATE that WritesSets allows fires a trigger.
func (b *Builder) EditsUpdates(of *schema.Table, set []string) bool {
	return len(b.table(of).With(Variant{Sets: "UPDATE", Set: set}).Editors()) > 0
}

// edited lists the columns that those may assign.
func (t table) edited() (names []string) {
	for _, g := range t.Editors() {
		assigned, _ := t.b.translator.Edits(g.stored.Function)
		for _, c := range t.Columns {
			if slices.Contains(assigned, strings.ToLower(c.Name)) || len(c.Name) > 59 { // a longer name is cut short
				names = append(names, c.Name)
			}
		}
	}
	return names
}

// setWrite is the argument of the template "write in sets".
type setWrite struct {
	Write    string // an UPDATE or DELETE of Writer
	Writer   string
	Changed  string // what a set needs of each of its rows
	Distinct string // the key of tine_row, if a row may come twice
}

// InSets returns a statement that runs an UPDATE or DELETE of a Variant with Sets, and counts its rows.
// The write is its first WITH query, and gives the writer an alias.
func (b *Builder) InSets(of *schema.Table, v Variant, write, alias string) string {
	t, writer := b.table(of), b.Writer(of, v)
	w := setWrite{Write: write, Writer: writer.Schema + "." + writer.Name, Changed: fmt.Sprintf("ROW(%s.*)::%s", schema.Quote(alias), t.Row())}
	if v.Sets == "DELETE" {
		needed := slices.Clone(t.Key)
		for _, f := range t.Referrers() {
			needed = append(needed, f.ForeignKey.ParentColumns...)
		}
		w.Changed = t.only(needed, schema.Quote(alias))
	}
	if v.Repeat != "" {
		w.Distinct = each(t.Keys(), "(tine_row).@name", ", ")
	}
	return render("write in sets", w)
}

// InSets returns a query that gathers the values of another's tine_row into arrays, as tine_rows.
func InSets(query string) string { return render("in sets", query) }

// searched names the view in which to look rows up.
func (t table) searched(by Seek) string {
	if len(t.Key) == 0 {
		return t.Row()
	}
	return t.Need("probed", by)
}

func (t table) ByKey() string { return t.searched(ByKey) }

// listable reports whether ANY can compare a column, or an expression if that is nil, with a list of its like.
func listable(c *schema.Column, operator string) bool {
	return operator == plainEqual && (c == nil || !strings.HasSuffix(c.Stored, "]"))
}

// Listable reports whether a set's entries in the index make such a list, of Value.
func (u unique) Listable() bool {
	return len(u.Keys) == 1 && u.Keys[0].As == "" && listable(u.t.Column(u.Keys[0].Column), u.Keys[0].Operator)
}

func (u unique) Value() string { return u.values("tine_new")[0] }

// Holders asks whether a row has one of the values $1. After an UPDATE, it passes over those that keep theirs in the rows $2.
func (u unique) Holders() string { return u.holdersIn(u.t.searched(u.Seek())) }

// HoldersAside is Holders by a side index, given also the rows, $3, that have those values. It gives no row if the index cannot tell, and is empty if there is none.
// The entries and the gaps must be read in one snapshot, since a fill moves versions from one to the other.
func (u unique) HoldersAside() string {
	if _, added := u.aside(); !added {
		return ""
	}
	return fmt.Sprintf("SELECT (%s) FROM %s_keys($3) tine_keys WHERE tine_keys IS NOT NULL", u.holdersIn(u.Candidates(u.Search(), "tine_keys")), u.Search())
}

func (u unique) holdersIn(rows string) string {
	value := u.values("tine_t")[0]
	entries := func(from string) string {
		return fmt.Sprintf("SELECT %s %s FROM %s tine_t WHERE (%s)", value, each(u.t.Keys(), ", tine_t.@name", ""), from, u.Covered())
	}
	query := fmt.Sprintf("%s AND (%s) %s ANY ($1)", entries(rows), value, plainEqual)
	if u.t.IsInPlace() {
		query += " EXCEPT " + entries("pg_catalog.unnest($2)")
	}
	return "SELECT pg_catalog.count(*) > 0 FROM (" + query + ") tine_holders" // EXISTS would be planned to find one soon
}

// IsHeld is true if a row has tine_new's entry. After an UPDATE, it passes over the row itself.
func (u unique) IsHeld() string {
	if _, added := u.aside(); added {
		return u.Search() + "(tine_new.*, CASE WHEN tine_had THEN tine_new.* END) IS DISTINCT FROM NULL"
	}
	terms := []string{u.Covered(), u.Matches()}
	if u.t.IsInPlace() {
		terms = append(terms, "NOT ("+u.t.same("tine_t", "tine_new")+")")
	}
	return fmt.Sprintf("EXISTS (SELECT FROM %s tine_t WHERE (%s) OFFSET 0)", u.t.searched(u.Seek()), strings.Join(terms, ") AND ("))
}

// Listable reports whether a list of the values at one end of the key finds the rows at the other.
func (f foreignKey) Listable() bool {
	return len(f.Columns) == 1 && listable(f.Columns[0], f.Operators[0]) && f.Columns[0].Collation == f.ParentColumns[0].Collation &&
		(f.ByKey() || f.Columns[0].Stored == f.ParentColumns[0].Stored)
}

// ListsParents reports whether, besides, those values say which locks the parents need.
func (f foreignKey) ListsParents() bool { return f.Listable() && f.quick() }

func listed(c *schema.Column) string {
	return fmt.Sprintf("tine_t.%s %s ANY ($1)", schema.Quote(c.Name), plainEqual)
}

// LacksParents asks whether one of the distinct values $1 has no parent.
func (f foreignKey) LacksParents() string {
	return fmt.Sprintf("SELECT pg_catalog.count(*) < pg_catalog.cardinality($1) FROM %s tine_t WHERE %s", f.Parent.ByKey(), listed(f.ParentColumns[0]))
}

// HasChildren asks whether one of the values $1 has a child.
func (f foreignKey) HasChildren() string {
	return fmt.Sprintf("SELECT pg_catalog.count(*) > 0 FROM %s tine_t WHERE %s", f.Child.searched(f.childSeek()), listed(f.Columns[0]))
}

// setAction is the Variant by which the key's action on a delete would write sets of children.
func (f foreignKey) setAction() Variant {
	if f.OnDelete == "c" {
		return Variant{Sets: "DELETE", Probed: f.childSeek(), Cascade: true}
	}
	return Variant{Sets: "UPDATE", Set: f.ForeignKey.Columns, Probed: f.childSeek(), Cascade: true}
}

// ActsOnSets reports whether it can.
func (f foreignKey) ActsOnSets() bool {
	v := f.setAction()
	return (f.OnDelete == "c" || f.OnDelete == "n") && f.Listable() && f.Parent.actsInAnyOrder() && f.Child.b.WritesSets(f.Child.Table, v.Sets, v.Set)
}

// actsInAnyOrder reports whether nothing can tell in which order a delete's actions run. PostgreSQL takes all keys for one
// parent, and sets take all parents for one key. A trigger could tell, and so could a row that one action changes and another meets.
func (t table) actsInAnyOrder() bool {
	known, ok := t.b.orders[t.ID]
	if !ok {
		outer := t.b.needs
		t.b.needs = Needs{}
		known.free = t.traceActions()
		known.needs, t.b.needs = t.b.needs, outer
		t.b.orders[t.ID] = known
	}
	maps.Copy(t.b.needs, known.needs)
	return known.free
}

// actionOrder is a result of actsInAnyOrder, with what it took from the schema.
type actionOrder struct {
	free  bool
	needs Needs
}

func (t table) traceActions() bool {
	reached, changed := map[int64]int{}, map[int64]bool{}
	for parents := []table{t}; len(parents) > 0; parents = parents[1:] {
		for _, f := range parents[0].Referrers() {
			if f.OnDelete == "a" || f.OnDelete == "r" {
				continue
			}
			id, v := f.Child.ID, f.setAction()
			t.b.needs[need{table: id}] = true
			reached[id]++
			changed[id] = changed[id] || f.OnDelete != "c"
			if changed[id] && reached[id] > 1 || !t.b.WritesSets(f.Child.Table, v.Sets, v.Set) && (changed[id] || len(f.Child.triggers()) > 0) {
				return false
			}
			if !changed[id] && reached[id] == 1 && id != t.ID {
				parents = append(parents, f.Child)
			}
		}
	}
	return true
}

// SetAction takes that action on the children of the values $1.
func (f foreignKey) SetAction() string {
	b, v := f.Child.b, f.setAction()
	defer b.AsOwnerOf(&f.Child.Object)()
	writer := b.Writer(f.Child.Table, v).SQL()
	write := fmt.Sprintf("DELETE FROM %s tine_t", writer)
	if v.Sets == "UPDATE" {
		write = fmt.Sprintf("UPDATE %s tine_t SET %s = NULL", writer, schema.Quote(f.Columns[0].Name))
	}
	return b.InSets(f.Child.Table, v, write+" WHERE "+listed(f.Columns[0]), "tine_t")
}
