package manifest

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"sync/atomic"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/base/procs"
	"github.com/tinedb/tine/internal/branch"
)

// Credential returns the secret that opens a handle. It is derived, not stored.
func (s *State) Credential(id branch.ID) string {
	mac := hmac.New(sha256.New, s.signingKey(func(e epoch) bool { return e.Branch <= id }))
	mac.Write([]byte("door " + id.User()))
	return hex.EncodeToString(mac.Sum(nil)[:20])
}

// View returns a live branch's view, catching up first if the branch is newer than this copy.
func (m *Manifest) View(ctx context.Context, id branch.ID) (*branch.View, error) {
	view, err := m.cachedView(id)
	if errors.Is(err, branch.ErrDenied) {
		if err := m.Sync(ctx); err != nil {
			return nil, err
		}
		return m.cachedView(id)
	}
	return view, err
}

func (m *Manifest) cachedView(id branch.ID) (*branch.View, error) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	if id < branch.Main || id >= m.state.NextBranch {
		return nil, branch.ErrDenied
	}
	n, err := m.state.live(id)
	if err != nil {
		return nil, err
	}
	return &n.view, nil
}

// Open implements branch.Directory.
func (m *Manifest) Open(ctx context.Context, user string) (branch.Access, error) {
	id, ok := branch.ParseUser(user)
	if !ok {
		return branch.Access{}, branch.ErrDenied
	}
	m.mu.RLock()
	access, ok := m.opened[id]
	known := id < m.state.NextBranch
	m.mu.RUnlock()
	if ok {
		return access.Access, nil
	}
	if !known {
		if err := m.Sync(ctx); err != nil {
			return branch.Access{}, err
		}
	}
	return m.open(id)
}

func (m *Manifest) open(handle branch.ID) (branch.Access, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if access, ok := m.opened[handle]; ok {
		return access.Access, nil
	}
	n := m.state.handleOf(handle).holder
	switch {
	case handle < branch.Main || handle >= m.state.NextBranch || n != nil && n.Handle() != handle:
		return branch.Access{}, branch.ErrDenied
	case n == nil:
		return branch.Access{}, branch.ErrDiscarded
	}
	gone := make(chan struct{})
	access := branch.Access{View: &n.view, Secret: m.state.Credential(handle), Gone: gone, Doubted: new(atomic.Bool)}
	if fault.Planted("open-parent") && access.View.Depth() > 1 {
		access.View = access.View.Parent
	}
	if old := m.state.unfenced[n.Moved.From]; old != nil {
		access.View = &old.view
		close(gone)
		return access, nil
	}
	m.opened[handle] = opening{access, gone}
	m.noteDoubts()
	procs.Expect()
	return access, nil
}

// Follow implements branch.Directory.
func (m *Manifest) Follow(ctx context.Context, from *branch.View) (branch.Access, error) {
	for {
		if _, err := m.Successor(ctx, from.Handle(), from.Branch); err != nil {
			return branch.Access{}, err
		}
		err := m.Await(ctx, func(s *State) bool {
			n := s.handleOf(from.Handle()).holder
			return n == nil || s.checkSettled(n) == nil
		})
		if err != nil {
			return branch.Access{}, err
		}
		if access, err := m.open(from.Handle()); err != nil || !access.IsGone() {
			return access, err
		}
	}
}

// Successor returns the branch to which a handle has moved from an earlier one, though the move may not have settled.
// It returns ErrDiscarded if the handle has been discarded, or has not moved.
func (m *Manifest) Successor(ctx context.Context, handle, from branch.ID) (view *branch.View, _ error) {
	moved := func(s *State) {
		if n := s.handleOf(handle).holder; n != nil && n.ID > from {
			view = &n.view
		}
	}
	m.Read(moved)
	if view != nil {
		return view, nil
	}
	if _, err := m.cachedView(from); !errors.Is(err, branch.ErrDiscarded) { // this copy may be behind the stores
		if err := m.Sync(ctx); err != nil {
			return nil, err
		}
	}
	err := m.Await(ctx, func(s *State) bool { // a rebase fences the rows first
		moved(s)
		return view != nil || !s.mayMove(handle)
	})
	if err != nil {
		return nil, err
	}
	if view == nil {
		return nil, branch.ErrDiscarded
	}
	return view, nil
}

// opening is a handle that a door on this node has opened.
type opening struct {
	branch.Access
	gone chan struct{}
}

func (m *Manifest) closeAccess(id branch.ID) {
	if access, ok := m.opened[id]; ok {
		close(access.gone)
		delete(m.opened, id)
	}
}
