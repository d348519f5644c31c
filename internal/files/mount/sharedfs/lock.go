package sharedfs

import (
	"math"
	"slices"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	filecache "github.com/tinedb/tine/internal/files/cache"
	"github.com/tinedb/tine/internal/files/mount/sqlite"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

const longestClaimPoll = 100 * time.Millisecond

// lock is a flock or a POSIX record lock. Neither kind sees the other.
type lock struct {
	fuse.FileLock
	flock         bool
	cut           bool // its transaction has been overtaken by a merge; see sqlite.go
	blind         bool // see blind.go
	owner, handle uint64
}

func lockOf(in *fuse.LkIn) lock {
	return lock{FileLock: in.Lk, flock: in.LkFlags&fuse.LK_FLOCK != 0, owner: in.Owner, handle: in.Fh}
}

// shareable reports whether other mounts may have such locks too. A record lock on a
// descriptor that can write may be guarding a shared mapping, as SQLite's and LMDB's
// do, and two mounts' mappings are not one memory.
func (a lock) shareable() bool {
	return a.Typ == syscall.F_RDLCK && (a.flock || a.handle&1 == readHandle)
}

func (a lock) overlaps(b lock) bool {
	return a.flock == b.flock && a.Start <= b.End && b.Start <= a.End
}

// locks is the locks on one file. The mount grants them by itself, but only
// while it has the file's claim, which it shares with other mounts only while all
// the locks are shareable.
type locks struct {
	node     *node
	held     []lock
	changed  chan struct{} // closed when it is worth trying again
	database bool          // SQLite has locked it as one
	sighted  uint64        // handles from this one on were opened after any lock went blind; zero if not known

	busy    bool // the claim is being taken, renewed or dropped
	shared  bool // it is, or last was
	renewed time.Time
	unsure  filewire.Claim // one that is being taken or dropped
	timer   *time.Timer
}

func (l *locks) wake() {
	close(l.changed)
	l.changed = make(chan struct{})
}

func (l *locks) occupy() (vacate func()) {
	l.busy = true
	return func() {
		l.busy = false
		l.wake()
	}
}

func (l *locks) shareable() bool {
	return !slices.ContainsFunc(l.held, func(held lock) bool { return !held.shareable() })
}

func (l *locks) conflict(want lock) *lock {
	for i, held := range l.held {
		if held.owner != want.owner && held.overlaps(want) && (held.Typ == syscall.F_WRLCK || want.Typ == syscall.F_WRLCK) {
			return &l.held[i]
		}
	}
	return nil
}

// set replaces whatever the owner has in the range.
func (l *locks) set(want lock) {
	var next []lock
	for _, held := range l.held {
		if held.owner != want.owner || !held.overlaps(want) {
			next = append(next, held)
			continue
		}
		if before := held; held.Start < want.Start {
			before.End = want.Start - 1
			next = append(next, before)
		}
		if after := held; held.End > want.End {
			after.Start = want.End + 1
			next = append(next, after)
		}
	}
	l.held = next
	if want.Typ != syscall.F_UNLCK {
		l.held = append(next, want)
	}
	l.wake()
}

func (n *node) lockTable() *locks {
	if n.locks == nil {
		n.own().locks = &locks{node: n, changed: make(chan struct{})}
	}
	return n.locks
}

func (m *FS) SetLk(cancel <-chan struct{}, in *fuse.LkIn) fuse.Status {
	return m.setLock(cancel, in, false)
}

func (m *FS) SetLkw(cancel <-chan struct{}, in *fuse.LkIn) fuse.Status {
	return m.setLock(cancel, in, true)
}

func (m *FS) setLock(cancel <-chan struct{}, in *fuse.LkIn, patient bool) fuse.Status {
	l, want := m.nodes.get(in.NodeId).lockTable(), lockOf(in)
	m.note(l.node)
	mine := func(held lock) bool { return held.flock && held.owner == want.owner }
	switch {
	case want.flock && (want.Typ == syscall.F_UNLCK || l.conflict(want) != nil): // flock gives up before it waits
		m.unlockAll(l.node, mine)
		if want.Typ == syscall.F_UNLCK {
			return fuse.OK
		}
	case want.Typ == syscall.F_UNLCK:
		l.set(want)
		m.note(l.node)
		if l.shareable() {
			m.tendIn(l, claimLinger)
		}
		m.hideAliases(l.node)
		return fuse.OK
	}

	if err := m.sendUnjournaled(l, want); err != nil {
		return m.status(err)
	}
	var looked filewire.Claim // under which the file was brought up to date
	for poll := time.Millisecond; ; {
		if status := m.checkLock(l.node, want, patient); !status.Ok() {
			return status
		}
		var again <-chan time.Time
		switch {
		case m.isStranded(l.node):
			return m.status(filewire.ErrStale)
		case l.conflict(want) != nil:
			if !patient {
				return fuse.EAGAIN
			}
		case l.busy:
		case m.claimed(l) && (want.shareable() || !l.shared):
			// An edit from before a database's first lock has overtaken nothing.
			if want.in(sqlite.DatabaseLocks) && !l.inDatabase() && looked != m.claims[l] {
				looked = m.claims[l]
				if err := m.refresh(l.node); err != nil {
					return m.status(err)
				}
				continue
			}
			if index := m.unreadyIndex(l.node, want); index != nil {
				if status := m.readyIndex(index); !status.Ok() {
					return status
				}
				continue
			}
			m.grant(l, want)
			m.showAliases(l.node, want)
			if !l.shared && l.shareable() {
				m.tend(l)
			}
			return fuse.OK
		default:
			taken, err := m.claim(l, want.shareable() && l.shareable())
			if err != nil {
				return m.status(err)
			}
			if !taken {
				continue
			}
			if want.flock {
				m.unlockAll(l.node, mine)
			}
			// Even an impatient caller outwaits a claim that is only lingering.
			if !patient && poll > 2*claimLinger && !m.hasOldClaim(l.node.file.Inode) {
				return fuse.EAGAIN
			}
			again, poll = time.After(poll), min(2*poll, longestClaimPoll)
		}
		if !patient {
			cancel = nil
		}
		if !m.await(l.changed, again, cancel) {
			return fuse.EINTR
		}
	}
}

// await reports false if the caller has been interrupted.
func (m *FS) await(changed <-chan struct{}, again <-chan time.Time, cancel <-chan struct{}) (ok bool) {
	m.Unlocked(func() {
		select {
		case <-changed:
			ok = true
		case <-again:
			ok = true
		case <-cancel:
		case <-m.device.Closed():
		}
	})
	return ok
}

// unlockAll ends some locks, and with the last of them the claim.
func (m *FS) unlockAll(n *node, ends func(lock) bool) {
	if l := n.locks; l != nil {
		l.held = slices.DeleteFunc(l.held, ends)
		m.note(n)
		l.wake()
		m.tend(l)
	}
}

// GetLk reports another mount's locks as one on the whole file, of no process.
func (m *FS) GetLk(_ <-chan struct{}, in *fuse.LkIn, out *fuse.LkOut) fuse.Status {
	l := m.nodes.get(in.NodeId).lockTable()
	m.note(l.node)
	for l.busy {
		if !m.await(l.changed, nil, nil) {
			return fuse.EINTR
		}
	}
	if status := m.checkLock(l.node, lockOf(in), true); !status.Ok() { // SQLite asks before it first locks an index, and then fails at once
		return status
	}
	out.Lk = fuse.FileLock{Typ: syscall.F_UNLCK}
	if held := l.conflict(lockOf(in)); held != nil {
		out.Lk = held.FileLock
	} else if !m.claimed(l) || l.shared {
		claim := m.claims[l]
		claim.Inode, claim.Owner = l.node.file.Inode, max(claim.Owner, 1)
		probe := filewire.ClaimRequest{Verb: filewire.ProbeClaim, Claim: claim, Shared: lockOf(in).shareable()}
		outcome, err := filecache.Ask(m.ctx, m.cache, filewire.ClaimCall, probe)
		switch {
		case err != nil:
			return m.status(err)
		case *outcome == filewire.ClaimTaken:
			out.Lk = fuse.FileLock{Typ: syscall.F_WRLCK, End: math.MaxInt64}
		case *outcome == filewire.ClaimShared:
			out.Lk = fuse.FileLock{Typ: syscall.F_RDLCK, End: math.MaxInt64}
		}
	}
	return fuse.OK
}
