package land

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// clear drops from main what merged lacks and nothing needs, and gives the rest its names. It returns the drops that must wait.
func (st *staging) clear(ctx context.Context, owner string, merged *schema.Catalog) ([]ddl.Drop, error) {
	if err := st.change(ctx, owner, ddl.Loosen(st.theirs, merged)); err != nil {
		return nil, err
	}
	if _, err := st.dropDue(ctx, owner, ddl.Drops(st.theirs, merged), ddl.First); err != nil {
		return nil, err
	}
	if err := st.change(ctx, owner, ddl.Rename(st.theirs, merged)); err != nil {
		return nil, err
	}
	return ddl.Drops(st.theirs, merged), nil
}

// blank has views that are about to be replaced read nothing meanwhile, so that they hold on to nothing that is to be dropped or converted.
// It returns the drops that still wait. Those of tables and columns all do, since Build counts on their indexes and constraints.
func (st *staging) blank(ctx context.Context, owner string, views []*schema.View, drops []ddl.Drop) ([]ddl.Drop, error) {
	var statements []string
	for _, view := range views {
		columns, err := ask.One[string](ctx, st.conn, script("blank_view"), view.OID)
		if err != nil {
			return nil, err
		}
		statements = append(statements, "CREATE OR REPLACE VIEW "+view.SQL()+" AS SELECT "+columns)
	}
	if err := st.change(ctx, owner, statements); err != nil {
		return nil, err
	}
	waiting, err := st.dropDue(ctx, owner, slices.DeleteFunc(slices.Clone(drops), func(d ddl.Drop) bool { return d.Table != "" }), ddl.First)
	return slices.DeleteFunc(drops, func(d ddl.Drop) bool { return d.Table == "" && !slices.Contains(waiting, d) }), err
}

// dropDue runs the drops that PostgreSQL allows by now, and returns the others. One that can wait no longer is a conflict.
func (st *staging) dropDue(ctx context.Context, owner string, drops []ddl.Drop, now ddl.Stage) ([]ddl.Drop, error) {
	all, dependents := len(drops), map[ddl.Drop]string{}
	for before := -1; before != len(drops); {
		before = len(drops)
		var waiting []ddl.Drop
		for _, drop := range drops {
			if drop.Earliest <= now {
				refusal, err := st.tryDrop(ctx, owner, drop)
				if err != nil {
					return nil, err
				} else if refusal == nil {
					continue
				}
				users := slices.DeleteFunc(strings.Split(refusal.Detail, "\n"), func(line string) bool { return strings.Contains(line, " tine_rows.") })
				dependents[drop] = strings.Join(users, "; ")
			}
			waiting = append(waiting, drop)
		}
		drops = waiting
	}
	for _, drop := range drops {
		if drop.Latest <= now {
			st.refuse(ddl.Unmarked(drop.Table), ddl.Unmarked(drop.Label),
				"the source drops something that the target still needs: "+ddl.Unmarked(dependents[drop])+"; change that on main first")
		}
	}
	if len(drops) == all {
		return drops, nil
	}
	if err := st.closeCells(ctx); err != nil {
		return nil, err
	}
	return drops, st.describeMain(ctx)
}

// tryDrop returns PostgreSQL's refusal if something depends on what is to be dropped.
func (tx *transaction) tryDrop(ctx context.Context, owner string, drop ddl.Drop) (*pgconn.PgError, error) {
	if _, err := tx.conn.Exec(ctx, "SAVEPOINT dropping"); err != nil {
		return nil, err
	}
	cells, end := slices.Clone(tx.cells), "RELEASE dropping"
	err := tx.alterAs(ctx, owner, drop.Statement)
	refusal, _ := errors.AsType[*pgconn.PgError](err)
	if sqlstate.Of(err) == sqlstate.DependentObjects {
		tx.cells, end = cells, "ROLLBACK TO dropping; "+end
	} else if err != nil {
		return nil, err
	}
	_, err = tx.conn.Exec(ctx, end)
	return refusal, err
}
