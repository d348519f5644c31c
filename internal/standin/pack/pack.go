// Package pack is a stand-in's disk. It appends small blobs to shared segment
// files, so that a put costs no inode and shares its fsync with others, and most
// deletes end with the removal of a whole segment. Large blobs get a file each.
//
// Invariant: the index holds a record exactly when it is durable and not
// deleted. A record that has left the index has a tombstone, which is durable
// before any Delete returns; so a restart can bring back no deleted blob, not
// even from an older copy of it.
package pack

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/tidwall/btree"
	"golang.org/x/sys/unix"

	"github.com/tinedb/tine/internal/base/durable"
	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/blob/drivers"
)

const (
	maxPacked   = 256 << 10
	segmentSize = 32 << 20
	maxSpare    = 4 << 20
)

// Disk is a blob.Driver for a directory that one process owns.
type Disk struct {
	dir   *os.File
	large blob.Driver

	putting  sync.RWMutex // shared by puts, so that Close waits for them
	removing sync.Mutex   // held by Delete and Compact; taken first
	writing  sync.Mutex   // held by whoever commits a batch; guards the next three
	active   *segment
	tail     *durable.File // active's
	closed   bool

	mu       sync.Mutex
	index    btree.Map[blob.ID, place] // a place with no segment is a large blob
	segments map[*segment]bool
	next     *batch
	spare    []byte
}

// batch is the puts that share one durable write.
type batch struct {
	records []byte
	ids     []blob.ID
	done    chan struct{}
	err     error
}

// Open creates or reopens a disk. It reads and checks every segment.
func Open(path string) (_ *Disk, err error) {
	d := &Disk{segments: map[*segment]bool{}}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	d.dir, err = os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(d.dir.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("another stand-in is using %s: %w", path, err), d.Close())
	}
	if err := d.load(path); err != nil {
		return nil, errors.Join(err, d.Close())
	}
	return d, nil
}

func (d *Disk) load(path string) error {
	names, err := d.dir.Readdirnames(0)
	if err != nil {
		return err
	}
	for _, name := range names {
		if name, ok := strings.CutSuffix(name, packSuffix); ok {
			s, places, err := openSegment(filepath.Join(path, name))
			if err != nil {
				return err
			}
			d.segments[s] = true
			for _, p := range places {
				d.add(p)
			}
			// What a killed process left in the page cache may be the only copy once Compact has run.
			if err := s.file.Sync(); err != nil {
				return err
			}
		}
	}
	d.large, err = blob.OpenDir(path)
	if err != nil {
		return err
	}
	for id, err := range d.large.List(context.Background(), "", blob.EndID) {
		if err != nil {
			return err
		}
		d.add(place{id: id})
	}
	return cmp.Or(d.dir.Sync(), blob.SyncDir(filepath.Join(path, "..")))
}

// add indexes a record in place of any other copy. The caller holds mu.
func (d *Disk) add(p place) {
	if s := p.segment; s != nil {
		s.ids, s.live = append(s.ids, p.id), s.live+recordSize(p.id)
	}
	old, _ := d.index.Set(p.id, p)
	old.kill()
}

func (p place) kill() {
	if s := p.segment; s != nil {
		s.live -= recordSize(p.id)
		s.unburied = binary.LittleEndian.AppendUint64(s.unburied, tombstone(p.offset))
	}
}

// Put implements blob.Driver.
func (d *Disk) Put(ctx context.Context, id blob.ID, stored []byte) error {
	return d.PutAll(ctx, []drivers.Piece{{ID: id, Stored: stored}})
}

// PutAll stores whole blobs. The small ones share one write.
func (d *Disk) PutAll(ctx context.Context, blobs []drivers.Piece) error {
	d.putting.RLock()
	defer d.putting.RUnlock()
	if d.closed {
		return os.ErrClosed
	}
	small := make([]drivers.Piece, 0, len(blobs))
	for _, b := range blobs {
		if int64(len(b.Stored)) != b.ID.StoredSize() {
			return blob.Verify(b.ID, b.Stored)
		}
		if len(b.Stored) <= maxPacked {
			small = append(small, b)
			continue
		}
		if err := d.large.Put(ctx, b.ID, b.Stored); err != nil {
			return err
		}
		d.mu.Lock()
		d.add(place{id: b.ID})
		d.mu.Unlock()
	}
	if len(small) == 0 {
		return nil
	}
	return d.append(small)
}

// append joins the next batch. Whoever opens a batch commits it, as soon as the
// one before is done.
func (d *Disk) append(blobs []drivers.Piece) error {
	d.mu.Lock()
	opener := d.next == nil
	if opener {
		d.next = &batch{done: make(chan struct{})}
		d.next.records, d.spare = d.spare[:0], nil
	}
	b := d.next
	for _, piece := range blobs {
		b.ids, b.records = append(b.ids, piece.ID), appendRecord(b.records, piece.ID, piece.Stored)
	}
	d.mu.Unlock()
	if opener {
		d.writing.Lock()
		d.mu.Lock()
		d.next = nil
		d.mu.Unlock()
		b.err = d.commit(b)
		d.writing.Unlock()
		close(b.done)
	}
	<-b.done
	return b.err
}

func (d *Disk) commit(b *batch) error {
	if d.active == nil || d.active.size >= segmentSize {
		if err := d.startSegment(); err != nil {
			return err
		}
	}
	s := d.active
	var err error
	if fault.Planted("skip-blob-fsync") {
		_, err = s.file.WriteAt(b.records, s.size)
	} else {
		err = d.tail.Append(b.records)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	offset := s.size
	s.size += int64(len(b.records))
	if err != nil {
		d.endSegment()
		return err
	}
	for _, id := range b.ids {
		d.add(place{id, s, offset})
		offset += recordSize(id)
	}
	if cap(b.records) <= maxSpare {
		d.spare = b.records
	}
	return nil
}

func (d *Disk) startSegment() (err error) {
	if d.closed {
		return os.ErrClosed
	}
	d.endSegment()
	s := &segment{path: filepath.Join(d.dir.Name(), rand.Text())}
	d.tail, err = durable.Create(s.path + packSuffix)
	if err != nil {
		return err
	}
	s.file, err = os.OpenFile(s.path+packSuffix, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	d.mu.Lock()
	d.segments[s] = true
	d.mu.Unlock()
	if err := d.dir.Sync(); err != nil {
		return err
	}
	d.active = s
	return nil
}

// endSegment stops appends to the active segment. The caller holds writing.
func (d *Disk) endSegment() {
	if d.tail != nil {
		_ = d.tail.Close() // all that it took is durable
	}
	d.active, d.tail = nil, nil
}

func (d *Disk) find(id blob.ID) (place, bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.index.Get(id)
}

// Has reports whether the disk holds a blob, without reading it.
func (d *Disk) Has(id blob.ID) bool {
	_, ok := d.find(id)
	return ok
}

// Get implements blob.Driver.
func (d *Disk) Get(ctx context.Context, id blob.ID, off, n int64) ([]byte, error) {
	for last := (place{}); ; {
		p, ok := d.find(id)
		if !ok {
			return nil, blob.ErrMissing
		} else if p.segment == nil {
			return d.getLarge(ctx, id, off, n)
		}
		stored := make([]byte, max(min(n, id.StoredSize()-off), 0))
		got, err := p.segment.file.ReadAt(stored, p.offset+headerSize(id)+off)
		if err == nil || err == io.EOF {
			return stored[:got], nil
		}
		if p == last {
			return nil, err
		}
		last = p // Compact may have moved it
	}
}

func (d *Disk) getLarge(ctx context.Context, id blob.ID, off, n int64) ([]byte, error) {
	if n <= maxPacked {
		stored := blob.Buffer(n)
		if readCached(id.PathIn(d.dir.Name()), stored, off) {
			return stored, nil
		}
		blob.Recycle(stored)
	}
	return d.large.Get(ctx, id, off, n)
}

// Close implements blob.Driver. Later calls fail.
func (d *Disk) Close() error {
	d.removing.Lock()
	defer d.removing.Unlock()
	d.putting.Lock()
	defer d.putting.Unlock()
	d.writing.Lock()
	defer d.writing.Unlock()
	d.endSegment()
	d.closed = true
	var err error
	for s := range d.segments {
		err = errors.Join(err, s.file.Close())
	}
	return errors.Join(err, d.dir.Close())
}
