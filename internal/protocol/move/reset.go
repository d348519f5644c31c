package move

import (
	"context"
	"time"

	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/files/owner"
	"github.com/tinedb/tine/internal/manifest"
)

// decideTimeout bounds the wait for a cluster that cannot decide a reset.
const decideTimeout = 10 * time.Second

// Reset moves a handle to a new fork of a snapshot.
func (m *Mover) Reset(ctx context.Context, request *manifest.Request, reset manifest.Reset, snapshot string) (moved manifest.Branch, err error) {
	move := func() (err error) {
		moved, err = m.reset(ctx, request, reset, snapshot)
		return err
	}
	var view *branch.View
	m.Manifest.Read(func(s *manifest.State) { view, _ = mayMove(ctx, s, reset.Name) })
	if view == nil {
		err = move()
	} else {
		err = m.Cutter.SetAside(ctx, view, move)
	}
	return moved, err
}

func (m *Mover) reset(ctx context.Context, request *manifest.Request, reset manifest.Reset, snapshot string) (manifest.Branch, error) {
	deciding, cancel := m.Host.WithTimeout(ctx, decideTimeout)
	defer cancel()
	outcome, err := retry.WhileBusy(deciding, func() (outcome manifest.Outcome, _ error) {
		view, err := m.find(deciding, reset.Name)
		if err == nil { // a local mount that is dead would keep the move from settling
			err = owner.Hail(deciding, m.Index, view)
		}
		if err != nil {
			return m.Manifest.Earlier(deciding, request, err)
		}
		outcome.Branches, err = m.Cutter.Fork(deciding, request, snapshot, manifest.Fork{Count: 1, Life: manifest.NewLife(0), Reset: &reset})
		return outcome, err
	})
	if err != nil {
		return manifest.Branch{}, err
	}
	return outcome.Branches[0], m.conclude(ctx, outcome.Branches[0])
}

// find returns the branch of that name, if the caller may move its handle now.
func (m *Mover) find(ctx context.Context, name string) (view *branch.View, _ error) {
	if err := m.Manifest.Sync(ctx); err != nil {
		return nil, err
	}
	var refusal *branch.Error
	m.Manifest.Read(func(s *manifest.State) { view, refusal = mayMove(ctx, s, name) })
	if refusal != nil {
		return nil, refusal
	}
	return view, nil
}

func mayMove(ctx context.Context, s *manifest.State, name string) (*branch.View, *branch.Error) {
	view, refusal := s.Movable(name)
	if refusal == nil {
		refusal = s.MayReach(manifest.BearerOf(ctx), view.Branch)
	}
	if refusal != nil {
		return nil, refusal
	}
	return view, nil
}
