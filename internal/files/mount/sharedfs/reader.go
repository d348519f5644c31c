package sharedfs

import (
	"container/list"

	"github.com/hanwen/go-fuse/v2/fuse"

	filecache "github.com/tinedb/tine/internal/files/cache"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// The kernel reads a directory in several requests, between which a merge may land. So each open directory keeps
// the listing that it began with. The kernel may cache none, since it has one cache for all of a directory's readers.

// maxHeld is how many entries a mount keeps for its open directories, besides those of the latest.
const maxHeld = 1 << 20

var errListingLost = filewire.ErrStale.Withf("the directory has changed while too many were being read; read it again")

// dirReader is an open directory.
type dirReader struct {
	listing *filecache.Listing
	place   *list.Element // in holding
	// A listing that is given up for room can be replaced by one that has the same digest.
	shed   bool
	digest uint64
}

type dirReaders struct {
	open    map[uint64]*dirReader
	holding list.List                  // those with a listing, the oldest first
	users   map[*filecache.Listing]int // how many have each
	held    int                        // entries in those
}

func newDirReaders() *dirReaders {
	return &dirReaders{open: map[uint64]*dirReader{}, users: map[*filecache.Listing]int{}}
}

func (m *FS) OpenDir(_ <-chan struct{}, _ *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	out.Fh = m.newHandle(readHandle)
	m.readers.open[out.Fh] = &dirReader{}
	m.recordReader(out.Fh, m.readers.open[out.Fh])
	return fuse.OK
}

func (m *FS) ReleaseDir(in *fuse.ReleaseIn) {
	m.readers.drop(m.readers.open[in.Fh])
	delete(m.readers.open, in.Fh)
	m.recordReader(in.Fh, nil)
}

// rewind has a reader take whatever listing it is next given.
func (all *dirReaders) rewind(r *dirReader) {
	all.drop(r)
	r.shed = false
}

// hold gives a listing to a reader that has none.
func (all *dirReaders) hold(r *dirReader, l *filecache.Listing) error {
	if r.shed && r.digest != l.Digest() {
		return errListingLost
	}
	for all.held > maxHeld {
		oldest := all.holding.Front().Value.(*dirReader)
		oldest.shed, oldest.digest = true, oldest.listing.Digest()
		all.drop(oldest)
	}
	l.Freeze()
	r.listing, r.place = l, all.holding.PushBack(r)
	all.users[l]++
	if all.users[l] == 1 {
		all.held += len(l.Entries)
	}
	return nil
}

func (all *dirReaders) drop(r *dirReader) {
	l := r.listing
	if l == nil {
		return
	}
	all.holding.Remove(r.place)
	r.listing, r.place = nil, nil
	all.users[l]--
	if all.users[l] == 0 {
		delete(all.users, l)
		all.held -= len(l.Entries)
	}
}
