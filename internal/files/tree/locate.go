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

// Readings lets one request's calls of Locate share what the branch wrote between two versions.
type Readings map[[2]branch.Version][]index.Record

// Locate finds where a file is now. Nothing is indexed by inode number, but a
// rename writes the file's entry, so it is among what the branch has written since.
// One that confine has made two files stays with its name.
func (t *Tree) Locate(ctx context.Context, view *branch.View, file filewire.Tracked, read Readings) (Located, error) {
	head, err := t.index.Head(ctx, view)
	if err != nil {
		return Located{}, err
	}
	same := func(entry *index.Entry) bool {
		return entry != nil && entry.Inode == file.File.Inode && entry.Mode.IsRegular()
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
	between := [2]branch.Version{file.Since, head}
	if read[between] == nil {
		clear(read)
		read[between], err = t.index.WrittenSince(ctx, view, index.Files, file.Since)
	}
	written := read[between]
	if file.File.Links != nil && slices.ContainsFunc(written, func(record index.Record) bool { return parted(record.Entry) }) {
		return Located{}, err // its name has gone, so nothing says which of the two it is
	}
	for _, record := range written {
		if Mergeable(record.Key) && same(record.Entry) {
			return Located{Item{Path(record.Key), record.Entry}, head}, nil
		}
	}
	return Located{}, err
}
