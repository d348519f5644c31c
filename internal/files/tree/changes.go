package tree

import (
	"context"

	"github.com/tinedb/tine/internal/branch"
	filewire "github.com/tinedb/tine/internal/files/wire"
	"github.com/tinedb/tine/internal/index"
)

// Changes answers a ChangesCall. A move writes every path below it, and an edit each of a file's hard links, so none is left out.
func (t *Tree) Changes(ctx context.Context, view *branch.View, request *filewire.ChangesRequest) (*filewire.ChangesReply, error) {
	head, err := t.index.Head(ctx, view)
	reply, bytes := &filewire.ChangesReply{Head: head}, 0
	if err != nil || request.Branch == 0 {
		return reply, err
	}
	complete, err := t.index.Since(ctx, view, index.Files, index.Stamp{Branch: request.Branch, From: request.Since}, func(record *index.Record) bool {
		if !Mergeable(record.Key) {
			return true
		}
		path := Path(record.Key)
		merged := record.Origin != index.Stamp{}
		if inode(record.Entry) == request.Witness && record.Entry != nil && record.Stamp.Branch == request.Branch && !merged {
			reply.Witness = path
		}
		reply.Paths, bytes = append(reply.Paths, path), bytes+len(path)
		return len(reply.Paths) <= filewire.MaxChanges && bytes <= filewire.MaxWrite
	})
	if !complete || reply.Witness == "" {
		return &filewire.ChangesReply{Head: head}, err
	}
	return reply, nil
}
