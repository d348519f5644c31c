// Package local is a branch's tree as the one mount that owns it sees it: changed in memory, and sent to the branch later.
//
// Changes of names go into a log, in order, and contents into drafts. A batch is the log up to an instant, with the drafts as
// they were then, and is one commit. So whenever the mount dies, the branch has a state that the mount once had, and that
// includes all that was acknowledged. Package owner has the cluster's side, and package mount the kernel's.
//
// Directories are listed when they are first needed, or large ones sampled. A directory is listed before anything in it changes, and all
// that is below it before it moves. So one that has not been listed is at the same path, with the same names, here and in the branch.
package local

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/tinedb/tine/internal/base/mishap"
	"github.com/tinedb/tine/internal/branch"
	filecache "github.com/tinedb/tine/internal/files/cache"
	"github.com/tinedb/tine/internal/files/journal"
	"github.com/tinedb/tine/internal/files/mount/sqlite"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// Kernel is what shows a Tree to programs. Its methods are called without the lock, but for Lost, which must not take it, and the last three, which let go of it.
type Kernel interface {
	// Away runs something slow, while other requests are served.
	Away(slow func())
	// WriteBack returns once what programs have stored through mappings is on its way to the Tree.
	WriteBack()
	// Lost says that the branch is no longer this mount's.
	Lost()
	// Forsake is called with the lock at the instant of a move, and returns once the kernel has dropped what is outdated.
	Forsake(map[*Node]*Outdated)
	// Watch precedes a move that replaces some databases. What it learns of their locks afterwards, it tells NoteLocked, NotePinned and EndWatch.
	Watch(map[*Node]sqlite.Fence)
	// IsLocked reports whether a database that has a name is seen to have a lock of SQLite's.
	IsLocked(*Node) bool
}

// Tree is an owned branch. Its lock must be held for every method that does not say otherwise.
// A method may let go of the lock to wait, but makes its whole change at one instant.
type Tree struct {
	sync.Locker // the journal
	kernel      Kernel
	cache       *filecache.Cache // of the branch that has the handle; see move.go
	session     filewire.Session // of the handle
	owner       filewire.Owner
	pristine    bool
	touched     *filewire.Touched // before the mount took the branch; a takeover forgets it
	rootless    bool              // as in filewire.TakeReply
	maxPath     int               // in bytes, from its root
	ctx         context.Context   // ends at Close
	cancel      func()
	changed     *sync.Cond // anything that somebody may be waiting for

	root     *Node
	lastID   uint64
	known    map[uint64]*Node // to the kernel
	stirred  map[*Node]bool   // those of them that have been overwritten or have lost a path, which is all that a move must look through
	linked   map[uint64]*Node // by inode: files that came with several names
	replaced map[*Node]bool   // databases that it still knows; see replace.go
	ousted   map[*Node]bool   // likewise, files that may be databases

	journal  *journal.Log
	noted    journal.Changed[*Node]
	recorded standing
	names    int // in listed directories
	walking  int // see walk

	namesAhead, contentsAhead forecast // see cold.go

	diary diary
	outbox
	hold      hold
	rewrites  rewrites
	rest      rest
	room      room
	passing   bool        // to another branch
	arriving  bool        // it has passed, and the kernel has yet to catch up
	overtaken bool        // its branch has been fenced for a move, which it has yet to follow
	movedBy   branch.Move // the latest
	still     bool        // as the desk says
	cutOff    error       // why the desk or a move's branch has not been reached, after a minute of trying

	leaving int  // reasons to take no more changes, since the branch is about to be given up
	yielded bool // one of them is for good
	hurried bool // see StopWaiting
	dropped error
	failure error // once the branch is gone or another's, or the mount has ended
}

// RootID is the ID of the root.
const RootID = 1

// ErrSnapshot means that there is nothing to own, since the branch or the credentials allow no write.
var ErrSnapshot = errors.New("the branch is a snapshot")

// Own takes a branch for an owner that has never had one, and says where for others' errors. Orphans are kept in scratch. The Tree can be used once it is started.
func Own(ctx context.Context, log *journal.Log, caches *filecache.Host, session filewire.Session, owner filewire.Owner, scratch, where string) (*Tree, error) {
	cache, stop, err := caches.OpenOwned(ctx, session)
	if err != nil {
		return nil, err
	}
	if cache.Branch.ReadOnly || session.Scope().ReadOnly {
		stop()
		return nil, ErrSnapshot
	}
	t := newTree(log, cache, stop, scratch)
	// The number differs with the branch, so that a late leaving of one cannot end the next. It is the same in a process that takes this attempt over.
	t.owner = owner + filewire.Owner(cache.Branch.Branch)
	taken, err := cache.Session.Take(ctx, filewire.TakeRequest{Owner: t.owner, Where: where})
	if errors.Is(err, branch.ErrMoved) && t.disown() == nil { // it may have been taken, and handed on
		t.cancel()
		return Own(ctx, log, caches, session, owner, scratch, where)
	}
	if err != nil {
		t.cancel()
		return nil, err
	}
	t.pristine, t.rootless, t.root = taken.Pristine, taken.Rootless, t.newNode(taken.Root)
	t.touched = taken.Touched
	t.room.learn(0, 0, taken.Room)
	t.root.lookups, t.known[RootID] = 1, t.root
	t.Lock()
	defer t.Unlock()
	log.Add(t)
	return t, nil
}

func newTree(log *journal.Log, cache *filecache.Cache, stop func(), scratch string) *Tree {
	cache.Scratch = scratch
	t := &Tree{Locker: log, journal: log, cache: cache, session: cache.Session.Pinned(0), known: map[uint64]*Node{}, linked: map[uint64]*Node{}}
	t.stirred, t.replaced, t.ousted = map[*Node]bool{}, map[*Node]bool{}, map[*Node]bool{}
	t.maxPath = t.session.MaxPath()
	life, cancel := context.WithCancel(context.Background())
	t.ctx, t.cancel, t.changed = life, func() { cancel(); stop() }, sync.NewCond(t)
	return t
}

// Start begins to send changes and to answer for the branch. It takes the lock itself.
func (t *Tree) Start(kernel Kernel) {
	t.Lock()
	defer t.Unlock()
	t.kernel = kernel
	t.cache.Broken = t.crash
	go t.guard(t.ship)()
	if t.journal.Resumed {
		t.carryOn()
	} else {
		go t.guard(t.attend)()
	}
}

// guard is for work that runs in a goroutine of its own.
func (t *Tree) guard(work func()) func() {
	return func() {
		if mishap.Run(work) != nil {
			t.crash()
		}
	}
}

// crash ends a mount whose work has panicked. The branch stays owned. It takes the lock itself.
func (t *Tree) crash() {
	t.Lock()
	defer t.Unlock()
	t.fail(branch.ErrInternal.Withf("the mount met a bug in Tine, which its log describes; 'tine release' takes the branch back"))
	t.kernel.Lost()
}

// Gone returns the error for every call, once the branch has been discarded or taken away.
func (t *Tree) Gone() error { return t.failure }

// fail refuses every change from now on.
func (t *Tree) fail(err error) {
	if t.failure == nil {
		t.failure = err
	}
	t.changed.Broadcast()
}

// refused takes note of the cluster's refusal, and reports whether it is final. Only a door's own word
// that the branch is gone or another's is: after anything else the changes may yet be wanted.
func (t *Tree) refused(err error) bool {
	if t.failure == nil && (errors.Is(err, branch.ErrDiscarded) || errors.Is(err, filewire.ErrDisowned)) {
		t.fail(err)
		t.kernel.Lost()
	}
	return t.failure != nil || t.ctx.Err() != nil
}

func (t *Tree) unlocked(slow func()) {
	t.Unlock()
	defer t.Lock()
	t.kernel.Away(slow)
}

func (t *Tree) wait() { t.kernel.Away(t.changed.Wait) }

// lasting reports whether an error is a door's refusal, which waiting is unlikely to end.
func lasting(err error) bool {
	return errors.Is(err, branch.ErrLimit) || errors.Is(err, branch.ErrDenied)
}

// A kind of change has its own reasons to wait.
type kind int

const (
	ordinary   kind = iota
	rewriting       // it makes a file or empties one
	removing        // it takes a name away, which may be to make room
	paging          // the kernel is writing back a mapping, which a flush may be waiting for
	scratching      // likewise, but of an orphan, which takes no room in the branch
)

// admit returns once a change may be made, with the time to give it. Nothing may let go of the lock between this and the change.
func (t *Tree) admit(k kind) (now int64, err error) {
	paged := k == paging || k == scratching
	for {
		limited := k != scratching && !t.overtaken // or the change is about to be dropped
		congested := limited && !paged && t.congested()
		switch {
		case t.failure != nil:
			return 0, t.failure
		case t.leaving > 0 || t.hurried && t.still:
			return 0, filewire.ErrDisowned
		case t.stalled != nil && (congested || lasting(t.stalled)):
			return 0, t.stalled
		case t.cutOff != nil && t.still:
			return 0, t.cutOff
		case t.rootless && !paged:
			return 0, branch.ErrNotFound
		case limited && t.room.lacks(t.room.need(k)):
			if err := t.findRoom(t.room.need(k)); err != nil {
				return 0, err
			}
			continue
		case t.rest.count.Stands() && !t.rest.ending && !t.held():
			if err := t.endRest(); err != nil {
				return 0, err
			}
			continue
		case !congested && !t.rest.count.Stands() && !t.held() && (k != rewriting || !t.rewrites.settling):
			return time.Now().UnixNano(), nil
		}
		t.wait()
	}
}

// admitTo is admit for a change of one node. If a rebase has taken that away, perhaps during the wait, the change would be lost with it.
// It is refused as stale, after which the kernel makes a call by path again, on whatever has that path now.
// The change may make each of the node's records longer by growth.
func (t *Tree) admitTo(n *Node, k kind, growth int) (now int64, err error) {
	for again := true; again; {
		t.awaitFences(n, changing)
		if now, err = t.admit(k); err != nil {
			return 0, err
		}
		if n.lost || n.unreadable {
			return 0, filewire.ErrStale
		}
		if again, err = t.fit(n, n.Links, growth); err != nil {
			return 0, err
		}
	}
	return now, t.checkFences(n, changing)
}
