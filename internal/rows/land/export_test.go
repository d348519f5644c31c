package land

import (
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/lineage"
	"github.com/tinedb/tine/internal/rows/schema"
)

// Statement renders a template for a table that no side has altered.
func Statement(name string, plan *branch.Merge, table *schema.Table) string {
	l := newLanding(plan, table, table, lineage.Table{Table: table, Layers: lineage.Of(plan.Target, nil)})
	l.Began = plan.Layers[0].Rows.Snapshot.String()
	switch name {
	case "pasts", "long pasts":
		plan.Reclaim = cutsOfMain{plan.Known[branch.Main]}
		q := (&transaction{offer: offer{plan: plan, target: l.Theirs.Layers}, xid: 3}).newPastsQuery(l)
		if name == "long pasts" {
			q.Ours.TriesShort, q.Theirs.TriesShort = false, false
		}
		return render("pasts", q)
	case "all marks":
		return l.allMarks()
	case "record on main", "record in a branch":
		return render(name, &recorder{Landing: l, runs: []*recordedRun{{Keys: [][]string{{"1"}}, Replaces: true}}})
	}
	return render(name, l)
}

type cutsOfMain []*branch.Cut

func (c cutsOfMain) CutsOfMain() []*branch.Cut { return c }
func (cutsOfMain) Fate(branch.ID) branch.Fate  { return branch.Readable }
