// Package mount serves branches' trees to the kernel through FUSE.
//
// A mount, and the kernel above it, caches only under its filecache.Cache's lease.
// Names change in the call that changes them; contents wait in a draft until close or fsync.
package mount

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tinedb/tine/internal/branch"
	filecache "github.com/tinedb/tine/internal/files/cache"
	"github.com/tinedb/tine/internal/files/local"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// fileSystem is one mounted branch.
//
// The device holds the lock for a request from start to finish, except inside Unlocked and wait.
// Questions and commits take turns on the cache's Wire, so a path is right for as
// long as it is in use.
type fileSystem struct {
	fuse.RawFileSystem
	sync.Mutex
	host    *Host
	users   users
	cache   *filecache.Cache
	device  *device
	ctx     context.Context // ends at the unmount
	cancel  context.CancelFunc
	changed *sync.Cond // a commit has ended
	kernel  kernelCache

	lastID uint64 // of nodes and handles
	nodes  map[uint64]*node
	paths  map[string]*node
	inodes map[uint64]*node
	unborn map[*node]bool
	opened map[*node]bool
	edited map[*node]bool // those with a draft

	readers *dirReaders

	unsent    int64 // bytes in drafts
	losses    losses
	movedAt   filecache.Ticket // what was asked earlier is of another branch
	resetAt   filecache.Ticket // drafts that were begun earlier are void
	temporary bool             // as in Request

	trackDue   time.Time            // zero if no round is due
	seen       branch.Version       // the latest that tracking has shown
	streaks    map[uint32]*streak   // by thread
	gitIndexes map[string]*gitIndex // by directory
	beaten     bool                 // to a reserved name

	pages  pageWatch
	sweep  sweep
	scan   scan
	claims map[*locks]filewire.Claim

	queue      []*change
	committing bool
	announcing int // callers that are in announce
}

// served is a mount of either kind.
type served interface {
	// serve returns once the branch has been unmounted. The end of ctx limits its patience with the cluster after that.
	serve(ctx context.Context) error
	// abandon stops serving a branch that is still mounted. Every call then fails.
	abandon()
}

// open readies a branch to be served on a FUSE device, which it then owns.
func (h *Host) open(ctx context.Context, r *handed, fd int) (served, error) {
	if r.Local {
		m, err := h.own(ctx, r, fd)
		if !errors.Is(err, local.ErrSnapshot) {
			return m, err
		}
	}
	root := &node{id: fuse.FUSE_ROOT_ID, lookups: 1, file: &filewire.File{Mode: rootMode, Inode: filewire.RootInode}}
	m := &fileSystem{
		RawFileSystem: fuse.NewDefaultRawFileSystem(), host: h, lastID: root.id, temporary: r.Temporary,
		nodes: map[uint64]*node{root.id: root}, paths: map[string]*node{"": root}, inodes: map[uint64]*node{},
		unborn: map[*node]bool{}, opened: map[*node]bool{}, edited: map[*node]bool{},
		streaks: map[uint32]*streak{}, gitIndexes: map[string]*gitIndex{}, readers: newDirReaders(),
		claims: map[*locks]filewire.Claim{}, kernel: kernelCache{guards: map[*node]time.Time{}, stale: map[uint64][]*staleNames{}},
	}
	m.scan.at, m.scan.errands = r, map[*node]*errand{}
	m.pages.nodes, m.pages.vacating = map[*node]bool{}, map[*node]int{}
	m.changed = sync.NewCond(m)
	m.users = usersOf(&r.Request)
	var err error
	if m.cache, err = h.caches.Open(ctx, r.session(), m); err != nil {
		return nil, errors.Join(err, syscall.Close(fd))
	}
	if m.device, err = h.newDevice(fd, m, m, m.cache.CheckTerm, sharedOptions); err != nil {
		return nil, err
	}
	m.cache.Broken, m.cache.Edited, m.cache.Scratch = m.device.crash, m.catchUp, r.Scratch
	m.cache.Moved = m.moved
	m.ctx, m.cancel = context.WithCancel(context.Background())
	m.cache.Start(ctx)
	return m, nil
}

func (m *fileSystem) serve(context.Context) error {
	defer m.device.close()
	if init, _ := m.device.next(); init != nil { // which mounting has queued, and before which the kernel takes no notice
		offered := at[fuse.InitIn](init).Flags64()
		m.device.answer(init)
		m.Lock()
		m.kernel.prunes = m.device.canPrune()
		m.kernel.mapsDirect = offered&fuse.CAP_DIRECT_IO_ALLOW_MMAP != 0
		m.kernel.epochs = !m.host.noEpochs && m.device.forgetNames() == nil
		m.Unlock()
	}
	m.device.serve()
	m.inBackground(m.settle)
	m.cancel()
	m.Lock()
	m.kernel.leaving = true
	for n := range m.edited { // there are none unless it has crashed
		m.charge(n.draft, -n.draft.charged)
	}
	claims := m.claims
	m.claims = map[*locks]filewire.Claim{}
	m.Unlock()
	for _, claim := range claims {
		m.disclaim(claim)
	}
	m.cache.Close()
	if m.device.crashed.Load() {
		return errors.New("the mount met a bug in Tine")
	}
	return nil
}

// settle ends all writing, so that none follows in the name of a lease that has been given up.
func (m *fileSystem) settle() {
	m.flushAll()
	m.status(m.losses.unsynced)
	for m.committing || len(m.queue) > 0 {
		m.wait()
	}
}

func (m *fileSystem) abandon() {
	m.Lock()
	m.kernel.leaving = true
	m.cache.End()
	m.Unlock()
	m.awaitEmptyKernel()
	m.device.close()
}

func (m *fileSystem) Unlocked(slow func()) {
	m.Unlock()
	defer m.Lock()
	m.device.away(slow)
}

// inBackground runs work as if it were a request.
func (m *fileSystem) inBackground(work func()) {
	m.device.guarded(func() {
		m.Lock()
		defer m.Unlock()
		if !m.device.crashed.Load() {
			m.device.crew.join()
			defer m.device.crew.leave(m.device)
			work()
		}
	})
}

// wait returns after the next commit, or when the last late scout is back.
func (m *fileSystem) wait() { m.device.away(m.changed.Wait) }

func (m *fileSystem) status(err error) fuse.Status { return statusOf(err, m.cache.Session.User) }

// statusOf is err for the kernel. It logs what an errno alone would not explain.
func statusOf(err error, user string) fuse.Status {
	if err == nil {
		return fuse.OK
	}
	errno := filewire.Errno(err)
	if errno == syscall.EIO || errno == syscall.EDQUOT || errno == syscall.EBUSY {
		slog.Error("a file operation failed", "user", user, "error", err)
	}
	return fuse.Status(errno)
}

func (*fileSystem) String() string { return "tine" }

const blockSize, allBlocks, allFiles = 4096, filewire.MaxSize / 4096, 1 << 30

// ampleRoom is what statfs reports, since a branch's only limit is on what it writes.
var ampleRoom = fuse.StatfsOut{
	Blocks: allBlocks, Bfree: allBlocks, Bavail: allBlocks, Files: allFiles, Ffree: allFiles,
	Bsize: blockSize, Frsize: blockSize, NameLen: filewire.MaxName,
}

func (*fileSystem) StatFs(_ <-chan struct{}, _ *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	*out = ampleRoom
	return fuse.OK
}
