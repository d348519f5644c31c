package blob

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"slices"
	"time"
)

// While the database is silent, a node says in a mark how far its cluster has got. Marks are told apart by their sizes, and
// these are the longest: the cluster, and then each key and its number, as words of 8 bytes.

const leastProgress = 3 * 8

// MarkProgress stores some numbers, of which there must be one at least.
func (s *Store) MarkProgress(ctx context.Context, cluster uint64, numbers map[uint64]uint64) (ID, error) {
	if err := s.guard(ctx); err != nil {
		return "", err
	}
	contents := binary.BigEndian.AppendUint64(nil, cluster)
	for key, number := range numbers {
		contents = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(contents, key), number)
	}
	id, stored := NewMark(rand.Text(), contents)
	return id, s.driver.Put(ctx, id, stored)
}

// Unmark removes marks of this cluster's progress.
func (s *Store) Unmark(ctx context.Context, marks []ID) error { return s.driver.Delete(ctx, marks) }

// MarkedProgress returns a cluster's marks, and the highest number that they have for each key.
func (s *Store) MarkedProgress(ctx context.Context, cluster uint64) (marks []ID, numbers map[uint64]uint64, _ error) {
	all, err := s.marks(ctx)
	if err != nil {
		return nil, nil, err
	}
	numbers = map[uint64]uint64{}
	for _, id := range all {
		if id.Size() < leastProgress {
			continue
		}
		stored, err := s.driver.Get(ctx, id, 0, id.StoredSize())
		if errors.Is(err, ErrMissing) || err == nil && Verify(id, stored) != nil { // it has been superseded, or its put never ended
			continue
		} else if err != nil {
			return nil, nil, err
		}
		contents := Contents(stored)
		if binary.BigEndian.Uint64(contents) != cluster {
			continue
		}
		marks = append(marks, id)
		for pair := contents[8:]; len(pair) >= 16; pair = pair[16:] {
			key := binary.BigEndian.Uint64(pair)
			numbers[key] = max(numbers[key], binary.BigEndian.Uint64(pair[8:]))
		}
	}
	return marks, numbers, nil
}

func (s *Store) marks(ctx context.Context) (marks []ID, _ error) {
	if apart, ok := s.driver.(interface {
		Marks(context.Context) ([]ID, error)
	}); ok {
		marks, err := apart.Marks(ctx)
		slices.Sort(marks)
		return slices.Compact(marks), err
	}
	for id, err := range s.driver.List(ctx, FirstID(time.Time{}), EndOfMarks) {
		if err != nil {
			return nil, err
		}
		marks = append(marks, id)
	}
	return marks, nil
}
