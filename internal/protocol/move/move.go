// Package move points a handle at another branch, with its clients still connected.
//
// The manifest decides a move in one entry. What follows is carried out here, by any node and as often as need be. Its order
// makes the move atomic: everything that could still show the old branch stops doing so before anything shows the new.
//
//  1. Mounts that cache under leases give them up, and the rows are fenced.
//  2. The files and objects are fenced. Every door now makes the handle's clients wait.
//  3. A local mount, which answers without asking anybody, notices that fence and passes to the new branch.
//  4. The manifest retires the old branch, and the doors let their clients into the new.
package move

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/base/mishap"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/files/owner"
	"github.com/tinedb/tine/internal/index"
	"github.com/tinedb/tine/internal/manifest"
	"github.com/tinedb/tine/internal/protocol/fork"
)

const (
	// recoverEvery is how often the manifest's leader looks for moves. It takes up those that it finds twice.
	recoverEvery  = 250 * time.Millisecond
	settleTimeout = 30 * time.Second
)

// Rows is the database's part in a move.
type Rows interface {
	Fence(context.Context, branch.HostID, []branch.ID) error
}

// Mover carries out the moves that are asked of this node.
type Mover struct {
	Manifest *manifest.Manifest
	Index    *index.Index
	Cutter   *fork.Cutter
	Rows     Rows
}

// settle returns once the move that discarded a branch has settled.
func (m *Mover) settle(ctx context.Context, from branch.ID) error {
	var move *manifest.Move
	m.Manifest.Read(func(s *manifest.State) { move = s.Moving(from) })
	if move == nil {
		return nil
	}
	fault.Point("move.decided")
	fenced := []branch.ID{from}
	for _, database := range move.Databases {
		fenced = append(fenced, database.Branch)
	}
	var first errgroup.Group
	first.Go(func() error { return mishap.Contain(func() error { return m.Rows.Fence(ctx, move.From.Host, fenced) }) })
	first.Go(func() error {
		return mishap.Contain(func() error { return owner.HandOver(ctx, m.Index, move.From, move.To) })
	})
	if err := first.Wait(); err != nil {
		return err
	}
	fault.Point("move.rows-fenced")
	if err := m.Index.Fence(ctx, move.From.Shard, []branch.ID{from}); err != nil {
		return err
	}
	fault.Point("move.fenced")
	if err := owner.AwaitArrival(ctx, m.Index, move.From, move.To); err != nil {
		return err
	}
	_, err := m.Manifest.Do(ctx, manifest.Command{Fenced: []branch.ID{from}})
	return err
}

// conclude is settle for the call that asked for the move, which stands whatever becomes of that call.
func (m *Mover) conclude(ctx context.Context, moved manifest.Branch) error {
	ctx, cancel := context.WithTimeout(ctx, settleTimeout)
	defer cancel()
	if err := m.settle(ctx, moved.Moved.From); err != nil {
		return branch.ErrUnavailable.Withf("the %s of %q is decided, and its clients wait until it can be carried out: %v", moved.Moved.By, moved.Name, err)
	}
	return nil
}

// Recover settles the moves whose callers have not, while this node leads the manifest and until ctx ends.
func (m *Mover) Recover(ctx context.Context) {
	var settling sync.WaitGroup
	defer settling.Wait()
	var busy sync.Map
	var seen map[branch.ID]bool
	m.Manifest.Duty(ctx, "settle moves", recoverEvery, func(ctx context.Context) error {
		var moves []branch.ID
		m.Manifest.Read(func(s *manifest.State) { moves = s.Moves() })
		before := seen
		seen = map[branch.ID]bool{}
		for _, from := range moves {
			seen[from] = true
			if !before[from] {
				continue
			}
			if _, taken := busy.LoadOrStore(from, nil); taken {
				continue
			}
			settling.Go(func() { // each by itself, since one may wait for a mount
				defer busy.Delete(from)
				bounded, cancel := context.WithTimeout(ctx, settleTimeout)
				defer cancel()
				if err := m.settle(bounded, from); err != nil && ctx.Err() == nil {
					slog.Warn("a reset or rebase has not settled, and will be retried", "branch", from, "error", err)
				}
			})
		}
		return nil
	})
}
