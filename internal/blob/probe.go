package blob

import (
	"context"
	"errors"

	"github.com/tinedb/tine/internal/branch"
)

// Prober is a driver that can do without some of its servers, all of which a read of a missing blob would wait for.
type Prober interface {
	Probe(context.Context) error
}

// Probe returns an error unless the store answers.
func (s *Store) Probe(ctx context.Context) error {
	if prober, ok := s.driver.(Prober); ok {
		return prober.Probe(ctx)
	}
	return ProbeDriver(ctx, s.driver)
}

// ProbeDriver asks for a blob that was never written. It is dated long ago, so that no cache learns that a name is missing which is about to be made.
func ProbeDriver(ctx context.Context, driver Driver) error {
	_, err := driver.Get(ctx, newID(EndOfMarks, branch.Main, 1), 0, 1)
	if errors.Is(err, ErrMissing) {
		return nil
	}
	return err
}
