package land

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/lineage"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/internal/rows/sqlfile"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// Each of the target's triggers must see each write once. Those that ran in the
// source stay silent, since their effects are among its rows. Of the others,
// main fires the ones that it would fire for a replicated write, and any that
// is left is a conflict. A constraint trigger judged only the source's rows, so
// main runs it again on the merged ones, and takes back whatever it wrote.

// sortTriggers decides what becomes of each trigger of the tables that the merge writes.
func (ck *checker) sortTriggers(ctx context.Context) error {
	for _, l := range ck.landings {
		triggers, err := ddl.Triggers(ck.theirs, l.Theirs.Table, ck.agreed, ck.ours)
		if err == nil {
			err = ck.heedLapses(l.Theirs.Table, triggers)
		}
		if err != nil {
			return err
		}
		if l.Theirs.HasRules && !l.Ours.HasRules {
			if wrote, err := ck.sourceWrote(ctx, l.Ours.Table); err != nil {
				return err
			} else if wrote {
				ck.schemaConflict(l.Theirs.Table, "rules", "the target has given this table rules, which have not seen the source's rows", "", branch.Ours)
			}
		}
		var events ddl.Events
		if slices.ContainsFunc(triggers, func(g ddl.Trigger) bool { return !g.Ran || g.Constraint }) {
			if events, err = ask.One[ddl.Events](ctx, ck.conn, render("events", l)); err != nil {
				return err
			}
		}
		for _, g := range triggers {
			if err := ck.sortTrigger(ctx, l, g, g.Events&events != 0); err != nil {
				return err
			}
		}
	}
	// What a trigger writes must come after the rows that would overwrite it.
	slices.SortStableFunc(ck.landings, func(a, b *landing) int { return min(len(a.fired), 1) - min(len(b.fired), 1) })
	return nil
}

func (ck *checker) sortTrigger(ctx context.Context, l *landing, g ddl.Trigger, concerned bool) error {
	toMain, replicated := ck.target.IsMainNow(), g.Enabled != "O"
	fires := toMain && replicated && ck.plan.Undo == nil
	if fires && concerned && (g.Enabled == "R" || !g.Known) && ck.choices[firingConflict(l, "").ID] != branch.Ours {
		l.fired = append(l.fired, g)
		return nil
	} else if toMain && replicated {
		l.silenced = append(l.silenced, g)
	}
	switch {
	case !concerned || g.Enabled == "R":
	case g.Constraint:
		return ck.sortConstraintTrigger(ctx, l, g)
	case !g.Ran && (g.Known || !fires):
		ck.schemaConflict(l.Theirs.Table, "trigger "+g.Name, "the target has added or changed this trigger, which has not seen the source's rows", g.Definition, branch.Ours)
	}
	return nil
}

// sortConstraintTrigger has a constraint trigger checked, unless it has run in the source on all the rows that it can read.
func (ck *checker) sortConstraintTrigger(ctx context.Context, l *landing, g ddl.Trigger) error {
	reads, stale := g.Reads(ck.theirs), !g.Ran
	if ck.target.IsMainNow() { // no writer may pass the same check at the same time, as the trigger's own locks will be let go
		locked := slices.DeleteFunc(slices.Clone(reads), func(t *schema.Table) bool {
			triggers, _ := ddl.Triggers(ck.theirs, t)
			return !slices.ContainsFunc(triggers, func(other ddl.Trigger) bool { return other.Constraint })
		})
		if _, err := ck.conn.Exec(ctx, "LOCK TABLE "+sqlfile.Join(append(locked, l.Theirs.Table), ", ", (*schema.Table).SQL)+" IN SHARE ROW EXCLUSIVE MODE"); err != nil {
			return err
		}
	}
	// It has seen no row that a merge joined or brought, nor the rows without those that choices will leave out.
	stale = stale || ck.target.IsMainNow() && (ck.plan.Options.Combine || ck.sourceTookMerges() || len(ck.choices) > 0)
	for ; !stale && len(reads) > 0; reads = reads[1:] {
		differs, err := ck.differs(ctx, reads[0])
		if err != nil {
			return err
		}
		stale = differs
	}
	if stale && ck.target.IsMainNow() {
		l.checked = append(l.checked, g)
	} else if stale {
		conflict := triggerConflict(l, g.Name, "the target has changed this constraint trigger, or has other rows than it read in the source, and only main can run it again; "+
			"take ours to leave the check to the merge that brings these rows to main, or leave the table out")
		if ck.choices[conflict.ID] != branch.Ours {
			ck.Conflicts = append(ck.Conflicts, conflict)
		}
	}
	return nil
}

// sourceTookMerges reports whether the source knows more than its own lineage.
func (of *offer) sourceTookMerges() bool {
	return of.plan.Undo == nil && len(lineage.Known(of.plan.Known).Beyond(lineage.Of(of.plan.Source, of.plan.Layers[0]))) > 0
}

func (ck *checker) refuseTrigger(l *landing, name, detail string) {
	ck.Conflicts = append(ck.Conflicts, triggerConflict(l, name, detail))
}

func triggerConflict(l *landing, name, detail string) branch.Conflict {
	conflict := bareConflict(branch.Rows, branch.Constraint, l.Theirs.Display(), "trigger "+name, detail)
	conflict.ID = branch.ConflictID(branch.Rows, conflict.Table, conflict.Key, detail)
	return conflict
}

// firingConflict says that the triggers which main would fire cannot run. Taking ours lands the rows without them.
func firingConflict(l *landing, reason string) branch.Conflict {
	detail := "main's replication triggers cannot see the source's rows: " + reason + "; take ours to land them unseen, or leave the table out"
	conflict := bareConflict(branch.Schema, branch.BothChanged, l.Theirs.Display(), "triggers", detail)
	conflict.ID = branch.ConflictID(branch.Schema, conflict.Table, conflict.Key, "")
	return conflict
}

// checkTriggerEvents reports the triggers that would miss an update, because it lands as a delete and an insert.
func (ck *checker) checkTriggerEvents(context.Context) error {
	for _, l := range ck.landings {
		if !ck.replace[l.Theirs.OID] || l.whole {
			continue
		}
		const reason = "updates must land as deletes and inserts"
		misses := func(g ddl.Trigger) bool { return g.Events&(ddl.Inserts|ddl.Updates) == ddl.Updates }
		if len(l.fired) > 0 && (len(l.Theirs.Key) > 0 || slices.ContainsFunc(l.fired, misses)) {
			ck.Conflicts = append(ck.Conflicts, firingConflict(l, reason))
		}
		if i := slices.IndexFunc(l.checked, misses); i >= 0 {
			ck.refuseTrigger(l, l.checked[i].Name, "this constraint trigger cannot be checked, because "+reason)
		}
	}
	return nil
}

// checkConstraintTriggers lands the rows with those triggers on, and takes it all back. That takes back what they
// write too, which is lost if the source never ran them: a second try without those shows whether they wrote.
func (st *staging) checkConstraintTriggers(ctx context.Context) error {
	checked := slices.DeleteFunc(slices.Clone(st.landings), func(l *landing) bool { return len(l.checked) == 0 })
	if len(checked) == 0 || len(st.Conflicts) > 0 {
		return nil
	}
	withAll, err := st.tryConstraintTriggers(ctx, checked, ddl.Trigger{})
	for _, l := range checked {
		for _, g := range l.checked {
			if err != nil || len(st.Conflicts) > 0 {
				return err
			} else if g.Ran {
				continue
			}
			var without int64
			without, err = st.tryConstraintTriggers(ctx, checked, g)
			if err == nil && (without != withAll || without == 0) { // zero if the server keeps no counts
				st.schemaConflict(l.Theirs.Table, "trigger "+g.Name, "the target has added or changed this constraint trigger, whose own writes a merge cannot keep", g.Definition, branch.Ours)
			}
		}
	}
	return err
}

// tryConstraintTriggers makes one such try with all of them but one, and counts the rows that its last statement writes.
// Their tables are written last and in that one statement, so that each trigger sees the whole result.
func (st *staging) tryConstraintTriggers(ctx context.Context, checked []*landing, off ddl.Trigger) (written int64, err error) {
	var enable, writes, names []string
	for _, l := range checked {
		on := slices.DeleteFunc(slices.Clone(l.checked), func(g ddl.Trigger) bool { return g.On == off.On && g.Name == off.Name })
		enable = slices.Concat(enable, switchTriggers(slices.Concat(l.silenced, l.fired), "D"), switchTriggers(on, "A"))
		for _, step := range st.steps(l, true) {
			writes = append(writes, render(step, l))
		}
		for _, g := range on {
			names = append(names, g.Name)
		}
	}
	changes, cells := st.Changes, slices.Clone(st.cells)
	if _, err := st.conn.Exec(ctx, "SAVEPOINT trial; SET CONSTRAINTS ALL IMMEDIATE"); err != nil {
		return 0, err
	}
	for _, l := range st.landings {
		if len(l.checked) == 0 {
			if err := st.applyToMain(ctx, l); err != nil || len(st.Conflicts) > 0 {
				return 0, err
			}
		}
	}
	if err := st.exec(ctx, enable); err != nil {
		return 0, err
	}
	before, err := ask.One[int64](ctx, st.conn, render("rows written", nil))
	if err != nil {
		return 0, err
	}
	_, err = st.write(ctx, checked[0].owner, render("in order", writes))
	if refusal := refusalBy(err); refusal != nil && (refusal.Code == sqlstate.UniqueViolation || refusal.Code == sqlstate.ExclusionViolation) {
		if i := slices.IndexFunc(checked, func(l *landing) bool { return l.holds(refusal) && !st.replace[l.Theirs.OID] && len(l.Theirs.Key) > 0 }); i >= 0 {
			st.replace[checked[i].Theirs.OID] = true // rows may be trading values
			return 0, errAgain
		}
	}
	if refusal := refusalBy(err); refusal != nil {
		st.refuseTrigger(checked[0], strings.Join(names, " or "), refusal.Message)
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	after, err := ask.One[int64](ctx, st.conn, render("rows written", nil))
	if err != nil {
		return 0, err
	}
	st.Changes, st.cells = changes, cells
	_, err = st.conn.Exec(ctx, "ROLLBACK TO trial; RELEASE trial")
	return after - before, err
}

// disownEdits makes main's own the landed rows that a fired trigger has since edited, so that their source cannot overwrite them.
func (st *staging) disownEdits(ctx context.Context) error {
	for _, l := range st.landings {
		if st.fired != nil && len(l.Theirs.Key) > 0 {
			if _, err := st.conn.Exec(ctx, render("disown edits", l)); err != nil {
				return err
			}
		}
	}
	return nil
}

// refusalBy returns the error that a trigger may have raised, unless it is one that could pass or that the merge handles itself.
func refusalBy(err error) *pgconn.PgError {
	refusal, ok := errors.AsType[*pgconn.PgError](err)
	if !ok || slices.Contains([]string{"08", "40", "53", "57", "58", "TN"}, refusal.Code[:2]) || slices.Contains([]string{"55P03", sqlstate.IdleTimeout, codeUnsafeLabel}, refusal.Code) {
		return nil
	}
	return refusal
}

// switchTriggers returns statements that give triggers a pg_trigger.tgenabled, or their own again if that is empty.
func switchTriggers(triggers []ddl.Trigger, enabled string) (statements []string) {
	for _, g := range triggers {
		verb := map[string]string{"D": "DISABLE", "A": "ENABLE ALWAYS", "R": "ENABLE REPLICA"}[cmp.Or(enabled, g.Enabled)]
		statements = append(statements, fmt.Sprintf("ALTER TABLE %s %s TRIGGER %s", g.On.SQL(), verb, schema.Quote(g.Name)))
	}
	return statements
}
