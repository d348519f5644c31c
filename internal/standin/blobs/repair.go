package blobs

import (
	"context"
	"errors"
	"iter"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/blob/drivers"
)

const (
	copiesAtOnce = 16
	// A pass over the whole disk is followed by a rest of this many repair
	// intervals, and of this many times its own length.
	restFactor = 60
	// scrubRate is in bytes a second, which comes to 350 GB a day.
	scrubRate = 4 << 20
)

// follow copies from one peer the blobs that belong here and are missing. It mostly looks only at those that have reached the
// peer since it last succeeded. It looks at all if the peer cannot say which those are, as when either has just started, and now and then besides.
func (s *server) follow(ctx context.Context, peer int) {
	every, mark := s.config.RepairEvery, drivers.Bookmark{For: s.self}
	var nextFull time.Time
	for wait := every / 10; retry.Sleep(ctx, wait); {
		start := time.Now()
		arrived, err := s.set.Arrivals(ctx, peer, mark)
		full := err == nil && (arrived.Gap || start.After(nextFull))
		if full {
			err = s.pull(ctx, s.set.Shared(ctx, peer, s.self, "", blob.FirstNote))
		} else if err == nil {
			err = s.pull(ctx, listing(arrived.IDs))
		}
		if err != nil {
			slog.Debug("could not compare blobs with a peer", "peer", s.config.Peers[peer], "error", err)
			wait = min(max(2*wait, every/10), every)
			continue
		}
		mark, wait = arrived.Then, every
		if len(arrived.IDs) == drivers.PageSize {
			wait = 0
		}
		if full {
			nextFull = start.Add(max(s.config.CompareAllEvery, restFactor*time.Since(start)))
		}
	}
}

func listing(ids []blob.ID) iter.Seq2[blob.ID, error] {
	return func(yield func(blob.ID, error) bool) {
		slices.Values(ids)(func(id blob.ID) bool { return yield(id, nil) })
	}
}

func (s *server) pull(ctx context.Context, ids iter.Seq2[blob.ID, error]) error {
	var copies errgroup.Group
	copies.SetLimit(copiesAtOnce)
	for id, err := range ids {
		if err != nil {
			return errors.Join(err, copies.Wait())
		}
		if !s.disk.Has(id) && !s.deleted.has(id) {
			copies.Go(func() error { return s.fetch(ctx, id) })
		}
	}
	return copies.Wait()
}

// fetch stores a sound copy of a blob, from whichever server has one.
func (s *server) fetch(ctx context.Context, id blob.ID) error {
	stored, err := s.set.Get(ctx, id, 0, id.StoredSize())
	switch {
	case errors.Is(err, blob.ErrMissing): // it has just been deleted
		return nil
	case errors.Is(err, blob.ErrCorrupt):
		slog.Error("every copy of a blob is damaged", "blob", id)
		return nil
	case err != nil:
		return err
	}
	return s.put(ctx, drivers.Piece{ID: id, Stored: stored})
}

// settle finishes the deletes that this server holds notes of.
func (s *server) settle(ctx context.Context) {
	for retry.Sleep(ctx, s.config.RepairEvery) {
		for id, err := range s.disk.List(ctx, blob.FirstNote, blob.EndID) {
			if err == nil {
				err = s.set.Settle(ctx, id)
			}
			if err != nil {
				slog.Debug("could not finish a delete", "error", err)
				break
			}
		}
	}
}

func (s *server) compact(ctx context.Context) {
	for retry.Sleep(ctx, s.config.RepairEvery/5) {
		if err := s.disk.Compact(ctx, 12*s.config.RepairEvery); err != nil && ctx.Err() == nil {
			slog.Warn("could not give back the space of deleted blobs", "error", err)
		}
	}
}

// scrub checks every blob against its checksums, in a small share of the time.
func (s *server) scrub(ctx context.Context) {
	for retry.Sleep(ctx, restFactor*s.config.RepairEvery/10) {
		rested, checked := time.Now(), int64(0)
		for id, err := range s.disk.List(ctx, "", blob.FirstID(time.Now())) {
			if err != nil {
				break
			}
			if err := blob.Scrub(ctx, s.disk, id); err != nil && !errors.Is(err, blob.ErrMissing) {
				slog.Warn("replacing a damaged blob", "blob", id, "error", s.fetch(ctx, id))
			}
			checked += id.StoredSize()
			if worked := time.Since(rested); worked > 5*time.Millisecond {
				if !retry.Sleep(ctx, max(restFactor*min(worked, time.Second), time.Duration(checked)*time.Second/scrubRate)) {
					return
				}
				rested, checked = time.Now(), 0
			}
		}
	}
}
