package land

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/lineage"
	"github.com/tinedb/tine/internal/rows/schema"
)

// A merge into main takes any trigger that its source has for one that has seen the source's rows.
// So a branch that has written rows cannot take one of main's triggers unasked. Another branch's may never
// reach main, or come with those rows. So the branch takes it, and its schema records a lapse.

// checkBroughtTriggers finds the triggers and rules that the merge brings, and that the target's writes would have fired.
// It reports main's, and gives merged a lapse for each of the others.
func (ck *checker) checkBroughtTriggers(ctx context.Context, merged *schema.Catalog) (err error) {
	merged.Lapses = slices.Clone(ck.found.Lapses)
	addLapses(merged, ck.ours.Lapses)
	if ck.plan.Undo != nil {
		return nil
	}
	main := &schema.Catalog{}
	if ck.plan.BringsMain() {
		if main, err = ck.mainAsKnown(ctx, ck.plan.Known); err != nil {
			return err
		}
	}
	for _, table := range merged.Tables {
		was := schema.Counterpart(ck.found.Tables, table)
		if _, whole := ck.whole[table.Serial()]; whole || was == nil {
			continue
		}
		if ck.plan.BringsMain() && table.HasRules && !was.HasRules {
			if write, err := ck.targetWrite(ctx, was); err != nil {
				return err
			} else if write != "" {
				ck.schemaConflict(was, "rules", "main has given this table rules, which would never see the rows that the target has written", write, branch.Ours)
			}
		}
		inTarget, err := ddl.Triggers(merged, table, ck.found)
		if err != nil {
			return err
		}
		onMain, err := ddl.Triggers(merged, table, main)
		if err != nil {
			return err
		}
		for i, g := range inTarget {
			if g.Ran {
				continue
			}
			if err := ck.checkBroughtTrigger(ctx, merged, was, g, onMain[i].Ran); err != nil {
				return err
			}
		}
	}
	return nil
}

func (ck *checker) checkBroughtTrigger(ctx context.Context, merged *schema.Catalog, theirs *schema.Table, g ddl.Trigger, mains bool) error {
	write, err := ck.targetWrite(ctx, theirs)
	if err != nil || write == "" {
		return err
	}
	events := ddl.Inserts | ddl.Updates | ddl.Deletes
	if ours := schema.Counterpart(ck.ours.Tables, theirs); ours != nil && ddl.Related(ours, theirs) {
		back := newLanding(ck.plan, theirs, nil, lineage.Table{Table: ours, Layers: lineage.Of(ck.plan.Source, ck.plan.Layers[0])})
		back.offerBeyond(ck.target, branch.Stretches(back.Seen))
		back.uncast = true
		events, err = ask.One[ddl.Events](ctx, ck.conn, render("events", back))
	}
	if err != nil || g.Events&events == 0 {
		return err
	} else if mains {
		ck.schemaConflict(theirs, "trigger "+g.Name, "main has added or changed this trigger, which would never see the rows that the target has written", g.Definition+write, branch.Ours)
		return nil
	}
	unseen := newLanding(ck.plan, theirs, nil, lineage.Table{Table: theirs})
	unseen.offerBeyond(ck.target.Branches(), branch.Stretches(unseen.Seen))
	lapse := schema.Lapse{Table: theirs.Serial(), Trigger: g.Name, Function: g.Function, Routine: g.Routine}
	result, _ := ck.conn.Query(ctx, render("last writes", unseen))
	_, err = pgx.ForEachRow(result, []any{&lapse.Writer, &lapse.Xid}, func() error {
		addLapses(merged, []schema.Lapse{lapse})
		return nil
	})
	return err
}

func addLapses(c *schema.Catalog, lapses []schema.Lapse) {
	for _, lapse := range lapses {
		if !slices.Contains(c.Lapses, lapse) {
			c.Lapses = append(c.Lapses, lapse)
		}
	}
}

// heedLapses takes back that some of a table's triggers ran in the source, if the target had them already and has yet to receive rows that they missed.
func (tx *transaction) heedLapses(table *schema.Table, triggers []ddl.Trigger) error {
	if len(tx.ours.Lapses) == 0 || tx.plan.Undo != nil {
		return nil
	}
	settled := lineage.Writes(tx.plan.Received.Stretches().Union(tx.plan.Theirs.Of(branch.RowsOf(table.Serial()))))
	inTarget, err := ddl.Triggers(tx.theirs, table, tx.found)
	for i, g := range inTarget {
		missed := func(lapse schema.Lapse) bool {
			same := lapse.Trigger == g.Name || lapse.Function == g.Function || g.Routine != 0 && lapse.Routine == g.Routine
			return lapse.Table == table.Serial() && same && !settled.Holds(branch.ID(lapse.Writer), lapse.Xid)
		}
		if g.Ran && slices.ContainsFunc(tx.ours.Lapses, missed) {
			triggers[i].Ran = false
		}
	}
	return err
}
