package ddl

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/rows/schema"
)

// Nothing on main is dropped with CASCADE, which would take what descriptions leave out: rows, positions, grants and
// policies. A drop that PostgreSQL refuses waits until Build has cut the ties that the source had cut. Meanwhile its
// object steps aside, so that every definition which still means it differs from the merged one, and is made again.

// A Stage is a point in a Migration.
type Stage int

// The stages, in order.
const (
	First      Stage = iota
	BeforeRows       // after Migration.Before
	Last             // after Migration.After
)

// A Drop removes one thing, unless another depends on it.
type Drop struct {
	Statement    string
	Table, Label string // for a conflict
	Earliest     Stage
	Latest       Stage
}

// Loosen returns the statements that precede the Drops. They undo the ties along which PostgreSQL drops without being asked.
func Loosen(from, to *schema.Catalog) (statements []string) {
	to = withAttached(from, to)
	kept := bySerial(to)
	for _, namespace := range to.Schemas {
		if !hasSchema(from, namespace.Name) {
			statements = append(statements, "CREATE SCHEMA "+schema.Quote(namespace.Name))
		}
	}
	for _, s := range from.Sequences {
		if s.OwnerTable == nil || from.Table(*s.OwnerTable) == nil {
			continue
		}
		table, stays := from.Table(*s.OwnerTable), kept[s.Serial()] != nil
		next, _ := kept[table.Serial()].(*schema.Table)
		var column *schema.Column
		if next != nil {
			column = next.ColumnByID(table.ColumnID(table.Column(s.OwnerColumn)))
		}
		if s.Identity && next != nil && (column == nil || !stays || column.Identity == "") {
			statements = append(statements, "ALTER TABLE "+s.OwnerTable.SQL()+" ALTER "+schema.Quote(s.OwnerColumn)+" DROP IDENTITY")
		} else if !s.Identity && column == nil && (stays || next != nil) {
			statements = append(statements, "ALTER "+signature(s)+" OWNED BY NONE")
		}
	}
	// A foreign key holds on to each partition of its parent. Build makes it again, which checks it.
	for _, table := range from.Tables {
		for _, p := range partsOf(table) {
			if p.key == nil || from.Table(p.key.Parent) == nil {
				continue
			}
			parent := from.Table(p.key.Parent)
			next, _ := kept[parent.Serial()].(*schema.Table)
			if next != nil && slices.ContainsFunc(lostPartitions(parent, next), func(lost schema.Partition) bool { return isAbove(parent, p.key.Parent, &lost) }) {
				statements = append(statements, p.drop())
			}
		}
	}
	return statements
}

func lostPartitions(from, to *schema.Table) []schema.Partition {
	return slices.DeleteFunc(slices.Clone(from.Partitions), func(p schema.Partition) bool {
		next := to.Partition(p.Name)
		return next != nil && next.Bound == p.Bound
	})
}

func lostColumns(from, to *schema.Table) []schema.Column {
	return slices.DeleteFunc(slices.Clone(from.Columns), func(c schema.Column) bool { return to.ColumnByID(from.ColumnID(&c)) != nil })
}

// Drops lists what from has and to lacks, each before what it is likely to need.
func Drops(from, to *schema.Catalog) (drops []Drop) {
	kept := bySerial(withAttached(from, to))
	for _, o := range slices.Backward(inOrder(objectsOf(from))) {
		name, next := o.Head().Display(), kept[o.Head().Serial()]
		drop := Drop{Statement: "DROP " + ifExists(signature(o)), Latest: Last}
		switch o := o.(type) {
		case *schema.Table:
			drop.Table, drop.Label = name, "table "+name
			if next != nil {
				drops = append(drops, innerDrops(o, next.(*schema.Table))...)
			}
		case *schema.View:
			drop.Label = "view " + name
		case *schema.Function:
			drop.Label = "function " + name + "(" + o.Arguments + ")"
		case *schema.Sequence:
			drop.Label = "sequence " + name
			if o.Identity {
				continue
			}
		case *schema.Type:
			drop.Label, drop.Earliest = "type "+name, Last // the source's rows may be read as it
		}
		if next == nil {
			drops = append(drops, drop)
		}
	}
	for _, namespace := range from.Schemas {
		if !hasSchema(to, namespace.Name) {
			drops = append(drops, Drop{Statement: "DROP SCHEMA " + schema.Quote(namespace.Name), Label: "schema " + namespace.Name, Earliest: Last, Latest: Last})
		}
	}
	return drops
}

// innerDrops lists the partitions and columns that a table loses.
func innerDrops(from, to *schema.Table) (drops []Drop) {
	add := func(statement string) {
		drops = append(drops, Drop{Statement: statement, Table: from.Display(), Label: "table " + from.Display(), Latest: BeforeRows})
	}
	for _, p := range lostPartitions(from, to) {
		add("DROP TABLE IF EXISTS " + p.SQL())
	}
	for _, c := range slices.Backward(lostColumns(from, to)) {
		add("ALTER TABLE " + from.SQL() + " DROP COLUMN IF EXISTS " + schema.Quote(c.Name))
	}
	return drops
}

var asideMark = lazy.Compile(`_tine_aside_\d+`)

// Unmarked returns a message with the names that things had before they stepped aside.
func Unmarked(text string) string { return asideMark.ReplaceAllString(text, "") }

// aside collects the statements of stepAside.
type aside struct {
	statements []string
	wanted     map[schema.Name]bool
}

func (a *aside) add(statements ...string) { a.statements = append(a.statements, statements...) }

// name returns a new one for something that is to be dropped.
func (a *aside) name(name string) string {
	const room = 44 // of 63 bytes
	return fmt.Sprint(strings.ToValidUTF8(name[:min(len(name), room)], ""), "_tine_aside_", len(a.statements))
}

// stepAside renames what from has and to lacks, if to has another use for its name.
func stepAside(from, to *schema.Catalog) []string {
	a, kept := aside{wanted: map[schema.Name]bool{}}, bySerial(to)
	for _, o := range objectsOf(to) {
		for _, name := range linksOf(o).takes {
			a.wanted[name] = true
		}
	}
	for _, o := range slices.Backward(objectsOf(from)) {
		table, _ := o.(*schema.Table)
		next, stays := kept[o.Head().Serial()]
		if stays && table != nil {
			a.columns(table, next.(*schema.Table))
			a.partitions(lostPartitions(table, next.(*schema.Table)))
		}
		if stays {
			continue
		}
		a.parts(o)
		if table != nil {
			a.partitions(table.Partitions)
		}
		if name := o.Head().Name; a.wanted[name] {
			a.add(renameObject(o, name, schema.Name{Schema: name.Schema, Name: a.name(name.Name)})...)
		}
	}
	return a.statements
}

func (a *aside) columns(from, to *schema.Table) {
	for _, c := range lostColumns(from, to) {
		if c.Required.Name != "" && a.wanted[schema.Name{Schema: to.Schema, Name: c.Required.Name}] {
			a.add(constraint(from.Name, c.Required.Name, "", "").rename(a.name(c.Required.Name)))
		}
		if to.Column(c.Name) != nil {
			a.add(renameColumn(from, c.Name, a.name(c.Name)))
		}
	}
}

func (a *aside) partitions(partitions []schema.Partition) {
	for _, p := range partitions {
		if a.wanted[p.Name] {
			a.add("ALTER TABLE " + p.SQL() + " RENAME TO " + schema.Quote(a.name(p.Name.Name)))
		}
	}
}

// parts frees the names of an object's indexes, and drops its other parts, which only hold on to things.
func (a *aside) parts(o object) {
	for _, t := range carried(o) {
		if t.isPolicy() || t.isStatistics() && a.wanted[t.name] {
			a.add(t.drop(o.(*schema.Table)))
		}
	}
	for _, p := range slices.Backward(partsOf(o)) {
		if p.index == nil {
			a.add(p.drop())
		} else if a.wanted[schema.Name{Schema: p.on.Schema, Name: p.name}] {
			a.add(p.rename(a.name(p.name)))
		}
	}
}
