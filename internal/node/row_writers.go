package node

import (
	"context"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/index"
	"github.com/tinedb/tine/internal/manifest"
)

// rowWriters is the shards' record of who writes each branch's rows, as far as it can be trusted. Claims pass a backup's
// freeze, so the restored database may have rows of a branch that the restored shard takes for unwritten.
type rowWriters struct {
	*index.Index
	restoredBelow branch.ID
}

// rowWriters must follow install, which begins a restore's epoch.
func (n *node) rowWriters() rowWriters {
	w := rowWriters{Index: n.index}
	n.manifest.Read(func(s *manifest.State) { w.restoredBelow = s.RestoredBelow() })
	return w
}

func (w rowWriters) RowWriter(ctx context.Context, view *branch.View) (branch.RowWriter, error) {
	writer, err := w.Index.RowWriter(ctx, view)
	return w.doubt(view.Branch, writer), err
}

func (w rowWriters) PromisedRowWriter(id branch.ID) (branch.RowWriter, bool) {
	writer, promised := w.Index.PromisedRowWriter(id)
	return w.doubt(id, writer), promised
}

func (w rowWriters) doubt(id branch.ID, recorded branch.RowWriter) branch.RowWriter {
	if recorded == branch.NoRowWriter && id < w.restoredBelow {
		return branch.SeveralRowWriters
	}
	return recorded
}
