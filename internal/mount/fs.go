// Package mount serves branches' trees to the kernel through FUSE.
//
// A mount caches only while it has a lease on its branch, which any other
// client's write recalls before it takes effect. Without one it asks a file door
// every time. Names change in the call that changes them; contents wait in a
// draft until close or fsync.
package mount

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sync/singleflight"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/filewire"
	"github.com/tinedb/tine/internal/rpc"
)

// fileSystem is one mounted branch.
//
// A request holds mu from start to finish, except inside unlocked and wait. A
// question to a door also holds wire for reading, and a commit for writing, each
// until its answer has been taken in. So no answer predates a change that the
// mount already knows it made, and a path is right for as long as it is in use.
type fileSystem struct {
	fuse.RawFileSystem
	host    *Host
	session filewire.Session
	branch  filewire.OpenReply
	device  *device
	ctx     context.Context // ends at the unmount
	cancel  context.CancelFunc
	loading singleflight.Group // of chunks

	wire    sync.RWMutex
	mu      sync.Mutex
	changed *sync.Cond // a commit has ended
	clock   ticket

	tenancy *tenancy
	term    atomic.Pointer[term] // in which the lease is held; nil if none is
	lease   lease
	kernel  kernelCache

	lastID uint64 // of nodes and handles
	nodes  map[uint64]*node
	paths  map[string]*node
	inodes map[uint64]*node
	unborn map[*node]bool

	listings map[string]*listing // complete and current; empty without a lease
	listed   int
	// While touched is not nil, the directories that it lacks are as in branch.Base.
	touched map[string]bool

	sweep  sweep
	claims map[*locks]filewire.Claim

	queue      []*change
	committing bool
}

// ticket orders a mount's questions and leases by when they began.
type ticket uint64

func (m *fileSystem) tick() ticket {
	m.clock++
	return m.clock
}

// open readies a branch to be served on a FUSE device, which it then owns.
func (h *Host) open(ctx context.Context, session filewire.Session, fd int) (*fileSystem, error) {
	root := &node{id: fuse.FUSE_ROOT_ID, lookups: 1, file: &filewire.File{Mode: rootMode, Inode: filewire.RootInode}}
	m := &fileSystem{
		RawFileSystem: fuse.NewDefaultRawFileSystem(), host: h, session: session, lastID: root.id,
		nodes: map[uint64]*node{root.id: root}, paths: map[string]*node{"": root}, inodes: map[uint64]*node{},
		unborn: map[*node]bool{}, listings: map[string]*listing{}, touched: map[string]bool{},
		claims: map[*locks]filewire.Claim{},
	}
	m.changed = sync.NewCond(&m.mu)
	var err error
	if m.device, err = newDevice(fd, m, m.checkTerm); err != nil {
		return nil, errors.Join(err, syscall.Close(fd))
	}
	opened, err := filewire.Call(ctx, session, filewire.OpenCall, filewire.None{})
	if err != nil {
		return nil, errors.Join(err, m.device.file.Close())
	}
	m.branch = *opened
	m.kernel = kernelCache{guards: map[*node]time.Time{}}
	m.ctx, m.cancel = context.WithCancel(context.Background())
	m.tenancy = h.join(m)
	m.acquire(ctx)
	return m, nil
}

// serve returns once the branch has been unmounted.
func (m *fileSystem) serve() {
	go m.watch()
	if m.device.answer() { // INIT, before which the kernel takes no notice
		m.mu.Lock()
		m.kernel.epochs = !m.host.noEpochs && m.device.forgetNames() == nil
		m.mu.Unlock()
	}
	m.device.serve()
	m.inBackground(m.settle)
	m.cancel()
	m.mu.Lock()
	tenancy, held := m.tenancy, m.lease.id
	claims := m.claims
	m.claims = map[*locks]filewire.Claim{}
	m.end()
	m.mu.Unlock()
	for _, claim := range claims {
		m.disclaim(claim)
	}
	if held != 0 {
		m.release(tenancy.holder, held)
	}
	_ = m.device.file.Close()
}

// settle ends all writing, so that none follows in the name of a lease that has been given up.
func (m *fileSystem) settle() {
	for _, n := range m.nodes {
		m.status(m.flush(n))
	}
	for m.committing || len(m.queue) > 0 {
		m.wait()
	}
}

// abandon stops serving a branch that is still mounted. Every call then fails.
func (m *fileSystem) abandon() {
	m.mu.Lock()
	m.end()
	m.mu.Unlock()
	m.awaitEmptyKernel()
	_ = m.device.file.Close()
}

// watch stops the caches from answering for a branch that has been discarded.
func (m *fileSystem) watch() {
	for m.ctx.Err() == nil {
		_, err := filewire.Call(m.ctx, m.session, filewire.WatchCall, filewire.None{})
		if errors.Is(err, branch.ErrDiscarded) || errors.Is(err, branch.ErrDenied) {
			m.mu.Lock()
			defer m.mu.Unlock()
			m.end()
			return
		}
		pause(m.ctx, time.Second)
	}
}

// end gives up caching for good.
func (m *fileSystem) end() {
	m.dropLease()
	if !m.lease.ended {
		m.lease.ended = true
		m.host.leave(m.tenancy, m.branch.Branch, true)
	}
}

func (m *fileSystem) unlocked(slow func()) {
	m.mu.Unlock()
	m.device.away(slow)
	m.mu.Lock()
}

// inBackground runs work as if it were a request.
func (m *fileSystem) inBackground(work func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.device.present.Add(1)
	defer m.device.leave()
	work()
}

// wait returns after the next commit.
func (m *fileSystem) wait() { m.device.away(m.changed.Wait) }

// beginAsking holds commits back until m.wire.RUnlock.
func (m *fileSystem) beginAsking() {
	if !m.wire.TryRLock() {
		m.unlocked(m.wire.RLock)
	}
}

func ask[Body, Reply any](m *fileSystem, method rpc.Method[filewire.Request[Body], Reply], body Body) (reply *Reply, err error) {
	m.unlocked(func() { reply, err = filewire.Call(m.ctx, m.session, method, body) })
	return reply, err
}

// status is err for the kernel. It logs what an errno alone would not explain.
func (m *fileSystem) status(err error) fuse.Status {
	if err == nil {
		return fuse.OK
	}
	errno := filewire.Errno(err)
	if errno == syscall.EIO || errno == syscall.EDQUOT {
		slog.Error("a file operation failed", "user", m.session.User, "error", err)
	}
	return fuse.Status(errno)
}

func (*fileSystem) String() string { return "tine" }

// StatFs reports ample room, since a branch's only limit is on what it writes.
func (*fileSystem) StatFs(_ <-chan struct{}, _ *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	const blockSize, blocks, files = 4096, filewire.MaxSize / 4096, 1 << 30
	*out = fuse.StatfsOut{
		Blocks: blocks, Bfree: blocks, Bavail: blocks, Files: files, Ffree: files,
		Bsize: blockSize, Frsize: blockSize, NameLen: filewire.MaxName,
	}
	return fuse.OK
}

func pause(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}
