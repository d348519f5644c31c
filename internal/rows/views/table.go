package views

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// table is what the templates know of a table, while they define the object Self.
type table struct {
	*schema.Table
	b      *Builder
	Self   string
	Arg    any
	Placed bool // its rows have a last column, ctid
	Blocks bool // or tine_ctid

	inPlace *Variant // see Assigning
}

func (b *Builder) table(t *schema.Table) table {
	if !slices.Contains(b.Tables, t) {
		b.Tables = append(b.Tables, t)
	}
	return table{Table: t, b: b}
}

// Rows names the view of a table's rows, which is also their type.
func (b *Builder) Rows(t *schema.Table) schema.Name { return b.table(t).require("rows", nil) }

// Placed names a view like Rows, with the further columns ctid and tableoid.
func (b *Builder) Placed(t *schema.Table) schema.Name { return b.table(t).require("placed", nil) }

// Probed names a view like Rows, for a statement that wants a few rows of a keyed table.
func (b *Builder) Probed(t *schema.Table, by Seek) schema.Name {
	return b.table(t).require("probed", by)
}

// ClaimRival names a function that locks the row which an upsert has met, given a strength and a wait policy as
// tine_run.lock_row takes them. It loses a race, or is NULL, unless the calling statement sees that row.
func (b *Builder) ClaimRival(t *schema.Table) schema.Name {
	if len(t.Key) == 0 {
		return b.table(t).require("claim rival copy", nil)
	}
	return b.table(t).require("claim", nil)
}

// Lock names one that locks a row for a query, which may be a cursor's and so must pass over what its transaction has changed since.
func (b *Builder) Lock(t *schema.Table) schema.Name { return b.lock(t, "lock sure copy") }

// LockInWrite is Lock for a query inside a write, which changes only rows that the query has already given it.
func (b *Builder) LockInWrite(t *schema.Table) schema.Name { return b.lock(t, "lock copy") }

func (b *Builder) lock(t *schema.Table, keyless string) schema.Name {
	if len(t.Key) > 0 {
		return b.table(t).require("claim", nil)
	}
	return b.table(t).require(keyless, nil)
}

// Echo names a view that takes rows of a table and keeps none. It may have the further columns xmax and tine_existing.
func (b *Builder) Echo(t *schema.Table, further bool) schema.Name {
	if further {
		return b.table(t).require("echo", Variant{Upsert: true})
	}
	return b.table(t).require("echo", nil)
}

// identified is an argument of a template that makes a different object of it.
type identified interface{ identity() string }

func (t table) require(kind string, arg identified) schema.Name {
	if kind == "rows" { // a table has one row type
		defer t.b.Under(Lookup{})()
	}
	var identity string
	if arg != nil {
		identity = "of " + arg.identity()
	}
	return t.b.share(fmt.Sprint(strings.ReplaceAll(kind, " ", "_"), t.ID), identity, t.Table, func(self string) string {
		return render(kind, table{Table: t.Table, b: t.b, Self: self, Arg: arg})
	})
}

// Need names the object that a template defines for this table, and requires it.
func (t table) Need(kind string, arg ...identified) string {
	name := t.require(kind, cmp.Or(arg...))
	return name.Schema + "." + name.Name
}

func (t table) With(arg any) table       { t.Arg = arg; return t }
func (t table) WithPlace() table         { t.Placed = true; return t }
func (t table) WithBlocks() table        { t.Blocks = true; return t }
func (t table) Row() string              { return t.Need("rows") }
func (t table) Role() string             { return t.b.Role() }
func (t table) Variables() source        { return fromVariables }
func (t table) Statement(p probe) string { return t.b.translator.Statement(p.Query, p.given) }
func (t table) Keys() []*schema.Column   { return t.KeyColumns() }

// Expression translates one of a table's, whose columns are fields of row.
func (b *Builder) Expression(t *schema.Table, sql, row string) string {
	return b.table(t).Expression(sql, row)
}

func (t table) Expression(sql, row string) string {
	return t.b.translator.Expression(sql, t.Table, func(reference []string) string {
		if len(reference) > 1 {
			return row
		}
		return t.field(row, reference[0])
	})
}

func (t table) field(row, name string) string {
	if slices.Contains([]string{"tableoid", "ctid", "xmin", "xmax", "cmin", "cmax"}, name) {
		return "(CASE WHEN " + refusal("the system column "+name+", in a table's definition,") + " THEN " + row + "." + name + " END)"
	}
	return row + "." + schema.Quote(name)
}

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

// A requirement is a column's NOT NULL.
type requirement struct{ Name, Broken string }

// Required are the NOT NULL constraints of the table and its partitions, on tine_new.
func (t table) Required() (required []requirement) {
	for _, c := range t.Columns {
		broken := t.field("tine_new", c.Name) + " IS NOT DISTINCT FROM NULL"
		if c.NotNull {
			required = append(required, requirement{c.Name, broken})
			continue
		}
		for _, p := range t.Partitions {
			if p.PartitionBy == "" && c.In(&p).NotNull {
				required = append(required, requirement{c.Name, fmt.Sprintf("(%s AND %s = %s)", broken, t.HolderOID("tine_new"), partitionOID(p))})
			}
		}
	}
	return required
}

// Generate computes a generated column of tine_new, as the partition that holds it does.
func (t table) Generate(c schema.Column) string {
	cases := ""
	for _, p := range t.Partitions {
		if own := c.In(&p).Default; own != c.Default && p.PartitionBy == "" {
			cases += fmt.Sprintf(" WHEN %s THEN %s", partitionOID(p), t.Expression(own, "tine_new"))
		}
	}
	if cases == "" {
		return t.Expression(c.Default, "tine_new")
	}
	return fmt.Sprintf("(CASE %s%s ELSE %s END)", t.HolderOID("tine_new"), cases, t.Expression(c.Default, "tine_new"))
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

// Holder is the name of the table or partition that a row belongs in, or NULL if there is none.
func (t table) Holder(row string) string {
	return t.holder(row, "text", partitionName)
}

func (t table) HolderOID(row string) string {
	return t.holder(row, "oid", partitionOID)
}

func partitionName(p schema.Partition) string { return schema.Literal(p.Name.Name) }
func partitionOID(p schema.Partition) string  { return fmt.Sprintf("%d::oid", p.OID) }

func (t table) holder(row, kind string, value func(schema.Partition) string) string {
	return t.holderBy(func(sql string) string { return t.Expression(sql, row) }, kind, value)
}

// holderBy is holder, given the way to translate a partition's constraint.
func (t table) holderBy(translate func(sql string) string, kind string, value func(schema.Partition) string) string {
	if t.PartitionBy == "" {
		return value(t.Parts()[0])
	}
	holder := "(CASE WHEN false THEN NULL::" + kind
	for _, p := range t.Partitions {
		if p.PartitionBy == "" {
			holder += fmt.Sprintf(" WHEN %s THEN %s", translate(cmp.Or(p.Constraint, "true")), value(p))
		}
	}
	return holder + " END)"
}

// qualifiedCall matches the use of a function or operator that is not built in. A branch may be unable to run it, and must still write.
var qualifiedCall = lazy.Compile(`\.(\w+|"[^"]*")\(|OPERATOR\(`)

// Conditions are the check constraints, in the order in which PostgreSQL tests them.
func (t table) Conditions() []schema.Check {
	var checks []schema.Check
	for _, part := range t.Parts() {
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

// computables are the conditions of the indexes that use what is not built in, or of the others.
func (t table) computables(qualified bool) (conditions []string) {
	for _, part := range t.Parts() {
		for _, index := range part.Indexes {
			if condition := index.Computable(); condition != "" && qualifiedCall.MatchString(condition) == qualified {
				conditions = append(conditions, fmt.Sprintf("CASE WHEN %s THEN %s END", cmp.Or(part.Constraint, "true"), condition))
			}
		}
	}
	return conditions
}

// Computations are those of the second kind, on tine_new.
func (t table) Computations() (computations []string) {
	for _, condition := range t.computables(false) {
		computations = append(computations, t.Expression(condition, "tine_new"))
	}
	return computations
}

// Trials are those of the first kind, on tine_new, less any that a branch is known not to run.
func (t table) Trials() (trials []string) {
	for _, condition := range t.computables(true) {
		func() {
			defer func() {
				if caught := recover(); caught != nil {
					if err, _ := caught.(error); sqlstate.Of(err) == "" {
						panic(caught)
					}
				}
			}()
			trials = append(trials, t.Expression(condition, "tine_new"))
		}()
	}
	return trials
}

// probe is a query for a row, given a row of type Parameter as $1 and one of the table's own as $2.
type probe struct {
	Parameter, Query string
	Except           string        // if given, true of the one row, tine_found, to pass over
	given            *schema.Table // whose rows are of type Parameter
}

func (p probe) identity() string { return p.Parameter + p.Query + p.Except }

func (t table) probe(given table, relation schema.Name, condition string) string {
	return t.Need("probe", probe{Parameter: given.Row(), Query: t.query(relation, condition) + " LIMIT 1", given: given.Table})
}

func (t table) query(relation schema.Name, condition string) string {
	only := ""
	if t.Inherited {
		only = "ONLY"
	}
	return fmt.Sprintf("SELECT * FROM %s %s t WHERE %s", only, relation.SQL(), condition)
}

// rule says when an event is due.
type rule struct {
	name                 string
	deferrable, deferred bool
}

// Level is that of the statement for which the object being defined works. See runtime_statements.sql.
func (t table) Level() string {
	switch v, writes := t.Arg.(Variant); {
	case !writes:
		return "tine_level"
	case v.Cascade:
		return "pg_trigger_depth() - 1"
	}
	return "pg_trigger_depth()"
}

// PutOff queues an event for the table's handler, with the rows tine_old and tine_new.
func (t table) PutOff(event string, r rule) string {
	initially := "NULL"
	if r.deferrable {
		initially = fmt.Sprint(r.deferred)
	}
	call := fmt.Sprintf("tine_run.put_off(%s, '%s', %s, %s, %s, tine_run.pack(tine_old), tine_run.pack(tine_new))",
		t.Level(), t.Need("handler"), schema.Literal(event), schema.Literal(r.name), initially)
	if r.deferrable && t.PartitionBy == "" {
		call += fmt.Sprintf(" AND tine_run.note_pending(%d, %s, %s)", t.OID, schema.Literal(r.name), initially)
	}
	return call
}

func (t table) HasEvents() bool {
	return len(t.References())+len(t.Referrers())+len(t.AfterRowTriggers()) > 0 ||
		slices.ContainsFunc(t.Uniques(), func(u unique) bool { return u.Deferrable })
}
