package blob

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"strings"
	"time"
)

// ErrChanged means that a real path does not hold what a condition named.
var ErrChanged = errors.New("changed outside Tine")

// ErrArchived means that an object's storage class keeps it from being read.
var ErrArchived = errors.New("the object is archived; restore it in the real bucket")

// ErrDisplaced means that a put or a delete stands, although Item.Unchanged objected.
var ErrDisplaced = errors.New("its tags or headers were changed outside Tine during write-back")

// Changed returns ErrChanged for a path.
func Changed(path string) error { return fmt.Errorf("%q was %w", path, ErrChanged) }

// Root is the path by which Stat and Replace know a tree's root.
const Root = "."

const (
	changeMark = "@"
	tagFormat  = "%x-%x-%x" + changeMark + "%x" // of a file: its size, mtime, inode and ctime
)

// Identity is the part of a file's tag that renaming or linking it leaves alone: its size,
// modification time and inode. Releases before 0.3.0 stored only that. An object's is its whole tag.
func Identity(tag string) string {
	identity, _, _ := strings.Cut(tag, changeMark)
	return identity
}

// Had reports whether a file is the very one that once had a tag. A disk soon gives a removed file's number
// to another, so it must have been born by then. If that is not known, its size and time must be the same.
func (item *Item) Had(tag string) bool {
	var size, modified, changed int64
	var inode uint64
	if _, err := fmt.Sscanf(tag, tagFormat, &size, &modified, &inode, &changed); err != nil || item.Born.IsZero() {
		return Identity(tag) == Identity(item.Tag)
	}
	return inode == item.Inode && item.Born.UnixNano() <= changed
}

// Item is a file, directory, symbolic link or object at its real path.
type Item struct {
	Path     string // relative to the tree's root, or an object key
	Tag      string // changes when the contents do, and may when they do not; never empty
	Size     int64
	Modified time.Time

	// Files only.
	Mode          fs.FileMode
	Device, Inode uint64
	Born          time.Time // zero if the file system does not say
	Links         uint64
	UID, GID      uint32
	Target        string
	// LinkOf asks Replace for a hard link of that file. If there can be none, it makes a copy.
	LinkOf *Original
	// KeepOwner and KeepAttributes make Replace fail if it may not set them, where it would go on without.
	KeepOwner, KeepAttributes bool
	// Inherits says that whoever made the item could see no ACL. Replace then applies those that govern its path.
	Inherits bool

	// Nested says that an object's key, read as a path, lies above or below another's. Some servers cannot hold both.
	Nested bool
	// Unchanged, if set, is shown the object that is to be replaced, just before the request that does so, which its error stops.
	// If the bucket keeps that version it is shown it again afterwards, and its error then takes the put back.
	Unchanged func(Item) error
	// Version is set by Versioned.Earlier.
	Version string

	// Meta holds a file's extended attributes, or an object's headers under their
	// lower-case names. Walk leaves an object's out.
	Meta map[string]string
}

// Storable excludes pipes, sockets and devices, which Tine neither adopts nor writes out.
func Storable(mode fs.FileMode) bool { return mode.Type()&^(fs.ModeDir|fs.ModeSymlink) == 0 }

// Plain is a store as its other users see it: the real paths, without the
// reserved prefix. No call follows a symbolic link. The directory and S3
// drivers are Plain; a replicated set of stand-ins holds only blobs.
type Plain interface {
	Reserve
	// Mounted reports whether the store is a directory. One can be unmounted at any
	// time, and its tags move when its contents do not.
	Mounted() bool
	// Walk yields the items after the given path, or all of them for "". Objects
	// come in key order. Files come depth first, each directory before its
	// entries and those in byte order.
	Walk(ctx context.Context, after string) iter.Seq2[Item, error]
	// Stat returns fs.ErrNotExist if nothing is at path, or the store can hold no such name.
	Stat(ctx context.Context, path string) (Item, error)
	// ReadOriginal returns n bytes at off, or ErrChanged.
	ReadOriginal(ctx context.Context, original Original, off, n int64) ([]byte, error)
	// Interrupt keeps any Replace of path that has checked its tag from landing later.
	Interrupt(ctx context.Context, path string) error
	// Replace puts item at its path, atomically and durably, if what is there
	// has the tag old ("" for nothing), and returns the new tag. Otherwise it
	// returns ErrChanged. A file's parent must exist; a directory can replace
	// only nothing or a directory, whose mode it then sets.
	Replace(ctx context.Context, item Item, old string, contents io.ReaderAt) (string, error)
	// Remove deletes path if it has the tag old, and succeeds if nothing is
	// there. It returns ErrChanged for another tag or a directory with entries.
	Remove(ctx context.Context, path, old string) error
	// Recover brings to light any outside write that a dead node's Replace or Remove had moved aside.
	Recover(ctx context.Context) error
}
