package blob

import (
	"context"
	"errors"
)

// A marker is a blob by which a cluster knows its store from any other, such as the
// empty directory under a tree that is not mounted. It is a note, so no collector lists it.

const markerText = "This file tells Tine that the store is mounted.\n"

// Mark stores a new marker.
func (s *Store) Mark(ctx context.Context) (ID, error) {
	id, stored := NewNote([]byte(markerText))
	return id, s.driver.Put(ctx, id, stored)
}

// Marked reports whether the store has a marker.
func (s *Store) Marked(ctx context.Context, id ID) (bool, error) {
	_, err := s.driver.Get(ctx, id, 0, id.StoredSize())
	if errors.Is(err, ErrMissing) {
		return false, nil
	}
	return err == nil, err
}

// Unguarded returns a Store on the same driver that has none of this one's hooks.
func (s *Store) Unguarded() *Store { return NewStore(s.driver) }

func (s *Store) guard(ctx context.Context) error {
	if s.Guard == nil {
		return nil
	}
	return s.Guard(ctx)
}
