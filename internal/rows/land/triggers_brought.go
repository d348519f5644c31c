package land

import (
	"context"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/lineage"
	"github.com/tinedb/tine/internal/rows/schema"
)

// A merge into main takes any trigger that its source has for one that has seen the source's rows.
// So a branch that has written rows cannot take one of main's triggers unasked.

// checkMainsTriggers reports the triggers and rules that the merge brings from main, if the target has made writes that would fire them.
func (st *staging) checkMainsTriggers(ctx context.Context) error {
	if st.plan.MainHas == nil {
		return nil
	}
	main, err := st.mainAsKnown(ctx, st.plan.Known)
	if err != nil {
		return err
	}
	for _, table := range st.theirs.Tables {
		was := schema.Counterpart(st.found.Tables, table)
		if _, whole := st.whole[table.Serial()]; whole || was == nil {
			continue
		}
		if table.HasRules && !was.HasRules {
			if write, err := st.targetWrite(ctx, was); err != nil {
				return err
			} else if write != "" {
				st.schemaConflict(was, "rules", "main has given this table rules, which would never see the rows that the target has written", write, branch.Ours)
			}
		}
		inTarget, err := ddl.Triggers(st.theirs, table, st.found)
		if err != nil {
			return err
		}
		onMain, err := ddl.Triggers(st.theirs, table, main)
		if err != nil {
			return err
		}
		for i, g := range inTarget {
			if g.Ran || !onMain[i].Ran {
				continue
			}
			if err := st.checkMainsTrigger(ctx, was, g); err != nil {
				return err
			}
		}
	}
	return nil
}

func (st *staging) checkMainsTrigger(ctx context.Context, theirs *schema.Table, g ddl.Trigger) error {
	write, err := st.targetWrite(ctx, theirs)
	if err != nil || write == "" {
		return err
	}
	events := ddl.Inserts | ddl.Updates | ddl.Deletes
	if ours := schema.Counterpart(st.ours.Tables, theirs); ours != nil && ddl.Related(ours, theirs) {
		back := newLanding(st.plan, theirs, nil, lineage.Table{Table: ours, Layers: lineage.Of(st.plan.Source, st.plan.Layers[0])})
		back.Ours.Layers, back.Received, back.MainHas, back.uncast = st.target, back.Known, nil, true
		events, err = ask.One[ddl.Events](ctx, st.conn, render("events", back))
	}
	if err == nil && g.Events&events != 0 {
		st.schemaConflict(theirs, "trigger "+g.Name, "main has added or changed this trigger, which would never see the rows that the target has written", g.Definition+write, branch.Ours)
	}
	return err
}
