package lineage

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/branch"
)

// Records is added to a branch's id in the versions that hold what its merges have recorded of each key's past. They are
// marked as deletions, and no view reads them. They are closed, mirrored and reclaimed as the branch's own are.
const Records = 1 << 61

// Writes is a set of them that need not begin where their branches do.
type Writes branch.Stretches

// Stretches returns the writes that the layers hold. Each must have a cut.
func (l Layers) Stretches() (all branch.Stretches) {
	for _, layer := range l {
		all = append(all, branch.Through(layer.Cut)...)
	}
	return all.Union()
}

// Floors returns a layer for each branch of which w has every write up to some cut.
func (w Writes) Floors() (floors Layers) {
	for _, stretch := range w {
		if stretch.After == nil {
			floors = append(floors, Layer{stretch.Branch, stretch.Through})
		}
	}
	return floors
}

// Holds reports whether w has what a branch wrote in a transaction.
func (w Writes) Holds(id branch.ID, xid uint64) bool {
	return slices.ContainsFunc(branch.Stretches(w).Of(id), func(s branch.Span[*branch.Cut]) bool {
		return s.Through.Rows.Snapshot.Sees(xid) && (s.After == nil || !s.After.Rows.Snapshot.Sees(xid))
	})
}

// Has is SQL for the same.
func (w Writes) Has(id, xid string) string {
	tests := []string{w.Floors().Has(id, xid)}
	for _, s := range w {
		if s.After != nil {
			tests = append(tests, Layers{{s.Branch, s.Through}}.Has(id, xid)+" AND NOT "+Layers{{s.Branch, s.After}}.Has(id, xid))
		}
	}
	return "(" + strings.Join(tests, " OR ") + ")"
}

// HasOrigin is Has for the write that first made a row of a versions table.
func (w Writes) HasOrigin(version string) string {
	return w.Has(fmt.Sprintf("coalesce(%[1]s.tine_origin_branch, %[1]s.tine_branch)", version), fmt.Sprintf("coalesce(%[1]s.tine_origin_from, %[1]s.tine_from)", version))
}
