package move

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/base/mishap"
	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/manifest"
)

const (
	relocateAtOnce = 16
	// busyFor is how long a branch may be busy with merges and other moves before it is left where it is.
	busyFor = 30 * time.Second
)

// Evacuate relocates the named branches that are on a row host. It returns how many have left, and for each of the others why it stays.
func (m *Mover) Evacuate(ctx context.Context, host branch.HostID, names []string, how manifest.Relocate) (left int, stay map[string]error) {
	stay = map[string]error{}
	var mu sync.Mutex
	var moving errgroup.Group
	moving.SetLimit(relocateAtOnce)
	for _, name := range names {
		moving.Go(func() error {
			err := mishap.Contain(func() error { return m.relocate(ctx, host, name, how, writerWait) })
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				left++
			} else if !errors.Is(err, branch.ErrNotFound) && !errors.Is(err, branch.ErrDiscarded) {
				stay[name] = err
			}
			return nil
		})
	}
	_ = moving.Wait()
	return left, stay
}

// relocate returns once a branch is no longer on a row host, whoever has moved it.
func (m *Mover) relocate(ctx context.Context, host branch.HostID, name string, how manifest.Relocate, wait time.Duration) error {
	patience, cancel := context.WithTimeout(ctx, busyFor)
	defer cancel()
	_, err := retry.WhileBusy(patience, func() (struct{}, error) {
		view, err := m.Manifest.Lookup(ctx, name)
		if err == nil && view.Host == host {
			if err = m.Manifest.ExplainMove(ctx, m.attemptRelocation(ctx, view, name, how, wait), view); err == nil {
				view, err = m.Manifest.Lookup(ctx, name)
			}
		}
		if err != nil {
			return struct{}{}, err
		} else if view.Host == host {
			return struct{}{}, errInterrupted
		}
		var moved manifest.Branch
		m.Manifest.Read(func(s *manifest.State) { moved = s.Branch(view.Branch) })
		return struct{}{}, m.conclude(ctx, moved)
	})
	return err
}

func (m *Mover) attemptRelocation(ctx context.Context, old *branch.View, name string, how manifest.Relocate, wait time.Duration) error {
	how.InTurn = true
	rebase, end := m.begin(manifest.Rebase{Name: name, Relocate: &how})
	defer end()
	early, err := m.Cutter.Take(ctx, old)
	if err != nil {
		return err
	}
	begun, err := m.Manifest.Do(ctx, manifest.Command{Fork: &manifest.Fork{Cut: early, Count: 1, Rebase: rebase}})
	if err != nil {
		return err
	}
	heir := begun.Branches[0]
	fault.Point("rebase.begun")
	var databases []*branch.View // of which it can make no more
	m.Manifest.Read(func(s *manifest.State) { databases = s.Databases(old.Branch) })

	// Nearly all is copied while the writers still run, so that they wait only for what they write meanwhile.
	var deciding bool
	err = m.Rows.Precopy(ctx, heir.Host, old, early)
	for _, view := range databases { // the copy of a schema waits until the host has caught up with main
		if err == nil {
			err = m.Rows.Gather(ctx, heir.Host, view.Parent, view.Cut)
			if errors.Is(err, branch.ErrDiscarded) { // it has been dropped since
				err = nil
			}
		}
	}
	if err == nil {
		err = m.Cutter.Send(ctx, old, databases, heir.Host)
	}
	if err == nil {
		deciding, err = m.whileHeld(ctx, heir, old, databases, wait, func(ctx context.Context) error {
			last, err := m.Cutter.Take(ctx, old)
			var cuts []*branch.Cut
			if err == nil {
				cuts, err = m.withTwins(ctx, last, databases)
			}
			if err == nil { // first, so that reclaim cannot overtake the copy
				_, err = m.Manifest.Do(ctx, manifest.Command{Carry: &manifest.Carry{Heir: heir.ID, Cuts: cuts}})
			}
			if err != nil {
				return err
			}
			// Nobody will check these mirrors again.
			return m.Rows.Witness(ctx, heir.Host, func() error { return m.gatherCarried(ctx, heir) })
		})
	}
	return m.decide(ctx, heir, deciding, nil, err)
}

// gatherCarried copies the cuts that the manifest has kept for a relocation. Those leave out any database that has been dropped, and may be gone.
func (m *Mover) gatherCarried(ctx context.Context, heir manifest.Branch) error {
	var carried []branch.Instant
	m.Manifest.Read(func(s *manifest.State) { carried = s.Carried(heir.ID) })
	if carried == nil {
		return errInterrupted
	}
	for _, at := range carried {
		if err := m.Rows.Gather(ctx, heir.Host, at.View, at.Cut); err != nil {
			return err
		}
	}
	return nil
}

// withTwins returns a cut, and those of some databases at the same instant.
func (m *Mover) withTwins(ctx context.Context, cut *branch.Cut, databases []*branch.View) ([]*branch.Cut, error) {
	if databases == nil {
		return []*branch.Cut{cut}, nil
	}
	twins, err := m.Rows.TwinCuts(ctx, cut.Rows, idsOf(databases))
	return append([]*branch.Cut{cut}, twins...), err
}

func idsOf(views []*branch.View) (ids []branch.ID) {
	for _, view := range views {
		ids = append(ids, view.Branch)
	}
	return ids
}
