package manifest

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tinedb/tine/internal/base/codec"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/consensus"
)

// GroupID is the manifest's Raft group.
const GroupID consensus.GroupID = 1

// retryPause is the wait before asking a group that could not answer again.
const retryPause = 20 * time.Millisecond

// Manifest is one node's copy of the manifest. The copy may lag; Sync catches it up.
type Manifest struct {
	mu      sync.RWMutex
	group   *consensus.Group
	state   *State
	changed chan struct{} // closed and replaced when the state changes
	opened  map[branch.ID]opening
	doubted map[branch.ID]*atomic.Bool // those of opened that are set

	discards atomic.Int64
	failing  sync.Map // a job's name → when it began to fail
}

// New returns a manifest that starts to work once a consensus.Host runs its Group.
func New() *Manifest {
	return &Manifest{state: NewState(), changed: make(chan struct{}), opened: map[branch.ID]opening{}, doubted: map[branch.ID]*atomic.Bool{}}
}

// Group describes the manifest's Raft group.
func (m *Manifest) Group() consensus.GroupSpec {
	return consensus.GroupSpec{ID: GroupID, Everywhere: true, New: func(g *consensus.Group) consensus.Machine {
		m.change(func() { m.group = g })
		return (*machine)(m)
	}}
}

// machine is the side of a Manifest that Raft drives.
type machine Manifest

func (mc *machine) Load(r consensus.Reader, _ uint64) error {
	state, err := LoadState(r)
	if err != nil {
		return err
	}
	m := (*Manifest)(mc)
	m.change(func() {
		m.state = state
		for id, access := range m.opened {
			if _, err := state.live(access.View.Branch); err != nil {
				m.closeAccess(id)
			}
		}
	})
	return nil
}

func (mc *machine) Apply(w consensus.Writer, _ uint64, data []byte) any {
	var command Command
	if err := codec.Unmarshal(data, &command); err != nil {
		panic(fmt.Errorf("manifest command: %w", err))
	}
	m := (*Manifest)(mc)
	var outcome Outcome
	m.change(func() {
		m.state.onDiscard = m.closeAccess
		outcome = m.state.Apply(w, &command)
	})
	return outcome
}

func (m *Manifest) change(fn func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	fn()
	m.noteDoubts()
	m.discards.Store(int64(m.state.NextBranch) - int64(m.state.branches.Len()-len(m.state.unfenced)-len(m.state.retired)))
	close(m.changed)
	m.changed = make(chan struct{})
}

// Discards rises with each branch or database that this copy discards, after the branch's Gone
// is closed. Two copies that give the same number have applied the same discards.
func (m *Manifest) Discards() int64 { return m.discards.Load() }

// Read runs fn on this node's copy of the state.
func (m *Manifest) Read(fn func(*State)) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	fn(m.state)
}

// Await returns once done is true of this node's copy of the state.
func (m *Manifest) Await(ctx context.Context, done func(*State) bool) error {
	for {
		m.mu.RLock()
		ok, changed := done(m.state), m.changed
		m.mu.RUnlock()
		if ok {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return branch.ErrUnavailable.Withf("gave up waiting on the manifest: %v", context.Cause(ctx))
		}
	}
}

// withGroup runs fn until it succeeds, through elections and changes of membership.
func (m *Manifest) withGroup(ctx context.Context, fn func(*consensus.Group) error) error {
	for {
		var group *consensus.Group
		if err := m.Await(ctx, func(*State) bool { group = m.group; return group != nil }); err != nil {
			return err
		}
		err := fn(group)
		if err == nil || errors.Is(err, branch.ErrLimit) {
			return err
		}
		select {
		case <-time.After(retryPause):
		case <-ctx.Done():
			return branch.ErrUnavailable.Withf("the manifest did not answer; check that most nodes are up (%v)", err)
		}
	}
}

// Sync returns once this node's copy holds everything committed before the call.
func (m *Manifest) Sync(ctx context.Context) error {
	return m.withGroup(ctx, func(g *consensus.Group) error {
		_, err := g.Barrier(ctx)
		return err
	})
}

// Do commits a command and applies it here. The error is the outcome's own, or
// ErrUnavailable if the outcome is unknown.
func (m *Manifest) Do(ctx context.Context, command Command) (Outcome, error) {
	command.Format = format
	command.Meant, _ = ctx.Value(meantKey{}).(Meant)
	data := codec.Marshal(BearerOf(ctx).sign(command))
	var outcome Outcome
	err := m.withGroup(ctx, func(g *consensus.Group) error {
		result, err := g.Propose(ctx, data)
		outcome, _ = result.(Outcome)
		return err
	})
	if err == nil && outcome.Err != nil {
		err = outcome.Err
	}
	return outcome, err
}

// Thawed returns once any backup that was running has ended. So whatever came before the call is in every store of a later one.
func (m *Manifest) Thawed(ctx context.Context) error {
	if outcome, err := m.Do(ctx, Command{}); outcome.Err == nil { // its refusal comes through the log too
		return err
	}
	return nil
}

// Found creates main and the cluster's secret, unless another node already has.
func (m *Manifest) Found(ctx context.Context, shards int) (secret string, err error) {
	if _, err := m.Do(ctx, Command{Found: &Found{Secret: rand.Text() + rand.Text(), Shards: shards, Created: time.Now().UnixMilli()}}); err != nil {
		return "", err
	}
	m.Read(func(s *State) {
		secret = s.Secret
		if s.Shards != shards {
			err = branch.ErrInvalid.Withf("this cluster was founded with %d shards, not %d; give every node the same number", s.Shards, shards)
		}
	})
	return secret, err
}

// AwaitFences returns once no store will serve any of a server's branches that have been discarded so far.
func (m *Manifest) AwaitFences(ctx context.Context, host branch.HostID) error {
	var waiting []*branch.View
	m.Read(func(s *State) { waiting = s.UnfencedOn(host) })
	return m.Await(ctx, func(s *State) bool {
		for len(waiting) > 0 && s.Branch(waiting[0].Branch).Phase != Discarded {
			waiting = waiting[1:]
		}
		return len(waiting) == 0
	})
}
