package blob

import (
	"context"
	"errors"

	"github.com/tinedb/tine/internal/branch"
)

// Probe returns an error unless the store answers a read. It asks for a blob that was never written.
func (s *Store) Probe(ctx context.Context) error {
	_, err := s.driver.Get(ctx, NewID(branch.Main, 1), 0, 1)
	if errors.Is(err, ErrMissing) {
		return nil
	}
	return err
}
