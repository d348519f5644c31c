package land

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/lineage"
	"github.com/tinedb/tine/internal/rows/schema"
)

// A revert is a merge whose source is the target as it was before another merge, and whose base is that
// state with the other's transaction added. Its rows are found by that transaction's id, so they include
// whatever its triggers wrote, and no trigger fires again.

// noteWritten records what a revert of the staged merge will need.
func (st *staging) noteWritten(ctx context.Context) (err error) {
	st.Written.Xid = st.xid
	if st.altering() && st.target.IsMainNow() {
		st.Written.Generation, err = describedBy(ctx, st.conn, st.xid)
	} else if st.altering() {
		st.Written.Generation, err = st.target.Generation(ctx, st.conn)
	} else if st.target.IsMainNow() {
		st.Written.Narrow, st.Written.Whole = true, searchedParents(st.theirs)
	}
	return err
}

// searchedParents returns the side tables in which a revert may look for any row as it was: those of the parents
// of a foreign key that is not valid, or that refers to other columns than their key. See sparingParent and referenceRules.
func searchedParents(catalog *schema.Catalog) (ids []int64) {
	for _, table := range catalog.Tables {
		for _, part := range table.Parts() {
			for _, key := range part.ForeignKeys {
				if parent := catalog.Table(key.Parent); parent != nil && (isNotValid(key) || !slices.Equal(key.ParentColumns, parent.Key)) {
					ids = append(ids, parent.ID)
				}
			}
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

func isNotValid(key schema.ForeignKey) bool { return strings.HasSuffix(key.Definition, " NOT VALID") }

// Forgets reports whether the landing is a revert that may no longer have the source's values of the rows which main has updated since.
func (l *landing) Forgets() bool {
	return l.Undo != nil && l.Undo.Rows.Narrow && !slices.Contains(l.Undo.Rows.Whole, l.Ours.ID)
}

// describedBy stands for what one transaction has made of main's schema. The rest may change before the merge takes its cut.
func describedBy(ctx context.Context, db ask.Querier, xid uint64) (string, error) {
	return ask.One[string](ctx, db, `SELECT tine.digest(ARRAY(SELECT id FROM tine.objects WHERE from_xid = $1::text::xid8 ORDER BY id))`, fmt.Sprint(xid))
}

// noteLedger counts rows that the merge has written to a table of main's, if that has no key.
func (st *staging) noteLedger(l *landing) {
	if len(l.Theirs.Key) > 0 || l.changes == 0 || l.whole || !st.target.IsMainNow() {
		return
	}
	if st.Written.Ledgers == nil {
		st.Written.Ledgers = map[uint32]int{}
	}
	st.Written.Ledgers[l.Theirs.Serial()] = l.changes
}

// checkRevertible refuses to undo what a merge did to the schema, if reclaim has taken its description. It did so before format 7.
func (of *offer) checkRevertible(ctx context.Context) error {
	made := of.plan.Undo.Rows
	if made.Generation == "" || made.Generation == of.agreed.Generation {
		return nil
	}
	if left, err := describedBy(ctx, of.Pool, made.Xid); err != nil || left == made.Generation {
		return err
	}
	return branch.ErrUnsupported.Withf("what this merge did to the schema was changed again under an earlier release, so it can no longer be reverted")
}

// checkLedgers reports main's tables without a key in which a later write has undone some of the merge's.
func (st *staging) checkLedgers(ctx context.Context) error {
	for _, table := range st.ours.Tables {
		wrote := st.plan.Undo.Rows.Ledgers[table.Serial()]
		if wrote == 0 || st.excluded[table.Serial()] {
			continue
		}
		count := func(in *schema.Table) (int, error) {
			return ask.One[int](ctx, st.conn, "SELECT count(*) "+render("undone writes", newLanding(st.plan, in, nil, lineage.Table{Table: in})))
		}
		left, err := count(table)
		// A merge that drops a column begins the table's history anew, and its rows may have landed after that.
		if after := schema.Counterpart(st.agreed.Tables, table); err == nil && left == 0 && after != nil && after.ID != table.ID {
			left, err = count(after)
		}
		if err != nil {
			return err
		} else if left < wrote {
			st.tableConflict(table, "this table has no key, and rows that the merge wrote to it have changed since, so only the others can be reverted", "", branch.Ours)
		}
	}
	return nil
}
