package filewire

import (
	"context"
	"encoding/binary"
	"errors"

	"github.com/tinedb/tine/internal/branch"
)

// ID is that of the request's commit, which only one of its copies can make.
func (r *TakeRequest) ID() (id [16]byte) {
	binary.BigEndian.PutUint64(id[:], uint64(r.Owner))
	return id
}

// Take gives the branch an owner. If it fails, it sees to it that no lost attempt does so, as far as any door answers.
func (s Session) Take(ctx context.Context, request TakeRequest) (*TakeReply, error) {
	reply, lost, refusal := call(ctx, s, TakeCall, request)
	if refusal == nil || !lost && !errors.Is(refusal, branch.ErrUnavailable) {
		return reply, refusal
	}
	ctx = context.WithoutCancel(ctx)
	if _, err := Call(ctx, s, DisownCall, request.Owner); err != nil {
		return nil, refusal
	}
	// The lost attempt may be waiting in a paused node, to succeed later. Use up its ID.
	if used, err := Call(ctx, s, ApplyCall, ApplyRequest{ID: request.ID()}); err == nil && used.Repeated {
		_, _ = Call(ctx, s, DisownCall, request.Owner) // it may have got there in between
	}
	return nil, refusal
}
