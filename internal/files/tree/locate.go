package tree

import (
	"context"
	"slices"

	"github.com/tinedb/tine/internal/branch"
	filewire "github.com/tinedb/tine/internal/files/wire"
	"github.com/tinedb/tine/internal/index"
)

// Located is a file as it was at some time after a version of its branch.
// Entry is nil if no name of it was found.
type Located struct {
	Item
	Since branch.Version
}

// Readings lets one request's calls of Locate share what they have read.
type Readings struct {
	between [2]branch.Version
	written []index.Record // by the branch, between those
	inodes  []uint64       // of all its regular files
}

// Locate finds where a file is now. Nothing is indexed by inode number, but a
// rename writes the file's entry, so it is among what the branch has written since.
// One that confine has made two files stays with its name.
func (t *Tree) Locate(ctx context.Context, view *branch.View, file filewire.Tracked, read *Readings) (Located, error) {
	head, err := t.index.Head(ctx, view)
	if err != nil {
		return Located{}, err
	}
	same := func(entry *index.Entry) bool {
		return entry != nil && entry.Inode == file.File.Inode && !entry.Mode.IsDir()
	}
	parted := func(entry *index.Entry) bool {
		return entry != nil && filewire.Parted(entry.Inode, file.File.Inode) && entry.Mode.IsRegular()
	}
	entry, err := t.Stat(ctx, view, file.Path)
	switch {
	case err != nil:
		return Located{}, err
	case same(entry) || parted(entry):
		return Located{Item{file.Path, entry}, head}, nil
	case file.Since == 0:
		return Located{}, nil
	}
	if between := [2]branch.Version{file.Since, head}; read.between != between {
		written, err := t.index.WrittenSince(ctx, view, index.Files, file.Since)
		if err != nil {
			return Located{}, err
		}
		read.between, read.written = between, written
	}
	if file.File.Links != nil && slices.ContainsFunc(read.written, func(record index.Record) bool { return parted(record.Entry) }) {
		return Located{}, nil // its name has gone, so nothing says which of the two it is
	}
	for _, record := range read.written {
		if Mergeable(record.Key) && same(record.Entry) {
			return Located{Item{Path(record.Key), record.Entry}, head}, nil
		}
	}
	link, err := t.linkLeft(ctx, view, file.File, read)
	if link.Entry == nil {
		return Located{}, err
	}
	return Located{link, head}, nil
}

// linkLeft is for a file whose name a reset or rebase has taken away, which writes nothing in the branch. It returns one of its
// other hard links, unless the file has been parted: the name may then have been the other part's, and that may lie anywhere.
func (t *Tree) linkLeft(ctx context.Context, view *branch.View, file *filewire.File, read *Readings) (Item, error) {
	for _, link := range file.Links {
		entry, err := t.Stat(ctx, view, link)
		if err != nil {
			return Item{}, err
		}
		if entry == nil || entry.Inode != file.Inode || !entry.Mode.IsRegular() {
			continue
		}
		if read.inodes == nil {
			read.inodes, err = t.regularInodes(ctx, view)
		}
		if err != nil || slices.ContainsFunc(read.inodes, func(inode uint64) bool { return filewire.Parted(inode, file.Inode) }) {
			return Item{}, err
		}
		return Item{link, entry}, nil
	}
	return Item{}, nil
}

// Search reads the whole tree for a name of a regular file. The Entry is nil if it has none.
func (t *Tree) Search(ctx context.Context, view *branch.View, inode uint64) (found Item, err error) {
	err = t.index.Read(ctx, view, func(r index.Reader) error {
		found = Item{}
		for record := range r.Scan(index.Files, "", "") {
			if Mergeable(record.Key) && record.Entry.Mode.IsRegular() && record.Entry.Inode == inode {
				found = Item{Path(record.Key), record.Entry}
				break
			}
		}
		return nil
	})
	return found, err
}

func (t *Tree) regularInodes(ctx context.Context, view *branch.View) (inodes []uint64, err error) {
	err = t.index.Read(ctx, view, func(r index.Reader) error {
		inodes = nil
		for record := range r.Scan(index.Files, "", "") {
			if Mergeable(record.Key) && record.Entry.Mode.IsRegular() {
				inodes = append(inodes, record.Entry.Inode)
			}
		}
		return nil
	})
	return inodes, err
}
