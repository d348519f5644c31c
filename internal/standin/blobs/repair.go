package blobs

import (
	"context"
	"errors"
	"log/slog"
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

// follow copies from one peer the blobs that belong here and are missing. IDs
// sort by age, so it mostly looks only at those made since it last succeeded. It
// looks at all when it starts, which refills an empty disk, and now and then after.
func (s *server) follow(ctx context.Context, peer int) {
	every := s.config.RepairEvery
	var done, nextFull time.Time
	for wait := every / 10; retry.Sleep(ctx, wait); {
		start, from := time.Now(), done
		if start.After(nextFull) {
			from = time.Time{}
		}
		to := start.Add(-every) // younger blobs may still be on their way here
		if err := s.pull(ctx, peer, blob.FirstID(from), blob.FirstID(to)); err != nil {
			slog.Debug("could not compare blobs with a peer", "peer", s.config.Peers[peer], "error", err)
			wait = min(2*wait, every)
			continue
		}
		done, wait = to, every
		if from.IsZero() {
			nextFull = start.Add(restFactor * max(every, time.Since(start)))
		}
	}
}

func (s *server) pull(ctx context.Context, peer int, from, to blob.ID) error {
	var copies errgroup.Group
	copies.SetLimit(copiesAtOnce)
	for id, err := range s.set.Shared(ctx, peer, s.self, from, to) {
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
			stored, err := s.disk.Get(ctx, id, 0, id.StoredSize())
			if !errors.Is(err, blob.ErrMissing) && (err != nil || blob.Verify(id, stored) != nil) {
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
