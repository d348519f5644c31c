package localfs

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/files/local"
	"github.com/tinedb/tine/internal/files/mount/scout"
)

// A READ makes the kernel doubt a file's access time. So the next scan after one that has read the tree, by this branch's programs or the
// next's, would wait for a GETATTR at each file. Once the reading has stopped, scouts therefore list those directories again, which renews them all.
// They use a mount of their own, so that they never keep the user's busy.

const (
	// readLull is how long there must have been no read.
	readLull = 20 * time.Millisecond
	// relistBatch is how many directories are listed between two looks at that, and relistAtOnce by how many scouts.
	relistBatch, relistAtOnce = 64, 4
)

type relisting struct {
	reads    map[*local.Node]int // by directory: files that have been read since it was listed
	files    int                 // all of those
	lastRead time.Time
	running  bool // relist is
	out      bool // scouts are
	barred   int  // reasons for which none may be sent
}

// noteRead is for a file whose first page has been read.
func (m *FS) noteRead(n *local.Node) {
	r, dir := &m.relisting, n.Parent()
	if dir == nil || !m.isLobby(local.RootID) {
		return
	}
	if r.reads == nil {
		r.reads = map[*local.Node]int{}
	}
	r.reads[dir]++
	r.files, r.lastRead = r.files+1, time.Now()
	if r.files >= scout.LongScan && !r.running {
		r.running = true
		go m.device.InBackground(m.relist)
	}
}

func (m *FS) relist() {
	r := &m.relisting
	m.unlocked(func() { fault.Point("mount.relisting") })
	for len(r.reads) > 0 && !m.ended {
		if r.barred > 0 || time.Since(r.lastRead) < readLull {
			m.unlocked(func() { time.Sleep(readLull) })
			continue
		}
		if m.gone() != nil {
			break
		}
		paths := r.nextBatch()
		r.out = true
		m.unlocked(func() { m.listAgain(paths) })
		r.out = false
	}
	r.reads, r.files, r.running = nil, 0, false
	fault.Point("mount.relisted")
}

// nextBatch returns some directories' paths by their nodes' ids. It leaves out those in which too little was read.
func (r *relisting) nextBatch() map[uint64]string {
	paths := map[uint64]string{}
	for dir, files := range r.reads {
		delete(r.reads, dir)
		if path, entries := dir.Listed(); files >= worthScouting && entries >= files && entries <= 4*files && dir.Links > 0 {
			paths[dir.ID] = path
		}
		if len(paths) == relistBatch {
			break
		}
	}
	return paths
}

func (m *FS) listAgain(paths map[uint64]string) {
	ctx, cancel := context.WithTimeout(context.Background(), fault.Wait("RELIST", scout.Late))
	defer cancel()
	scout.ReachTop(m.device, m.Top(), nil, func(at *scout.Place) bool {
		var errands errgroup.Group
		errands.SetLimit(relistAtOnce)
		for id, path := range paths {
			errands.Go(func() error {
				err := m.device.ForgetListing(id) // which fails if the kernel has nothing to renew
				if err == nil {
					m.host.Scouts.Run(ctx, scout.Relist, at, path)
				}
				return err
			})
		}
		return errands.Wait() == nil
	})
}

// barRelisting returns once no scout is out for that. None is sent until the result is called, with the lock.
func (m *FS) barRelisting() (lift func()) {
	r := &m.relisting
	r.barred++
	m.await(func() bool { return !r.out })
	return func() { r.barred-- }
}
