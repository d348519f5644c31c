package ddl

import (
	"fmt"
	"slices"

	"github.com/tinedb/tine/internal/rows/schema"
)

// To the rest of a merge, a detached partition is a dropped one and a new table, and an attached table the reverse.
// On main that would lose what descriptions leave out, such as grants. So main's own relation is detached before
// anything is dropped, or kept until it can be attached. It is emptied, and its rows land like any others.

// Detach returns the statements that make tables of the partitions that the source has detached, even if it has attached
// them elsewhere since. The catalog has those tables, under the identities that they have in merged.
func (m *Merge) Detach(current, merged *schema.Catalog) (statements []string, detached *schema.Catalog) {
	detached = &schema.Catalog{}
	for _, table := range current.Tables {
		base := schema.Counterpart(m.Base.Tables, table)
		for _, p := range table.Partitions {
			if base == nil || base.Partition(p.Name) == nil || !moved(base.Partition(p.Name), base, merged) || stays(&p, table, merged) {
				continue
			}
			statements = append(statements, fmt.Sprintf("ALTER TABLE %s DETACH PARTITION %s", p.Parent.SQL(), p.SQL()))
			alone := &schema.Table{Object: schema.Object{Name: p.Name, OID: base.Partition(p.Name).OID}, Columns: slices.Clone(table.Columns)}
			for i := range alone.Columns {
				alone.Columns[i].ID = table.ColumnID(&table.Columns[i])
			}
			detached.Tables = append(detached.Tables, alone)
		}
	}
	return statements, detached
}

// stays reports whether merged has a partition just where the target has it, as when only the target has moved it.
func stays(p *schema.Partition, table *schema.Table, merged *schema.Catalog) bool {
	holder := schema.Counterpart(merged.Tables, table)
	return holder != nil && slices.ContainsFunc(holder.Partitions, func(next schema.Partition) bool {
		return next.OID == p.OID && next.Name == p.Name && next.Parent == p.Parent && next.Bound == p.Bound
	})
}

// moved reports whether a partition of base still exists in merged, but not where it was.
func moved(was *schema.Partition, base *schema.Table, merged *schema.Catalog) bool {
	for _, table := range merged.Tables {
		if table.Serial() == was.OID {
			return true
		}
		if i := slices.IndexFunc(table.Partitions, func(p schema.Partition) bool { return p.OID == was.OID }); i >= 0 {
			return table.Serial() != base.Serial() || table.Partitions[i].Bound != was.Bound || table.Partitions[i].Name != was.Name
		}
	}
	return false
}

// checkPartitionNames reports a name that one side has given to a partition, and the other to a table or another table's partition.
// To the rest of a merge, that would be one table that is being attached.
func (m *Merge) checkPartitionNames(merged *schema.Catalog) {
	if m.Joining {
		return
	}
	taken := map[schema.Name]bool{}
	for _, table := range merged.Tables {
		for _, part := range table.Parts() {
			if taken[part.Name] {
				if ours := oidOf(m.Ours, part.Name); ours == 0 || ours != oidOf(m.Theirs, part.Name) {
					m.conflict("", "table "+part.Display(), "both sides use this name", "", "", "", false, false)
				}
			}
			taken[part.Name] = true
		}
	}
}

// oidOf returns the OID of the table or partition of a name, or 0.
func oidOf(catalog *schema.Catalog, name schema.Name) uint32 {
	table := catalog.Table(name)
	switch {
	case table == nil:
		return 0
	case table.Name == name:
		return table.OID
	}
	return table.Partition(name).OID
}

// withAttached returns to, with a table for each partition that is still a table in from. It has the columns that fit.
func withAttached(from, to *schema.Catalog) *schema.Catalog {
	more := *to
	more.Tables = slices.Clone(to.Tables)
	for _, table := range to.Tables {
		for _, p := range table.Partitions {
			was := schema.Counterpart(from.Tables, &schema.Table{Object: schema.Object{OID: p.OID}})
			if was == nil {
				continue
			}
			kept := *was
			kept.Name, kept.Partitions, kept.Columns = p.Name, table.Partitions, nil
			for _, c := range was.Columns {
				if wanted := table.Column(c.Name); wanted != nil && bareColumn(wanted) == bareColumn(&c) {
					c.Identity = ""
					kept.Columns = append(kept.Columns, c)
				}
			}
			more.Tables = append(more.Tables, &kept)
		}
	}
	return &more
}

// partition makes a new partition of t, out of the table that has been kept for it if there is one.
func (b *builder) partition(t *schema.Table, p *schema.Partition, created []part) {
	kept := b.from.Table(p.Name)
	if kept == nil {
		b.before("%s", createPartition(p))
		return
	} else if kept.Name != p.Name {
		return // it comes with its parent
	}
	b.before("TRUNCATE %s", p.SQL())
	// An index that matches one of its new parents' stays, under its own name, for PostgreSQL to attach.
	unmatched := slices.DeleteFunc(partsOf(t), func(above part) bool { return above.index == nil || !isAbove(t, above.on, p) })
	for _, own := range slices.Backward(partsOf(kept)) {
		i := slices.IndexFunc(unmatched, func(above part) bool { return above.kind == own.kind && above.body == own.body })
		if i >= 0 && own.on == p.Name && !b.takes(schema.Name{Schema: p.Schema, Name: own.name}) {
			unmatched = slices.Delete(unmatched, i, i+1)
		} else {
			b.before("%s", own.drop())
		}
	}
	for i, c := range t.Columns {
		had := kept.Column(c.Name)
		if had == nil {
			b.before("ALTER TABLE %s ADD %s%s", p.SQL(), bareColumn(&t.Columns[i]), clause(" DEFAULT ", plainDefault(&c)))
		}
		if c.NotNull && (had == nil || !had.NotNull) {
			b.before("ALTER TABLE %s ALTER %s SET NOT NULL", p.SQL(), schema.Quote(c.Name))
		}
	}
	for _, inherited := range partsOf(t) {
		if inherited.check != nil && isAbove(t, inherited.on, p) && !slices.ContainsFunc(created, func(c part) bool { return c.id() == inherited.id() }) {
			b.before("%s", constraint(p.Name, inherited.name, inherited.body, "").create)
		}
	}
	b.before("ALTER TABLE %s ATTACH PARTITION %s %s", p.Parent.SQL(), p.SQL(), p.Bound)
}

// takes reports whether the new schema has a use for a name.
func (b *builder) takes(name schema.Name) bool {
	return slices.ContainsFunc(objectsOf(b.to), func(o object) bool { return slices.Contains(linksOf(o).takes, name) })
}

// isAbove reports whether a table, or one of its partitions, holds the rows of p among others.
func isAbove(t *schema.Table, name schema.Name, p *schema.Partition) bool {
	return p != nil && (p.Parent == name || isAbove(t, name, t.Partition(p.Parent)))
}
