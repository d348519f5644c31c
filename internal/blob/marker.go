package blob

import (
	"context"
	"errors"
)

// Marked reports whether the store has a marker: the note by which releases before 0.5.0 knew it from any other.
func (s *Store) Marked(ctx context.Context, id ID) (bool, error) {
	if !id.Valid() {
		return false, nil
	}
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

func (s *Store) guardDeletes(ctx context.Context) error {
	if s.GuardDeletes == nil {
		return nil
	}
	return s.GuardDeletes(ctx)
}

func (s *Store) guardPuts(ctx context.Context) error {
	if s.GuardPuts == nil {
		return nil
	}
	return s.GuardPuts(ctx)
}

func (s *Store) change(ctx context.Context, write func() error) error {
	if s.Change == nil {
		return write()
	}
	return s.Change(ctx, write)
}
