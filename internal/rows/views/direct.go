package views

// A direct write is an INSERT, UPDATE or DELETE of one table that is a whole transaction. It is a single sealed statement, with no
// trigger and no token: it reads the rows, tries the locks that the triggers would take, and inserts the next versions.
// A write of one row may also be part of a block at READ COMMITTED, inside a savepoint. It needs no token there either.
//
// It waits for no lock of Tine's, and its errors say nothing. So whoever runs it must, on failure, run the statement in
// its general form, which waits or says what is wrong. Its snapshot precedes its locks. That is safe for the row itself,
// because a write that came in between has left an open version for it to collide with. Constraints between rows are
// checked only for a write of one row, once that is stored and their locks are held, by a function with a fresh snapshot.
//
// Only an UPDATE's first 200 rows are locked. If there are more, it shows at the last one that nobody else holds any lock in
// the branch. Whoever locked one of them meanwhile, and did not write it, has then finished, and so came first.

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/rows/schema"
)

// InBlock is the parameter, after the lineage's, that says whether a direct write is only part of a transaction.
func (r Read) InBlock() string { return fmt.Sprintf("$%d::pg_catalog.bool", r.Params+7) }

// byteLimit is what a branch may write.
type byteLimit int64

func (l byteLimit) identity() string { return fmt.Sprint(int64(l)) }

type directWrite struct {
	Read  Read
	Row   string // the alias of the rows that it reads
	Limit byteLimit
	set   []string
}

// Assigned is the alias whose columns stand for the values that a direct update assigns.
const Assigned = "tine_set"

// Source returns the alias that has a column's next value.
func (d directWrite) Source(c *schema.Column) string {
	if slices.Contains(d.set, c.Name) {
		return Assigned
	}
	return d.Row
}

type typeName string

func (n typeName) identity() string { return string(n) }

// TypeOf is the argument of the template "typed".
func (table) TypeOf(c *schema.Column) typeName { return typeName(c.Stored) }

// NewRow is the alias by which a Direct's Check knows the row that has been stored.
const NewRow = "tine_new"

// A Direct is the frame of a direct write.
type Direct struct {
	SQL  string
	Rows string // the query for the empty subquery from which an UPDATE or DELETE reads. It is apart so that it need not be parsed.
	// Check, if there is one, must be evaluated for the row. It fails or is NULL.
	Check string
	// Defers means that PostgreSQL might put a check off, which a block must note: see runtime_pending.sql.
	Defers bool
}

// DirectUpdate returns an INSERT that writes the rows of a Read afresh, or nil if assigning
// these columns takes more than that. The rows come from its first WITH query, if it has one.
func (b *Builder) DirectUpdate(of *schema.Table, set []string, read Read, alias string, maxBytes int64) *Direct {
	t := b.table(of)
	narrowed := t.Assigning(Variant{InPlace: "UPDATE", Set: set})
	// A column that the branch has added is kept as text, and only a real one can enforce a length or a precision.
	unfit := func(c *schema.Column) bool { return slices.Contains(set, c.Name) && strings.Contains(c.Stored, "(") }
	if !t.writesDirectly(set) || slices.ContainsFunc(t.Extras(), unfit) || len(narrowed.Referrers()) > 0 ||
		narrowed.HasConstraints() && (read.Key == nil || !narrowed.checksQuickly()) {
		return nil
	}
	read.Own = true
	write := directWrite{read, schema.Quote(alias), byteLimit(maxBytes), set}
	direct := &Direct{SQL: render("direct update", t.With(write)), Rows: b.Inline(of, read), Defers: narrowed.NotesPending()}
	if narrowed.HasConstraints() {
		direct.Check = render("direct check", narrowed.With(write))
	}
	return direct
}

// DirectInsert returns an INSERT of one row that has only its first column, the branch, or nil. The caller adds the rest.
func (b *Builder) DirectInsert(of *schema.Table, read Read, alias string, maxBytes int64) *Direct {
	t := b.table(of)
	if !t.writesDirectly(nil) || !t.AddsQuickly() {
		return nil
	}
	write := t.With(directWrite{Read: read, Row: schema.Quote(alias), Limit: byteLimit(maxBytes)})
	return &Direct{SQL: render("direct insert", write), Check: render("direct check", write), Defers: t.NotesPending()}
}

// DirectDelete returns a SELECT of the row that it deletes, or nil. The row comes from its first WITH query.
func (b *Builder) DirectDelete(of *schema.Table, read Read, alias string, maxBytes int64) *Direct {
	t := b.table(of)
	if read.Key == nil || !t.writesDirectly(nil) || len(t.Referrers())+len(t.Extras()) > 0 {
		return nil
	}
	read.Own = true
	write := directWrite{Read: read, Row: schema.Quote(alias), Limit: byteLimit(maxBytes)}
	return &Direct{SQL: render("direct delete", t.With(write)), Rows: b.Inline(of, read), Check: "NULL"}
}

// DirectDefault returns a column's default, which is empty if it has none, and whether a direct write can evaluate it.
// It may be a call of tine_run.nextval, for which the caller must put tine_run.draw_directly.
func (b *Builder) DirectDefault(of *schema.Table, c *schema.Column) (expression string, ok bool) {
	expression = b.table(of).Default(*c)
	rest := strings.TrimPrefix(expression, "tine_run.nextval(")
	return expression, !needsToken(rest) && !strings.Contains(rest, "random(") // a second attempt would show after setseed
}

func (t table) writesDirectly(set []string) bool {
	return t.writesInPlace(set) && !t.RowSecurity && len(t.Unverifiable()) == 0 && slices.ContainsFunc(t.Keys(), hashable) &&
		!slices.ContainsFunc(t.Keys(), func(c *schema.Column) bool { return c.Extra }) && !slices.ContainsFunc(t.Breaches(), needsToken)
}

// clockCall matches the stand-ins of runtime_clock.sql.
var clockCall = regexp.MustCompile(`tine_run\.(now|transaction_timestamp|"?(current_|local)(timestamp|date|time)"?)\(\)`)

func needsToken(expression string) bool {
	expression = clockCall.ReplaceAllString(expression, "")
	return strings.Contains(expression, "tine_run.") || strings.Contains(expression, Prefix)
}

// Checked is the argument of the template "holds": tine_new, without the values that no constraint looks at.
func (t table) Checked() string { return t.only(append(t.constrained(), t.Key...), NewRow) }

// only is a row in which all columns but some are null.
func (t table) only(needed []string, row string) string {
	values := make([]string, len(t.Columns))
	for i, c := range t.Columns {
		values[i] = "NULL"
		if slices.Contains(needed, c.Name) {
			values[i] = row + "." + schema.Quote(c.Name)
		}
	}
	return fmt.Sprintf("ROW(%s)::%s", strings.Join(values, ", "), t.Row())
}

// Holds names the function that checks the constraints to which the table is narrowed.
func (t table) Holds() string {
	if t.inPlace == nil {
		return t.Need("holds", Variant{})
	}
	return t.Need("holds", Variant{InPlace: t.inPlace.InPlace, Set: slices.DeleteFunc(t.constrained(), func(name string) bool { return !slices.Contains(t.inPlace.Set, name) })})
}

// Narrowed is Assigning, unless the variant is empty.
func (t table) Narrowed(v Variant) table {
	if v.InPlace == "" {
		return t
	}
	return t.Assigning(v)
}

// Breaches are conditions on tine_new, one of which is true if the template "check row" would refuse it. They fail where "compute indexes" does.
func (t table) Breaches() (breaches []string) {
	for _, c := range t.Columns {
		if rule := t.LabelRule(c); rule != nil {
			breaches = append(breaches, "("+rule.Stranger+") IS NOT NULL")
		}
		for _, rule := range t.DomainRules(c) {
			breaches = append(breaches, rule.Broken)
		}
	}
	if t.PartitionBy != "" {
		breaches = append(breaches, t.Holder("tine_new")+" IS NULL")
	}
	for _, required := range t.Required() {
		breaches = append(breaches, required.Broken)
	}
	for _, check := range t.Conditions() {
		breaches = append(breaches, "NOT ("+t.Expression(check.Expression, "tine_new")+")")
	}
	for _, condition := range append(t.Computations(), t.Trials()...) {
		breaches = append(breaches, "NOT ("+condition+")")
	}
	return breaches
}
