// Package bucket gives each branch its objects, with S3's rules for them. An
// object's contents are made durable as blobs, and then its version is
// committed in the index; copies and multipart uploads only move extents.
package bucket

import (
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/tinedb/tine/internal/base/beat"
	"github.com/tinedb/tine/internal/base/s3wire"
	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/blob/drivers"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/index"
)

const maxKey = 1024

// Bucket is one node's access to the objects of every branch.
type Bucket struct {
	index *index.Index
	blobs *blob.Store
}

// New returns the bucket whose versions are in x and whose contents are in blobs.
func New(x *index.Index, blobs *blob.Store) *Bucket { return &Bucket{index: x, blobs: blobs} }

// Condition decides whether a write may replace an object, which is nil if
// there is none. A nil Condition allows any write.
type Condition func(current *index.Entry) error

// CheckWrite refuses a write that could never be committed.
func CheckWrite(view *branch.View, key string) error {
	switch {
	case view.ReadOnly:
		return branch.ErrReadOnly
	case len(key) > maxKey:
		return s3wire.KeyTooLong
	case key == "" || !utf8.ValidString(key):
		return s3wire.InvalidArgument.Withf("a key must be UTF-8, and not empty")
	case strings.HasPrefix(key, drivers.KeyPrefix):
		return s3wire.AccessDenied.Withf("keys that start with %s are reserved", drivers.KeyPrefix)
	}
	return nil
}

// CheckWithin refuses a key that lacks the prefix to which its caller is limited.
func CheckWithin(prefix, key string) error {
	if !strings.HasPrefix(key, prefix) {
		return s3wire.AccessDenied.Withf("the credentials are limited to keys that start with %q (--prefix)", prefix)
	}
	return nil
}

// Get returns the key's version. Its Entry is nil if there is no such object.
func (b *Bucket) Get(ctx context.Context, view *branch.View, key string) (record index.Record, err error) {
	err = b.index.Read(ctx, view, func(r index.Reader) error {
		record = r.Get(index.Objects, key)
		return nil
	})
	return record, err
}

// ErrReplaced means that a version was replaced while it was being used.
var ErrReplaced = branch.ErrBusy.Withf("the object was replaced while it was being read; try again")

// Read writes some of a version's contents to w. Once it has begun it finishes,
// whatever becomes of the object. Before that, or if the collector has lost touch
// with this node, it may return ErrReplaced or branch.ErrDiscarded.
func (b *Bucket) Read(ctx context.Context, view *branch.View, w io.Writer, record index.Record, span s3wire.Range) error {
	if extents := blob.Slice(record.Entry.Extents, span.Offset, span.Length); !blob.OnePiece(extents) {
		defer b.index.Pin(extents)()
		if err := b.checkCurrent(ctx, view, record); err != nil {
			return err
		}
	}
	err := b.blobs.Read(ctx, w, record.Entry.Extents, span.Offset, span.Length)
	if !errors.Is(err, blob.ErrMissing) && !errors.Is(err, blob.ErrChanged) {
		return err
	}
	return cmp.Or(b.checkCurrent(ctx, view, record), err)
}

func (b *Bucket) checkCurrent(ctx context.Context, view *branch.View, record index.Record) error {
	now, err := b.Get(ctx, view, record.Key)
	if err == nil && now.Stamp != record.Stamp {
		return ErrReplaced
	}
	return err
}

// CheckUpload refuses contents of a size that could not be committed.
func (b *Bucket) CheckUpload(ctx context.Context, view *branch.View, size int64) error {
	return b.index.CheckUpload(ctx, view, size)
}

// Store makes contents durable, and returns an entry for them that nothing refers to yet.
func (b *Bucket) Store(ctx context.Context, view *branch.View, contents io.Reader) (*index.Entry, error) {
	return entryOf(b.blobs.Write(ctx, view.Branch, b.index.Intake(view, index.Objects, contents)))
}

// Carry is Store for contents that this node commits next, and which may be durable only then. The caller must Release the entry.
func (b *Bucket) Carry(ctx context.Context, view *branch.View, contents io.Reader) (*index.Entry, error) {
	return entryOf(b.blobs.Carry(ctx, view.Branch, b.index.Intake(view, index.Objects, contents)))
}

// Gather is index.Index.Gather.
func (b *Bucket) Gather(ctx context.Context, view *branch.View, size int64) (context.Context, *beat.Ticket) {
	return b.index.Gather(ctx, view, size)
}

// Release ends a Carry, committed or not.
func (b *Bucket) Release(entry *index.Entry) { b.blobs.Release(entry.Extents) }

func entryOf(extents []blob.Extent, err error) (*index.Entry, error) {
	return &index.Entry{Size: blob.Size(extents), Modified: time.Now().UnixNano(), Extents: extents}, err
}

// Put makes an entry from Store the key's object.
func (b *Bucket) Put(ctx context.Context, view *branch.View, key string, entry *index.Entry, condition Condition) error {
	_, err := b.update(ctx, view, entry.ETag, func(txn index.Txn) (answer, error) { return answer{}, put(txn, key, entry, condition) })
	return err
}

func put(txn index.Txn, key string, entry *index.Entry, condition Condition) error {
	if condition != nil {
		if err := condition(txn.Get(index.Objects, key).Entry); err != nil {
			return err
		}
	}
	txn.Put(index.Objects, key, entry)
	return nil
}

// Copy is Put for an entry that shares the extents of source. It returns ErrReplaced unless that
// version is still current, and otherwise the ETag, time and checksum of the copy that stands.
func (b *Bucket) Copy(ctx context.Context, view *branch.View, source index.Record, key string, entry *index.Entry, condition Condition) (*index.Entry, error) {
	a, err := b.update(ctx, view, "", func(txn index.Txn) (answer, error) {
		if txn.Get(index.Objects, source.Key).Stamp != source.Stamp {
			return answer{}, ErrReplaced
		}
		return summary(entry), put(txn, key, entry, condition)
	})
	return a.Entry, err
}

// Deletion is one object to delete.
type Deletion struct {
	Key       string
	Condition Condition
}

// Delete removes objects in one step, and returns what each one's condition said.
// Deleting an absent key writes nothing, and so cannot make a merge conflict.
func (b *Bucket) Delete(ctx context.Context, view *branch.View, deletions []Deletion) ([]error, error) {
	keys := make([]string, len(deletions))
	for i, d := range deletions {
		keys[i] = d.Key
	}
	a, err := b.update(ctx, view, keys, func(txn index.Txn) (answer, error) {
		refused := map[int]*s3wire.Error{}
		for i, d := range deletions {
			current := txn.Get(index.Objects, d.Key).Entry
			if d.Condition != nil {
				if err := d.Condition(current); err != nil {
					refused[i] = s3wire.AsError(err)
				}
			}
			if current != nil && refused[i] == nil {
				txn.Put(index.Objects, d.Key, nil)
			}
		}
		return answer{Refusals: refused}, nil
	})
	refusals := make([]error, len(deletions))
	for i, refusal := range a.Refusals {
		refusals[i] = refusal
	}
	return refusals, err
}

// Same reports whether two objects, either of which may be nil, have the same
// contents, headers and tags. How they were uploaded does not count.
func (b *Bucket) Same(ctx context.Context, x, y *index.Entry) (bool, error) {
	if x == nil || y == nil {
		return x == y, nil
	}
	if !maps.Equal(Described(x.Meta), Described(y.Meta)) {
		return false, nil
	}
	return b.blobs.Equal(ctx, x.Extents, y.Extents)
}
