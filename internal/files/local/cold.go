package local

import (
	filecache "github.com/tinedb/tine/internal/files/cache"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// On a machine that has not seen a tree, a program waits for a door at each file. So a miss in the process's cache
// also fetches what lies beside it. Nothing is guessed while the cache has the answers, and the kernel is given only what it asks for.

const (
	firstGather = 16 // chunks
	maxGather   = 256
)

// noteMiss fetches more of a directory's files, and more each time. One miss alone says little, unless the program has also read the directory.
func (t *Tree) noteMiss(n *Node, off int64) {
	if off != 0 || len(n.names) == 0 {
		return
	}
	e := n.names[0]
	d := e.parent.dir
	d.misses++
	if d.misses == 1 && !d.browsed {
		return
	}
	most := min(firstGather*d.misses*d.misses, maxGather)
	t.cache.Gather(func(yield func(*filewire.File) bool) {
		// Programs go through a directory in either direction, so the nearest on both sides come first.
		at := d.find(e.cookie)
		for distance := 1; distance <= min(2*most, len(d.order)); distance++ {
			for _, i := range []int{at - distance, at + distance} {
				if i >= 0 && i < len(d.order) && d.order[i].node != nil && !yield(d.order[i].node.base) {
					return
				}
			}
		}
	}, most)
	if d.browsed {
		t.walkAhead(&t.contentsAhead, d, leastForContents)
	}
}

// A program that has gone through much of a tree is likely to go on. So it earns credit, which its next miss spends on a walk ahead of it.
// The waste is then at most twice what it has used.
const (
	earned = 2
	// A walk needs so much credit, and has so much at most.
	leastForNames, leastForContents, mostCredit = 128, 256, 4096
)

// forecast is the credit for walks of one kind.
type forecast struct {
	credit  int
	walking bool
}

func (f *forecast) earn() { f.credit = min(f.credit+earned, mostCredit) }

// noteRead is for the start of a file. Only those count whose directories have been read too.
func (t *Tree) noteRead(n *Node) {
	if dir := n.Parent(); dir != nil && dir.dir.browsed {
		t.contentsAhead.earn()
	}
}

func (t *Tree) walkAhead(f *forecast, from *directory, least int) {
	if f.walking || f.credit < least || !t.inherits(from) {
		return
	}
	pristine, touched := t.pristine, t.touched
	walk := filecache.Ahead{From: from.path, Contents: f == &t.contentsAhead, Credit: f.credit, Owner: t.owner}
	walk.Spared = func(dir string) bool { return pristine || touched.Spares(dir) }
	f.walking = t.cache.WalkAhead(walk, func(left int) {
		t.Lock()
		defer t.Unlock()
		f.credit, f.walking = min(f.credit+left/2, mostCredit), false // half, so that walks which find nothing soon stop
	})
	if f.walking {
		f.credit = 0
	}
}
