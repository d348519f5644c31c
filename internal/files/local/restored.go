package local

import (
	"maps"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/files/mount/sqlite"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// A move may bring back a file that was removed while it is open. The name is then another node's, so the orphan's writes would
// reach no branch, though its program has every reason to think so. It shows the new branch's contents, and takes no change.

// mostFormerPaths bounds those that a file keeps. The latest takes the last place.
const mostFormerPaths = 8

// noteLeaving is for an entry that is about to be renamed or removed. A move looks there for a file that is open, and has no name.
func (t *Tree) noteLeaving(e *entry) {
	n := e.node
	if n.lookups == 0 { // nor then does the kernel know any below it
		return
	}
	if n.dir != nil {
		for _, below := range n.dir.entries {
			t.noteLeaving(below)
		}
	} else if path := e.path(); n.File.Mode.IsRegular() && !slices.Contains(n.formerly, path) {
		n.formerly = append(n.formerly[:min(len(n.formerly), mostFormerPaths-1)], path)
		t.stirred[n] = true
		t.noted.Note(n)
	}
}

// openOrphans returns those that a move could bring back, by inode.
func (t *Tree) openOrphans() map[uint64][]*Node {
	orphans := map[uint64][]*Node{}
	for n := range t.stirred {
		if n.Links == 0 && len(n.formerly) > 0 && !n.unreadable && !n.condemned {
			orphans[n.File.Inode] = append(orphans[n.File.Inode], n)
		}
	}
	return orphans
}

// unlistedHomes returns the directories that such files have had, and that are not compared anyway.
func (p *passage) unlistedHomes() (paths []string) {
	for _, orphans := range p.openOrphans() {
		for _, n := range orphans {
			for _, path := range n.formerly {
				home, _ := filewire.Split(path)
				dir := p.listedAt(home)
				_, listed := p.homes[home]
				if compared := dir != nil && dir.dir != nil && dir.dir.entries != nil; !compared && !listed {
					paths = append(paths, home)
				}
			}
		}
	}
	slices.Sort(paths)
	return slices.Compact(paths)
}

// findRestored precedes the move's own removals.
func (p *passage) findRestored() {
	orphans := p.openOrphans()
	if len(orphans) == 0 {
		return
	}
	for _, l := range slices.AppendSeq(slices.Collect(maps.Values(p.listings)), maps.Values(p.homes)) {
		if l == nil {
			continue
		}
		for _, listed := range l.Entries {
			for _, n := range orphans[listed.File.Inode] {
				p.restore(n, listed.File, orphans)
			}
		}
	}
}

func (p *passage) restore(n *Node, file *filewire.File, orphans map[uint64][]*Node) {
	if n.unreadable || n.condemned { // with its database, just now
		return
	}
	n.lost, n.undone = true, true
	p.noted.Note(n)
	switch {
	case n.headed || n.sought && sqlite.MayBe(n.File.Size):
		n.fence, p.replaced[n] = &fence{}, true // at no path: its connections have found it moved since its removal
		p.retire(n, false)
		for _, other := range slices.Concat(slices.Collect(maps.Values(orphans))...) {
			if path := other.formerly[len(other.formerly)-1]; slices.Contains(n.formerly, sqlite.Database(path)) {
				p.retire(other, strings.HasSuffix(path, sqlite.Index))
			}
		}
	case n.scratch != nil || !sameContents(n, file):
		o := p.note(n)
		o.Pages, o.Was = true, p.keepOld(n)
		p.dropScratch(n)
		n.File, n.base, n.drafts, n.shared = file, file, nil, true
		n.refills++
		p.strand(n)
	}
	p.noteOusted(n)
}
