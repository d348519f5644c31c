package land

import (
	"context"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
)

// Most merges break no rule and fire no trigger. Their statements depend on no answer but
// "none", so they travel together: one round trip for the keys, one for the constraints, one for the writes.

// together runs statements in one round trip, each in a snapshot of its own. It returns the row count of each that succeeded.
func (tx *transaction) together(ctx context.Context, statements []string) (counts []int, err error) {
	sql := strings.Join(statements, "\n;\n")
	if err := tx.conn.admit(sql); err != nil {
		return nil, err
	}
	err = tx.conn.use(func(conn *pgx.Conn) error {
		results := conn.PgConn().Exec(ctx, sql)
		for results.NextResult() {
			done, err := results.ResultReader().Close()
			if err != nil {
				break
			}
			counts = append(counts, int(done.RowsAffected()))
		}
		return results.Close()
	})
	return counts, err
}

// allHold reports whether no row breaks any of the rules. If it says no, they have to be enforced one by one.
func (tx *transaction) allHold(ctx context.Context, rules []rule) (bool, error) {
	needsMore := func(r rule) bool {
		return r.owner() != "" || (r.expression != "" || r.computes) && !tx.target.IsMainNow()
	}
	if len(rules) < 2 || len(tx.choices) > 0 || slices.ContainsFunc(rules, needsMore) {
		return false, nil
	}
	var statements []string
	var queries []int
	for _, r := range rules {
		if r.lock != "" {
			statements = append(statements, r.lock)
		}
		statements, queries = append(statements, r.first(1)), append(queries, len(statements))
	}
	counts, err := tx.together(ctx, statements)
	return err == nil && !slices.ContainsFunc(queries, func(i int) bool { return counts[i] > 0 }), err
}

// plain reports whether the landings are written to main by their steps alone.
func (st *staging) plain() bool {
	return st.target.IsMainNow() && !slices.ContainsFunc(st.landings, func(l *landing) bool { return l.owner != "" || len(l.fired)+len(l.silenced) > 0 })
}

// applyTogether is applyToMain for every landing of a plain merge.
func (st *staging) applyTogether(ctx context.Context) error {
	type write struct {
		landing *landing
		step    string
	}
	var writes []write
	var statements []string
	for _, l := range st.landings {
		for _, step := range st.steps(l, false) {
			writes, statements = append(writes, write{l, step}), append(statements, render(step, l))
		}
	}
	counts, err := st.together(ctx, statements)
	for i, count := range counts[:min(len(counts), len(writes))] {
		st.count(writes[i].landing, count)
	}
	if err != nil && len(counts) < len(writes) {
		return st.explain(writes[len(counts)].landing, writes[len(counts)].step, err)
	}
	return err
}
