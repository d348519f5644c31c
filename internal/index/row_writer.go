package index

import (
	"context"
	"time"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/index/shard"
)

// ClaimRows must succeed before a door first writes a branch's rows. It bars no other
// door. Once it has returned, RowWriter tells none that it is the only one.
func (x *Index) ClaimRows(ctx context.Context, view *branch.View, writer branch.RowWriter) error {
	_, err := x.apply(ctx, view.Shard, shard.Command{Claim: &shard.Claim{Branch: view.Branch, Writer: writer}})
	return err
}

// PromisedRowWriter is RowWriter, if this node can tell without asking.
func (x *Index) PromisedRowWriter(id branch.ID) (branch.RowWriter, bool) {
	w, ok := x.watches.current(shard.RowsOf(id))
	return branch.RowWriter(w.head), ok
}

// RowWriter says who has claimed a branch's rows, as of an instant during the call. It fails if the branch is discarded.
func (x *Index) RowWriter(ctx context.Context, view *branch.View) (branch.RowWriter, error) {
	id, note := x.watches.open(shard.RowsOf(view.Branch))
	reply, err := fetchRowWriter.call(ctx, x, view.Shard, &rowWriterRequest{Branch: view.Branch, Watcher: watcher{Node: x.host.Name(), ID: id}})
	if err != nil {
		return branch.SeveralRowWriters, err
	}
	note(promise{Head: branch.Version(reply.Writer), For: reply.For})
	return reply.Writer, nil
}

type rowWriterRequest struct {
	_       struct{} `cbor:",toarray"`
	Branch  branch.ID
	Watcher watcher
}

type rowWriterReply struct {
	_      struct{} `cbor:",toarray"`
	Writer branch.RowWriter
	For    time.Duration // as in a promise
}

var fetchRowWriter = onLeader("row-writer", func(r *replica, ctx context.Context, req *rowWriterRequest) (*rowWriterReply, error) {
	term, err := r.vouch(ctx, r.reigning(), shard.RowsOf(req.Branch), req.Watcher)
	if err != nil {
		return nil, err
	}
	now := r.applied()
	defer now.Close()
	b := now.Branch(req.Branch)
	if b.Fenced {
		return nil, branch.ErrDiscarded
	}
	return &rowWriterReply{Writer: b.RowWriter, For: term}, nil
})
