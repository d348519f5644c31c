package views

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/rows/schema"
)

// table is what the templates know of a table, while they define the object Self.
type table struct {
	*schema.Table
	b      *Builder
	Self   string
	Arg    any
	Placed bool // its rows have a last column, ctid

	inPlace *Variant // see Assigning
}

func (b *Builder) table(t *schema.Table) table { return table{Table: t, b: b} }

// Rows names the view of a table's rows, which is also their type.
func (b *Builder) Rows(t *schema.Table) schema.Name { return b.table(t).require("rows", nil) }

// Placed names a view like Rows, with the further columns ctid and tableoid.
func (b *Builder) Placed(t *schema.Table) schema.Name { return b.table(t).require("placed", nil) }

// Claim names a function that locks a row, given a strength and a wait policy
// as tine_run.lock_row takes them. The row needs only its key.
func (b *Builder) Claim(t *schema.Table) schema.Name { return b.table(t).require("claim", nil) }

// Echo names a view that takes rows of a table and keeps none. It may have a last column, xmax.
func (b *Builder) Echo(t *schema.Table, xmax bool) schema.Name {
	if xmax {
		return b.table(t).require("echo", Variant{Upsert: true})
	}
	return b.table(t).require("echo", nil)
}

// identified is an argument of a template that makes a different object of it.
type identified interface{ identity() string }

func (t table) require(kind string, arg identified) schema.Name {
	name := schema.Name{Schema: t.b.Name, Name: fmt.Sprint(strings.ReplaceAll(kind, " ", "_"), t.ID)}
	if arg != nil {
		name.Name += "_" + digest(arg.identity())
	}
	t.b.Require(name, func() string {
		return render(kind, table{Table: t.Table, b: t.b, Self: name.Schema + "." + name.Name, Arg: arg})
	})
	return name
}

// Need names the object that a template defines for this table, and requires it.
func (t table) Need(kind string, arg ...identified) string {
	name := t.require(kind, cmp.Or(arg...))
	return name.Schema + "." + name.Name
}

func (t table) With(arg any) table                { t.Arg = arg; return t }
func (t table) WithPlace() table                  { t.Placed = true; return t }
func (t table) Row() string                       { return t.Need("rows") }
func (t table) Role() string                      { return t.b.Role() }
func (t table) Variables() source                 { return fromVariables }
func (t table) Statement(sql string) string       { return t.b.translator.Statement(sql) }
func (t table) Expression(sql, row string) string { return t.b.translator.Expression(sql, row) }
func (t table) Keys() []*schema.Column            { return t.KeyColumns() }

// Context is the source of the general view, whose gate also locks the table and notes the read.
func (t table) Context() source {
	s := fromToken
	s.Gate = fmt.Sprintf(`(SELECT tine_run.gate() AND tine_run.join_readers(tine_run.branch(), %[1]d)
		AND (tine_run.recall('tine.reads') = '' OR tine_run.note_read(%[1]d, NULL)))`, t.ID)
	return s
}

func (t table) All() []*schema.Column {
	columns := make([]*schema.Column, len(t.Columns))
	for i := range columns {
		columns[i] = &t.Columns[i]
	}
	return columns
}

// Fields are the columns that the side tables have, and Extras the rest.
func (t table) Fields() []*schema.Column {
	return slices.DeleteFunc(t.All(), func(c *schema.Column) bool { return c.Extra })
}

func (t table) Extras() []*schema.Column {
	return slices.DeleteFunc(t.All(), func(c *schema.Column) bool { return !c.Extra })
}

// Required are the columns that are NOT NULL.
func (t table) Required() []*schema.Column {
	return slices.DeleteFunc(t.All(), func(c *schema.Column) bool { return !c.NotNull })
}

func (t table) named(names []string) []*schema.Column {
	columns := make([]*schema.Column, len(names))
	for i, name := range names {
		columns[i] = t.Column(name)
	}
	return columns
}

func (t table) Default(c schema.Column) string {
	switch {
	case c.Identity != "":
		return t.Expression("nextval("+schema.Literal(c.Sequence.SQL())+")", "")
	case c.Default == "" || c.Generated != "":
		return ""
	}
	return t.Expression(c.Default, "")
}

// parts returns the table, as a partition of itself, and its partitions.
func (t table) parts() []schema.Partition {
	whole := schema.Partition{Name: t.Name, Indexes: t.Indexes, Checks: t.Checks, ForeignKeys: t.ForeignKeys, Triggers: t.Table.Triggers}
	return append([]schema.Partition{whole}, t.Partitions...)
}

// Holder is the name of the table or partition that a row belongs in, or NULL if there is none.
func (t table) Holder(row string) string {
	return t.holder(row, "text", func(p schema.Partition) string { return schema.Literal(p.Name.Name) })
}

func (t table) HolderOID(row string) string {
	return t.holder(row, "oid", func(p schema.Partition) string { return fmt.Sprintf("%d::oid", p.OID) })
}

func (t table) holder(row, kind string, value func(schema.Partition) string) string {
	if t.PartitionBy == "" {
		return value(t.Parts()[0])
	}
	holder := "(CASE WHEN false THEN NULL::" + kind
	for _, p := range t.Partitions {
		if p.PartitionBy == "" {
			holder += fmt.Sprintf(" WHEN %s THEN %s", t.Expression(cmp.Or(p.Constraint, "true"), row), value(p))
		}
	}
	return holder + " END)"
}

// Conditions are the check constraints, in the order in which PostgreSQL tests them.
func (t table) Conditions() []schema.Check {
	var checks []schema.Check
	for _, part := range t.parts() {
		for _, check := range part.Checks {
			if part.Constraint != "" {
				check.Expression = fmt.Sprintf("CASE WHEN %s THEN %s END", part.Constraint, check.Expression)
			}
			checks = append(checks, check)
		}
	}
	slices.SortStableFunc(checks, func(a, b schema.Check) int { return cmp.Compare(a.Name, b.Name) })
	return checks
}

// probe is a query for a row, given a row of type Parameter as $1 and one of the table's own as $2.
type probe struct{ Parameter, Query string }

func (p probe) identity() string { return p.Parameter + p.Query }

func (t table) probe(given table, relation schema.Name, condition string) string {
	only := ""
	if t.Inherited {
		only = "ONLY"
	}
	return t.Need("probe", probe{given.Row(), fmt.Sprintf("SELECT * FROM %s %s t WHERE %s LIMIT 1", only, relation.SQL(), condition)})
}

// rule says when an event is due.
type rule struct {
	name                 string
	deferrable, deferred bool
}

// PutOff queues an event for the table's handler, with the rows tine_old and tine_new.
func (t table) PutOff(event string, r rule) string {
	initially := "NULL"
	if r.deferrable {
		initially = fmt.Sprint(r.deferred)
	}
	return fmt.Sprintf("tine_run.put_off('%s', %s, %s, %s, tine_run.pack(tine_old), tine_run.pack(tine_new))",
		t.Need("handler"), schema.Literal(event), schema.Literal(r.name), initially)
}

func (t table) HasEvents() bool {
	return len(t.References())+len(t.Referrers())+len(t.AfterRowTriggers()) > 0 ||
		slices.ContainsFunc(t.Uniques(), func(u unique) bool { return u.Deferrable })
}
