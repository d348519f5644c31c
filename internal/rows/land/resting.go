package land

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/lineage"
	"github.com/tinedb/tine/internal/rows/schema"
)

// fillQuery is the argument of the template "resting values".
type fillQuery struct {
	Landing *landing
	Rows    lineage.Table
	Column  *schema.Column
	Sampled bool     // two of the rows that main has left alone stand for all of those
	Idle    []string // the keys that checkIdleRows asks about
}

// restingValue returns the literal that a new column has in every row which does not land, if there is one.
// The default cannot tell: a migration often drops it once it has filled the table.
func (tx *transaction) restingValue(ctx context.Context, l *landing, c *schema.Column) (literal string, ok bool, err error) {
	type counted struct {
		Value *string
		Rows  int64
	}
	query := fillQuery{Landing: l, Rows: lineage.Table{Table: l.Ours.Table, Layers: lineage.Of(tx.plan.Source, tx.plan.Layers[0])}, Column: c}
	if query.Sampled, err = tx.canSample(ctx, query); err != nil {
		return "", false, err
	}
	result, _ := tx.conn.Query(ctx, render("resting values", query))
	values, err := pgx.CollectRows(result, pgx.RowToStructByPos[counted])
	if err != nil || len(values) > 1 {
		return "", false, err
	}
	constant, err := tx.inertDefault(ctx, tx.ours, c)
	switch {
	case err != nil:
		return "", false, err
	case len(values) == 0 && c.Default == "":
		return "", !c.NotNull, nil
	case len(values) == 0 && constant:
		values = make([]counted, 1)
		values[0].Value, err = tx.evaluateDefault(ctx, tx.ours, c)
	case len(values) == 0 || values[0].Rows == 1 && !constant:
		return "", false, nil
	}
	if values[0].Value != nil {
		literal = schema.Literal(*values[0].Value)
	}
	return literal, true, err
}

// checkIdleRows begins again, with a copy of the table, if a new column's resting value is wrong for a row that was offered and changes nothing.
// That value is found before rows are judged, when each that is offered counts as landing.
func (st *staging) checkIdleRows(ctx context.Context) error {
	for _, l := range st.landings {
		found := schema.Counterpart(st.found.Tables, l.Theirs.Table)
		if len(l.verdicts.idle) == 0 || st.target.IsMainNow() || found == nil || st.copied[l.Theirs.Serial()] {
			continue
		}
		for _, c := range l.Shared {
			if !c.Extra || l.source[c].Extra || c.Generated != "" || found.ColumnByID(l.Theirs.ColumnID(c)) != nil {
				continue
			}
			wrong, err := ask.One[bool](ctx, st.conn, render("an idle row has another value", fillQuery{Landing: l.Offered(), Column: c, Idle: l.verdicts.idle}))
			if err != nil {
				return err
			} else if wrong {
				st.copied[l.Theirs.Serial()] = true
				return errAgain
			}
		}
	}
	return nil
}

// canSample reports whether main has added the column since the target's cut of it, and has rewritten no table
// since. The rows that it has left alone then all have the value with which the column was added.
func (tx *transaction) canSample(ctx context.Context, query fillQuery) (bool, error) {
	table, main := query.Rows.Table, query.Landing.OnMain()
	if tx.plan.Undo != nil || len(table.Key) == 0 || query.Column.Extra || !main.HasMain() {
		return false, nil
	}
	catalog, err := tx.CatalogAt(ctx, lineage.Layers{main.Floor})
	if err != nil {
		return false, err
	}
	if was := schema.Counterpart(catalog.Tables, table); was == nil || was.ID != table.ID || was.ColumnByID(table.ColumnID(query.Column)) != nil {
		return false, nil
	}
	unrewritten := "unrewritten on main"
	if tx.plan.Target.Host != branch.MainHost {
		unrewritten = "unrewritten on a host"
	}
	return ask.One[bool](ctx, tx.conn, "SELECT "+render(unrewritten, main)+" AND (SELECT count(*) = 2 FROM ("+render("sample", query)+") sampled)")
}
