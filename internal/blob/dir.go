package blob

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tinedb/tine/internal/base/fault"
)

// In its lane a blob lies two directories deep, by the first digits of its ID: one directory for each
// 4.7 hours, and in it one for each 66 seconds. Those in no lane have one for each 4 seconds.
const (
	treeLanes     = 64
	outerDigits   = 6
	innerDigits   = 8
	unlanedDigits = 9
	// A directory may be removed once it has a blob this old. Until that is half as old, it surely stays.
	dirBusyFor = 4 * time.Minute
	// unlinksAtOnce hides the milliseconds that a file server takes for each.
	unlinksAtOnce = 64
)

// dir keeps each blob in a file of its own in a directory tree that every node
// mounts. A blob is written in place: nobody relies on the file until Put returns, and a
// second Put writes the same bytes over it. That is not so of an original's copy; see dir_copy.go.
type dir struct {
	root  string
	lanes [treeLanes]struct {
		creating sync.Mutex   // others would spin in the kernel, on the directory's lock
		settled  atomic.Value // the busy directory whose own path is known to be durable
	}

	cannotExchange atomic.Bool // the server has refused to exchange two names

	watching  sync.Mutex
	unwatched []string // the replaced files that this round has yet to look at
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
	inner := id[:unlanedDigits]
	if id.Laned() {
		inner = id[:innerDigits]
	}
	return root + "/" + Reserved + "/" + id.Lane(treeLanes) + string(id[:outerDigits]) + "/" + string(inner) + "/" + string(id)
}

func (d *dir) Put(_ context.Context, id ID, stored []byte) error {
	lane := &d.lanes[id.lane(treeLanes)]
	lane.creating.Lock()
	file, err := d.create(d.path(id))
	lane.creating.Unlock()
	if err != nil {
		return err
	}
	_, err = file.Write(stored)
	if fault.Planted("skip-blob-fsync") {
		return errors.Join(err, file.Close())
	}
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return d.syncName(id)
}

// syncName makes a blob's path durable.
func (d *dir) syncName(id ID) error {
	parent, lane := filepath.Dir(d.path(id)), &d.lanes[id.lane(treeLanes)]
	if err := SyncDir(parent); err != nil {
		return err
	}
	busy := time.Since(id.Created()) < dirBusyFor/2
	if busy && lane.settled.Load() == parent {
		return nil
	}
	for at := parent; at != d.root; at = filepath.Dir(at) {
		if err := SyncDir(filepath.Dir(at)); err != nil {
			return err
		}
	}
	if busy {
		lane.settled.Store(parent)
	}
	return nil
}

// create makes a file and its directories.
func (d *dir) create(path string) (file *os.File, err error) {
	err = d.withDirs(path, func() error {
		file, err = os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
		return err
	})
	return file, err
}

// withDirs has add make a path, whose directories may be missing, or be removed by Delete meanwhile.
func (d *dir) withDirs(path string, add func() error) error {
	for tries := 0; ; tries++ {
		if err := add(); !errors.Is(err, fs.ErrNotExist) || tries == 5 {
			return err
		}
		if err := d.makeDirs(filepath.Dir(path)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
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
	file, err := d.open(d.path(id))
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

// Delete works in many directories at once, since a client's kernel unlinks one name at a time in each.
func (d *dir) Delete(ctx context.Context, ids []ID) error {
	byParent := map[string][]ID{}
	for _, id := range ids {
		parent := filepath.Dir(d.path(id))
		byParent[parent] = append(byParent[parent], id)
	}
	var group errgroup.Group
	group.SetLimit(unlinksAtOnce)
	for parent, ids := range byParent {
		group.Go(func() error { return d.deleteIn(ctx, parent, ids) })
	}
	return group.Wait()
}

func (d *dir) deleteIn(ctx context.Context, parent string, ids []ID) error {
	err := d.refresh(parent)
	for i := 0; i < len(ids) && err == nil; i++ {
		err = cmp.Or(removeIfThere(d.path(ids[i])), ctx.Err())
	}
	if err == nil {
		err = SyncDir(parent)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil && time.Since(ids[0].Created()) > dirBusyFor && os.Remove(parent) == nil {
		_ = os.Remove(filepath.Dir(parent)) // fails unless it is empty too
	}
	return err
}

func (d *dir) List(ctx context.Context, from, to ID) iter.Seq2[ID, error] {
	under := func(name string) iter.Seq2[ID, error] {
		return func(yield func(ID, error) bool) { d.listDir(ctx, d.reserved(name), from, to, yield) }
	}
	return func(yield func(ID, error) bool) {
		entries, err := d.readDir(d.reserved(""))
		if err != nil {
			yield("", err)
			return
		}
		listings := []iter.Seq2[ID, error]{under("")}
		for _, entry := range entries {
			if entry.IsDir() && strings.HasPrefix(entry.Name(), lanePrefix) {
				listings = append(listings, under(entry.Name()))
			}
		}
		Interleave(listings)(yield)
	}
}

// listDir also removes the directories that were emptied while they were busy.
func (d *dir) listDir(ctx context.Context, path string, from, to ID, yield func(ID, error) bool) bool {
	entries, err := d.readDir(path)
	if err = errors.Join(err, ctx.Err()); err != nil {
		yield("", err)
		return false
	}
	if name := ID(filepath.Base(path)); len(entries) == 0 && strings.HasPrefix(string(name), formatVersion) && name+EndID < FirstID(time.Now().Add(-dirBusyFor)) {
		_ = os.Remove(path) // fails if it has got a blob since
	}
	slices.SortFunc(entries, func(a, b fs.DirEntry) int { return strings.Compare(a.Name(), b.Name()) })
	for _, entry := range entries {
		switch name := ID(entry.Name()); {
		case name >= to || name < from[:min(len(name), len(from))], strings.HasPrefix(entry.Name(), lanePrefix):
		case entry.IsDir():
			if !d.listDir(ctx, filepath.Join(path, entry.Name()), from, to, yield) {
				return false
			}
		case name >= from && name.Valid() && !yield(name, nil):
			return false
		}
	}
	return true
}

func (d *dir) Close() error { return nil }
