package ddl

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/rows/schema"
)

// Definitions are text, and name what they use. A name may mean one table or
// column to the side that wrote it, and another once both sides are merged.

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
		bare := *t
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
}

// references lists those of a catalog's objects, other than the ones that it shares with another.
func references(c, other *schema.Catalog) map[reference]bool {
	found, shared := map[reference]bool{}, bySerial(other)
	for _, o := range objectsOf(c) {
		serial := o.Head().Serial()
		if shared[serial] == o {
			continue
		}
		for _, p := range partsOf(o) {
			found[reference{serial, p.kind + " " + p.name, p.body}] = true
		}
		switch o := o.(type) {
		case *schema.Table:
			for _, column := range o.Columns {
				if column.Generated != "" {
					found[reference{serial, "column " + column.Name, column.Default}] = true
				}
			}
		case *schema.View:
			found[reference{serial, "view " + o.Display(), o.Definition}] = true
		case *schema.Function:
			found[reference{serial, "function " + o.Display(), withoutBody(o)}] = true
		}
	}
	return found
}

// checkNames reports the definitions that one side made, if the merge would bind one of their names to something else.
func (m *Merge) checkNames(side, merged *schema.Catalog) {
	made, inherited, kept := references(side, m.Base), references(m.Base, side), references(merged, m.Base)
	objects := bySerial(side)
	sorted := slices.SortedFunc(maps.Keys(made), compareText)
	for _, r := range sorted {
		if inherited[r] || !kept[r] {
			continue
		}
		home, _ := objects[r.owner].(*schema.Table)
		if name := rebound(r.text, home, side, merged); name != "" {
			var table string
			if home != nil {
				table = home.Display()
			}
			m.conflict(table, r.label, fmt.Sprintf("it uses %s, and the other side has given that name to another", name), "", r.text, "", false, false)
		}
	}
}

func compareText(a, b reference) int {
	return slices.Compare([]string{a.label, a.text}, []string{b.label, b.text})
}

// rebound returns a table or column that text, a definition in table home if any, names in side and not in merged.
func rebound(text string, home *schema.Table, side, merged *schema.Catalog) string {
	tables := []*schema.Table{home}
	for _, name := range mentions(text) {
		meant, other := side.Table(name), merged.Table(name)
		if meant != nil && other != nil && meant.Serial() != other.Serial() {
			return "table " + name.Display()
		}
		tables = append(tables, meant)
	}
	words := wordsOf(text)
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
