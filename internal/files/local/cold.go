package local

import filewire "github.com/tinedb/tine/internal/files/wire"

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
}
