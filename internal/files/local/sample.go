package local

import (
	"math/bits"

	"github.com/tinedb/tine/internal/base/fault"
	filecache "github.com/tinedb/tine/internal/files/cache"
	"github.com/tinedb/tine/internal/files/mount/sqlite"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// A data set may have a million files in one directory, of which a rollout reads ten. So a directory of more than a page is sampled:
// it has entries only for the names that have been looked up. It is listed whole before it is read or any of its names changes,
// and by a move that changes it. Therefore each name that it lacks is as in the branch.
//
// It is also listed once that would cost about what the samples have. Its size is not known, so that is tried as their number doubles.

const (
	// samplesForPage is about how many cost as much as a page of a listing.
	samplesForPage = 64
	pageEntries    = 2048
)

// firstPages is how many a directory may have, and not be sampled.
var firstPages = fault.Threshold(1, 0)

// whole reports whether a directory has all its entries.
func (d *directory) whole() bool { return d.entries != nil && !d.sampled }

// worthPages returns how many a listing may take in place of the next sample.
func (d *directory) worthPages() int {
	switch {
	case d.entries == nil:
		return firstPages
	case d.samples > samplesForPage && bits.OnesCount(d.samples) == 1:
		return int(d.samples / samplesForPage)
	}
	return 0
}

// learn makes sure that a directory has an entry for a name, if the name is there.
func (t *Tree) learn(n *Node, name string) error {
	d := n.dir
	switch {
	case d.whole() || d.entries[name] != nil:
		return nil
	case sqlite.Database(name) != name: // replace.go compares a database's whole family
		return t.list(n)
	}
	if pages := d.worthPages(); pages > 0 {
		if err := t.listWithin(n, pages); err != nil {
			return err
		}
	}
	for !d.whole() {
		in := t.cache
		file, err := t.sample(d, name)
		if t.awaitPassage(in, err) || d.whole() {
			continue
		}
		if err == nil {
			t.takeSample(n, name, file)
		}
		return err
	}
	return nil
}

// sample returns what the branch has under a name, or nil.
func (t *Tree) sample(d *directory, name string) (*filewire.File, error) {
	if l := t.cache.Untouched(d.path, t.inherits(d)); l != nil {
		return l.Get(name), nil
	}
	session, request := t.cache.Session, filewire.StatRequest{Path: filewire.Join(d.path, name), Owner: t.owner}
	if len(request.Path) > t.maxPath || filewire.CheckPath(request.Path) != nil { // no file has such a path
		return nil, nil
	}
	var reply *filewire.StatReply
	var err error
	t.unlocked(func() { reply, err = filewire.Call(t.ctx, session, filewire.StatCall, request) })
	if err != nil {
		return nil, err
	}
	return reply.File, nil
}

// takeSample gives a directory entries even if the name is absent, since a move must tell the kernel when it comes.
func (t *Tree) takeSample(n *Node, name string, file *filewire.File) {
	d := n.dir
	if d.entries == nil {
		d.entries, d.sampled = map[string]*entry{}, true
	}
	d.samples++
	t.noted.Note(n) // for its cookies too
	if file != nil && d.entries[name] == nil {
		t.adopt(n, file)
	}
}

func fits(l *filecache.Listing, pages int) bool {
	return l != nil && (pages == filewire.AllPages || len(l.Entries) <= pages*pageEntries)
}
