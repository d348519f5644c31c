package localfs

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tinedb/tine/internal/files/local"
)

// After a move the kernel still has old names and pages, and the notices that drop them take time. No program may meet one of those once it has seen the new branch.
//
//  1. Attributes can be voided at once, so all are before the mount answers anything.
//  2. Open files and mappings use pages without asking. So the mount shows nothing of the new branch until those are gone; see pages.go.
//  3. The kernel checks a directory's attributes before it uses a name there. So whoever asks for them waits until its names are gone; see guard.go.

const noticesAtOnce = 8

// Forsake implements local.Kernel.
func (m *FS) Forsake(outdated map[*local.Node]*local.Outdated) {
	nodes := slices.Collect(maps.Keys(outdated))
	var unmet []*local.Node
	for _, n := range nodes {
		if m.device.ForgetAttributes(n.ID) != nil {
			unmet = append(unmet, n)
		}
		if o := outdated[n]; o.Pages || o.Names != nil {
			m.tree.Unsettle(n, o.Names, o.Pages)
		}
	}
	nodes = slices.DeleteFunc(nodes, func(n *local.Node) bool { return !outdated[n].Pages && outdated[n].Names == nil })
	defer m.confirmIndexes(m.noteIndexes(outdated))
	m.retrying = map[uint32]bool{}
	defer func() { m.retrying = nil }()
	if len(nodes) > 0 {
		m.dropOldPages(nodes, outdated)
	}
	nodes = slices.DeleteFunc(nodes, func(n *local.Node) bool { return outdated[n].Names == nil })
	m.inShares(nodes, func(dir *local.Node) { m.dropNames(dir, outdated[dir].Names) })
	m.inShares(unmet, m.dropIntroduction)
	m.hearWatches()
	m.awaitOverwrites()
	m.unlocked(m.device.AwaitQueued) // an overwrite among those may have been read before the move
}

// dropIntroduction is for a node that the kernel did not know at the move. A reply may have been bringing it, with its old attributes.
// Its caller has the directory locked until it has taken those in, which a notice for the name waits out. It takes the lock itself.
func (m *FS) dropIntroduction(n *local.Node) {
	var names map[*local.Node]string
	m.locked(func() { names = maps.Collect(n.Names) })
	for dir, name := range names {
		_ = m.device.ForgetName(dir.ID, name, true)
	}
	_ = m.device.ForgetAttributes(n.ID)
}

// inShares sends some nodes' notices, without the lock. They fail only if the kernel has nothing to drop.
func (m *FS) inShares(nodes []*local.Node, send func(*local.Node)) {
	m.unlocked(func() {
		var senders sync.WaitGroup
		for share := range slices.Chunk(nodes, 1+len(nodes)/noticesAtOnce) {
			senders.Go(func() {
				for _, n := range share {
					m.device.Guarded(func() { send(n) })
				}
			})
		}
		senders.Wait()
	})
}

func (m *FS) locked(work func()) {
	m.tree.Lock()
	defer m.tree.Unlock()
	work()
}

// await returns true once something holds that notices bring about, or false if the mount has ended.
func (m *FS) await(holds func() bool) bool {
	for pause := 50 * time.Microsecond; !holds(); pause = min(pause+pause/4, 2*time.Millisecond) {
		select {
		case <-m.device.Closed():
			return false
		default:
			m.unlocked(func() { time.Sleep(pause) })
		}
	}
	return true
}

// checkAppend follows an append. The kernel puts one at the size that it last heard of, without asking, and a move may have changed that.
func (m *FS) checkAppend(n *local.Node, end int64) {
	if n.Resized && end == n.File.Size {
		m.tree.Sized(n)
	}
	if n.Resized { // its pages have the bytes in the wrong place
		m.tree.Unsettle(n, nil, true)
		_ = m.device.ForgetAttributes(n.ID)
		go m.device.Guarded(func() {
			_ = m.device.ForgetPages(n.ID)
			m.locked(func() { m.tree.Settle(n) })
		})
	}
}
