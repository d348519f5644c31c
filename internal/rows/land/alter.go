package land

import (
	"context"
	"fmt"
	"strings"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/lineage"
	"github.com/tinedb/tine/internal/rows/schema"
)

// alter changes the target's schema around the landing of the rows.
func (st *staging) alter(ctx context.Context, land func() error) (err error) {
	st.checkNumbers()
	if len(st.Conflicts) > 0 {
		return nil
	}
	m := &ddl.Merge{Base: st.agreed, Ours: st.ours, Theirs: st.found, Choices: st.choices, ToBranch: !st.target.IsMainNow(), Doubts: st.agreement.doubts}
	m.ID = uint64(st.plan.ID)
	if st.plan.Undo == nil {
		m.Seen = st.sourcesMain()
	}
	if st.plan.Undo != nil {
		m.Reverting = true
		for _, echo := range st.plan.Echoed {
			_, key, _ := strings.Cut(echo, " ")
			m.LaterEchoes = append(m.LaterEchoes, schema.Echo{Key: key})
		}
		if m.Ours, err = st.restoring(ctx); err != nil {
			return err
		}
	}
	if !st.descends() {
		m.Restate()
	}
	merged := m.Run(st.found)
	st.merged, st.Schema, st.Conflicts = merged, len(m.Changes), m.Conflicts
	st.unplaced = st.findUnplaced(merged)
	for _, echo := range m.NewEchoes() {
		if !m.ToBranch {
			st.Written.Echoed = append(st.Written.Echoed, fmt.Sprint(echo.Merge, " ", echo.Key))
		}
	}
	if m.ToBranch && len(st.Conflicts) == 0 && st.plan.Undo == nil {
		if merged.Sequences, err = st.rejoined(ctx, merged.Sequences); err != nil {
			return err
		}
		if err := st.fitStorage(ctx, merged); err != nil {
			return err
		}
	}
	for _, table := range merged.Tables {
		if theirs := schema.Counterpart(st.found.Tables, table); table.Private && st.plan.Undo == nil && (theirs == nil || !theirs.Continues(table)) {
			st.whole[table.Serial()] = table.Family
		}
	}
	st.Schema += len(ddl.Refreshes(m.Refreshed(merged, st.refilled), m.Changes))
	if err := st.planRemakes(ctx, merged); err != nil {
		return err
	}
	if !m.ToBranch {
		if err := st.vetCode(ctx, merged, m.Changes); err != nil {
			return err
		}
	}
	if !m.ToBranch && m.Reverting {
		if err := st.checkNamed(ctx, merged); err != nil {
			return err
		}
	}
	if err := st.checkTables(ctx, merged); err != nil {
		return err
	}
	if m.ToBranch && len(st.Conflicts) == 0 {
		if err := st.alterBranch(ctx, m, merged, land); err != nil || len(st.Conflicts) > 0 {
			return err
		}
		return st.validateViews(ctx)
	}
	if err := st.vacate(ctx, merged); err != nil {
		return err
	}
	// Main's tables are altered only for a merge that may well succeed.
	if err := st.preview(ctx); err != nil || len(st.Conflicts) > 0 || st.plan.Refused {
		return err
	}
	if err := st.limitLocking(ctx, m, merged); err != nil {
		return err
	}
	if st.plan.ID == 0 {
		err = st.prove(ctx)
	} else {
		err = st.lockAndRecheck(ctx, m, merged)
	}
	if err != nil || len(st.Conflicts) > 0 {
		return err
	}
	st.Changes = 0
	// A source that has only taken main's own changes alters nothing, so its dry run holds up main no more than any other.
	harmless := len(m.Changes) == 0 && len(st.altered(nil)) == 0 && st.Schema == 0 && st.regrants() == nil
	if st.plan.ID != 0 || harmless {
		return st.keepPrepared(st.report(branch.Schema, st.alterMain(ctx, m, merged, land)))
	}
	return st.rehearse(ctx, func() error {
		if err := st.lockAltered(ctx, m.Changes); err != nil {
			return err
		}
		return st.report(branch.Schema, st.alterMain(ctx, m, merged, land))
	})
}

// checkTables reports the tables and columns that one side has written and the other has dropped, rewritten or left out.
func (st *staging) checkTables(ctx context.Context, merged *schema.Catalog) error {
	st.lost = 0
	if err := st.checkRewrites(ctx); err != nil {
		return err
	}
	if err := st.checkDeclined(ctx); err != nil {
		return err
	}
	return st.checkLosses(ctx, merged)
}

// lockAndRecheck locks what a merge that has passed its checks will alter, and reports what main has written in its way since.
func (st *staging) lockAndRecheck(ctx context.Context, m *ddl.Merge, merged *schema.Catalog) error {
	if err := st.copyAhead(ctx, merged); err != nil {
		return st.keepPrepared(err)
	}
	fault.Point("merge.copied")
	if err := st.prove(ctx); err != nil {
		return err
	}
	if err := st.lockAltered(ctx, m.Changes); err != nil {
		return st.keepPrepared(err)
	}
	if err := st.noteSequences(ctx, merged); err != nil {
		return err
	}
	if err := st.checkTables(ctx, merged); err != nil {
		return err
	}
	if stale, err := st.anyOvertaken(ctx); err != nil || !stale {
		return err
	}
	return st.preview(ctx)
}

// preview reports the keys that both sides changed, and counts ours, while the target has its old schema.
func (st *staging) preview(ctx context.Context) error {
	if err := st.pair(ctx); err != nil {
		return err
	}
	for _, l := range st.landings {
		l.uncast = true
	}
	if err := st.findMarks(ctx); err != nil { // a row's birth is read only where marks are known to be
		return err
	}
	if err := st.checkKeys(ctx); err != nil {
		return err
	}
	st.Changes = 0
	for _, table := range st.written {
		count, err := ask.One[int](ctx, st.conn, "SELECT count(*) FROM ("+render("ours", newLanding(st.plan, table, nil, lineage.Table{Table: table}))+") ours")
		st.Changes += count
		if err != nil {
			return err
		}
	}
	return st.describeConflicts(ctx)
}
