package ddl

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sqlfile"
)

// A Chore is a step of a merge into main that reads or copies all the rows of one of main's relations, while that is locked.
type Chore struct {
	Relation schema.Name // as main has it
	What     string
	Ahead    *Preparation // if it can be done before the lock is taken
	Copy     Copying
}

// Copying says whether a Chore is Tine's copy of the rows for earlier forks.
type Copying int

// A whole table that has a key is mostly copied before the lock is taken. See tine.copy_ahead.
const (
	NoCopy Copying = iota
	MayCopyAhead
	CopyLocked
)

// Chores lists those of taking main to merged. The tables that whole reports are emptied, and their rows land anew.
func Chores(main, merged *schema.Catalog, whole func(*schema.Table) bool, refreshed []*schema.View) (chores []Chore) {
	steady := map[uint32]bool{} // by serial, the tables that keep their files and their history
	for _, was := range main.Tables {
		table := schema.Counterpart(merged.Tables, was)
		switch {
		case table == nil:
			chores = append(chores, Chore{Relation: was.Name, What: "keeping the dropped table for earlier forks", Copy: MayCopyAhead})
		case whole(was):
			if was.PartitionBy != "" || was.Unlogged { // or those forks keep its files
				chores = append(chores, Chore{Relation: was.Name, What: "keeping the replaced rows for earlier forks", Copy: CopyLocked})
			}
		default:
			retired, rewritten := Retires(was, table), table != was && rewrites(merged, was, table)
			if retired {
				chores = append(chores, Chore{Relation: was.Name, What: "keeping the table for earlier forks", Copy: MayCopyAhead})
			}
			if rewritten {
				chores = append(chores, Chore{Relation: was.Name, What: "rewriting the table"})
			}
			steady[was.Serial()] = !retired && !rewritten
		}
	}
	for _, was := range main.Tables {
		if table := schema.Counterpart(merged.Tables, was); table != nil && !whole(was) {
			c := comparison{main: main, merged: merged, was: was, table: table, steady: steady, whole: whole}
			chores = slices.Concat(chores, c.partitions(), c.columns(), c.parts())
		}
	}
	for _, was := range main.Views {
		view := schema.Counterpart(merged.Views, was)
		if view != nil && was.Layout != nil && (schema.Counterpart(refreshed, was) != nil || view.Layout != nil && len(view.Layout.Indexes) > len(was.Layout.Indexes)) {
			chores = append(chores, Chore{Relation: was.Name, What: "refreshing or indexing the view"})
		}
	}
	return chores
}

// Retires reports whether main's table gets new side tables as it becomes table, which is nil if it is dropped.
func Retires(was, table *schema.Table) bool {
	if table == nil || table == was {
		return table == nil
	}
	return len(was.Key) != len(table.Key) || slices.ContainsFunc(was.Columns, func(old schema.Column) bool {
		c := table.ColumnByID(was.ColumnID(&old))
		if c == nil {
			return len(was.Key) == 0 || strings.Contains(old.Stored, ".")
		}
		return converts(was, table, &old, c) || retyped(&old, c) && unlimited(old.Type) != unlimited(declared(c)) // see tine.widens
	})
}

// retyped reports whether a column has another type. One of the user's has only been renamed.
func retyped(old, c *schema.Column) bool {
	return columnType(old) != columnType(c) && !strings.Contains(old.Type, ".")
}

// converts reports whether PostgreSQL computes a column's values anew.
func converts(was, table *schema.Table, old, c *schema.Column) bool {
	return old.Generated == "s" && Recomputed(was, old, table, c) ||
		retyped(old, c) && (slices.Contains(integers, old.Type) || !widens(old.Type, declared(c)) || old.Collation != c.Collation)
}

// rewrites reports whether PostgreSQL writes a table anew to change its columns.
func rewrites(merged *schema.Catalog, was, table *schema.Table) bool {
	return slices.ContainsFunc(table.Columns, func(c schema.Column) bool {
		if old := was.ColumnByID(table.ColumnID(&c)); old != nil {
			return converts(was, table, old, &c)
		}
		domain := domainOf(merged, &c)
		return c.Generated == "s" || domain != nil && (domain.Domain.NotNull || len(domain.Domain.Checks) > 0)
	})
}

// A comparison is of a table that keeps its rows, as main has it and as it will be.
type comparison struct {
	main, merged *schema.Catalog
	was, table   *schema.Table
	steady       map[uint32]bool
	whole        func(*schema.Table) bool
}

// old returns main's column for one of the merged table's, or nil if that is new.
func (c comparison) old(column *schema.Column) *schema.Column {
	return c.was.ColumnByID(c.table.ColumnID(column))
}

// counterpart returns the one of a table's Parts that another generation of it has, or nil.
func counterpart(table *schema.Table, of schema.Partition) *schema.Partition {
	parts := table.Parts()
	if of.Parent.Name == "" {
		return &parts[0]
	} else if i := slices.IndexFunc(parts, func(p schema.Partition) bool { return p.Name == of.Name || p.OID == of.OID }); i > 0 {
		return &parts[i]
	}
	return nil
}

func (c comparison) partitions() (chores []Chore) {
	gains := slices.ContainsFunc(c.table.Partitions, func(p schema.Partition) bool { return counterpart(c.was, p) == nil })
	for _, p := range c.was.Partitions {
		if next := counterpart(c.table, p); p.PartitionBy == "" && (next == nil || next.Bound != p.Bound) {
			chores = append(chores, Chore{Relation: p.Name, What: "keeping the partition for earlier forks", Copy: CopyLocked})
		} else if gains && p.Bound == "DEFAULT" {
			chores = append(chores, Chore{Relation: p.Name, What: "searching the default partition"})
		}
	}
	return chores
}

func (c comparison) columns() (chores []Chore) {
	for i := range c.table.Columns {
		column := &c.table.Columns[i]
		old := c.old(column)
		if column.NeverNull() && (old == nil && !beginsNotNull(column) || old != nil && !old.NeverNull()) {
			chores = append(chores, Chore{Relation: c.was.Name, What: "NOT NULL on " + column.Name, Ahead: c.prepareNotNull(column, old)})
		}
		if old == nil {
			continue
		}
		if had, has := domainOf(c.main, old), domainOf(c.merged, column); had != nil && has != nil && (has.Domain.NotNull && !had.Domain.NotNull ||
			slices.ContainsFunc(has.Domain.Checks, func(check schema.Check) bool { return !slices.Contains(had.Domain.Checks, check) })) {
			chores = append(chores, Chore{Relation: c.was.Name, What: "checking the domain of " + column.Name})
		}
	}
	return chores
}

// parts has a chore for each index and constraint that is new, or that PostgreSQL makes again.
func (c comparison) parts() (chores []Chore) {
	had := map[string]int{}
	for _, p := range partsOf(c.was) {
		had[essence(c.main, c.was, c.was, p)]++
	}
	for _, p := range partsOf(c.table) {
		holder := counterpart(c.was, c.table.Subtree(p.on)[0])
		if p.kind == kindTrigger || holder == nil || strings.HasSuffix(p.body, " NOT VALID") {
			continue
		}
		if is := essence(c.merged, c.table, c.was, p); had[is] > 0 && !c.shakes(p) {
			had[is]--
			continue
		}
		chores = append(chores, Chore{Relation: holder.Name, What: p.kind + " " + p.name, Ahead: c.prepare(p)})
	}
	return chores
}

// essence spells a part of a table in a way that no rename changes. was is that table on main.
func essence(catalog *schema.Catalog, table, was *schema.Table, p part) string {
	body := p.body
	if p.key != nil {
		if parent := catalog.Table(p.key.Parent); parent != nil {
			_, rest, _ := strings.Cut(body[strings.LastIndex(body, " REFERENCES ")+1:], ")")
			body = fmt.Sprint(withColumnIDs(table, sqlfile.Join(p.key.Columns, ",", schema.Quote)), parent.Serial(), withColumnIDs(parent, sqlfile.Join(p.key.ParentColumns, ",", schema.Quote)), rest)
		}
	} else {
		body = withColumnIDs(table, replaceNames(body, func(text string) string {
			name, _ := schema.SplitName(text)
			for _, o := range appendAll(appendAll(nil, catalog.Functions), catalog.Types) {
				if o.Head().Name == name {
					return fmt.Sprint(o.Head().Serial())
				}
			}
			return text
		}))
	}
	return fmt.Sprint(cmp.Or(counterpart(was, table.Subtree(p.on)[0]), &schema.Partition{}).OID, " ", body)
}

// shakes reports whether a part that stays must be proved again: a foreign key whose parent is emptied or loses a
// unique index, or whatever computes from a column that is widened.
func (c comparison) shakes(p part) bool {
	if p.key != nil {
		parent := c.merged.Table(p.key.Parent)
		was := schema.Counterpart(c.main.Tables, cmp.Or(parent, &schema.Table{}))
		return was != nil && (c.whole(was) || slices.ContainsFunc(was.Indexes, func(had schema.Index) bool {
			return had.Unique && !slices.ContainsFunc(parent.Indexes, func(has schema.Index) bool {
				return has.Name == had.Name || withColumnIDs(parent, has.Definition) == withColumnIDs(was, had.Definition)
			})
		}))
	}
	computes := p.check != nil || p.index.Predicate != "" || slices.ContainsFunc(p.index.Keys, func(k schema.IndexKey) bool { return k.Column == "" })
	return computes && c.table != c.was && slices.ContainsFunc(c.read(p.body), func(column *schema.Column) bool {
		old := c.old(column)
		return old != nil && !strings.Contains(old.Type, ".") && columnType(old) != columnType(column)
	})
}

// read returns the merged table's columns that deparsed SQL may name.
func (c comparison) read(sql string) (columns []*schema.Column) {
	all, _ := lex(sql)
	for _, t := range all {
		if column := c.table.Column(unquote(t.text)); t.isName && column != nil && !slices.Contains(columns, column) {
			columns = append(columns, column)
		}
	}
	return columns
}
