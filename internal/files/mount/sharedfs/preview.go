package sharedfs

import (
	"context"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tinedb/tine/internal/branch"
	filecache "github.com/tinedb/tine/internal/files/cache"
	"github.com/tinedb/tine/internal/files/mount/sqlite"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// preview is what the mount must know of the new branch to replace files at the very instant at which it passes there. See replace.go.
type preview struct {
	reset, relocation bool
	files             map[string]sighting       // by path
	indexes           map[*filewire.File][]byte // the committed bytes of those that are in use; nil if they could not be read
}

// sighting is what the new branch has at a path.
type sighting struct {
	file *filewire.File // nil for none
	// matters is set for a log or journal that SQLite would act on. It ignores one that is empty, and a journal that begins with a zero.
	matters bool
}

// moving is the cache's Moving. Files may be opened while it asks, so it goes on until it lacks nothing.
func (m *FS) moving(ctx context.Context, by branch.Move, to branch.ID) (moved func(warned filecache.Ticket), _ error) {
	if by == branch.Reset || m.branches == nil {
		m.branches = map[branch.ID]bool{}
	}
	m.branches[m.cache.Branch.Branch] = by != branch.Reset
	m.branches[to] = true // another mount may have passed there first, and committed
	p := &preview{reset: by == branch.Reset, relocation: by == branch.Relocation, files: map[string]sighting{}, indexes: map[*filewire.File][]byte{}}
	for {
		paths, indexes := m.unseen(p)
		if len(paths)+len(indexes) == 0 {
			return func(warned filecache.Ticket) { m.moved(p, warned) }, nil
		}
		for _, file := range indexes {
			p.indexes[file] = make([]byte, file.Size)
			if m.cache.ReadAt(ctx, file, p.indexes[file], 0, m.Unlocked) != nil {
				p.indexes[file] = nil
			}
		}
		if err := m.sight(ctx, p, paths); err != nil {
			return nil, err
		}
	}
}

// unseen returns what a preview still lacks.
func (m *FS) unseen(p *preview) (paths []string, indexes []*filewire.File) {
	for n := range m.opened {
		switch {
		case n.retired != nil:
		case m.isGone(n):
			paths = append(paths, n.pastPaths()...)
		case m.isDatabase(n):
			for _, name := range n.openedAs() {
				family := sqlite.Family(name)
				paths = append(paths, family[:]...)
				if index := m.liveIndex(n, name); index != nil {
					indexes = append(indexes, index.file)
				}
			}
		case n.mayBeDatabase():
			paths = append(paths, n.path)
		}
	}
	paths = slices.DeleteFunc(paths, func(path string) bool {
		_, seen := p.files[path]
		return seen || filewire.CheckPath(path) != nil
	})
	return paths, slices.DeleteFunc(indexes, func(file *filewire.File) bool {
		_, read := p.indexes[file]
		return read
	})
}

// sight adds some paths to a preview. Its calls are not pinned: if the handle moves again, the mount never sees the branch in between.
func (m *FS) sight(ctx context.Context, p *preview, paths []string) (err error) {
	const atOnce = 16
	session := m.cache.Session.Pinned(0)
	var calls errgroup.Group
	var adding sync.Mutex
	calls.SetLimit(atOnce)
	m.Unlocked(func() {
		for _, path := range paths {
			calls.Go(func() error {
				reply, err := filewire.Call(ctx, session, filewire.StatCall, filewire.StatRequest{Path: path})
				if err == nil {
					adding.Lock()
					defer adding.Unlock()
					p.files[path] = sighting{reply.File, reply.File != nil && reply.File.Size > 0}
				}
				return err
			})
		}
		err = calls.Wait()
	})
	for _, path := range paths {
		if seen, first := p.files[path], []byte{0}; seen.matters && strings.HasSuffix(path, sqlite.Journal) {
			seen.matters = m.cache.ReadAt(ctx, seen.file, first, 0, m.Unlocked) != nil || first[0] != 0
			p.files[path] = seen
		}
	}
	return err
}
