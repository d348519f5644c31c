// Package tree gives a branch's index records the meaning of a file system.
//
// Two invariants hold in every view. The directory of every path exists. And a
// file with several hard links has the same entry under each of its paths, which
// all list one another. So reading a path takes one record, whatever its depth.
package tree

import (
	"context"
	"io"
	"io/fs"
	"strings"

	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
	filewire "github.com/tinedb/tine/internal/files/wire"
	"github.com/tinedb/tine/internal/index"
)

// pageSize bounds a page of a listing, counted in entries and their extents.
const pageSize = 2048

var emptyRoot = &index.Entry{Mode: fs.ModeDir | 0o755, Inode: filewire.RootInode}

// Tree is the files of all branches.
type Tree struct {
	index *index.Index
	blobs *blob.Store
}

// New returns the tree whose records are in ix and whose contents are in blobs.
func New(ix *index.Index, blobs *blob.Store) *Tree { return &Tree{index: ix, blobs: blobs} }

// Stat returns what is at path, or nil.
func (t *Tree) Stat(ctx context.Context, view *branch.View, path string) (entry *index.Entry, err error) {
	if err := filewire.CheckPath(path); err != nil {
		return nil, err
	}
	err = t.index.Read(ctx, view, func(r index.Reader) error {
		entry = stat(r, path)
		return nil
	})
	return entry, err
}

// Item is an entry with its name or path.
type Item struct {
	Name  string
	Entry *index.Entry
}

// Page is part of a directory.
type Page struct {
	Items     []Item
	More      bool
	Inherited bool           // the branch has changed nothing in it
	Marks     filewire.Marks // if there are other pages
}

func marksOf(r index.Reader, dir string) filewire.Marks {
	mark := func(key string) [2]uint64 {
		stamp := r.Get(index.Files, key).Stamp
		return [2]uint64{uint64(stamp.Branch), uint64(stamp.From)}
	}
	return filewire.Marks{Merged: mark(writtenKey), Named: mark(timesKey(dir))}
}

// List returns the entries of dir that come after a name, in byte order.
func (t *Tree) List(ctx context.Context, view *branch.View, dir, after string) (page Page, err error) {
	if err := filewire.CheckPath(dir); err != nil {
		return Page{}, err
	}
	inherited := func(record index.Record) bool { return record.Stamp.Branch != view.Branch }
	err = t.index.Read(ctx, view, func(r index.Reader) error {
		if err := needDir(get(r, dir)); err != nil {
			return err
		}
		// A scan does not show removals, but each sets the directory's times.
		page = Page{Inherited: inherited(r.Get(index.Files, Key(dir))) && inherited(r.Get(index.Files, timesKey(dir)))}
		if after != "" {
			page.Marks = marksOf(r, dir)
		}
		from, to := entryRange(dir, after)
		size := 0
		for record := range r.Scan(index.Files, from, to) {
			name, isTimes := strings.CutSuffix(record.Key[len(dir)+1:], "\x00")
			switch {
			case isTimes:
				last := &page.Items[len(page.Items)-1]
				last.Entry = withTimes(last.Entry, record.Entry)
			case size >= pageSize:
				page.More, page.Marks = true, marksOf(r, dir)
				return nil
			default:
				page.Items = append(page.Items, Item{name, record.Entry})
				size += max(1, len(record.Entry.Extents), len(record.Entry.Links))
			}
			page.Inherited = page.Inherited && inherited(record)
		}
		return nil
	})
	return page, err
}

// Read writes n bytes at off of the contents that extents make up.
func (t *Tree) Read(ctx context.Context, w io.Writer, extents []blob.Extent, off, n int64) error {
	return t.blobs.Read(ctx, w, extents, off, n)
}

// get returns the entry at path as it is stored.
func get(r index.Reader, path string) *index.Entry {
	entry := r.Get(index.Files, Key(path)).Entry
	if entry == nil && path == "" {
		return emptyRoot
	}
	return entry
}

// stat is get with a directory's current times.
func stat(r index.Reader, path string) *index.Entry {
	entry := get(r, path)
	if isDir(entry) {
		return withTimes(entry, r.Get(index.Files, timesKey(path)).Entry)
	}
	return entry
}

func withTimes(dir, times *index.Entry) *index.Entry {
	if times == nil {
		return dir
	}
	timed := *dir
	timed.Modified, timed.Changed = times.Modified, times.Changed
	return &timed
}

func isDir(entry *index.Entry) bool { return entry != nil && entry.Mode.IsDir() }

func needDir(entry *index.Entry) error {
	switch {
	case entry == nil:
		return branch.ErrNotFound
	case !isDir(entry):
		return filewire.ErrNotDir
	}
	return nil
}

// firstChild returns the path of something in dir, or "" if it is empty.
func firstChild(r index.Reader, dir string) string {
	from, to := entryRange(dir, "")
	for record := range r.Scan(index.Files, from, to) {
		return Path(record.Key)
	}
	return ""
}
