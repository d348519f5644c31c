package land

import (
	"context"
	"fmt"
	"slices"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/lineage"
	"github.com/tinedb/tine/internal/rows/schema"
)

// A column that a merge adds, or that a revert brings back by itself, is filled with the value of the rows that nobody has written.
// That is wrong for the others which do not land. One that a choice keeps, or whose key the target has changed, gets the value
// that it has in the source. One that the source never had gets the default, unless the column is a branch's new one: its
// migration runs as it lands, after that row was inserted.

// returning is such a column, as the target now has it.
type returning struct {
	*schema.Column
	Before *schema.Column
	Later  string // SQL for its value in a row that never had it; empty if that keeps the filler
}

// IsNotLater is SQL for whether the text of a value may not be that.
func (r returning) IsNotLater(text string) string {
	if r.Later == "" {
		return "true"
	}
	return fmt.Sprintf("ROW((%[1]s)::%[3]s)::text <> ROW((%[2]s)::%[3]s)::text", text, r.Later, r.Stored)
}

// Returns reports whether one of the target's columns is such a one.
func (l *landing) Returns(c *schema.Column) bool {
	return slices.ContainsFunc(l.Returning, func(r returning) bool { return r.Column == c })
}

// Offered returns the landing with every row that it offers.
func (l *landing) Offered() *landing {
	all := l.unchosen()
	all.verdicts.idle = nil
	return all
}

// MarksSinceCut reads the target's marks that the source's rows lack. In a revert those include its merge's.
func (l *landing) MarksSinceCut() markReader {
	if l.Undo == nil {
		return l.TheirMarks()
	}
	return markReader{
		stretch: stretch{Rows: l.Theirs, Of: l.Theirs.Table, Floor: l.Source.Layers.Main()},
		Seen:    lineage.Writes(l.Source.Layers.Stretches()), OnMain: l.Theirs.Layers.IsMainNow(),
	}
}

// checkReturning finds those columns, and in a revert reports a conflict where some row's value cannot be told.
func (ck *checker) checkReturning(ctx context.Context) error {
	for _, l := range ck.landings {
		if err := ck.findReturning(ctx, l); err != nil {
			return err
		} else if l.Returning == nil || l.Undo == nil {
			continue
		}
		key, err := ask.One[*string](ctx, ck.conn, fmt.Sprintf("SELECT min(%s) FROM (%s) o WHERE tine_doubt", l.KeyOf("o"), render("returning rows", l)))
		if err != nil {
			return err
		} else if key != nil {
			ck.schemaConflict(l.Theirs.Table, "column "+l.Returning[0].Name, fmt.Sprintf("rows such as %s have been inserted or given other keys "+
				"since this column was dropped, so their values in it are unknown, and they would get those of older rows", *key), "", branch.Ours)
		}
	}
	return nil
}

func (tx *transaction) findReturning(ctx context.Context, l *landing) error {
	found := schema.Counterpart(tx.found.Tables, l.Theirs.Table)
	if l.whole || found == nil || len(l.Theirs.Key) == 0 || l.Undo == nil && (!l.HasBase() || !sameKeyTypes(l.Ours.Table, l.Theirs.Table)) {
		return nil
	}
	for _, c := range l.Shared {
		if found.ColumnByID(l.Theirs.ColumnID(c)) != nil || c.Generated != "" {
			continue
		}
		r := returning{Column: c, Before: l.source[c]}
		if l.Undo != nil || !r.Before.Extra && r.Before.Default != "" && !tx.target.IsMainNow() {
			var err error
			if r.Later, err = tx.laterValue(ctx, r.Before); err != nil {
				return err
			}
		}
		if l.Undo != nil || len(l.Skipped) > 0 || r.Later != "" && r.Later != c.Missing {
			l.Returning = append(l.Returning, r)
		}
	}
	return nil
}

// laterValue returns the Later of one of the source's columns.
func (tx *transaction) laterValue(ctx context.Context, c *schema.Column) (string, error) {
	if slices.Contains(clockDefaults, c.Default) && tx.plan.Undo != nil || c.Default == randomDefault {
		return c.Default, nil
	}
	value, constant, err := tx.constantDefault(ctx, tx.ours, c)
	if err != nil || !constant || value == nil && c.NotNull {
		return "", err
	}
	return literalOf(value), nil
}

// returnToBranch writes those values, once the rows that choices keep have their records. On main that is one of a landing's steps.
func (st *staging) returnToBranch(ctx context.Context) error {
	for _, l := range st.landings {
		if l.Returning == nil || st.target.IsMainNow() {
			continue
		}
		rows, err := st.write(ctx, "", render("return to a branch", l))
		if err != nil {
			return err
		}
		st.count(l, rows)
	}
	return nil
}
