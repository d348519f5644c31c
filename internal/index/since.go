package index

import (
	"context"
	"strings"

	"github.com/tinedb/tine/internal/branch"
)

// Since visits the view's current versions in a space, deletions included, that were written after a version of its branch or of an ancestor,
// for as long as visit returns true. It reports whether that was all. It is not if the view does not descend from that version, or that is main's.
func (x *Index) Since(ctx context.Context, view *branch.View, space Space, past Stamp, visit func(*Record) bool) (complete bool, err error) {
	later := map[branch.ID]bool{}
	at := view
	for ; at.Branch != past.Branch && at.Parent != nil; at = at.Parent {
		later[at.Branch] = true
		if at.Parent.Branch == past.Branch && at.Cut.Index < past.From {
			return false, nil
		}
	}
	if at.Parent == nil {
		return false, nil
	}
	r, err := x.openLatest(ctx, view, "")
	if err != nil {
		return false, err
	}
	defer r.close()
	prefix, records := keyOf(space, ""), r.layer.tree.Iter()
	for more := records.Seek(prefix); more && strings.HasPrefix(records.Key(), prefix); more = records.Next() {
		stamp := records.Value().Stamp
		if (later[stamp.Branch] || stamp.Branch == past.Branch && stamp.From > past.From) && !visit(records.Value()) {
			return false, nil
		}
	}
	return true, nil
}
