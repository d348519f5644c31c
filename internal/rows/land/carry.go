package land

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/lineage"
	"github.com/tinedb/tine/internal/rows/schema"
)

// The target may have a column that the source lacks. ADD COLUMN fills one and writes no history, so no conflict protects
// its values. A row that is updated in place keeps them. One that is inserted again, under a new key or because its table
// lands whole, must be given them.

// carrying is a landing's part in that.
type carrying struct {
	carried []*schema.Column
	Former  lineage.Table // the target's rows from before the merge, if the table lands whole and they are found by key
	follows followed      // otherwise
}

// carryQuery is the argument of the templates that read those values.
type carryQuery struct {
	Landing *landing
	Rows    lineage.Table
	Columns []*schema.Column // as Rows has them
}

// carriedCases is SQL for the part of a CASE that gives row o such a value, or the default if it is new at another row's key.
func (l *landing) carriedCases(c *schema.Column, byDefault string) string {
	i := slices.Index(l.carried, c)
	if i < 0 {
		return ""
	} else if l.Former.Table != nil {
		return fmt.Sprintf("WHEN former.tine_weight IS NOT NULL THEN former.%s", l.Former.ColumnByID(l.Theirs.ColumnID(c)).Field)
	}
	values := fmt.Sprintf("CASE WHEN o.tine_marks & %d > 0 THEN %s::jsonb END", arrived, schema.Literal(l.follows.common))
	if l.follows.common == "" {
		byKey, _ := json.Marshal(l.follows.byKey) //nolint:errchkjson // the server wrote each
		values = fmt.Sprintf("%s::jsonb -> %s", schema.Literal(string(byKey)), l.KeyOf("o"))
	}
	cases := fmt.Sprintf("WHEN %[1]s IS NOT NULL THEN (%[1]s ->> %[2]d)::%[3]s", values, i, c.Stored)
	if l.follows.certain {
		cases += fmt.Sprintf(" WHEN o.tine_marks & %d = %d THEN %s", moved|arrived, moved, byDefault)
	}
	return cases
}

// carryValues has a landing keep those values, and reports a conflict where it cannot tell which row had which.
func (ck *checker) carryValues(ctx context.Context, l *landing) error {
	former, final := schema.Counterpart(ck.found.Tables, l.Theirs.Table), schema.Counterpart(cmp.Or(ck.merged, ck.theirs).Tables, l.Theirs.Table)
	if former == nil || final == nil {
		return nil
	}
	columns := slices.Clone(l.Added)
	if l.whole { // a branch's own columns are filled by their definitions, or by versions
		columns = l.Unmatched()
	}
	columns = slices.DeleteFunc(columns, func(c *schema.Column) bool {
		id := l.Theirs.ColumnID(c)
		return c.Generated != "" || former.ColumnByID(id) == nil || final.ColumnByID(id) == nil
	})
	switch {
	case len(columns) == 0:
	case l.whole:
		return ck.carryThroughRefill(ctx, l, lineage.Table{Table: former, Layers: ck.others()}, columns)
	case l.hidesMoves():
		if err := ck.checkHiddenMoves(ctx, l, lineage.Table{Table: former, Layers: ck.others()}, columns); err != nil || !l.Marks.has(anyMarks) {
			return err
		}
		return ck.checkSuccessors(ctx, l, columns)
	case l.Marks.has(moved) && l.Marks.has(arrived):
		if err := ck.carryToNewKeys(ctx, l, columns); err != nil {
			return err
		}
		fallthrough
	case l.Marks.has(anyMarks):
		return ck.checkSuccessors(ctx, l, columns)
	}
	return nil
}

// hidesMoves reports whether a landing reverts a merge that may have changed keys, and has left no marks of that. One in which the table landed whole leaves none.
func (l *landing) hidesMoves() bool {
	return l.Undo != nil && l.Undo.Rows.Generation != "" && // only a change to the schema makes a table land whole
		len(l.Theirs.Key) > 0 && !l.Marks.has(arrived)
}

// checkHiddenMoves reports the columns in which a row that such a revert brings back might lose the value that it has under another key.
func (ck *checker) checkHiddenMoves(ctx context.Context, l *landing, former lineage.Table, columns []*schema.Column) error {
	events, err := ask.One[ddl.Events](ctx, ck.conn, render("events", l))
	if err != nil || events&ddl.Inserts == 0 || events&ddl.Deletes == 0 {
		return err
	}
	for _, c := range columns {
		values, err := ck.formerValues(ctx, l, former, c)
		if err != nil {
			return err
		}
		usual := len(values) == 0
		if len(values) == 1 {
			if usual, err = ck.isDefault(ctx, c, values[0]); err != nil {
				return err
			}
		}
		if !usual {
			ck.schemaConflict(l.Theirs.Table, "column "+c.Name,
				"the revert removes rows and brings others back, which may be the same under their old keys, so each would lose its value there and get the default", "", branch.Ours)
		}
	}
	return nil
}

// formerValues returns up to two of those that the target's rows have in a column.
func (tx *transaction) formerValues(ctx context.Context, l *landing, former lineage.Table, c *schema.Column) ([]*string, error) {
	return ask.All[*string](ctx, tx.conn, render("former values", carryQuery{l, former, []*schema.Column{former.ColumnByID(l.Theirs.ColumnID(c))}}))
}

// isDefault reports whether a new row gets some value in a column. A clock passes for that, since it fills all rows alike.
func (tx *transaction) isDefault(ctx context.Context, c *schema.Column, value *string) (bool, error) {
	if slices.Contains(clockDefaults, c.Default) {
		return true, nil
	}
	values, err := tx.constantDefaults(ctx, []*schema.Column{c})
	if err != nil || values == nil || value == nil {
		return values != nil && values[0] == nil, err
	}
	held := *c
	held.Default = literalOf(value) // so that both are spelled alike
	spelled, err := tx.evaluateDefault(ctx, tx.theirs, &held)
	return literalOf(spelled) == literalOf(values[0]), err
}

// successorQuery is the argument of the template "successors".
type successorQuery struct {
	Landing  *landing
	Followed bool        // changes of key have been dealt with
	Columns  []defaulted // if set, a row counts only if the target has another value in one of them
}

// defaulted is a column, with the literal that every new row gets there, if there is one.
type defaulted struct {
	Column  *schema.Column
	Literal string
}

// checkSuccessors reports the rows that have taken another's key, and would get its values. Nothing tells a new row from one that was
// loaded again with an edit. A column that has a clock for its default is left out, since that has filled all rows alike.
func (ck *checker) checkSuccessors(ctx context.Context, l *landing, columns []*schema.Column) error {
	query := successorQuery{Landing: l, Followed: l.follows.common != "" || l.follows.byKey != nil}
	columns = slices.DeleteFunc(slices.Clone(columns), func(c *schema.Column) bool { return slices.Contains(clockDefaults, c.Default) })
	if len(columns) == 0 {
		return nil
	} else if some, err := ask.One[bool](ctx, ck.conn, "SELECT EXISTS ("+render("successors", query)+")"); err != nil || !some {
		return err
	}
	for _, c := range columns {
		values, err := ck.constantDefaults(ctx, []*schema.Column{c})
		if err != nil {
			return err
		}
		column := defaulted{Column: c}
		if values != nil {
			column.Literal = literalOf(values[0])
		}
		query.Columns = append(query.Columns, column)
	}
	detail := fmt.Sprintf("the source has put another row under this key, and lacks %s; take ours to land it with the target's row's values there", lineage.Names(columns))
	_, err := ck.enforce(ctx, rule{kind: branch.BothChanged, detail: detail, query: render("successors", query), landing: l, further: true})
	return err
}

func (ck *checker) carryThroughRefill(ctx context.Context, l *landing, former lineage.Table, columns []*schema.Column) error {
	if same, err := ck.keysNameTheSameRows(ctx, l, former.Table); err != nil {
		return err
	} else if same {
		l.carried, l.Former = columns, former
		return nil
	}
	for _, c := range columns {
		values, err := ck.formerValues(ctx, l, former, c)
		if err != nil {
			return err
		} else if len(values) == 1 {
			l.matched[c] = literalOf(values[0])
		} else if len(values) > 1 {
			ck.schemaConflict(l.Theirs.Table, "column "+c.Name,
				"the merge fills this table again from rows that lack this column, so each would lose its value there and get the default", "", branch.Ours)
		}
	}
	return nil
}

// keysNameTheSameRows reports whether each key of a table that lands whole has the same row in the source and the target.
// Only a revert can tell: the target's own marks then say all that has happened between the two.
func (tx *transaction) keysNameTheSameRows(ctx context.Context, l *landing, former *schema.Table) (bool, error) {
	if l.Undo == nil || len(l.Theirs.Key) == 0 || !ddl.Related(former, l.Ours.Table) || !sameKeyTypes(former, l.Theirs.Table) {
		return false, nil
	}
	return ask.One[bool](ctx, tx.conn, render("no key has changed", stretch{Rows: lineage.Table{Table: former}, Floor: l.Source.Layers.Main()}))
}

func (ck *checker) carryToNewKeys(ctx context.Context, l *landing, columns []*schema.Column) (err error) {
	f := follower{unsure: l.marksLast()}
	if f.byDefault, err = ck.constantDefaults(ctx, columns); err != nil {
		return err
	}
	var row movedRow
	result, _ := ck.conn.Query(ctx, render("moved rows", carryQuery{l.unchosen(), l.Theirs, columns}))
	_, err = pgx.ForEachRow(result, []any{&row.key, &row.marks, &row.ours, &row.theirs, &row.values}, func() error {
		f.add(row)
		return nil
	})
	if err != nil {
		return err
	}
	l.carried, l.follows = columns, f.follow()
	if f.displaces && ck.target.IsMainNow() { // an update would leave the values with the key
		ck.replace[l.Theirs.OID] = true
	}
	var doubtful []finding
	for _, row := range l.follows.doubtful {
		if !slices.Contains(l.Skipped, row.key) {
			doubtful = append(doubtful, finding{Key: row.key})
		}
	}
	if doubtful == nil {
		return nil
	}
	detail := fmt.Sprintf("the source has changed keys, and lacks %s, so nothing says which values this row has there", lineage.Names(columns))
	if f.overflows() {
		ck.schemaConflict(l.Theirs.Table, "rows", detail, "", branch.Ours)
		return nil
	}
	detail += "; take ours to land it with those that its key has in the target, or else the defaults"
	_, err = ck.enforce(ctx, rule{kind: branch.BothChanged, detail: detail, query: findings(doubtful), landing: l, further: true})
	return err
}

// constantDefaults returns what a new row gets in some of the target's columns, as a movedRow's values. It is nil unless all get the same.
func (tx *transaction) constantDefaults(ctx context.Context, columns []*schema.Column) (values []*string, err error) {
	for _, c := range columns {
		filled := *c
		if !tx.target.IsMainNow() && !hasMainsDefault(c) { // see Fill
			filled.Default = c.Missing
		}
		value, constant, err := tx.constantDefault(ctx, tx.theirs, &filled)
		if err != nil || !constant {
			return nil, err
		}
		values = append(values, value)
	}
	return values, nil
}

// constantDefault returns the text of a column's default, or nil, if that is the same whenever it is computed.
func (tx *transaction) constantDefault(ctx context.Context, catalog *schema.Catalog, c *schema.Column) (value *string, constant bool, err error) {
	if c.Identity != "" || c.Default == "" {
		return nil, c.Identity == "", nil
	}
	if constant, err = tx.inertDefault(ctx, catalog, c); constant && err == nil {
		value, err = tx.evaluateDefault(ctx, catalog, c)
	}
	return value, constant, err
}

func literalOf(text *string) string {
	if text == nil {
		return "NULL"
	}
	return schema.Literal(*text)
}
