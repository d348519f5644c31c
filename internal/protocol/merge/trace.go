package merge

import (
	"context"
	"crypto/sha256"
	"path"
	"slices"

	"github.com/tinedb/tine/internal/base/codec"
	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/files/tree"
	filewire "github.com/tinedb/tine/internal/files/wire"
	"github.com/tinedb/tine/internal/index"
)

// tracer finds files that have left their paths among those that are at others, by what a rename leaves alone.
// A merge may give a file a new inode number, but not new extents. A checkout, or git itself, keeps only the contents.
type tracer struct {
	space     Space
	all       []index.Record
	byInode   map[uint64]string
	byExtents map[string]string
	unread    map[int64][]index.Record // by size
	byDigest  map[digest][]string
}

type digest [sha256.Size]byte

// maxDerived is how many files are also tried against each derived inode number, which takes a hash for every pair.
const maxDerived = 64

func newTracer(space Space) *tracer {
	return &tracer{space: space, byInode: map[uint64]string{}, byExtents: map[string]string{}, unread: map[int64][]index.Record{}, byDigest: map[digest][]string{}}
}

// add takes a file at its old key. It reports false for a further name of one that it has.
func (t *tracer) add(old index.Record) bool {
	fresh := t.learn(old)
	if fresh {
		t.all = append(t.all, old)
	}
	return fresh
}

// learn takes a version by which a file may be known. After a criss-cross it has two, and each side may have renamed its own.
func (t *tracer) learn(old index.Record) bool {
	if t.byInode[old.Entry.Inode] != "" {
		return false
	}
	t.byInode[old.Entry.Inode] = old.Key
	if slices.ContainsFunc(old.Entry.Extents, func(e blob.Extent) bool { return !e.Hole() }) {
		t.byExtents[extentsOf(old.Entry)] = old.Key
		t.unread[old.Entry.Size] = append(t.unread[old.Entry.Size], old)
	}
	return true
}

// identify returns the old key of the file that an entry certainly is, or "".
func (t *tracer) identify(entry *index.Entry) string {
	if entry == nil {
		return ""
	} else if key := t.byExtents[extentsOf(entry)]; key != "" && t.byInode[entry.Inode] == "" {
		return key
	}
	return t.identifyByInode(entry)
}

// identifyByInode is identify for a caller to whom a copy that shares a file's extents is another file.
func (t *tracer) identifyByInode(entry *index.Entry) string {
	if key := t.byInode[entry.Inode]; key != "" {
		return key
	}
	for _, old := range t.all[:min(len(t.all), maxDerived)] {
		if filewire.Derived(entry.Inode, old.Entry.Inode, tree.Path(old.Key)) {
			return old.Key
		}
	}
	return ""
}

// minTelling is the size below which files are often equal by chance, as counts and flags are.
const minTelling = 16

// equals returns the old keys of the files that have a record's contents. If any of them has its name too, or the contents tell little, it returns only those.
func (t *tracer) equals(ctx context.Context, now index.Record) ([]string, error) {
	if !isRegular(now.Entry) || now.Entry.Extents == nil {
		return nil, nil
	}
	unread, sized := t.unread[now.Entry.Size]
	if !sized {
		return nil, nil
	}
	for _, old := range unread {
		sum, err := t.space.digest(ctx, old.Entry)
		if err != nil {
			return nil, err
		}
		t.byDigest[sum] = append(t.byDigest[sum], old.Key)
	}
	t.unread[now.Entry.Size] = nil
	sum, err := t.space.digest(ctx, now.Entry)
	keys := slices.DeleteFunc(slices.Clone(t.byDigest[sum]), func(key string) bool { return key == now.Key })
	named := slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return path.Base(tree.Path(key)) != path.Base(tree.Path(now.Key)) })
	if len(named) > 0 || now.Entry.Size < minTelling {
		return named, err
	}
	return keys, err
}

// maxDigested is how much of a file is read to tell it from another of its size. To mistake the two can only cause a conflict.
const maxDigested = 8 << 20

func (s Space) digest(ctx context.Context, entry *index.Entry) (digest, error) {
	extents := extentsOf(entry)
	if sum, known := s.digests[extents]; known {
		return sum, nil
	}
	hash := sha256.New()
	hash.Write(codec.Marshal(entry.Size))
	if err := s.blobs.Read(ctx, hash, entry.Extents, 0, min(entry.Size, maxDigested)); err != nil {
		return digest{}, err
	}
	s.digests[extents] = digest(hash.Sum(nil))
	return s.digests[extents], nil
}

func extentsOf(entry *index.Entry) string { return string(codec.Marshal(entry.Extents)) }

// stays reports whether an entry is the file that was at its key.
func stays(old index.Record, now *index.Entry) bool {
	return now != nil && (sameInode(old, now) || sameContents(now, old.Entry))
}

func sameInode(old index.Record, now *index.Entry) bool {
	return now.Inode == old.Entry.Inode || filewire.Derived(now.Inode, old.Entry.Inode, tree.Path(old.Key))
}

func parentKey(key string) string {
	dir, _ := filewire.Split(tree.Path(key))
	return tree.Key(dir)
}

// isGits reports whether a key is in a git directory, whose files mean nothing one at a time.
func (j *joiner) isGits(key string) bool {
	dir, _ := splitGit(tree.Path(key))
	if dir == "" {
		dir, _ = j.gitDir(tree.Path(key))
	}
	return dir != ""
}
