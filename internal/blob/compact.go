package blob

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/base/mishap"
	"github.com/tinedb/tine/internal/branch"
)

// Every version lists all of its extents, so a log or a database would pay for each past
// edit on every new one. Compact keeps the list in proportion to the bytes that are stored
// instead. It divides the extents into windows, each of which it could make into one or two
// by copying a bounded number of bytes, and does that to the fullest while they are too many.
const (
	freeExtents      = 48
	extentsPerWindow = 4
	// maxPatch bounds what one more edit can cause to be copied. A window holds two, so that a full patch can split.
	maxPatch  = 1 << 20
	maxWindow = 2 * maxPatch
	// largeExtent is the length from which an extent is patched and not copied.
	largeExtent = 256 << 10
	// runCost is what a run is taken to add to a patch's header.
	runCost = 16

	joinsAtOnce = 4
)

var patchesMade = promauto.NewCounter(prometheus.CounterOpts{Name: "tine_file_patches_total", Help: "Patches into which small edits of large files were gathered."})

// placed is an extent and where it lies in the contents.
type placed struct {
	Extent
	at int64
}

// window is adjacent extents. If it has a bed, its first and last are of that, and the rest are
// of it too or go into a patch over it. Without one, all are copied.
type window struct {
	extents []placed
	bed     *placed
	cost    int64 // in bytes to copy
}

// holds reports whether e lies where it would if it were part of the bed, patched or not. All holes are one bed.
func (bed *placed) holds(e placed) bool {
	return bed != nil && e.Blob == bed.Blob && (e.Blob == "" || e.Offset-e.at == bed.Offset-bed.at)
}

func canBeBed(e placed) bool { return e.Blob == "" || e.Patched() || e.Length >= largeExtent }

// nextWindow returns the longest window that starts the extents.
func nextWindow(extents []placed) window {
	w := window{extents: extents[:1]}
	if canBeBed(extents[0]) {
		w.bed = &extents[0]
	}
	var cost int64
	var patch ID
	for i, e := range extents {
		onBed := w.bed.holds(e)
		switch {
		case onBed && e.Patched() && e.Patch != patch:
			cost, patch = cost+e.Patch.Size(), e.Patch
		case onBed:
		case e.Length >= largeExtent || w.bed == nil && canBeBed(e):
			return w
		default:
			cost += e.Length + runCost
		}
		if cost > maxWindow {
			break
		}
		if onBed || w.bed == nil {
			w.extents, w.cost = extents[:i+1], cost
		}
	}
	return w
}

func place(extents []Extent, at int64) []placed {
	out := make([]placed, len(extents))
	for i, e := range extents {
		out[i] = placed{e, at}
		at += e.Length
	}
	return out
}

// Compact returns extents of the same contents, and stores some of those again for owner if that is how to have few enough.
// It first asks afford for about the bytes that it would store.
func (s *Store) Compact(ctx context.Context, owner branch.ID, extents []Extent, afford func(bytes int64) error) ([]Extent, error) {
	if len(extents) <= freeExtents {
		return extents, nil
	}
	var windows []window
	for rest := place(extents, 0); len(rest) > 0; {
		w := nextWindow(rest)
		windows, rest = append(windows, w), rest[len(w.extents):]
	}
	excess := len(extents) - freeExtents - extentsPerWindow*len(windows)
	slices.SortStableFunc(windows, func(a, b window) int { return cmp.Compare(len(b.extents), len(a.extents)) })
	count, cost := 0, int64(0)
	for ; excess > 0; count++ {
		excess -= len(windows[count].extents) - maxWindow/maxPatch
		cost += windows[count].cost
	}
	if count == 0 {
		return extents, nil
	}
	if err := afford(cost); err != nil {
		return nil, err
	}
	joined := make([][]Extent, count)
	joins, ctx := errgroup.WithContext(ctx)
	joins.SetLimit(joinsAtOnce)
	for i := range joined {
		joins.Go(func() (err error) {
			joined[i], err = mishap.Value(func() ([]Extent, error) { return s.join(ctx, owner, windows[i]) })
			return err
		})
	}
	if err := joins.Wait(); err != nil {
		return nil, err
	}
	for i, fewer := range joined {
		extents = Splice(extents, windows[i].extents[0].at, fewer)
	}
	return extents, nil
}

// join stores a window again.
func (s *Store) join(ctx context.Context, owner branch.ID, w window) ([]Extent, error) {
	extents := make([]Extent, len(w.extents))
	for i, e := range w.extents {
		extents[i] = e.Extent
		if fault.Planted("drop-patch") {
			extents[i].Patch = ""
		}
	}
	extents, err := s.Unpatch(ctx, extents)
	if err != nil {
		return nil, err
	}
	start := w.extents[0].at
	edits := slices.DeleteFunc(place(extents, start), w.bed.holds)
	data, err := s.gather(ctx, edits)
	if err != nil {
		return nil, err
	}
	if w.bed == nil {
		return s.Write(ctx, owner, bytes.NewReader(data))
	}
	bed := Extent{Blob: w.bed.Blob, Original: w.bed.Original, Offset: w.bed.Offset, Length: Size(extents)}
	runs := make([]patchRun, len(edits))
	for i, e := range edits {
		runs[i] = patchRun{offset: bed.Offset + e.at - start, length: e.Length}
	}
	return s.patch(ctx, owner, bed, runs, data)
}

// gather returns the extents' bytes, end to end. A read takes a frame at least, so a blob with a piece for each is read whole.
func (s *Store) gather(ctx context.Context, extents []placed) ([]byte, error) {
	var size int64
	byBlob := map[ID][]placed{}
	for _, e := range extents {
		byBlob[e.Blob] = append(byBlob[e.Blob], placed{e.Extent, size})
		size += e.Length
	}
	data := make([]byte, size)
	for id, pieces := range byBlob {
		read := func(e Extent) ([]byte, error) { return s.bytesOf(ctx, e) }
		if id != "" && pieces[0].Original == nil && int64(len(pieces))*frameSize >= id.Size() {
			whole, err := read(Extent{Blob: id, Length: id.Size()})
			read = func(e Extent) ([]byte, error) { return whole[min(e.Offset, int64(len(whole))):], err }
		}
		for _, e := range pieces {
			piece, err := read(e.Extent)
			if err != nil {
				return nil, err
			}
			copy(data[e.at:e.at+e.Length], piece)
		}
	}
	return data, nil
}

// patch lays runs over a bed, whose two halves get a patch each if they are too much for one.
func (s *Store) patch(ctx context.Context, owner branch.ID, bed Extent, runs []patchRun, data []byte) ([]Extent, error) {
	if len(runs) == 0 {
		return []Extent{bed.beneath(bed.Offset, bed.Length)}, nil
	}
	if len(runs) == 1 || len(data)+runCost*len(runs) <= maxPatch {
		id, err := s.writeOne(ctx, owner, encodePatch(runs, data))
		bed.Patch = id
		patchesMade.Inc()
		return []Extent{bed}, err
	}
	count, size := 1, runs[0].length
	for count < len(runs)-1 && 2*size < int64(len(data)) {
		count, size = count+1, size+runs[count].length
	}
	left, right := bed, bed
	left.Length = runs[count].offset - bed.Offset
	right.Offset, right.Length = runs[count].offset, bed.Length-left.Length
	first, err := s.patch(ctx, owner, left, runs[:count], data[:size])
	if err != nil {
		return nil, err
	}
	second, err := s.patch(ctx, owner, right, runs[count:], data[size:])
	return append(first, second...), err
}

// writeOne stores contents, which are at most MaxSize, as one blob.
func (s *Store) writeOne(ctx context.Context, owner branch.ID, contents []byte) (ID, error) {
	id := NewID(owner, int64(len(contents)))
	return id, s.put(ctx, s.driver, id, framed(contents))
}
