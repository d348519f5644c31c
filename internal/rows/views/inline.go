package views

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/tinedb/tine/internal/rows/schema"
)

// A Read says how a statement reads a keyed table. Scan counts before Walk, Walk before Key, Key before Aside, and Aside before Few.
type Read struct {
	Params  int      // the statement's own parameters, which those of Lineage.Args follow
	Mark    string   // of the statement, for Gate
	Key     []string // expressions that the columns of the key must equal
	Few     bool     // an index will find just a few rows
	Several bool     // but enough to repay asking first whether the lineage has any version. That holds of every Walk.
	Walk    *Walk
	Aside   *Aside
	Scan    Scan
	Dense   bool // for Joined: the statement keeps much of the table, so it is never worth searching for each row what hides it
	// MainOnly is for Source alone, in a query of main's layers whose only further parameter is Lineage.Cut.
	MainOnly bool

	// Appended is a column of which the statement wants no null, and whose index main's layers need be read in only up to the cut's end.
	Appended *schema.Column

	Searches []Search // for Few
	Seek     Seek     // likewise
	Own      bool     // for Key: a last column, tine_place, says where the row is if it is the branch's own version

	token *source // if the query is a view's, and not inline
}

// A Search is a condition that can fail, but not on a live row while main has an index on its expression.
type Search struct {
	Condition  string           // on a row u of the layers
	Expression string           // as the catalog has it
	Columns    []*schema.Column // that it names
}

// Order is a query for the first rows of one table, by a side index.
type Order struct {
	Alias, Where, By string
	Count            string         // of the rows wanted, as an int8
	Column           *schema.Column // the first of By
	Descending       bool
	NullsFirst       bool   // and Column may be null
	Home             string // the schema of the operators that order Column
}

// Direction is that of Column, and NotAfter the operator that is true if its first value does not follow its second.
func (o *Order) Direction() string { return map[bool]string{false: "ASC", true: "DESC"}[o.Descending] }

func (o *Order) NotAfter() string {
	return fmt.Sprintf("OPERATOR(%s.%s)", schema.Quote(o.Home), map[bool]string{false: "<=", true: ">="}[o.Descending])
}

// Args returns the parameters that inline queries take.
func (l Lineage) Args(generation string) []string {
	return []string{l.Branch, l.Branches, l.Snapshots, l.Cut, generation, strconv.FormatInt(l.Discards, 10)}
}

// Source reads the lineage from the parameters.
func (r Read) Source() source {
	if r.token != nil {
		return *r.token
	}
	param := func(n int, kind string) string { return fmt.Sprintf("$%d::pg_catalog.%s", r.Params+n, kind) }
	s := source{Sealed: true, Gate: "true", Branch: param(1, "int8"), Branches: param(2, "int8[]"), Snapshots: param(3, "pg_snapshot[]"), Cut: param(4, "pg_snapshot")}
	if r.MainOnly {
		s = source{Sealed: true, Gate: "true", Cut: param(1, "pg_snapshot")}
	}
	s.Horizon = "pg_catalog.pg_snapshot_xmin(" + s.Cut + ")"
	s.Age = "tine_run.age_of(" + s.Horizon + ")"
	if r.Key == nil { // a subquery costs more to set up, and is evaluated only once
		s.Age = "(SELECT " + s.Age + ")"
	}
	return s
}

// Generation is the parameter with the branch's own schema generation.
func (r Read) Generation() string { return fmt.Sprintf("$%d::pg_catalog.text", r.Params+5) }

// Discards is the parameter with Lineage.Discards.
func (r Read) Discards() string { return fmt.Sprintf("$%d::pg_catalog.int8", r.Params+6) }

// Marked is false if a function runs the prepared statement by its name, and so could give it another lineage.
func (r Read) Marked() string {
	return fmt.Sprintf("pg_catalog.starts_with(pg_catalog.current_query(), '%s')", r.Mark)
}

// Gate must hold wherever an inline query is used. It gives every parameter its type.
// As a subquery, it is evaluated once and before any row is read.
// It also takes ACCESS SHARE on the tables.
func (r Read) Gate(tables ...*schema.Table) string {
	s := r.Source()
	locks := fmt.Sprintf("(%s OR tine_run.unsealed()) AND ", r.Marked())
	for _, t := range tables {
		locks += fmt.Sprintf("(pg_catalog.pg_try_advisory_xact_lock_shared(tine_run.table_key(%[1]s, %[2]d, 1)) OR tine_run.join_readers(%[1]s, %[2]d)) AND ", s.Branch, t.ID)
	}
	generation, discards := r.Generation(), r.Discards()
	quickly := fmt.Sprintf("tine_run.undisturbed(%s, %s, %s)", s.Branch, generation, discards)
	if r.Scan != 0 {
		quickly = "false" // it would rule out a parallel plan
	}
	return fmt.Sprintf("(SELECT %s(%s OR tine_run.admit(%s, %s) OR false AND pg_catalog.num_nulls(%s, %s, %s, %s) = 0))",
		locks, quickly, s.Branch, generation, s.Branches, s.Snapshots, s.Cut, discards)
}

// Matches is true of a row r with the wanted key.
func (r Read) Matches(keys []*schema.Column) string {
	terms := make([]string, len(keys))
	for i, c := range keys {
		terms[i] = fmt.Sprintf("r.%s = (%s)", c.Field, r.Key[i])
	}
	return strings.Join(terms, " AND ")
}

// version is a row of the layers, in a query.
type version struct {
	Read
	Row, column string
}

// Of describes the row with an alias, whose columns are named by a pattern.
func (r Read) Of(alias, column string) version { return version{r, alias, column} }

// Key fills in prefix for each column of the key, and follows it with the row's value.
func (v version) Key(keys []*schema.Column, prefix, separator string) string {
	terms := make([]string, len(keys))
	for i := range keys {
		terms[i] = each(keys[i:i+1], prefix, "") + v.Row + "." + each(keys[i:i+1], v.column, "")
	}
	return strings.Join(terms, separator)
}

// Steer is that of table, for the row.
func (v version) Steer(t table) string { return t.steer(v.Seek, v.Row, v.column) }

// Visible is true of the rows of a bare writer that the branch sees.
func (b *Builder) Visible(t *schema.Table, read Read, alias string) string {
	form := "visible"
	if read.Key != nil {
		form = "nearest"
	}
	visible := render(form, b.table(t).With(read.Of(schema.Quote(alias), "@name")))
	if read.Aside == nil {
		return visible
	}
	key := t.KeyColumns()[0]
	keys := b.table(t).Joined(read, Join{Table: t, Given: key, By: *read.Aside})
	return fmt.Sprintf("%s AND %s.%s %s ANY (%s)", visible, schema.Quote(alias), schema.Quote(key.Name), key.Equal, keys)
}

// Inline returns a query for the rows of a keyed table. It may leave out those that the Read does not want.
func (b *Builder) Inline(t *schema.Table, read Read) string {
	form := "many"
	switch {
	case read.Scan != 0:
		form = read.Scan.form()
	case read.Walk != nil:
		form = "walk"
	case read.Key != nil:
		form = "point"
	case read.Aside != nil:
		form = "indexed aside"
	case read.Few:
		form = "few"
	}
	return render(form, b.table(t).With(read))
}
