package land

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/schema"
)

// retestRows is how many go to a scratch database at once.
const retestRows = 20_000

// checkReplaced holds the rows that land in a branch to its own functions, where an index or a check calls one that the source has otherwise.
// A branch's functions exist only in its sessions and in a scratch database, so the values go there. Main's own tables do this for main.
func (ck *checker) checkReplaced(ctx context.Context) error {
	if ck.target.IsMainNow() || ck.plan.Undo != nil || len(ck.Conflicts) > 0 { // a revert puts back rows that the branch has had
		return nil
	}
	for _, l := range ck.landings {
		for _, r := range ddl.Retests(ck.ours, ck.theirs, l.Theirs.Table) {
			if err := ck.retest(ctx, l, r, "landing values", replacedDetail); err != nil {
				return err
			}
		}
	}
	return nil
}

// The details of a retest's conflict, given its name and the failure.
const (
	replacedDetail = "the target has another version of a function that %q calls, which rejects a row of the source's (%s); correct the row or the function, or leave the table out"
	newIndexDetail = "one side's index %q fails on a row of the other's (%s); correct the row or the function, or leave the table out"
)

// retest adds a conflict if any of the values that a template lists fails one.
func (ck *checker) retest(ctx context.Context, l *landing, r ddl.Retest, values, detail string) error {
	if _, err := ck.conn.Exec(ctx, "DECLARE retested CURSOR FOR "+render(values, map[string]any{"Landing": l, "Columns": r.Columns})); err != nil {
		return err
	}
	for {
		result, _ := ck.conn.Query(ctx, fmt.Sprintf("FETCH %d FROM retested", retestRows))
		rows, err := pgx.CollectRows(result, pgx.RowTo[[]*string])
		if err != nil {
			return err
		}
		var refusal string
		if len(rows) > 0 {
			if refusal, err = ck.rejection(ctx, l.Theirs.Table, r, rows); err != nil {
				return err
			}
		}
		if refusal != "" {
			conflict := bareConflict(branch.Rows, branch.Constraint, l.Theirs.Display(), r.Name,
				fmt.Sprintf(detail, r.Name, refusal))
			conflict.ID = branch.ConflictID(branch.Rows, conflict.Table, conflict.Key, conflict.Detail)
			ck.Conflicts = append(ck.Conflicts, conflict)
		}
		if refusal != "" || len(rows) < retestRows {
			return ck.exec(ctx, []string{"CLOSE retested"})
		}
	}
}

// rejection says why one of some rows fails, if one does.
func (tx *transaction) rejection(ctx context.Context, table *schema.Table, r ddl.Retest, rows [][]*string) (reason string, err error) {
	if r.Query == "" {
		return "", cannotEvaluate(table)
	}
	arrays := make([]any, len(r.Columns))
	for i := range arrays {
		values := make([]*string, len(rows))
		for j, row := range rows {
			values[j] = row[i]
		}
		arrays[i] = values
	}
	err = tx.Inspect(ctx, tx.theirs, func(conn *pgx.Conn) error {
		if _, err := conn.Exec(ctx, `SET LOCAL search_path = public; SET LOCAL DateStyle = ISO; SET LOCAL IntervalStyle = postgres`); err != nil {
			return err
		}
		var rejected bool
		err := conn.QueryRow(ctx, r.Query, append([]any{pgx.QueryExecModeDescribeExec}, arrays...)...).Scan(&rejected)
		if failure, ok := errors.AsType[*pgconn.PgError](err); ok && refusalBy(err) != nil {
			reason, err = failure.Message, nil
		} else if rejected {
			reason = "the check is false"
		}
		return err
	})
	return reason, err
}
