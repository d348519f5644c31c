// Package follow keeps a row host's copy of main.
//
// Main's history already says which keys each transaction changed. So a host
// pulls: in one snapshot of main, it reads the history rows that its last
// snapshot did not see, and the live rows of their keys. It stores them with
// main's own transaction ids, so every cut of main that its snapshot covers
// shows the same rows on the host as on main.
//
// Four rules make that safe under any failure:
//   - A snapshot counts only after a replicated commit on main in the same
//     transaction, so no failover changes what it means.
//   - That commit records the snapshot, so a main that has lost it knows the host for a stranger.
//   - The host commits the rows and the snapshot together.
//   - Main prunes no history that the host's floor does not see, and the floor
//     rises only to a snapshot that the host has durably committed.
package follow

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/base/retry"
	batch "github.com/tinedb/tine/internal/base/share"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/conns"
	rowstore "github.com/tinedb/tine/internal/rows/store"
)

const (
	firstPause   = 5 * time.Millisecond
	longestPause = 500 * time.Millisecond
	// Failures that pass sooner are routine, such as a table that main has locked for a moment.
	worthReporting = 100 * time.Millisecond
)

// Follower is one node's part in keeping one host. Any node pulls when it needs
// a cut, and one of them is on duty to pull between times.
type Follower struct {
	id         branch.HostID
	main, host *conns.Pool
	defaults   func(context.Context) (map[string]string, error) // main's
	share      Share
	thawed     Thawed
	donors     Donors

	mainStore, hostStore *rowstore.Store
	admissions           batch.Batch[branch.RowCut]

	mu      sync.Mutex
	served  *branch.Snapshot
	partly  position         // which may be ahead of served
	wanted  *branch.Snapshot // the latest that Reach waits for
	moved   chan struct{}    // closed when those two move, or a turn fails
	looked  time.Time        // when a wait for a haul last asked for a turn
	failure error            // of the last turn

	due     chan struct{} // a turn is
	idle    atomic.Bool   // main wrote nothing before the last pull
	working atomic.Bool   // this node has the turn

	// The rest belongs to the goroutine that takes turns.
	tables    *tables
	hot       []int64 // the tables that pulls have lately found written
	locked    []int64 // see passOverLocked; each that has been copied is behind
	advanced  time.Time
	sequences sequences
	carried   uint64 // the last of main's cuts whose readings this node has pulled

	donorFailures int

	hauls      hauls
	life       context.Context
	stop       context.CancelFunc
	background sync.WaitGroup
}

// A Share says whether this node should seek the duty, and how many hosts follow main.
type Share func() (seek bool, hosts int)

// Thawed waits for the end of any backup. That copies the servers one by one, so a host does nothing
// meanwhile that an earlier copy of main could not explain, unless Restart undoes it.
type Thawed func(context.Context) error

// Open starts following main on a host that has been enlisted. It does not wait for either.
func Open(ctx context.Context, main, host *rowstore.Store, share Share, thawed Thawed, donors Donors) *Follower {
	ctx, stop := context.WithCancel(context.WithoutCancel(ctx))
	f := &Follower{
		id:       host.Host(),
		defaults: main.CurrentDefaults,
		main:     connect(ctx, main, onMain),
		host:     connect(ctx, host, onHost),

		mainStore: main, hostStore: host,
		moved: make(chan struct{}), due: make(chan struct{}, 1), stop: stop, share: share, thawed: thawed, donors: donors,
		life: ctx, hauls: hauls{running: map[int64]context.CancelFunc{}, failed: map[int64]bool{}},
	}
	f.admissions = batch.Batch[branch.RowCut]{Lanes: 1, Most: 256, Work: f.admitAll}
	f.background.Go(func() { f.takeTurns(ctx) })
	f.background.Go(func() { f.seekDuty(ctx) })
	f.background.Go(func() { f.keepIndexes(ctx) })
	return f
}

// Close stops this node's part.
func (f *Follower) Close() {
	f.stop()
	f.background.Wait()
	f.main.Close()
	f.host.Close()
}

// Holds reports whether the host is known to have all that a cut of main sees. It does no I/O.
func (f *Follower) Holds(cut branch.RowCut) bool { return f.Shows(cut, nil) }

// Shows is Holds for some tables.
func (f *Follower) Shows(cut branch.RowCut, needs Needs) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.shows(cut.Snapshot, needs) || fault.Planted("skip-reach")
}

func (f *Follower) shows(cut branch.Snapshot, needs Needs) bool {
	return covers(f.served, cut) || needs != nil && f.partly.shows(cut, needs)
}

// Reach returns once the host durably has all that a cut of main sees. If ctx ends first, it returns ErrBusy.
func (f *Follower) Reach(ctx context.Context, cut branch.RowCut) error {
	return f.ReachIn(ctx, cut, nil)
}

// ReachIn is Reach for the descriptions, the sequences and some tables.
func (f *Follower) ReachIn(ctx context.Context, cut branch.RowCut, needs Needs) error {
	if fault.Planted("skip-reach") {
		return nil
	}
	for {
		if err := f.pass(ctx, cut.Snapshot, needs); err != nil {
			return err
		}
		if err := f.admit(ctx, cut); err != errTakenBack {
			return err
		}
	}
}

// Pass returns once the host has main's schema and sequences as of a cut, which may be one that nobody reads.
func (f *Follower) Pass(ctx context.Context, cut branch.RowCut) error {
	return f.pass(ctx, cut.Snapshot, f.isUnshaped)
}

func (f *Follower) pass(ctx context.Context, cut branch.Snapshot, needs Needs) error {
	for {
		var again <-chan time.Time
		f.mu.Lock()
		held, moved, failure := f.shows(cut, needs), f.moved, f.failure
		if !held && covers(f.partly.opened, cut) { // it waits for a haul, which may be another node's
			again = time.After(pullEvery)
			if time.Since(f.looked) >= pullEvery {
				f.looked = time.Now()
				f.wake()
			}
		} else if !held && !covers(f.wanted, cut) {
			f.wanted = &cut
			f.wake()
		}
		f.mu.Unlock()
		if held {
			return nil
		}
		select {
		case <-moved:
		case <-again:
		case <-ctx.Done():
			if failure != nil {
				return branch.ErrBusy.Withf("row host %d cannot follow main: %v", f.id, failure)
			}
			return branch.ErrBusy.Withf("row host %d has not caught up with main; try again", f.id)
		}
	}
}

func (f *Follower) wake() {
	select {
	case f.due <- struct{}{}:
	default:
	}
}

func (f *Follower) learn(served *branch.Snapshot, partly position) {
	f.mu.Lock()
	defer f.mu.Unlock()
	moved := false
	if served != nil && !covers(f.served, *served) {
		f.served, moved = served, true
	}
	if partly.opened != nil && !covers(f.partly.opened, *partly.opened) {
		f.partly, moved = partly, true
	}
	if moved {
		close(f.moved)
		f.moved = make(chan struct{})
	}
}

// unreached returns the latest snapshot that Reach has waited for, unless the host has pulled it.
func (f *Follower) unreached() *branch.Snapshot {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.wanted == nil || covers(f.served, *f.wanted) || covers(f.partly.opened, *f.wanted) {
		return nil
	}
	return f.wanted
}

func (f *Follower) takeTurns(ctx context.Context) {
	for pause := firstPause; ; {
		select {
		case <-ctx.Done():
			return
		case <-f.due:
		}
		wanted := f.unreached()
		err := f.takeTurn(ctx, wanted)
		if ctx.Err() != nil {
			return
		}
		if err == nil && wanted != nil && wanted == f.unreached() {
			err = errAgain
		}
		if err == nil || pause >= worthReporting && !errors.Is(err, errAgain) {
			f.report(ctx, err)
		}
		if err == nil {
			pause = firstPause
		} else if retry.Sleep(ctx, pause) {
			pause = min(2*pause, longestPause)
		}
		if f.unreached() != nil {
			f.wake()
		}
	}
}

// report keeps the outcome of a turn for Reach, and a failure for every node's Status.
func (f *Follower) report(ctx context.Context, failure error) {
	f.mu.Lock()
	news := failure != nil && fmt.Sprint(failure) != fmt.Sprint(f.failure)
	f.failure = failure
	if news {
		close(f.moved)
		f.moved = make(chan struct{})
	}
	f.mu.Unlock()
	if news {
		slog.Warn("a row host cannot follow main just now", "host", f.id, "error", failure)
	}
	if failure != nil {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		_, _ = f.host.Exec(ctx, `UPDATE tine.following SET problem = $1`, failure.Error()) // the host may be what failed
	}
}

// Status is how far a host has got.
type Status struct {
	Ready   bool          // it has had the whole of main
	Lag     time.Duration // since it last did
	Problem string        // what it is busy with, or why the last pull failed
	Hauling bool          // it follows main in all but some tables

	Timeline uint32 // which each promotion changes
	Machine  string // the primary's address
}

// Status asks the host.
func (f *Follower) Status(ctx context.Context) (status Status, err error) {
	var served *branch.Snapshot
	err = using(ctx, f.host, func(host *pgx.Conn) error {
		dialed, _, _ := net.SplitHostPort(host.PgConn().Conn().RemoteAddr().String())
		row := host.QueryRow(ctx, script("host/status"), dialed)
		return row.Scan(into(&served), &status.Lag, &status.Problem, &status.Hauling, &status.Timeline, &status.Machine)
	})
	if !f.awaitsHauls() {
		f.learn(served, position{})
	}
	status.Ready = served != nil
	return status, unavailable("asking a row host", err)
}
