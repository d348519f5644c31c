package pack

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"slices"
	"time"

	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/blob/drivers"
)

// moveStep is how many blobs Compact puts in one batch.
const moveStep = 64

// Delete implements blob.Driver. Small blobs give their space back in Compact.
func (d *Disk) Delete(ctx context.Context, ids []blob.ID) error {
	d.removing.Lock()
	defer d.removing.Unlock()
	if d.closed {
		return os.ErrClosed
	}
	large := slices.DeleteFunc(slices.Clone(ids), func(id blob.ID) bool { return id.StoredSize() <= maxPacked })
	if err := d.large.Delete(ctx, large); err != nil {
		return err
	}
	d.mu.Lock()
	for _, id := range ids {
		old, _ := d.index.Delete(id)
		old.kill()
	}
	unburied := map[*segment][]byte{}
	for s := range d.segments {
		if len(s.unburied) > 0 {
			unburied[s] = s.unburied
		}
	}
	d.mu.Unlock()

	for s, tombstones := range unburied {
		if err := s.bury(tombstones); err != nil {
			return err
		}
		d.mu.Lock()
		s.unburied = s.unburied[len(tombstones):]
		d.mu.Unlock()
	}
	return d.dir.Sync()
}

// Compact removes each segment of which a quarter or more has been dead for
// patience, or nearly all is, after it has moved what is live. So it copies at
// most three bytes for each that it frees, and seldom one that is about to die.
func (d *Disk) Compact(ctx context.Context, patience time.Duration) error {
	for ctx.Err() == nil {
		if more, err := d.compactOne(ctx, patience); err != nil || !more {
			return err
		}
	}
	return ctx.Err()
}

func (d *Disk) compactOne(ctx context.Context, patience time.Duration) (bool, error) {
	d.removing.Lock()
	defer d.removing.Unlock()
	s, live := d.retire(patience)
	if s == nil {
		return false, nil
	}
	for ids := range slices.Chunk(live, moveStep) {
		blobs := make([]drivers.Piece, len(ids))
		for i, id := range ids {
			got, err := d.Get(ctx, id, 0, id.StoredSize())
			if err != nil {
				return false, err
			}
			missing := make([]byte, id.StoredSize()-int64(len(got))) // if it was cut short, the scrub will mend it
			blobs[i] = drivers.Piece{ID: id, Stored: append(got, missing...)}
		}
		if err := d.append(blobs); err != nil {
			return false, err
		}
	}
	// The tombstones may go only once the records are gone for good.
	for _, suffix := range []string{packSuffix, deadSuffix} {
		if err := os.Remove(s.path + suffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return false, err
		}
		if err := d.dir.Sync(); err != nil {
			return false, err
		}
	}
	d.mu.Lock()
	delete(d.segments, s)
	d.mu.Unlock()
	return true, s.file.Close()
}

// retire picks a segment to compact, ends appends to it, and returns its live blobs.
func (d *Disk) retire(patience time.Duration) (*segment, []blob.ID) {
	d.writing.Lock()
	defer d.writing.Unlock()
	d.mu.Lock()
	defer d.mu.Unlock()
	for s := range d.segments {
		if 4*s.live > 3*s.size {
			s.wasteful = time.Time{}
			continue
		}
		if s.wasteful.IsZero() {
			s.wasteful = time.Now()
		}
		if 16*s.live > s.size && time.Since(s.wasteful) < patience {
			continue
		}
		if d.active == s {
			d.endSegment()
		}
		return s, slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(s.ids))), func(id blob.ID) bool {
			p, _ := d.index.Get(id)
			return p.segment != s
		})
	}
	return nil, nil
}
