package merge

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"reflect"
	"slices"

	"github.com/tinedb/tine/internal/base/codec"
	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/files/mount/sqlite"
	"github.com/tinedb/tine/internal/files/tree"
	filewire "github.com/tinedb/tine/internal/files/wire"
	"github.com/tinedb/tine/internal/index"
)

// These are the questions about an SQLite database that only its bytes can answer.

const (
	spentJournal = "\x00\x00\x00\x00\x00\x00\x00\x00" // as one that persists begins
	// stride is how much of a database is read at once. It is a whole number of pages.
	stride = 1 << 20
)

func isPaged(file *index.Entry) bool { return isRegular(file) && sqlite.Paged(file.Size) }

func isEmpty(log *index.Entry) bool { return log == nil || isRegular(log) && log.Size == 0 }

// sameFile reports whether a descriptor of one entry at a key would serve for another, or neither exists.
func sameFile(key string, was, now *index.Entry) bool {
	if was == nil || now == nil {
		return was == now
	}
	return was.Inode == now.Inode || filewire.Derived(now.Inode, was.Inode, tree.Path(key)) || filewire.Derived(was.Inode, now.Inode, tree.Path(key))
}

// recall answers a question about some entries only once in a merge.
func (s Space) recall(question string, entries []*index.Entry, find func() (bool, error)) (bool, error) {
	key := sha256.Sum256(append(codec.Marshal(entries), question...))
	if found, known := s.findings[key]; known {
		return found, nil
	}
	found, err := find()
	if err == nil && s.findings != nil {
		s.findings[key] = found
	}
	return found, err
}

func (s Space) begins(ctx context.Context, file *index.Entry, start string) (bool, error) {
	if !isRegular(file) || file.Size < int64(len(start)) || file.Extents == nil {
		return false, nil
	}
	return s.recall(start, []*index.Entry{file}, func() (bool, error) {
		var found bytes.Buffer
		err := s.blobs.Read(ctx, &found, file.Extents, 0, int64(len(start)))
		return found.String() == start, err
	})
}

func (s Space) isSpent(ctx context.Context, journal *index.Entry) (bool, error) {
	if isEmpty(journal) {
		return true, nil
	}
	return s.begins(ctx, journal, spentJournal)
}

// isDatabase reports whether any side has one. If it is encrypted, only its log shows that.
func (s Space) isDatabase(ctx context.Context, sides ...parts) (is bool, err error) {
	for _, side := range sides {
		if !is && err == nil {
			is, err = s.begins(ctx, side[filePart], sqlite.Magic)
		}
		if !is && err == nil && isPaged(side[filePart]) {
			is, err = s.begins(ctx, side[logPart], sqlite.LogMagic)
		}
	}
	return is, err
}

// image is what a database holds: its file, with its log's commits.
type image struct {
	file []blob.Extent
	sqlite.Commits
	size int64
}

// imageOf returns nil if the family is not one that can be read so.
func (s Space) imageOf(ctx context.Context, side parts) (*image, error) {
	file, log := side[filePart], side[logPart]
	if !isRegular(file) || blob.Size(file.Extents) != file.Size || log != nil && (!isRegular(log) || log.Size > sqlite.MaxLog) {
		return nil, nil
	}
	found := &image{file: file.Extents}
	if !isEmpty(log) {
		contents, err := s.contents(ctx, log)
		if err != nil {
			return nil, err
		}
		found.Commits = sqlite.ReadLog(contents)
	}
	var plausible bool
	found.size, plausible = found.Size(file.Size)
	if !plausible {
		return nil, nil
	}
	return found, nil
}

// strides returns the offsets of those in which an image's log has pages, in order.
func (i *image) strides() []int64 {
	offsets := i.Offsets()
	for n := range offsets {
		offsets[n] -= offsets[n] % stride
	}
	return slices.Compact(offsets)
}

// readStride returns one with its log's pages. It ends where the image does.
func (s Space) readStride(ctx context.Context, i *image, offset int64) ([]byte, error) {
	data := make([]byte, max(0, min(stride, i.size-offset)))
	_, err := s.blobs.ReaderAt(ctx, i.file).ReadAt(data[:max(0, min(int64(len(data)), blob.Size(i.file)-offset))], offset)
	i.Overlay(data, offset)
	return data, err
}

// holdSame reports whether two families are sure to be the same database.
func (s Space) holdSame(ctx context.Context, a, b parts) (bool, error) {
	if a[filePart] == nil || b[filePart] == nil {
		return false, nil
	}
	return s.recall("hold the same", slices.Concat(a[:indexPart], b[:indexPart]), func() (bool, error) {
		same, err := s.same(ctx, withoutContents(a[filePart]), withoutContents(b[filePart]))
		for _, side := range []parts{a, b} {
			if same && err == nil {
				same, err = s.isSpent(ctx, side[journalPart])
			}
		}
		if !same || err != nil || sameContents(a[filePart], b[filePart]) && sameContents(a[logPart], b[logPart]) {
			return same, err
		}
		x, errX := s.imageOf(ctx, a)
		y, errY := s.imageOf(ctx, b)
		if x == nil || y == nil || x.size != y.size {
			return false, cmp.Or(errX, errY)
		}
		return s.equalImages(ctx, x, y)
	})
}

// equalImages takes two of one size. It begins with what the logs have, where a difference is likeliest.
func (s Space) equalImages(ctx context.Context, x, y *image) (bool, error) {
	logged := slices.Compact(slices.Sorted(slices.Values(append(x.strides(), y.strides()...))))
	for _, offset := range logged {
		a, errX := s.readStride(ctx, x, offset)
		b, errY := s.readStride(ctx, y, offset)
		if err := cmp.Or(errX, errY); err != nil || !bytes.Equal(a, b) {
			return false, err
		}
	}
	var from int64
	for _, to := range append(logged, x.size) {
		if to > from {
			if same, err := s.blobs.Equal(ctx, blob.Slice(x.file, from, to-from), blob.Slice(y.file, from, to-from)); !same || err != nil {
				return false, err
			}
		}
		from = to + stride
	}
	return true, nil
}

// dropsCommits reports whether a database that is edited in place has lost its log or its journal, where SQLite would have moved that into the file.
// A mount notes that when the log is removed. It also shows in a page that nothing has written to the file, though the log had another.
func (s Space) dropsCommits(ctx context.Context, was, now parts) (bool, error) {
	if !isRegular(was[filePart]) || !isRegular(now[filePart]) {
		return false, nil
	}
	unchanged := sameContents(was[filePart], now[filePart])
	if unchanged && !sameContents(was[journalPart], now[journalPart]) {
		if spent, err := s.isSpent(ctx, was[journalPart]); !spent || err != nil {
			return true, err
		}
	}
	if !isRegular(was[logPart]) || was[logPart].Size == 0 || sameContents(was[logPart], now[logPart]) {
		return false, nil
	}
	keeps := func(length int64) (bool, error) { // the log, up to there
		if !isRegular(now[logPart]) {
			return false, nil
		}
		return s.blobs.Equal(ctx, blob.Slice(was[logPart].Extents, 0, length), blob.Slice(now[logPart].Extents, 0, length))
	}
	return s.recall("drops commits", slices.Concat(was[:indexPart], now[:indexPart]), func() (bool, error) {
		if kept, err := keeps(was[logPart].Size); kept || err != nil {
			return false, err
		}
		before, errBefore := s.imageOf(ctx, was)
		after, errAfter := s.imageOf(ctx, now)
		if before == nil || after == nil {
			return unchanged || hasDiscarded(was[filePart], now[filePart]), cmp.Or(errBefore, errAfter)
		}
		if kept, err := keeps(before.Length); kept || err != nil {
			return false, err
		}
		return s.hasStalePage(ctx, before, after, was[filePart], now[filePart])
	})
}

// hasDiscarded reports whether a database has lost a log since an earlier version.
func hasDiscarded(was, is *index.Entry) bool {
	return is.Discarded != 0 && is.Discarded != was.Discarded
}

// hasStalePage reports whether an image lacks a page that only an earlier one's log had. It takes both files' entries.
// A checkpoint writes each such page, even one that a later commit has put back as it was. In a copy, only the bytes can tell.
func (s Space) hasStalePage(ctx context.Context, before, after *image, was, is *index.Entry) (bool, error) {
	for _, offset := range before.strides() {
		old, errOld := s.readStride(ctx, &image{file: before.file, size: blob.Size(before.file)}, offset)
		now, errNow := s.readStride(ctx, after, offset)
		if err := cmp.Or(errOld, errNow); err != nil {
			return false, err
		}
		for at, size := int64(0), before.PageSize; at+size <= int64(min(len(old), len(now))); at += size {
			logged, page := before.Page(offset+at), old[at:at+size]
			if logged == nil || bytes.Equal(logged, page) {
				continue
			}
			unwritten := reflect.DeepEqual(blob.Slice(before.file, offset+at, size), blob.Slice(after.file, offset+at, size))
			if hasDiscarded(was, is) || bytes.Equal(now[at:at+size], page) && (unwritten || was.Inode != is.Inode) {
				return true, nil
			}
		}
	}
	return false, nil
}
