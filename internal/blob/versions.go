package blob

import (
	"context"
	"errors"
	"time"
)

// Versioned is a bucket, which may keep what a put replaces or a delete removes. See journal/bucket-versions.md.
type Versioned interface {
	// Earlier describes a version that has an original's contents, or returns ErrChanged.
	// That is also fs.ErrPermission if the bucket would not say, and so may have one.
	Earlier(ctx context.Context, original Original) (Item, error)
	// ReadVersion is ReadOriginal for what Earlier has found.
	ReadVersion(ctx context.Context, version Item, off, n int64) ([]byte, error)
	// RemoveChecked is Remove with a check that works as Item.Unchanged does.
	RemoveChecked(ctx context.Context, key, old string, unchanged func(Item) error) error
	// Clock returns the second by which the bucket now dates its versions.
	Clock(ctx context.Context) (time.Time, error)
	// Lifecycle judges the bucket's rules for the reserved prefix.
	Lifecycle(ctx context.Context) (Lifecycle, error)
}

// Lifecycle is what is wrong with a bucket's settings, in words for its owner.
type Lifecycle struct {
	Harmful []string // these lose blobs
	Advised []string
}

// fetchEarlier reads an original that has been changed outside Tine from the bucket's versions.
func (s *Store) fetchEarlier(ctx context.Context, e Extent) (piece, *Item, error) {
	bucket, ok := s.driver.(Versioned)
	if !ok {
		return nil, nil, ErrChanged
	}
	version, known := s.versions.GetIfPresent(*e.Original)
	if !known {
		var err error
		if version, err = bucket.Earlier(ctx, *e.Original); err != nil {
			return nil, nil, err
		}
		s.versions.Set(*e.Original, version)
	}
	contents, err := bucket.ReadVersion(ctx, version, e.Offset, e.Length)
	if errors.Is(err, ErrChanged) { // it has expired, and another may have the same contents
		s.versions.Invalidate(*e.Original)
		if known {
			return s.fetchEarlier(ctx, e)
		}
	}
	return verbatim(contents), &version, err
}

// Versioned returns the store as a bucket, or nil.
func (s *Store) Versioned() Versioned {
	bucket, _ := s.driver.(Versioned)
	return bucket
}
