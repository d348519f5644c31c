package router

import (
	"context"
	"errors"
	"sync"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/base/mishap"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/manifest"
	rowstore "github.com/tinedb/tine/internal/rows/store"
)

// mirror is what a node knows of one server's mirror of one branch. Callers
// share a copy, which goes as far as the latest cut that any of them wants.
type mirror struct {
	mu              sync.Mutex
	through, wanted *branch.Cut
	copying         *copying
}

type copying struct {
	done chan struct{}
	err  error
}

func (s *server) mirrorOf(id branch.ID) *mirror {
	if s.Managed() { // which may lose its mirrors at any time, and so is always asked
		return &mirror{}
	}
	m, ok := s.mirrors.GetIfPresent(id)
	if !ok {
		m, _ = s.mirrors.SetIfAbsent(id, &mirror{})
	}
	return m
}

func (m *mirror) reaches(cut *branch.Cut) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.through != nil && m.through.Rows.Snapshot.Covers(cut.Rows.Snapshot)
}

// extend notes that the server has a cut.
func (m *mirror) extend(cut *branch.Cut) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.through == nil || cut.Rows.Snapshot.Covers(m.through.Rows.Snapshot) {
		m.through = cut
	}
}

// mirror returns once a cut of a branch that has another home is readable on a server.
func (r *Router) mirror(ctx context.Context, to *server, view *branch.View, cut *branch.Cut) error {
	m := to.mirrorOf(view.Branch)
	for {
		m.mu.Lock()
		if m.through != nil && (m.through.Rows.Snapshot.Covers(cut.Rows.Snapshot) || fault.Planted("stale-mirror")) {
			m.mu.Unlock()
			return nil
		}
		if m.wanted == nil || cut.Rows.Snapshot.Covers(m.wanted.Rows.Snapshot) {
			m.wanted = cut
		}
		if m.copying == nil {
			m.copying = &copying{done: make(chan struct{})}
			go r.copy(to, view, m, m.wanted)
		}
		c := m.copying
		m.mu.Unlock()

		select {
		case <-c.done:
			if errors.Is(c.err, branch.ErrUnavailable) && m.holds(ctx, to, view.Branch, cut) {
				return nil
			} else if c.err != nil {
				return c.err
			}
		case <-ctx.Done():
			return branch.ErrUnavailable.Withf("still copying what the branch inherits to its server: %v", context.Cause(ctx))
		}
	}
}

// holds asks the server whether it has a cut already: another node may have made the copy before the branch's home went down.
func (m *mirror) holds(ctx context.Context, to *server, id branch.ID, cut *branch.Cut) (held bool) {
	_ = to.while(ctx, func(ctx context.Context) (err error) { // one that does not answer holds nothing
		held, err = to.Mirrored(ctx, id, cut)
		return err
	})
	if held {
		m.extend(cut)
	}
	return held
}

// copy outlives its callers, so that a branch too large for their patience still arrives.
func (r *Router) copy(to *server, view *branch.View, m *mirror, cut *branch.Cut) {
	send := func(ctx context.Context, home *server) error { return r.send(ctx, home, to, view, cut) }
	keeper := r.keeperOf(view)
	err := mishap.Contain(func() error { return r.on(r.ctx, keeper, send) })
	if r.keeperOf(view) != keeper {
		err = branch.ErrBusy.Withf("a branch was archived while it was being copied; try again")
	} else if err == nil && r.severed(keeper) {
		err = branch.ErrDiscarded
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if err == nil {
		m.through = cut
	}
	m.copying.err = err
	close(m.copying.done)
	m.copying = nil
}

// send copies a cut of a branch from its home, or from a server that has a mirror of it.
func (r *Router) send(ctx context.Context, from, to *server, view *branch.View, cut *branch.Cut) error {
	return to.while(ctx, func(ctx context.Context) error {
		owners, err := r.owners(ctx, view)
		if err != nil {
			return err
		}
		if len(r.sendLight(ctx, from, to, &rowstore.Mirrorable{View: view, Cut: cut, Owners: owners})) > 0 {
			return nil
		}
		return to.Mirror(ctx, from.Store, view, cut, owners, func(ctx context.Context) error {
			if err := from.surrender(ctx, owners, cut); err != nil {
				return err
			}
			if err := r.catchUp(ctx, to); err != nil {
				return err
			}
			return to.borrow(ctx, owners)
		})
	})
}

// catchUp has a row host follow main as far as any recorded cut. A branch that has
// taken main's changes can use sequences and types that are later than its own cut of main.
func (r *Router) catchUp(ctx context.Context, s *server) error {
	if s.follower == nil {
		return nil
	}
	var latest branch.RowCut
	r.manifest.Read(func(state *manifest.State) { latest = state.Latest })
	return s.follower.Pass(ctx, latest)
}
