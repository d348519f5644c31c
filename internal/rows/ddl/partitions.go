package ddl

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/rows/schema"
)

// A tree of partitions is one table to Tine, so attaching and detaching move rows between two tables of the branch.
// What moves keeps its number, as an OID or a Serial, by which a merge knows to attach or detach main's own relation.

// counterpartsOf finds the table of the trial that had or was the relation with this OID, and the branch's own.
func (e *evolution) counterpartsOf(oid uint32) (before, original *schema.Table) {
	for _, t := range e.before.Tables {
		if slices.ContainsFunc(t.Parts(), func(p schema.Partition) bool { return p.OID == oid }) {
			return t, e.Catalog.Table(t.Name)
		}
	}
	return nil, nil
}

// detach fills a table that was a partition. The rows leave their old table as those of a dropped partition do.
func (e *evolution) detach(ctx context.Context, next, from *schema.Table) error {
	next.OID = from.Partition(next.Name).OID
	source := *from
	source.Name = next.Name
	r := rebuild{from: &source, to: next, values: map[string]string{}, first: true}
	for i := range next.Columns {
		c := &next.Columns[i]
		c.ID, r.values[c.Name] = from.ColumnID(from.Column(c.Name)), schema.Quote(c.Name)
	}
	v := validator{catalog: e.after, rows: schema.Name.SQL}
	for _, other := range e.after.Tables {
		for _, p := range partsOf(other) {
			if p.key != nil && (p.key.Parent == from.Name || e.after.Table(p.key.Parent) == e.after.Table(from.Name)) && other.Name != next.Name {
				v.foreignKey(p)
				v.steps[len(v.steps)-1].Fail.Message = fmt.Sprintf("removing partition %q violates foreign key constraint %q", next.Name.Name, p.name)
			}
		}
	}
	e.last = append(e.last, v.steps...)
	return e.rebuild(ctx, r)
}

// attach moves the rows of a table into the one that it has become a partition of.
func (e *evolution) attach(next *schema.Table, p *schema.Partition, table *schema.Table) error {
	if table.RowSecurity || table.HasRules {
		return refuse("attaching table %q, which has row security or rules, is not supported", p.Name.Name)
	}
	for _, other := range e.Catalog.Tables {
		if other != table && slices.ContainsFunc(partsOf(other), func(k part) bool { return k.key != nil && e.Catalog.Table(k.key.Parent) == table }) {
			return refuse("attaching table %q, to which a foreign key of %q refers, is not supported", p.Name.Name, other.Name.Name)
		}
	}
	p.OID = table.Serial()
	e.attached = &attachment{table: table, to: next, name: p.Name}
	return nil
}

// An attachment is a table of the old generation that is a partition in the new.
type attachment struct {
	table, to *schema.Table
	name      schema.Name
}

// steps returns those that move its rows, under the old generation.
func (a *attachment) steps() []Step {
	p, v := a.to.Partition(a.name), validator{}
	fits := cmp.Or(p.Constraint, "true")
	v.expectNone(a.name, "", failure("23514", "partition constraint of relation %q is violated by some row", a.name.Name),
		"SELECT FROM %s t WHERE NOT (%s)", a.table.SQL(), fits)
	if p.Bound != "DEFAULT" && slices.ContainsFunc(a.to.Partitions, func(other schema.Partition) bool { return other.Parent == p.Parent && other.Bound == "DEFAULT" }) {
		v.expectNone(a.to.Name, "", defaultViolated(p), "SELECT FROM %s t WHERE %s", a.to.SQL(), fits)
	}
	var columns []string
	for _, c := range a.to.Columns {
		if c.Generated == "" {
			columns = append(columns, schema.Quote(c.Name))
		}
	}
	list := strings.Join(columns, ", ")
	insert := fmt.Sprintf("INSERT INTO %s (%s) OVERRIDING SYSTEM VALUE SELECT %[2]s FROM %s", a.to.SQL(), list, a.table.SQL())
	return append(v.steps, Step{SQL: insert, Moves: a.table.ID})
}

// validations holds the rows that were moved to the indexes and foreign keys that they now inherit. They had the checks already.
func (a *attachment) validations(catalog *schema.Catalog, after *schema.Table) []Step {
	p := a.to.Partition(a.name)
	moved := fmt.Sprintf("(SELECT * FROM %s t WHERE %s)", a.to.SQL(), cmp.Or(p.Constraint, "true"))
	ancestors := []schema.Name{p.Parent}
	for above := after.Partition(p.Parent); above != nil; above = after.Partition(above.Parent) {
		ancestors = append(ancestors, above.Parent)
	}
	v := validator{catalog: catalog, rows: func(name schema.Name) string {
		if name == a.name {
			return moved
		}
		return name.SQL()
	}}
	for _, inherited := range partsOf(after) {
		if !slices.Contains(ancestors, inherited.on) {
			continue
		}
		inherited.on = a.name
		if inherited.index != nil {
			v.index(inherited)
		} else if inherited.key != nil && !strings.HasSuffix(inherited.body, " NOT VALID") {
			v.foreignKey(inherited)
		}
	}
	return v.steps
}

// inAnyPartition returns a column's default, or its generation expression as the partition that a row belongs in has it.
func inAnyPartition(t *schema.Table, c *schema.Column) string {
	var cases string
	for _, p := range t.Partitions {
		if own := c.In(&p).Default; c.Generated != "" && own != c.Default && p.PartitionBy == "" {
			cases += fmt.Sprintf(" WHEN %s THEN CAST(%s AS %s)", cmp.Or(p.Constraint, "true"), own, declared(c))
		}
	}
	if cases == "" {
		return c.Default
	}
	return fmt.Sprintf("CASE%s ELSE CAST(%s AS %s) END", cases, c.Default, declared(c))
}

// recomputesPartition reports whether a statement has given a partition another generation expression.
func recomputesPartition(before, after *schema.Table) bool {
	for _, c := range after.Columns {
		was := before.ColumnByID(c.Field)
		for _, p := range after.Partitions {
			if had := before.Partition(p.Name); c.Generated != "" && was != nil && had != nil && was.In(had).Default != c.In(&p).Default {
				return true
			}
		}
	}
	return false
}
