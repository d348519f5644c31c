package ddl

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/schema"
)

// table merges a table piece by piece, unless one side has rebuilt it.
func (m *Merge) table(base, ours, theirs, current *schema.Table) (*schema.Table, bool) {
	if base == nil {
		return nil, false
	}
	rebuilt := ours.Family != base.Family
	if rebuilt && Altered(base, theirs) || m.ToBranch && theirs.Family != base.Family {
		return nil, false
	}
	stored := current
	if rebuilt {
		stored = ours
	}
	merged, name := *stored, ours.Display()
	if rebuilt && ours.Emptied != base.Emptied {
		m.Changes = append(m.Changes, branch.Change{
			Store: branch.Schema, Op: branch.Deleted, Table: name, Key: "all rows", Before: document("TABLE " + ours.SQL()), After: document(""),
		})
	}
	all := []*schema.Table{base, ours, theirs, current}

	heads := pieces(m, all, kind[*schema.Object]{
		table: name, id: func(*schema.Object) string { return "" }, label: func(*schema.Object) string { return "table " + name },
		define: func(o *schema.Object) string { return "TABLE " + o.SQL() + clause(" -- ", o.Comment) },
	}, func(t *schema.Table) []schema.Object { return []schema.Object{t.Object} })
	merged.Name, merged.Comment = heads[0].Name, heads[0].Comment

	columns := kind[*schema.Column]{
		table: name, id: func(c *schema.Column) string { return c.ID }, label: func(c *schema.Column) string { return "column " + c.Name },
		define: defineColumn, holdsRows: true,
	}
	if m.ToBranch {
		columns.storage = func(c *schema.Column) string { return storageOf(*c) }
		columns.settle = func(base, ours, _, current *schema.Column) (*schema.Column, bool) {
			if joined := joinMoved(ours, current, base); joined != nil {
				noteChange(m, columns, columns.label(ours), base, ours)
				return joined, true
			}
			joined := joinMoved(current, ours, base)
			return joined, joined != nil
		}
	}
	merged.Columns = pieces(m, all, columns, func(t *schema.Table) []schema.Column {
		identified := slices.Clone(t.Columns)
		for i := range identified {
			identified[i].ID = t.ColumnID(&identified[i])
		}
		return identified
	})
	for i, c := range merged.Columns {
		if was := base.ColumnByID(c.ID); !m.ToBranch && was != nil && was.Converted == c.Converted {
			merged.Columns[i].Converted = "" // main has those values already
		}
		// The same definition can hide another key, or another type of that name.
		if own := ours.ColumnByID(c.ID); m.ToBranch && rebuilt && own != nil && defineColumn(own) == defineColumn(&c) {
			merged.Columns[i] = *own
			merged.Columns[i].ID = c.ID
		} else if m.ToBranch && rebuilt && own != nil && columnType(own) == columnType(&c) && own.Generated == c.Generated && own.Converted == c.Converted {
			// The source has left out the target's change to the column, such as a new name.
			storeAs(&merged.Columns[i], own)
			merged.Columns[i].Equal = own.Equal
		}
	}
	if m.ToBranch && broughtBack(ours, current) {
		merged.Columns = Reordered(ours, &merged).Columns
	}
	m.requirements(&merged, base, ours, theirs, current)
	merged.Key = nil
	for _, key := range stored.KeyColumns() {
		if c := merged.ColumnByID(stored.ColumnID(key)); c != nil {
			merged.Key = append(merged.Key, c.Name)
		}
	}

	merged.Options = pieces(m, all, byName(name, "option", func(o *string) (string, string) { name, _, _ := strings.Cut(*o, "="); return name, *o }),
		func(t *schema.Table) []string { return t.Options })
	merged.Indexes = pieces(m, all, byName(name, "index", func(i *schema.Index) (string, string) {
		return i.Name, i.Definition + clause(" -- ", i.Comment+i.IndexComment)
	}),
		func(t *schema.Table) []schema.Index { return t.Indexes })
	merged.Checks = pieces(m, all, byName(name, "constraint", func(c *schema.Check) (string, string) { return c.Name, c.Definition + clause(" -- ", c.Comment) }),
		func(t *schema.Table) []schema.Check { return t.Checks })
	merged.ForeignKeys = pieces(m, all, byName(name, "constraint", func(k *schema.ForeignKey) (string, string) {
		return k.Name, k.Definition + defineSwitches(k) + clause(" -- ", k.Comment)
	}),
		func(t *schema.Table) []schema.ForeignKey { return t.ForeignKeys })
	merged.Triggers = pieces(m, all, byName(name, "trigger", func(g *schema.Trigger) (string, string) {
		return g.Name, partsOf(&schema.View{Object: merged.Object, Triggers: []schema.Trigger{*g}})[0].define()
	}), func(t *schema.Table) []schema.Trigger { return t.Triggers })
	merged.Partitions = pieces(m, all, byName(name, "partition", func(p *schema.Partition) (string, string) {
		text := definePartition(p)
		for _, part := range partsOf(&schema.Table{Partitions: []schema.Partition{*p}}) {
			text += ";\n" + part.define()
		}
		return p.Display(), text
	}), func(t *schema.Table) []schema.Partition { return t.Partitions })
	m.trimmings(&merged, all)
	if m.ToBranch {
		m.routing(&merged, base, ours, theirs)
		requireKey(&merged, current, ours)
	}
	return &merged, true
}

// requireKey keeps the NOT NULL of each column in one side's new primary key, although the other side has dropped it.
func requireKey(merged *schema.Table, sides ...*schema.Table) {
	for _, side := range sides {
		for _, part := range side.Parts() {
			indexes := merged.Indexes
			if part.Name != side.Name {
				indexes = cmp.Or(merged.Partition(part.Name), &schema.Partition{}).Indexes
			}
			for _, index := range part.Indexes {
				if index.Constraint != "p" || !slices.ContainsFunc(indexes, func(i schema.Index) bool { return i.Name == index.Name && i.Definition == index.Definition }) {
					continue
				}
				for _, key := range index.Keys {
					own := side.Column(key.Column)
					if own == nil {
						continue
					}
					switch c := merged.ColumnByID(side.ColumnID(own)); {
					case c == nil || c.NotNull:
					case part.Name == side.Name:
						c.NotNull, c.Required = true, own.Required
					default:
						requireIn(merged, part.Name, c, own.Required)
					}
				}
			}
		}
	}
}

// requireIn makes a column NOT NULL in one partition, and all below it.
func requireIn(t *schema.Table, partition schema.Name, c *schema.Column, required schema.Requirement) {
	for _, part := range t.Subtree(partition) {
		p := t.Partition(part.Name)
		if had := c.In(p); !had.NotNull {
			p.Own = append(slices.DeleteFunc(slices.Clone(p.Own), func(own schema.Column) bool { return own.Name == c.Name }), schema.Column{
				Name: c.Name, Default: had.Default, DomainDefault: had.DomainDefault, Identity: had.Identity, NotNull: true, Required: required,
			})
		}
	}
}

// routing merges what decides each row's partition, which no piece's definition shows. Main works that out for itself.
func (m *Merge) routing(merged, base, ours, theirs *schema.Table) {
	weRekeyed, theyRekeyed := ours.PartitionBy != base.PartitionBy, theirs.PartitionBy != base.PartitionBy
	if weRekeyed {
		merged.PartitionBy = ours.PartitionBy
	}
	onlyAdded := !weRekeyed && !theyRekeyed && !slices.ContainsFunc(base.Partitions, func(p schema.Partition) bool {
		return merged.Partition(p.Name) == nil || merged.Partition(p.Name).Bound != p.Bound
	})
	for i := range merged.Partitions {
		p := &merged.Partitions[i]
		was, our, their := base.Partition(p.Name), ours.Partition(p.Name), theirs.Partition(p.Name)
		fits := true
		switch {
		case our == nil || their == nil:
			fits = ours.PartitionBy == theirs.PartitionBy || our == nil && !weRekeyed || their == nil && !theyRekeyed
			own := ours
			if our == nil {
				own = theirs
			}
			fits = narrow(p, own, merged) && fits
		case was == nil || our.Constraint == their.Constraint:
		case our.Constraint == was.Constraint:
			p.Constraint = their.Constraint
		case their.Constraint == was.Constraint:
			p.Constraint = our.Constraint
		default: // as when each side has narrowed a default partition
			p.Constraint, fits = "("+our.Constraint+") AND ("+their.Constraint+")", onlyAdded
		}
		if !fits {
			m.conflict(merged.Display(), "partition "+p.Display(), "both sides have changed which rows go in it; merge into main, or leave the table out",
				base.PartitionBy, ours.PartitionBy, theirs.PartitionBy, false, false)
		}
		p.Columns = slices.DeleteFunc(slices.Clone(p.Columns), func(name string) bool { return merged.Column(name) == nil })
		for j, c := range merged.Columns {
			if !slices.Contains(p.Columns, c.Name) {
				p.Columns = slices.Insert(p.Columns, min(j, len(p.Columns)), c.Name)
			}
		}
	}
}

// narrow keeps a partition that only one side has from the rows which the other has given to new ones. That concerns a default partition,
// and all below one. It reports whether that is enough: the partition may instead have rows to gain.
func narrow(p *schema.Partition, own, merged *schema.Table) (fits bool) {
	for above := p; above != nil; above = merged.Partition(above.Parent) {
		if above.Bound != "DEFAULT" {
			continue
		}
		lacks := func(t *schema.Table, sibling schema.Partition) bool {
			return sibling.Parent == above.Parent &&
				!slices.ContainsFunc(t.Partitions, func(other schema.Partition) bool {
					return other.Parent == sibling.Parent && other.Bound == sibling.Bound
				})
		}
		if slices.ContainsFunc(own.Partitions, func(sibling schema.Partition) bool { return lacks(merged, sibling) }) {
			return false
		}
		for _, sibling := range merged.Partitions {
			if sibling.Bound != "DEFAULT" && lacks(own, sibling) {
				p.Constraint = fmt.Sprintf("(%s) AND (%s) IS NOT TRUE", cmp.Or(p.Constraint, "true"), sibling.Constraint)
			}
		}
	}
	return true
}

func byName[T any](table, noun string, describe func(*T) (name, definition string)) kind[*T] {
	label := func(item *T) string { name, _ := describe(item); return noun + " " + name }
	return kind[*T]{table: table, id: label, label: label, define: func(item *T) string { _, text := describe(item); return text }}
}

// pieces merges one list of the four versions of a table.
func pieces[T any](m *Merge, tables []*schema.Table, k kind[*T], of func(*schema.Table) []T) (merged []T) {
	lists := make([][]*T, len(tables))
	for i, table := range tables {
		for _, item := range of(table) {
			lists[i] = append(lists[i], &item)
		}
	}
	for _, item := range mergeList(m, k, lists[0], lists[1], lists[2], lists[3]) {
		merged = append(merged, *item)
	}
	return merged
}

// Origins returns what ties main's objects, by OID, to those of merged that they were made from.
// Tables in families take that of the source's rows.
func Origins(main, merged *schema.Catalog, families map[uint32]int64) map[uint32]*schema.Origin {
	named := map[string]object{}
	for _, o := range objectsOf(merged) {
		named[signature(o)] = o
	}
	origins := map[uint32]*schema.Origin{}
	for _, o := range objectsOf(main) {
		source := named[signature(o)]
		if source == nil {
			continue
		}
		origin := *cmp.Or(o.Head().Origin, &schema.Origin{})
		origin.OID, origin.Columns = source.Head().Serial(), map[string]string{}
		differs := origin.OID != o.Head().Serial()
		if table, ok := o.(*schema.Table); ok {
			from := source.(*schema.Table)
			for i, c := range table.Columns {
				id := table.ColumnID(&table.Columns[i])
				if made := from.Column(c.Name); made != nil && from.ColumnID(made) != id {
					id, differs = from.ColumnID(made), true
				}
				origin.Columns[c.Field] = id
			}
			for _, p := range from.Partitions {
				if made := table.Partition(p.Name); made != nil && made.OID != p.OID && origin.Partitions[p.OID] == 0 {
					partitions := map[uint32]uint32{p.OID: made.OID}
					maps.Copy(partitions, origin.Partitions)
					origin.Partitions, differs = partitions, true
				}
			}
			if family, ok := families[origin.OID]; ok {
				origin.Family, origin.As, differs = family, table.Family, true
			}
		}
		if differs {
			origins[o.Head().OID] = &origin
		}
	}
	return origins
}

// joinMoved joins two changes of a column, if one has left its values alone and the other has only moved them to another field,
// as a branch does when it takes main's wider type. Otherwise it returns nil.
func joinMoved(altered, moved, base *schema.Column) *schema.Column {
	if base == nil || defineColumn(moved) != defineColumn(base) || moved.Converted != base.Converted || base.Generated != "" ||
		altered.Field != base.Field || columnType(altered) != columnType(base) || altered.Converted != base.Converted || altered.Generated != "" {
		return nil
	}
	joined := *altered
	storeAs(&joined, moved)
	return &joined
}
