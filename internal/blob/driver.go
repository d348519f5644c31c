// Package blob keeps the contents of files and objects in the user's own stores.
//
// A Store cuts contents into immutable, checksummed blobs and hands them to a
// Driver: a directory or, from package drivers, an S3 bucket or a replicated set of
// stand-in servers. Those are apart so that clients, which need only this package, link no SDK.
package blob

import (
	"context"
	"errors"
	"iter"
)

// Reserved is the directory, or key prefix before a slash, that holds
// everything Tine adds to a store.
const Reserved = ".tine"

// ErrMissing means that a store does not have a blob. It is not
// branch.ErrNotFound, which a door would report as a missing file or object.
var ErrMissing = errors.New("blob is missing")

// Driver keeps blobs in their stored form. Its callers pass only valid IDs.
type Driver interface {
	// Put stores a blob durably. Putting it again mends a damaged copy. The
	// driver may go on reading stored after Put has returned.
	Put(ctx context.Context, id ID, stored []byte) error
	// Get returns n stored bytes at off, which are whole frames, or fewer if
	// the copy has been cut short. It returns ErrMissing if there is no copy.
	// The bytes become the caller's own.
	Get(ctx context.Context, id ID, off, n int64) ([]byte, error)
	// Delete removes those of the blobs that exist.
	Delete(ctx context.Context, ids []ID) error
	// List yields the blobs in [from, to) in order, and stops after an error.
	List(ctx context.Context, from, to ID) iter.Seq2[ID, error]
	Close() error
}
