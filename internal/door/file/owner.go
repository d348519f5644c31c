package filedoor

import (
	"context"
	"errors"
	"fmt"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/door/pace"
	"github.com/tinedb/tine/internal/files/owner"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

func (d *Door) take(ctx context.Context, access branch.Access, request *filewire.TakeRequest) (*filewire.TakeReply, error) {
	if err := d.payForWrite(ctx, access, 0, 0); err != nil {
		return nil, err
	}
	if err := owner.Take(ctx, d.index, access.View, request); err != nil {
		return nil, err
	}
	return d.describeTree(ctx, access.View, access.Scope.Path)
}

func (d *Door) describeTree(ctx context.Context, view *branch.View, top string) (*filewire.TakeReply, error) {
	root, err := d.tree.Stat(ctx, view, top)
	if err != nil {
		return nil, err
	}
	touched, pristine, err := d.tree.Touched(ctx, view)
	if err != nil {
		return nil, err
	}
	room, err := d.roomOf(ctx, view)
	return &filewire.TakeReply{Root: d.sealer.file("", root), Pristine: pristine, Touched: touched, Room: room}, err
}

func (d *Door) room(ctx context.Context, access branch.Access, _ *filewire.None) (*filewire.Room, error) {
	if err := d.pacer.Spend(ctx, access.View.Branch, pace.Read); err != nil {
		return nil, err
	}
	return d.roomOf(ctx, access.View)
}

func (d *Door) roomOf(ctx context.Context, view *branch.View) (*filewire.Room, error) {
	left, overdraft, err := d.index.Room(ctx, view)
	if err != nil {
		return nil, err
	}
	bytes, moreBytes, err := d.index.BytesLeft(ctx, view)
	if view.MaxBytes == 0 && bytes/filewire.FarBytes > 2*overdraft {
		return &filewire.Room{Left: left, Overdraft: overdraft}, err
	}
	return &filewire.Room{Left: min(left, bytes), Overdraft: min(overdraft, moreBytes), Contents: true}, err
}

func (d *Door) attend(ctx context.Context, access branch.Access, request *filewire.AttendRequest) (*filewire.Desk, error) {
	if err := d.pacer.Spend(ctx, access.View.Branch, pace.Read); err != nil {
		return nil, err
	}
	if access.IsGone() { // its handle is moving, and the bell will ring once it is fenced
		access.Gone = nil
	}
	waiting, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		select {
		case <-access.Gone:
			d.index.Ring(waiting, access.View)
		case <-waiting.Done():
		}
	}()
	return owner.Attend(ctx, d.index, access.View, request)
}

func (d *Door) answer(ctx context.Context, access branch.Access, answer *filewire.Answer) (*filewire.None, error) {
	if err := d.pacer.Spend(ctx, access.View.Branch, pace.Read); err != nil {
		return nil, err
	}
	return &filewire.None{}, owner.Answer(ctx, d.index, access.View, answer)
}

func (d *Door) disown(ctx context.Context, access branch.Access, leaving *filewire.Owner) (*filewire.DisownReply, error) {
	if err := d.pacer.Spend(ctx, access.View.Branch, pace.Read); err != nil {
		return nil, err
	}
	if *leaving == 0 {
		return owner.Release(ctx, d.index, access.View, d.lossMarker(ctx, access))
	}
	for {
		if err := owner.Leave(ctx, d.index, access.View, *leaving); !errors.Is(err, branch.ErrMoved) {
			return &filewire.DisownReply{}, err
		}
		next, err := d.successor(ctx, access)
		if err == nil { // or the move's own hand-over could come later, and bring the owner back
			err = owner.HandOver(ctx, d.index, access.View, next.View)
		}
		if err != nil {
			return nil, err
		}
		access = next
	}
}

func (d *Door) lossMarker(ctx context.Context, access branch.Access) func(where string) error {
	return func(where string) error {
		detail := fmt.Sprintf("the local mount at %q was released before it had sent its files", where)
		return d.directory.MarkLoss(ctx, access.View.Branch, branch.LostLocalMount, detail)
	}
}

func (d *Door) evict(ctx context.Context, access branch.Access, _ *filewire.None) (*filewire.DisownReply, error) {
	if err := d.pacer.Spend(ctx, access.View.Branch, pace.Read); err != nil {
		return nil, err
	}
	return owner.Evict(ctx, d.index, access.View, d.lossMarker(ctx, access))
}

// caughtUp has the branch's owner send its changes before fn reads, unless the request is exempt. It waits outside the node's turns.
func caughtUp[Body, Reply any](d *Door, exempt func(*Body) bool, fn handler[Body, Reply]) handler[Body, Reply] {
	return func(ctx context.Context, access branch.Access, body *Body) (*Reply, error) {
		if !exempt(body) {
			if err := owner.CatchUp(ctx, d.index, access.View); err != nil {
				return nil, err
			}
		}
		return fn(ctx, access, body)
	}
}

func statsAsSent(request *filewire.StatRequest) bool { return request.AsSent || request.Owner != 0 }

func listsAsOwner(request *filewire.ListRequest) bool { return request.Owner != 0 }
