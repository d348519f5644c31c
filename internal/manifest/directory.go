package manifest

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"errors"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/base/procs"
	"github.com/tinedb/tine/internal/branch"
)

// Credential returns the secret that opens a branch. It is derived, not stored.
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
	m.mu.RUnlock()
	if ok {
		return access.Access, nil
	}
	view, err := m.View(ctx, id)
	if err != nil {
		return branch.Access{}, err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if _, err := m.state.live(id); err != nil {
		return branch.Access{}, err
	}
	if fault.Planted("open-parent") && view.Depth() > 1 {
		view = view.Parent
	}
	access, ok = m.opened[id]
	if !ok {
		access.gone = make(chan struct{})
		access.Access = branch.Access{View: view, Secret: m.state.Credential(id), Gone: access.gone}
		m.opened[id] = access
		procs.Expect()
	}
	return access.Access, nil
}

// opening is a branch that a door on this node has opened.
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
