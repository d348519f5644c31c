// Package filecache answers reads of a branch's tree without asking a node.
//
// It does so only while it has a lease on the branch, which any other client's
// write recalls before it takes effect. Without one it asks a file door every time.
// What a branch inherits never changes, so all the branches of a process share it.
package filecache

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tinedb/tine/internal/base/mishap"
	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/base/rpc"
	"github.com/tinedb/tine/internal/branch"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// Owner is the mount or client that a Cache serves. Its lock guards the Cache, and
// is held for every method that does not say otherwise.
type Owner interface {
	sync.Locker
	// Unlocked runs something slow without the lock.
	Unlocked(slow func())
	// LeaseEnded drops whatever the owner has cached for itself. That stays true during the grace, if Vacate has not returned.
	LeaseEnded(grace time.Duration)
	// Vacate runs without the lock, and returns once others may write the branch.
	Vacate()
}

// Cache is one client's knowledge of one branch.
//
// A question to a door holds Wire for reading, and a commit for writing, each
// until its answer has been taken in. So no answer predates a change that the
// client already knows it made.
type Cache struct {
	Session filewire.Session
	Branch  filewire.OpenReply
	Wire    sync.RWMutex
	// Scratch is the directory that Download tries first, if any.
	Scratch string
	// Broken, if it is set before the first use, is called in place of a panic in the cache's own goroutines.
	Broken func()
	// Edited must be set before Follow is used. It runs without the lock after another client has edited some file, and that client waits for it.
	// To hear of later edits it first calls Follow again. An owner that sets it must also call Announce.
	Edited func()
	// Moving, if set, is called when the cache is about to pass to another branch. It may let go of the lock.
	// Its result is called once the cache has passed, before the lock is next let go, with the ticket at which it first heard that it must.
	Moving func(ctx context.Context, by branch.Move, to branch.ID) (moved func(warned Ticket), err error)
	// LooksOnce means that the owner calls LookAgain whenever it lets go of its lock. Until then one look at the clock will do, since the process
	// could as well have been paused after the last.
	LooksOnce bool

	gathering atomic.Int32 // calls that are under way

	host   *Host
	reader uint64 // tells it from the host's others
	owner  Owner
	ctx    context.Context // ends at Close
	cancel context.CancelFunc
	clock  Ticket
	warned Ticket // as for Moved; zero unless a move is under way

	tenancy          *tenancy
	term             atomic.Pointer[term] // in which the lease is held; nil if none is
	standing         *term                // which was found not to have ended
	lease            lease
	follower         follower
	edits, announced atomic.Int64 // commits that need an announcement, and how many of them have had one
	predecessors     []uint64     // the holders of processes that have died, while they may have leases
	recorded         recorded

	lineage  *lineage
	listings map[string]*Listing // complete and current; empty without a lease
	listed   int
	large    map[string]bool // directories with too many entries to list for the sake of one
	// While own is not nil, it has all that the branch has changed outside touched, by directory and name.
	touched *filewire.Touched
	own     map[string]map[string]*filewire.File
	changes int // in own
}

// Ticket orders a client's questions and leases by when they began.
type Ticket uint64

// Tick returns a ticket later than all before it.
func (c *Cache) Tick() Ticket {
	c.clock++
	return c.clock
}

// Open returns a Cache, which can be used once it is started.
func (h *Host) Open(ctx context.Context, session filewire.Session, owner Owner) (*Cache, error) {
	opened, err := filewire.Call(ctx, session, filewire.OpenCall, filewire.None{})
	if err == nil && session.Scope().Path != "" { // which may lead to no directory
		_, err = filewire.Call(ctx, session, filewire.StatCall, filewire.StatRequest{})
	}
	if err != nil {
		return nil, err
	}
	return h.newCache(session, *opened, owner), nil
}

func (h *Host) newCache(session filewire.Session, opened filewire.OpenReply, owner Owner) *Cache {
	session = session.Pinned(opened.Branch)
	session.Life = opened.Base.Cluster
	c := &Cache{Session: session, Branch: opened, host: h, reader: filewire.NewSecret(), owner: owner}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.follower.held = map[uint64]bool{}
	c.dropListings()
	return c
}

// Start tries once for a lease, and has the owner called from then on. It takes the owner's lock itself.
func (c *Cache) Start(ctx context.Context) {
	if c.lineage == nil { // or Succeed has seen to it
		c.lineage = c.host.lineageOf(ctx, c)
		c.locked(func() { c.tenancy = c.host.join(c) })
	}
	c.acquire(ctx)
	go c.guarded(c.watch)
}

func (c *Cache) guarded(work func()) {
	if c.Broken == nil {
		work()
	} else if mishap.Run(work) != nil {
		c.Broken()
	}
}

// Close gives the lease back. No commit may be under way. It takes the owner's lock itself.
func (c *Cache) Close() {
	c.cancel()
	var holder, held uint64
	c.locked(func() {
		holder, held = c.tenancy.holder, c.lease.id
		c.End()
	})
	defer c.follower.leaving.Wait()
	if held != 0 {
		c.release(holder, held)
	}
}

// watch stops the caches from answering for a branch that has been discarded, or restored.
func (c *Cache) watch() {
	for c.ctx.Err() == nil {
		in, moved := branch.ID(c.Session.Pin.Load()), false
		_, err := filewire.Call(c.ctx, c.Session.Pinned(in), filewire.WatchCall, filewire.None{})
		c.locked(func() { moved = c.overtaken(c.ctx, in, &err) })
		switch {
		case moved:
			continue
		case errors.Is(err, branch.ErrDiscarded) || errors.Is(err, filewire.ErrDisowned):
			c.locked(c.End)
			return
		case errors.Is(err, branch.ErrDenied):
			c.locked(c.DropLease)
		}
		retry.Sleep(c.ctx, time.Second)
	}
}

func (c *Cache) locked(work func()) {
	c.owner.Lock()
	defer c.owner.Unlock()
	work()
}

// End gives up caching for good.
func (c *Cache) End() {
	c.DropLease()
	if !c.lease.ended {
		c.lease.ended = true
		c.stopFollowing()
		c.host.leave(c.tenancy, c.Branch.Branch, true)
	}
}

// BeginAsking holds commits back until c.Wire.RUnlock.
func (c *Cache) BeginAsking() {
	if !c.Wire.TryRLock() {
		c.owner.Unlocked(c.Wire.RLock)
	}
}

// BeginCommit holds questions and other commits back until c.Wire.Unlock.
func (c *Cache) BeginCommit() {
	if !c.Wire.TryLock() {
		c.owner.Unlocked(c.Wire.Lock)
	}
}

// Ask makes a call without the owner's lock, and again if the handle has moved meanwhile.
func Ask[Body, Reply any](ctx context.Context, c *Cache, method rpc.Method[filewire.Request[Body], Reply], body Body) (reply *Reply, err error) {
	for {
		in := c.Branch.Branch
		c.owner.Unlocked(func() { reply, err = filewire.Call(ctx, c.Session, method, body) })
		if !c.overtaken(ctx, in, &err) {
			return reply, err
		}
	}
}

// Look passes use what is at a path, or nil. The path may change until then.
func (c *Cache) Look(ctx context.Context, where func() (string, error), use func(string, *filewire.File, Ticket)) error {
	path, err := where()
	if err != nil {
		return err
	}
	if dir, name := filewire.Split(path); path != "" {
		if l := c.Cached(dir); l != nil {
			use(path, l.Get(name), c.Tick())
			return nil
		}
	}

	c.BeginAsking()
	defer c.Wire.RUnlock()
	if path, err = where(); err != nil {
		return err
	}
	asked := c.Tick()
	if dir, name := filewire.Split(path); path != "" && c.Leased() {
		if l, err := c.List(ctx, dir, false); l != nil && err == nil {
			use(path, l.Get(name), asked)
			return nil
		}
	}
	reply, err := Ask(ctx, c, filewire.StatCall, filewire.StatRequest{Path: path})
	if err == nil {
		use(path, reply.File, asked)
	}
	return err
}
