package sharedfs

import (
	"context"
	"time"

	"github.com/tinedb/tine/internal/branch"
	filecache "github.com/tinedb/tine/internal/files/cache"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// An open file outlives whatever other clients do to its name. While the mount has
// its lease they can do nothing. Before it gives the lease up, and for as long as it
// goes without, it has a door keep the contents of its open files, and asks where they are.
//
// One that they have left with no name can be read, but not written. A merge may have
// removed it, and would have been a conflict had it known of the write.

const (
	trackEvery = filewire.KeepTerm / 4
	trackSoon  = 50 * time.Millisecond
)

func tracked(nodes []*node) (files []filewire.Tracked) {
	for _, n := range nodes {
		files = append(files, filewire.Tracked{Path: n.path, File: n.file, Since: n.since})
	}
	return files
}

// exposed returns the open files that depend on the cluster's contents.
func (m *FS) exposed() (nodes []*node) {
	for n := range m.opened {
		if !m.unborn[n] && n.scratch == nil {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// past returns a version that the branch has reached, or zero if the mount knows of none.
func (m *FS) past() branch.Version { return max(m.seen, m.cache.Granted()) }

// noteOpen starts tracking a file. One that has already moved since its lookup is left nameless.
func (m *FS) noteOpen(n *node) error {
	if m.opened[n] || m.cache.Branch.ReadOnly {
		return nil
	}
	m.opened[n], n.since, n.sized = true, 0, n.version
	m.note(n)
	if m.cache.Current(n.asked) {
		n.since = m.past()
		return nil
	}
	m.trackIn(trackEvery)
	m.follow()
	if m.unborn[n] {
		return nil
	}
	if err := m.locate(n); err != nil {
		return err
	}
	return m.checkSize(n)
}

// trackIn has the open files tracked within that time.
func (m *FS) trackIn(delay time.Duration) {
	due := time.Now().Add(delay)
	if len(m.opened) == 0 || !m.trackDue.IsZero() && m.trackDue.Before(due) {
		return
	}
	m.trackDue = due
	time.AfterFunc(delay, func() {
		m.inBackground(func() {
			if m.trackDue.Equal(due) && m.ctx.Err() == nil {
				m.trackDue = time.Time{}
				m.track()
			}
		})
	})
}

// track goes on until every open file is safe under a lease.
func (m *FS) track() {
	var named, nameless []*node
	for _, n := range m.exposed() {
		switch {
		case n.nameless && !m.astray(n):
			nameless = append(nameless, n)
		case !m.cache.Current(n.asked):
			named = append(named, n)
		}
	}
	if len(named)+len(nameless) > 0 {
		m.trackIn(trackEvery)
		m.keep(append(nameless, named...)) // a commit may hold up locate for long
		_ = m.locate(named...)             // the next round tries again
	}
}

// keep is no more than an attempt: if it fails, reads may.
func (m *FS) keep(nodes []*node) {
	if len(nodes) > 0 {
		ctx, cancel := context.WithTimeout(m.ctx, trackEvery)
		defer cancel()
		_, _ = filecache.Ask(ctx, m.cache, filewire.TrackCall, filewire.TrackRequest{Files: tracked(nodes)})
	}
}

// locate brings open files up to date, wherever they have gone.
func (m *FS) locate(nodes ...*node) error {
	if len(nodes) == 0 {
		return nil
	}
	for in := branch.ID(0); in != m.cache.Branch.Branch; {
		in = m.cache.Branch.Branch
		if err := m.askWhere(nodes, in); err != nil {
			return err
		}
	}
	return nil
}

// askWhere is one attempt of locate's, which does nothing unless the mount is still in a branch.
func (m *FS) askWhere(nodes []*node, in branch.ID) error {
	m.cache.BeginAsking()
	defer m.cache.Wire.RUnlock()
	asked := m.cache.Tick()
	request, names := filewire.TrackRequest{Locate: true}, make([]int, len(nodes))
	for i, n := range nodes {
		for _, path := range n.openedAs() {
			request.Files = append(request.Files, filewire.Tracked{Path: path, File: n.file, Since: n.since})
			names[i]++
		}
	}
	found, err := filecache.Ask(m.ctx, m.cache, filewire.TrackCall, request)
	if err != nil || in != m.cache.Branch.Branch {
		return err
	}
	for i, n := range nodes {
		now := agreed((*found)[:names[i]])
		*found = (*found)[names[i]:]
		m.seen = max(m.seen, now.Since)
		if n.removed || n.retired != nil || n.lookups == 0 || m.unborn[m.paths[now.Path]] {
			continue
		}
		m.note(n)
		if now.File == nil {
			m.displace(n)
			if n.since != 0 {
				m.strand(n)
			}
			n.since = 0
		} else {
			n.since = now.Since
			if asked >= n.asked || n.nameless {
				m.update(n, now.Path, now.File, asked)
			}
		}
	}
	return nil
}

// astray reports whether n is open, and may have a name that the mount does not know.
func (m *FS) astray(n *node) bool { return m.opened[n] && !n.removed && n.since != 0 }

// orphaned reports whether n is open, and has been sought in vain.
func (m *FS) orphaned(n *node) bool { return m.opened[n] && n.nameless && n.since == 0 }
