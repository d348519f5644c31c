package localfs

import (
	"context"
	"maps"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/files/local"
	"github.com/tinedb/tine/internal/files/mount/scout"
	"github.com/tinedb/tine/internal/files/mount/setup"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// A first scan is slow because the kernel has yet to make its entries, inodes and pages. Those belong to the file system, so a mount
// that has given its branch up is kept as a spare, for another branch. See journal/warm-mounts.md.
//
// The file system's own root is then only a lobby, which no program sees. The tree's root is a directory in it, the top, and users get mounts
// of that. When the branch is given up, all entries pass to a new top. Each descriptor, mapping, working directory and copy of the mount holds
// the old top, so the kernel forgets that only once the last has gone. Package mount looks for what this would miss.

// worthKeeping is how many nodes the kernel must know. Fewer are quickly learnt again.
var worthKeeping = fault.Threshold(1000, 0)

// vacateWait is how long users have to let go of the top. Until then, one that is below it can read what the kernel has kept.
const vacateWait = time.Second

// Top returns the name in the lobby of the tree's root, or nothing if there is no lobby.
func (m *FS) Top() string {
	if top := m.top.Load(); top != local.RootID {
		return strconv.FormatUint(top, 10)
	}
	return ""
}

func (m *FS) isLobby(id uint64) bool { return id == local.RootID && m.top.Load() != local.RootID }

func (m *FS) lookupTop(name string, out *fuse.EntryOut) fuse.Status {
	if name != m.Top() {
		return fuse.ENOENT
	}
	m.introduce(m.tree.Root(), out)
	return fuse.OK
}

// gone is the Tree's Gone, for a call that only looks.
func (m *FS) gone() error {
	if m.vacant.Load() {
		return nil
	}
	return m.tree.Gone()
}

// leave is the Tree's Leave.
func (m *FS) leave() error {
	defer m.barRelisting()()
	wanted := m.isLobby(local.RootID) && m.left != nil && m.tree.KnownCount() >= worthKeeping
	if !wanted || m.tree.Gone() != nil || m.parting.Swap(true) {
		return m.tree.Leave()
	}
	err := m.tree.Leave()
	m.parting.Store(false)
	if err == nil && m.tree.IsBequeathable() {
		// Now, since the caller is about to unmount.
		if root, err := m.device.MountAgain(); err == nil {
			m.relisting.barred++ // until Vacate has ended
			go m.device.Guarded(func() { m.left(os.NewFile(uintptr(root), "anchor")) })
			return nil
		}
	}
	if m.tree.Gone() != nil {
		m.Lost()
	}
	return err
}

// Vacate follows the call of Left. It reports whether the last user's mount has gone, and if not, the caller must call Lost. It takes the lock itself.
func (m *FS) Vacate(anchor *os.File) (vacant bool) {
	defer m.locked(func() { m.relisting.barred-- })
	var tree *local.Tree
	m.device.InBackground(func() {
		tree = m.tree
		name, old := m.Top(), tree.Reroot()
		m.top.Store(tree.Root().ID)
		at := scout.PlaceIn(int(anchor.Fd()), m.Top())
		m.guide = guide{at: at}
		ctx, cancel := context.WithTimeout(context.Background(), fault.Wait("VACATE", vacateWait))
		defer cancel()
		m.unlocked(func() {
			// A directory has only one entry, so a listing of the new top moves it there with all that is below it.
			vacant = m.host.Scouts.Run(ctx, scout.ListAll, at, "")
			_ = m.device.ForgetName(local.RootID, name, false) // it fails if the kernel has dropped it already
		})
		m.await(func() bool { return !old.IsKnown() || ctx.Err() != nil })
		vacant = vacant && !old.IsKnown()
	})
	if !vacant || tree.Close(context.Background()) != nil {
		return false
	}
	tree.AwaitEnd()
	m.device.InBackground(func() { m.unlocked(m.WriteBack) }) // so that a page which was dirtied late marks its file
	m.vacant.Store(true)
	return true
}

// Reopen is Open for a mount that has been vacated. If it fails, that is still so. It takes the lock itself.
func (m *FS) Reopen(ctx context.Context, r *setup.Mount) error {
	next, err := local.Take(ctx, m.journal, r.Host.Caches, r.Session, filewire.Owner(r.Key), r.Scratch, where(r))
	if err != nil {
		return err
	}
	served := false
	m.device.InBackground(func() {
		defer m.barRelisting()()
		m.vacant.Store(false)
		served = !m.ended
		if !served {
			return
		}
		old := m.tree
		m.tree, m.session, m.guide, m.unread = next, r.Session, guide{}, nil
		clear(m.replacedIndexes)
		m.lost.Store(false)
		m.forgetAll(next.Inherit(old, m))
		m.guide.at = &r.Place
	})
	next.Start(m)
	if !served || m.device.Crashed() {
		_ = next.Close(ctx) // the other error says more
		return branch.ErrInternal.Withf("the mount ended while it was being made")
	}
	return nil
}

// forgetAll is Forsake for a mount that nobody is using.
func (m *FS) forgetAll(outdated map[*local.Node]*local.Outdated) {
	m.inShares(slices.Collect(maps.Keys(outdated)), func(n *local.Node) {
		for _, name := range outdated[n].Names {
			_ = m.device.ForgetName(n.ID, name, false)
		}
		if outdated[n].Pages {
			_ = m.device.ForgetListing(n.ID)
		} else {
			_ = m.device.ForgetAttributes(n.ID)
		}
	})
}
