package ddl

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/rows/schema"
)

// Definitions are text, and name what they use. A name may mean one
// thing to the side that wrote it, and another once both sides are merged.

// columnIDs tells apart two tables that have one definition.
func columnIDs(t *schema.Table) (ids string) {
	for i := range t.Columns {
		ids += t.ColumnID(&t.Columns[i]) + " "
	}
	return ids
}

// Altered reports whether two generations of a table differ in their definitions, or in which columns those are of.
func Altered(earlier, later *schema.Table) bool {
	// A branch that has taken an index or a constraint lists it last, wherever main does.
	statements := func(t *schema.Table) []string {
		bare := *untrimmed(t)
		bare.Comment = ""
		return slices.Sorted(strings.SplitSeq(define(&bare), ";\n"))
	}
	return earlier.Comment != later.Comment || !slices.Equal(statements(earlier), statements(later)) || columnIDs(earlier) != columnIDs(later)
}

// Displaced reports whether a table has been renamed in c, and its name given to something that shows other rows.
func Displaced(earlier *schema.Table, c *schema.Catalog) bool {
	now := schema.Counterpart(c.Tables, earlier)
	if now == nil || now.Name == earlier.Name {
		return false
	}
	return c.Table(earlier.Name) != nil || slices.ContainsFunc(c.Views, func(v *schema.View) bool {
		return v.Name == earlier.Name && (v.Kind != "v" || !slices.Contains(mentions(v.Definition), now.Name))
	})
}

// reference is a definition whose names PostgreSQL binds when it is made.
type reference struct {
	owner       uint32 // the serial of the object that holds it
	label, text string
	ofColumns   bool // it can name columns
}

// references lists those of a catalog's objects, other than the ones that it shares with another.
func references(c, other *schema.Catalog) map[reference]bool {
	found, shared := map[reference]bool{}, bySerial(other)
	for _, o := range objectsOf(c) {
		serial := o.Head().Serial()
		if shared[serial] == o {
			continue
		}
		note := func(label, text string, ofColumns bool) { found[reference{serial, label, text, ofColumns}] = true }
		for _, p := range partsOf(o) {
			note(p.kind+" "+p.name, p.body, true)
		}
		for _, t := range carried(o) {
			note(t.label, t.body(), true)
		}
		switch o := o.(type) {
		case *schema.Table:
			for _, column := range o.Columns {
				note("column "+column.Name, declared(&column), false)
				if column.Default != "" && !column.DomainDefault {
					note("column "+column.Name, column.Default, column.Generated != "")
				}
			}
			for _, p := range o.Parts() {
				note("table "+p.Display(), p.PartitionBy, false)
				for _, column := range p.Own {
					note("column "+column.Name, plainDefault(&column), false)
				}
			}
		case *schema.View:
			note("view "+o.Display(), o.Definition, true)
		case *schema.Function:
			note("function "+o.Display(), withoutBody(o), true)
		case *schema.Type:
			note("type "+o.Display(), o.Definition, false)
		case *schema.Sequence:
			note("sequence "+o.Display(), sequenceOwner(o), true)
		}
	}
	return found
}

// checkNames reports the definitions that one side made, if the merge would bind one of their names to something else.
func (m *Merge) checkNames(side, merged *schema.Catalog) {
	made, inherited, kept := references(side, m.Base), references(m.Base, side), references(merged, m.Base)
	objects, passed, relabelled := bySerial(side), passedNames(side, merged), changedTypes(side, merged, movesLabel)
	unsure := changedTypes(side, merged, func(had, now *schema.Type) bool { return had.Kind == "e" && now.Inherited() && mayMisread(had, now) })
	sorted := slices.SortedFunc(maps.Keys(made), compareText)
	for _, r := range sorted {
		if inherited[r] || !kept[r] {
			continue
		}
		home, _ := objects[r.owner].(*schema.Table)
		name := rebound(r, home, side, merged, passed)
		why := "the other side has given that name to another"
		if strings.Contains(r.text, "'::") { // it has a literal
			if enum := relabelled.in(r.text); enum != "" {
				name = "a label of " + enum
			} else if enum := unsure.in(r.text); enum != "" && name == "" {
				name, why = "a label of "+enum, "main has both renamed and added labels, so it may mean another value; drop it, merge main into that branch, and make it again"
			}
		}
		if name != "" {
			var table string
			if home != nil {
				table = home.Display()
			}
			m.conflict(table, r.label, fmt.Sprintf("it uses %s, and %s", name, why), "", r.text, "", false, false)
		}
	}
}

func compareText(a, b reference) int {
	return slices.Compare([]string{a.label, a.text}, []string{b.label, b.text})
}

// passedNames returns the names that mean one type, function, sequence or view in side, and something else in merged.
// What has been dropped and made again counts as replaced, unless it is a type that may hold other values.
func passedNames(side, merged *schema.Catalog) map[schema.Name]bool {
	before, after, takers := bySerial(side), bySerial(merged), map[schema.Name][]object{}
	for serial, o := range after {
		if was := before[serial]; was == nil || was.Head().Name != o.Head().Name {
			takers[o.Head().Name] = append(takers[o.Head().Name], o)
		}
	}
	passed := map[schema.Name]bool{}
	differs := func(meant, taker object) bool {
		_, isTable := meant.(*schema.Table)
		_, isFunction := meant.(*schema.Function)
		if _, byFunction := taker.(*schema.Function); isTable || isFunction != byFunction {
			return false
		} else if still := after[meant.Head().Serial()]; still != nil {
			return still.Head().Name != meant.Head().Name
		}
		was, isType := meant.(*schema.Type)
		now, byType := taker.(*schema.Type)
		return isType && (!byType || (was.Kind != "e" || now.Kind != "e") &&
			(was.Definition != now.Definition || slices.ContainsFunc(mentions(was.Definition), func(part schema.Name) bool { return passed[part] })))
	}
	for known := -1; known < len(passed); { // a type can be made of another
		known = len(passed)
		for _, meant := range before {
			if name := meant.Head().Name; slices.ContainsFunc(takers[name], func(taker object) bool { return differs(meant, taker) }) {
				passed[name] = true
			}
		}
	}
	return passed
}

// rebound returns something that a definition, in table home if any, names in side and not in merged.
func rebound(r reference, home *schema.Table, side, merged *schema.Catalog, passed map[schema.Name]bool) string {
	tables := []*schema.Table{home}
	for _, name := range mentions(r.text) {
		if passed[name] {
			return name.Display()
		}
		meant, other := side.Table(name), merged.Table(name)
		if meant != nil && other != nil && meant.Serial() != other.Serial() {
			return "table " + name.Display()
		}
		tables = append(tables, meant)
	}
	if !r.ofColumns {
		return ""
	}
	words := wordsOf(r.text)
	for _, meant := range tables {
		if meant == nil {
			continue
		}
		now := schema.Counterpart(merged.Tables, meant)
		for i, c := range meant.Columns {
			if now != nil && words[c.Name] && now.Column(c.Name) != nil && now.ColumnID(now.Column(c.Name)) != meant.ColumnID(&meant.Columns[i]) {
				return "column " + c.Name + " of " + meant.Display()
			}
		}
	}
	return ""
}
