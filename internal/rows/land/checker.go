package land

import (
	"context"
	"fmt"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ddl"
	"github.com/tinedb/tine/internal/rows/lineage"
	"github.com/tinedb/tine/internal/rows/schema"
)

// checker pairs the source's tables with the target's, and finds what stands in the way of each landing.
type checker struct {
	transaction
	whole    map[uint32]int64      // by serial, the family of each of our tables that replaces the target's rows
	vacated  map[uint32]vacancy    // by serial
	joinable map[uint32]int        // by serial, the rows that could be joined under the target's old schema
	idle     map[uint32]bool       // by serial, the written tables that have no landing because they bring nothing
	spared   map[uint32]bool       // by serial, those that have none because they keep a partition which the source drops
	lost     int                   // rows that go with the tables which land whole
	omits    map[uint32][]omission // by serial, once they have been looked for
	landings []*landing
	judged   []*landing // those that last got verdicts: see rejudge.go
	held     int        // see heldBytes
	branch.Staging
}

// report adds err to the conflicts if it is the database's refusal of the merge, and returns it otherwise.
func (ck *checker) report(store branch.Store, err error) error {
	if conflict, ok := violation(store, err); ok {
		ck.Conflicts = append(ck.Conflicts, conflict)
		return nil
	}
	return err
}

// pair finds the target's table for each one that the source wrote.
func (ck *checker) pair(ctx context.Context) error {
	ck.landings, ck.idle = nil, map[uint32]bool{}
	for _, ours := range ck.written {
		theirs := schema.Counterpart(ck.theirs.Tables, ours)
		_, whole := ck.whole[ours.Serial()]
		switch {
		case ck.spared[ours.Serial()]:
			continue
		case theirs != nil && ddl.Related(theirs, ours):
			l := newLanding(ck.plan, ours, schema.Counterpart(ck.base.Tables, ours), lineage.Table{Table: theirs, Layers: ck.target})
			l.whole, l.Began = whole, ck.began
			if whole && (!ck.target.IsMainNow() || ck.plan.Undo != nil || !ours.Private) {
				l.copyWhole(ck.plan)
			} else if whole { // with what earlier merges left out of it
				l.offerBeyond(l.Ours.Layers, nil)
			}
			if gone, ok := ck.vacated[theirs.Serial()]; ok && ck.plan.Undo != nil {
				l.Vacated = gone.holds(ours, func(c *schema.Column) string { return c.FromMain("m") })
			} else if ok {
				l.Vacated = gone.holds(ours, func(c *schema.Column) string { return c.FromVersion("v") })
			}
			if err := ck.findReplaced(ctx, l); err != nil {
				return err
			}
			ck.landings = append(ck.landings, l)
			continue
		case whole, schema.Counterpart(ck.agreed.Tables, ours) == nil:
			continue // it is yet to be made, or a choice has left it out
		}
		news, err := ck.sourceWrote(ctx, ours)
		if err == nil && (news || theirs != nil) {
			news, err = ck.outlastsCancellations(ctx, ours, news)
		}
		if err != nil {
			return err
		}
		ck.idle[ours.Serial()] = !news && ddl.Related(schema.Counterpart(ck.agreed.Tables, ours), ours)
		detail, identity := "the target has dropped this table", ""
		if theirs != nil {
			detail, identity = "the target has changed this table's key or converted a column's values", fmt.Sprint(theirs.Family)
		}
		if news {
			ck.tableConflict(ours, detail+", so the rows written to it cannot land", identity, branch.Theirs)
		}
	}
	return nil
}

// tableConflict reports a conflict over a whole table, unless the plan chooses the one side that can be taken.
func (ck *checker) tableConflict(table *schema.Table, detail, identity string, possible branch.Side) {
	ck.schemaConflict(table, "table "+table.Display(), detail, identity, possible)
}

// schemaConflict does the same for any part of a table.
func (ck *checker) schemaConflict(table *schema.Table, part, detail, identity string, possible branch.Side) {
	conflict := bareConflict(branch.Schema, branch.BothChanged, table.Display(), part, fmt.Sprintf("%s; take %s, or leave the table out", detail, possible))
	conflict.ID = branch.ConflictID(branch.Schema, table.Display(), part+": "+detail, identity)
	if ck.choices[conflict.ID] != possible {
		ck.Conflicts = append(ck.Conflicts, conflict)
	}
}

// bareConflict returns one that has no rows or definitions to show.
func bareConflict(store branch.Store, kind branch.ConflictKind, table, key, detail string) branch.Conflict {
	return branch.Conflict{Store: store, Kind: kind, Table: table, Key: key, Detail: detail, Base: orNull(nil), Ours: orNull(nil), Theirs: orNull(nil)}
}
