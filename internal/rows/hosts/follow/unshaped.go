package follow

// To change a table's columns waits for whoever is using it, and a merge may do that for minutes. So a table that is in such use
// keeps the layout that it has, and is unshaped. It counts as a sketch, and so stays behind until a later pull has reshaped it.
//
// The host's descriptions go ahead all the same, so that new forks connect. What must hold: for a cut that the table does not
// show, nothing is generated over it and no branch's rows are copied into it. See Shaped and Pass.

import (
	"slices"

	"github.com/tinedb/tine/internal/branch"
)

// unshapedSQL lists those that are behind.
const unshapedSQL = `ARRAY(SELECT id FROM tine.behind JOIN tine.copies USING (id) WHERE layout ? 'unshaped')`

func (set *tables) unshaped() (ids []int64) {
	for _, table := range set.all {
		if table.Unshaped {
			ids = append(ids, table.ID)
		}
	}
	return ids
}

// Shaped reports whether a host that has passed a cut has some tables' columns as of that.
func (f *Follower) Shaped(cut branch.RowCut, needs Needs) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.shows(cut.Snapshot, func(id int64) bool { return f.isUnshaped(id) && needs(id) })
}

// isUnshaped needs f.mu.
func (f *Follower) isUnshaped(id int64) bool { return slices.Contains(f.partly.unshaped, id) }
