package index

import (
	"iter"

	"github.com/tinedb/tine/internal/blob"
)

// Reader is one branch's view at one instant. It is valid only inside the
// function that it was passed to, which may run more than once and so must have
// no effect beyond its results. If the index cannot answer a call, the call
// finds nothing, the function's result is thrown away, and the index reports why.
type Reader interface {
	// Get returns the key's version, which may be a deletion.
	Get(space Space, key string) Record
	// Scan yields the keys in [from, to) that exist, in byte order. An empty to
	// means no end. Starting a scan costs about as much as a Get.
	Scan(space Space, from, to string) iter.Seq[Record]
}

// Txn is a Reader that sees its own writes. They commit together, and only if
// nothing that the transaction read has changed; otherwise it runs again.
type Txn interface {
	Reader
	// Put writes a new version of key. A nil entry deletes it.
	Put(space Space, key string, entry *Entry)
	// Land is Put for a merge, which records where the version came from.
	Land(space Space, key string, entry *Entry, origin Stamp)
	// Note writes a key of one of the spaces of pasts.
	Note(space Space, key string, note []byte)
	// Upload names contents that a merge has stored for its target. Other transactions need not.
	Upload(extents []blob.Extent)
	// FitsMerge returns ErrLimit if the writes so far are too many to be staged, or to be undone afterwards.
	FitsMerge() error
}
