// Package move points a handle at another branch, with its clients still connected.
//
// The manifest decides a move in one entry. What follows is carried out here, by any node and as often as need be. Its order
// makes the move atomic: everything that could still show the old branch stops doing so before anything shows the new.
//
//  1. Mounts that cache under leases give them up, and the rows are fenced.
//  2. The files and objects are fenced. Every door now makes the handle's clients wait.
//  3. A local mount, which answers without asking anybody, notices that fence and passes to the new branch.
//  4. The manifest retires the old branch, and the doors let their clients into the new.
//
// The call that asked for the move then waits for default mounts to give their kernels the new sizes of open files.
package move

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/base/mishap"
	"github.com/tinedb/tine/internal/base/rpc"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/consensus"
	"github.com/tinedb/tine/internal/files/owner"
	"github.com/tinedb/tine/internal/index"
	"github.com/tinedb/tine/internal/manifest"
	"github.com/tinedb/tine/internal/protocol/fork"
	"github.com/tinedb/tine/internal/protocol/merge"
)

const (
	// recoverEvery is how often the manifest's leader looks for moves. It takes up those that it finds twice.
	recoverEvery  = 250 * time.Millisecond
	settleTimeout = 30 * time.Second
)

// Rows is the database's part in a move.
type Rows interface {
	Fence(context.Context, branch.HostID, []branch.ID) error
	// Gather and TwinCuts are as in merge.Rows and fork.Rows.
	Gather(context.Context, branch.HostID, *branch.View, *branch.Cut) error
	TwinCuts(context.Context, branch.RowCut, []branch.ID) ([]*branch.Cut, error)
	// Precopy is Gather for a branch that is about to leave its home.
	Precopy(context.Context, branch.HostID, *branch.View, *branch.Cut) error
	// FenceAfter holds some branches' writers while work runs, and then fences them, in one transaction.
	FenceAfter(ctx context.Context, host branch.HostID, ids []branch.ID, wait time.Duration, work func(context.Context) error) error
	// FenceAmong does the same on a connection that it may share.
	FenceAmong(ctx context.Context, host branch.HostID, ids []branch.ID, wait time.Duration, work func(context.Context) error) error
	// Witness runs work, and sees to it that no failover of a row host loses what that has committed there.
	Witness(ctx context.Context, host branch.HostID, work func() error) error
	// AwaitFenced waits for such a transaction to end, and reports whether the branch is fenced.
	AwaitFenced(context.Context, branch.HostID, branch.ID) (bool, error)
	// Hear returns once this node's manifest knows of any failover of a row host.
	Hear(context.Context, branch.HostID) error
	// Steward returns the node that looks after one.
	Steward(branch.HostID) consensus.NodeName
}

// Config holds what a Mover works with.
type Config struct {
	Host     *consensus.Host
	Server   *rpc.Server
	Manifest *manifest.Manifest
	Index    *index.Index
	Cutter   *fork.Cutter
	Merger   *merge.Merger
	Rows     Rows
	// CheckUploads refuses a branch that has one in progress.
	CheckUploads func(context.Context, *branch.View) error
}

// Mover carries out the moves that are asked of this node.
type Mover struct {
	Config
	running sync.Map // the names of its attempts at rebases
	sharing *sharing
}

// New returns a Mover that also answers other nodes' questions about its rebases.
func New(config Config) *Mover {
	m := &Mover{Config: config, sharing: newSharing()}
	runningMethod.Handle(config.Server, m.isRunning)
	hurryMethod.Handle(config.Server, m.hurry)
	return m
}

// settle returns once the move that discarded a branch has settled.
func (m *Mover) settle(ctx context.Context, from branch.ID) error {
	var move *manifest.Move
	m.Manifest.Read(func(s *manifest.State) { move = s.Moving(from) })
	if move == nil {
		return nil
	}
	fault.Point("move.decided")
	fenced := append(idsOf(move.Databases), from)
	var first, beside errgroup.Group
	rows := &first
	if move.To.Relocated { // which was decided by a fence, so this one only tidies up
		rows = &beside
	}
	rows.Go(func() error { return mishap.Contain(func() error { return m.Rows.Fence(ctx, move.From.Host, fenced) }) })
	if !move.From.ReadOnly {
		first.Go(func() error {
			return mishap.Contain(func() error { return owner.HandOver(ctx, m.Index, move.From, move.To) })
		})
	}
	if err := first.Wait(); err != nil {
		return err
	}
	fault.Point("move.rows-fenced")
	var shards errgroup.Group
	for _, database := range move.Databases { // which ends the promises under which doors answer from memory
		shards.Go(func() error { return m.Index.Fence(ctx, database.Shard, []branch.ID{database.Branch}) })
	}
	if err := cmp.Or(m.Index.Leave(ctx, move.From), shards.Wait()); err != nil {
		return err
	}
	fault.Point("move.fenced")
	if err := cmp.Or(owner.AwaitArrival(ctx, m.Index, move.From, move.To), beside.Wait()); err != nil {
		return err
	}
	_, err := m.Manifest.Do(ctx, manifest.Command{Fenced: []branch.ID{from}})
	return err
}

// conclude is settle for the call that asked for the move, which stands whatever becomes of that call.
func (m *Mover) conclude(ctx context.Context, moved manifest.Branch) error {
	ctx, cancel := m.Host.WithTimeout(ctx, settleTimeout)
	defer cancel()
	if err := m.settle(ctx, moved.Moved.From); err != nil {
		return branch.ErrUnavailable.Withf("the %s of %q is decided, and its clients wait until it can be carried out: %v", moved.Moved.By, moved.Name, err)
	}
	// A follower that was carried over has one term. By then it follows in its own name, for as long as it is at work.
	for range 2 {
		if err := m.Index.Announce(ctx, &branch.View{Branch: moved.ID, Shard: moved.Shard}, 0); err != nil {
			return branch.ErrUnavailable.Withf("the %s of %q has happened, but %v", moved.Moved.By, moved.Name, err)
		}
	}
	return nil
}

// Recover ends the moves and rebases whose callers have not, while this node leads the manifest and until ctx ends.
func (m *Mover) Recover(ctx context.Context) {
	var working sync.WaitGroup
	defer working.Wait()
	var busy sync.Map
	var jobs map[branch.ID]func(context.Context) error
	m.Manifest.Duty(ctx, "recover moves", recoverEvery, func(ctx context.Context) error {
		before := jobs
		jobs = m.unfinished()
		for id, job := range jobs {
			if before[id] == nil {
				continue
			}
			if _, taken := busy.LoadOrStore(id, nil); taken {
				continue
			}
			working.Go(func() { // each by itself, since one may wait for a mount
				defer busy.Delete(id)
				bounded, cancel := context.WithTimeout(ctx, settleTimeout)
				defer cancel()
				if err := job(bounded); err != nil && ctx.Err() == nil {
					slog.Warn("a reset or rebase has not ended, and will be retried", "branch", id, "error", err)
				}
			})
		}
		return nil
	})
}

// unfinished returns what ends each move, by its old branch, and each rebase that has yet to be one, by its heir.
func (m *Mover) unfinished() map[branch.ID]func(context.Context) error {
	jobs := map[branch.ID]func(context.Context) error{}
	m.Manifest.Read(func(s *manifest.State) {
		for _, from := range s.Moves() {
			jobs[from] = func(ctx context.Context) error { return m.settle(ctx, from) }
		}
		for _, heir := range s.Heirs() {
			jobs[heir.ID] = func(ctx context.Context) error { return m.recoverRebase(ctx, heir) }
		}
	})
	return jobs
}
