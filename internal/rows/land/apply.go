package land

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// lockTables keeps main's writers out of what row locks and history cannot protect.
func (st *staging) lockTables(ctx context.Context) error {
	if !st.target.IsMainNow() {
		return nil
	}
	for _, l := range st.landings {
		whole, err := st.needsWholeTable(ctx, l)
		if err == nil && whole {
			_, err = st.conn.Exec(ctx, "LOCK TABLE "+render("real table", l)+" IN EXCLUSIVE MODE")
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// needsWholeTable reports whether main's writers must wait at the table. One
// who waits at a row that is deleted and inserted anew would skip it; and a
// merge's session does not recheck deferrable constraints.
func (tx *transaction) needsWholeTable(ctx context.Context, l *landing) (_ bool, err error) {
	if len(l.Theirs.Key) == 0 {
		tx.replace[l.Theirs.OID], err = ask.One[bool](ctx, tx.conn, render("has removals", l))
	} else if len(l.Settable()) == 0 {
		tx.replace[l.Theirs.OID] = true
	} else if !tx.replace[l.Theirs.OID] && slices.ContainsFunc(l.Shared, func(c *schema.Column) bool { return c.Identity == "a" && c.Equal == "" }) {
		var changed int
		changed, err = tx.write(ctx, l.owner, render("changes identity", l))
		tx.replace[l.Theirs.OID] = changed > 0
	}
	deferrable := slices.ContainsFunc(l.Theirs.Parts(), func(part schema.Partition) bool {
		return slices.ContainsFunc(part.Indexes, func(index schema.Index) bool { return index.Deferrable })
	})
	if whole := tx.replace[l.Theirs.OID] || deferrable; err != nil || whole || len(l.Theirs.Key) == 0 {
		return whole, err
	}
	return tx.changesKeys(ctx, l)
}

// changesKeys reports whether a row may land under another key than it has, and so as a delete and an insert.
func (tx *transaction) changesKeys(ctx context.Context, l *landing) (bool, error) {
	if l.Undo == nil || l.Marks.has(moved) {
		return l.Marks.has(moved), nil
	}
	events, err := ask.One[ddl.Events](ctx, tx.conn, render("events", l))
	return events&ddl.Inserts != 0 && events&ddl.Deletes != 0, err
}

// apply writes every landing to the target.
func (st *staging) apply(ctx context.Context) error {
	for _, l := range st.landings {
		l.changes = 0 // a trial of constraint triggers may have counted some
	}
	if st.plain() {
		return st.applyTogether(ctx)
	}
	apply := st.applyToBranch
	if st.target.IsMainNow() {
		apply = st.applyToMain
	}
	for _, l := range st.landings {
		if err := apply(ctx, l); err != nil || len(st.Conflicts) > 0 {
			return err
		}
	}
	return nil
}

func (st *staging) applyToBranch(ctx context.Context, l *landing) error {
	changes, err := ask.One[int](ctx, st.conn, render("write versions", l))
	if err == nil && len(l.Gone) > 0 {
		_, err = st.conn.Exec(ctx, render("settle ledger", l))
	}
	st.count(l, changes)
	return err
}

// steps returns the templates that write a landing to main, in order. Those that are to be nested hold no second write.
func (tx *transaction) steps(l *landing, nested bool) []string {
	if l.Returning != nil && !nested {
		return append(tx.rowSteps(l, nested), "return to main")
	}
	return tx.rowSteps(l, nested)
}

func (tx *transaction) rowSteps(l *landing, nested bool) []string {
	keyed, replace := len(l.Theirs.Key) > 0, tx.replace[l.Theirs.OID]
	switch {
	case keyed && replace && nested:
		return []string{"delete all", "insert all"}
	case keyed && replace:
		return []string{"delete", "replace", "insert"}
	case keyed && nested:
		return []string{"delete", "update all", "insert"}
	case keyed:
		return []string{"delete", "update", "insert"}
	case replace:
		return []string{"remove copies", "insert"}
	}
	return []string{"insert"}
}

func (st *staging) applyToMain(ctx context.Context, l *landing) error {
	before := switchTriggers(l.silenced, "D")
	if len(l.fired) > 0 {
		st.fired, before = l, append(before, "SET CONSTRAINTS ALL IMMEDIATE") // a cell cannot defer a trigger
	}
	if err := st.exec(ctx, before); err != nil {
		return err
	}
	for _, step := range st.steps(l, false) {
		if err := st.applyStep(ctx, l, step); err != nil || len(st.Conflicts) > 0 {
			return err
		}
	}
	return st.exec(ctx, switchTriggers(l.silenced, ""))
}

// count takes in a step's row count.
func (st *staging) count(l *landing, rows int) {
	st.Changes, l.changes = st.Changes+rows, l.changes+rows
}

func (st *staging) applyStep(ctx context.Context, l *landing, step string) error {
	if step == "update" && st.fired != nil && !l.whole {
		overwrites, err := ask.One[bool](ctx, st.conn, render("overwrites a trigger", l))
		if err != nil {
			return err
		} else if overwrites {
			st.Conflicts = append(st.Conflicts, firingConflict(st.fired, "a trigger changes a row of "+l.Theirs.Display()+" that the source has written"))
			return nil
		}
	}
	rows, err := st.write(ctx, l.owner, render(step, l))
	if err != nil {
		return st.explain(l, step, err)
	}
	st.count(l, rows)
	return nil
}

// explain turns a step's error into a conflict or another try, if it is cause for one.
func (st *staging) explain(l *landing, step string, err error) error {
	refusal := refusalBy(err)
	switch {
	case refusal == nil:
		return err
	case len(l.fired) > 0 && !l.holds(refusal):
		st.Conflicts = append(st.Conflicts, firingConflict(l, refusal.Message))
		return nil
	case step == "update" && (refusal.Code == sqlstate.UniqueViolation || refusal.Code == sqlstate.ExclusionViolation):
		st.replace[l.Theirs.OID] = true // rows are trading values
		return errAgain
	case step == "insert" && len(l.Theirs.Key) > 0 && refusal.Code == sqlstate.UniqueViolation && !st.raced:
		st.raced = true // the checks will now see the row in the way, and name its key
		return errAgain
	}
	return err
}

func (tx *transaction) exec(ctx context.Context, statements []string) error {
	for _, statement := range statements {
		if _, err := tx.conn.Exec(ctx, statement); err != nil {
			return err
		}
	}
	return nil
}

// violation turns the database's own refusal of a row or a schema change into a conflict.
func violation(store branch.Store, err error) (branch.Conflict, bool) {
	refusal, ok := errors.AsType[*pgconn.PgError](err)
	classes := []string{"22", "23"}
	if store == branch.Schema {
		classes = append(classes, "0A", "2B", "3F", "42", "54", "P0")
	}
	if !ok || !slices.Contains(classes, refusal.Code[:2]) && refusal.Code != sqlstate.Denied {
		return branch.Conflict{}, false
	}
	conflict := branch.Conflict{Store: store, Kind: branch.Constraint, Key: cmp.Or(schema.Bare(refusal.ConstraintName), refusal.ColumnName), Detail: schema.Unhide(refusal.Message, nil)}
	conflict.Base, conflict.Ours, conflict.Theirs = orNull(nil), orNull(nil), orNull(nil)
	if refusal.TableName != "" {
		conflict.Table = schema.Name{Schema: refusal.SchemaName, Name: refusal.TableName}.Display()
	}
	if refusal.Detail != "" {
		conflict.Detail += ": " + refusal.Detail
	}
	switch refusal.Code {
	case sqlstate.UniqueViolation:
		conflict.Kind = branch.Unique
	case sqlstate.ForeignKeyViolation:
		conflict.Kind = branch.ForeignKey
	}
	conflict.ID = branch.ConflictID(store, conflict.Table, conflict.Key, conflict.Detail)
	return conflict, true
}
