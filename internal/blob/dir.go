package blob

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tinedb/tine/internal/base/fault"
)

// Blobs lie two directories deep, by the first digits of their IDs: one
// directory for each 4.7 hours, and in it one for each 4 seconds.
const (
	outerDigits = 6
	innerDigits = 9
	// A directory takes new blobs for seconds, and may be removed after a minute.
	dirBusyFor = time.Minute
)

// dir keeps each blob in a file of its own in a directory tree that every node
// mounts. A blob is written in place: nothing points to it until Put returns,
// and a second Put writes the same bytes over it.
type dir struct {
	root     string
	creating sync.Mutex
	settled  atomic.Value // the busy directory whose own path is known to be durable
}

// OpenDir returns the driver for the tree at path, which must exist.
func OpenDir(path string) (Driver, error) {
	root, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	if _, err := os.Stat(root + "/."); err != nil {
		return nil, fmt.Errorf("the file store must be an existing directory: %w", err)
	}
	return &dir{root: root}, nil
}

func (d *dir) path(id ID) string { return filepath.Clean(id.PathIn(d.root)) }

// PathIn returns where the driver for the directory at root keeps the blob.
func (id ID) PathIn(root string) string {
	return root + "/" + Reserved + "/" + string(id[:outerDigits]) + "/" + string(id[:innerDigits]) + "/" + string(id)
}

func (d *dir) Put(_ context.Context, id ID, stored []byte) error {
	path := d.path(id)
	parent := filepath.Dir(path)
	file, err := d.create(path)
	if err != nil {
		return err
	}
	_, err = file.Write(stored)
	if fault.Planted("skip-blob-fsync") {
		return errors.Join(err, file.Close())
	}
	if err := errors.Join(err, file.Sync(), file.Close(), SyncDir(parent)); err != nil {
		return err
	}
	busy := time.Since(id.Created()) < dirBusyFor/2
	if busy && d.settled.Load() == parent {
		return nil
	}
	for at := parent; at != d.root; at = filepath.Dir(at) {
		if err := SyncDir(filepath.Dir(at)); err != nil {
			return err
		}
	}
	if busy {
		d.settled.Store(parent)
	}
	return nil
}

// create lets one goroutine at a time into the kernel, where the others would
// spin on the directory's lock. Delete may remove a directory under it.
func (d *dir) create(path string) (*os.File, error) {
	d.creating.Lock()
	defer d.creating.Unlock()
	for tries := 0; ; tries++ {
		file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
		if !errors.Is(err, fs.ErrNotExist) || tries == 5 {
			return file, err
		}
		if err := d.makeDirs(filepath.Dir(path)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
}

// makeDirs is os.MkdirAll, except that it never makes the root.
func (d *dir) makeDirs(path string) error {
	if path == d.root {
		return nil
	}
	if err := d.makeDirs(filepath.Dir(path)); err != nil {
		return err
	}
	if err := os.Mkdir(path, 0o700); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

// SyncDir makes the entries of a directory durable.
func SyncDir(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

func (d *dir) Get(_ context.Context, id ID, off, n int64) ([]byte, error) {
	file, err := os.Open(d.path(id))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, ErrMissing
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	stored := Buffer(n)
	got, err := file.ReadAt(stored, off)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return stored[:got], err
}

func (d *dir) Delete(ctx context.Context, ids []ID) error {
	parents := map[string]time.Time{}
	for _, id := range ids {
		path := d.path(id)
		if err := os.Remove(path); err == nil {
			parents[filepath.Dir(path)] = id.Created()
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if err := ctx.Err(); err != nil {
			return err
		}
	}
	for parent, created := range parents {
		if err := SyncDir(parent); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if time.Since(created) > dirBusyFor && os.Remove(parent) == nil {
			_ = os.Remove(filepath.Dir(parent)) // fails unless it is empty too
		}
	}
	return nil
}

func (d *dir) List(ctx context.Context, from, to ID) iter.Seq2[ID, error] {
	return func(yield func(ID, error) bool) { listDir(ctx, filepath.Join(d.root, Reserved), from, to, yield) }
}

func listDir(ctx context.Context, path string, from, to ID, yield func(ID, error) bool) bool {
	entries, err := os.ReadDir(path)
	if errors.Is(err, fs.ErrNotExist) {
		return true
	} else if err = errors.Join(err, ctx.Err()); err != nil {
		yield("", err)
		return false
	}
	for _, entry := range entries {
		switch name := ID(entry.Name()); {
		case name >= to || name < from[:min(len(name), len(from))]:
		case entry.IsDir():
			if !listDir(ctx, filepath.Join(path, entry.Name()), from, to, yield) {
				return false
			}
		case name >= from && name.Valid() && !yield(name, nil):
			return false
		}
	}
	return true
}

func (d *dir) Close() error { return nil }
