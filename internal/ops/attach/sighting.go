package attach

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/index"
	"github.com/tinedb/tine/internal/objects/bucket"
)

// A path is unchanged if it has the contents, mode, owner, time and attributes of
// its placed record. An equal tag proves the contents; otherwise only a digest does.

// The ways in which a path is changed outside Tine, besides blob.ErrChanged.
var (
	errAdded     = errors.New("added outside Tine")
	errRemoved   = errors.New("removed outside Tine")
	errRelabeled = fmt.Errorf("its attributes were %w", blob.ErrChanged)
)

// isOutside tells such a change from a failure to find out.
func isOutside(err error) bool {
	return errors.Is(err, blob.ErrChanged) || errors.Is(err, errAdded) || errors.Is(err, errRemoved)
}

// outsideChange says how an item differs from what the ledger expects, if it does.
func (m *mirror) outsideChange(ctx context.Context, expected *index.Entry, item *blob.Item) error {
	now := m.sighting(item)
	switch {
	case item == nil && expected == nil:
		return nil
	case item == nil:
		return errRemoved
	case expected == nil:
		return errAdded
	case !sameFace(expected, now):
		return blob.ErrChanged
	case expected.ETag != now.ETag && expected.Modified != 0 && !sameSecond(expected, now) && !isSharedIndex(item.Path):
		return blob.ErrChanged
	}
	switch same, err := m.sameContents(ctx, expected, item); {
	case err != nil:
		return err
	case !same:
		return blob.ErrChanged
	case !sameAttributes(expected, now):
		return errRelabeled
	}
	return nil
}

// sighting returns the placed record of an item that is not an original.
func (m *mirror) sighting(item *blob.Item) *index.Entry {
	if item == nil {
		return nil
	}
	record := &index.Entry{ETag: item.Tag, Mode: item.Mode, UID: item.UID, GID: item.GID}
	if !item.Mode.IsDir() {
		record.Modified = item.Modified.UnixNano()
	}
	attributes := item.Meta
	if m.space == index.Objects {
		attributes = bucket.Described(attributes)
		delete(attributes, blob.StorageClassMeta) // lifecycle rules change it
	}
	var sum uint64
	for _, name := range slices.Sorted(maps.Keys(attributes)) {
		sum = xxhash.Sum64(fmt.Appendf(nil, "%x %q %q", sum, name, attributes[name]))
	}
	record.Changed = int64(sum | 1)
	return record
}

// asListed reports whether a walk shows an item just as its record has it. That of a bucket shows no headers.
func (m *mirror) asListed(record *index.Entry, item *blob.Item) bool {
	now := m.sighting(item)
	if m.space == index.Objects {
		return record.ETag == now.ETag && sameSecond(record, now)
	}
	return alike(record, now) && record.Changed == now.Changed
}

// alike compares two placed records, without reading anything.
func alike(a, b *index.Entry) bool {
	if a == nil || b == nil {
		return a == b
	}
	return a.ETag == b.ETag && sameFace(a, b) && sameAttributes(a, b)
}

func sameFace(a, b *index.Entry) bool { return a.Mode == b.Mode && a.UID == b.UID && a.GID == b.GID }

// sameSecond is as exact as an archive's times, or a bucket's.
func sameSecond(a, b *index.Entry) bool {
	return time.Unix(0, a.Modified).Unix() == time.Unix(0, b.Modified).Unix()
}

// sameAttributes passes a record that has no hash of them, as one from before 0.3.0 has not.
func sameAttributes(a, b *index.Entry) bool {
	return a.Changed == b.Changed || a.Changed == 0 || b.Changed == 0
}
