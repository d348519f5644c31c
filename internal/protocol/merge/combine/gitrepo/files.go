package gitrepo

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"maps"
	"slices"

	"github.com/go-git/go-git/v5/plumbing"
	"github.com/go-git/go-git/v5/plumbing/filemode"
	"github.com/go-git/go-git/v5/plumbing/format/index"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/protocol/merge/combine"
)

// Worktree is a repository's working tree, in a merge that joins lines. Paths count from its root.
type Worktree struct {
	Base, Ours, Theirs func(path string) *File // nil for anything but a file or a symbolic link
	Written            []string                // by the source
	Hashes             Hashes
	// FromSource reports whether the target's file is the source's own work.
	FromSource func(path string) bool
	// LeavesOut reports whether the source's file has a change that the target lacks, and that the merge is not to bring.
	LeavesOut func(path string) bool
}

// File is one in a Worktree.
type File struct {
	Mode     fs.FileMode
	Size     int64
	Holes    int64 // of its size
	Stat     Stat
	WriteTo  func(io.Writer) error
	Identity string // which files share only if they have the same contents
	unread   bool
}

// Hashes remembers those of Files, by their Identity.
type Hashes map[string]plumbing.Hash

// maxHoles bounds the zeros that are hashed for one file. They cost a fork nothing.
const maxHoles = 1 << 30

// unlikeAny is for a file that is known to equal no other. If it is too large to be compared by lines, the result is never read.
func (f *File) unlikeAny() *File {
	if f == nil || f.Size <= combine.MaxText {
		return f
	}
	unread := *f
	unread.unread = true
	return &unread
}

// of returns the hash that a file would have as a blob. One that is not read gets that of its identity, and so equals no blob.
func (known Hashes) of(file *File) (plumbing.Hash, error) {
	if file.unread || file.Holes > maxHoles {
		return plumbing.ComputeHash(plumbing.InvalidObject, []byte(file.Identity)), nil
	}
	if known[file.Identity].IsZero() {
		hasher := plumbing.NewHasher(plumbing.BlobObject, file.Size)
		if err := file.WriteTo(hasher); err != nil {
			return plumbing.ZeroHash, err
		}
		known[file.Identity] = hasher.Sum()
	}
	return known[file.Identity], nil
}

func (f *File) read() (loaded, error) {
	if f.Size > combine.MaxText {
		return loaded{}, combine.ErrTooLarge
	}
	var contents bytes.Buffer
	err := f.WriteTo(&contents)
	return loaded{plumbing.BlobObject, contents.Bytes()}, err
}

// Fate is what must become of a file for which the three-way rule would be wrong. It has a Refusal, or a side to Take, or else Contents.
type Fate struct {
	Refusal    string
	Take       branch.Side
	Contents   []byte
	Executable bool
}

func (f Fate) equal(other Fate) bool {
	return f.Refusal == other.Refusal && f.Take == other.Take && f.Executable == other.Executable && bytes.Equal(f.Contents, other.Contents)
}

var errFiltered = errors.New("it would have to be made from git's copy, which git converts when it checks it out")

// mergeFiles gives a Fate to each file that needs one.
func (m *merger) mergeFiles() error {
	if m.Worktree == nil {
		return nil
	}
	names := maps.Clone(m.stirred)
	for _, name := range m.Worktree.Written {
		names[name] = true
	}
	for _, name := range keys(names) {
		entries := []*index.Entry{m.base.index.entries[name], m.ours.index.entries[name], m.theirs.index.entries[name]}
		tracked := slices.ContainsFunc(entries, func(e *index.Entry) bool { return e != nil }) || m.stirred[name]
		unchecked := slices.ContainsFunc(entries, func(e *index.Entry) bool { return e != nil && (e.SkipWorktree || e.Mode == filemode.Submodule) })
		if _, refused := m.Files[name]; refused || !tracked || unchecked || m.Decided[name] != "" || isAtOrUnder(name, m.unjoined) {
			continue
		} else if side := m.Choice(name); side != "" { // which may answer a Refusal
			m.Files[name] = Fate{Take: side}
		} else if err := m.mergeFile(name); err != nil {
			return err
		}
	}
	return nil
}

func (m *merger) mergeFile(name string) error {
	committed, err := m.committed(name)
	if err != nil {
		return err
	}
	l := layer{below: trio{m.base.index.item(name), m.ours.index.item(name), m.theirs.index.item(name)}, merged: m.index.item(name), pulled: committed.pulled}
	if l.base, err = m.baseFile(name); err != nil || l.isOrdinary() {
		return err
	}
	ours, theirs := m.Worktree.Ours(name), m.Worktree.Theirs(name)
	if l.ours, err = m.itemOf(ours, m.ours.index.entries[name]); err != nil {
		return err
	}
	if l.theirs, err = m.itemOf(theirs, m.theirs.index.entries[name]); err != nil {
		return err
	}
	converted, err := m.convert(name, &l)
	if err != nil {
		return err
	}
	plain, conflict := m.join(l.trio)
	merged, refusal := m.mergeLayer(name, l)
	if converted && m.mayHaveDiscarded(l) {
		refusal = errConverted
	}
	var fate Fate
	switch {
	case refusal != nil && conflict != nil, refusal == nil && conflict == nil && merged == plain:
		return nil
	case refusal != nil:
	case merged == l.theirs:
		fate.Take = branch.Theirs
	case merged == l.ours:
		fate.Take = branch.Ours
	default:
		fate, refusal = m.checkOut(merged, map[*File]item{ours: l.ours, theirs: l.theirs})
	}
	if refusal != nil {
		fate = Fate{Refusal: refusal.Error()}
	}
	m.Files[name] = fate
	return nil
}

// itemOf returns what git add would stage for a file. Like git, it believes the stat data in the index.
func (m *merger) itemOf(file *File, entry *index.Entry) (item, error) {
	if file == nil {
		return item{}, nil
	}
	if entry != nil && !entry.IntentToAdd && file.Stat == (Stat{entry.CreatedAt.UnixNano(), entry.ModifiedAt.UnixNano(), entry.Inode, entry.Size}) {
		return stagedOf(entry).item, nil
	}
	return m.objects.addFile(file, m.Worktree.Hashes)
}

// addFile returns the item that a file's contents and mode make, and lets the file stand for that blob.
func (o *objects) addFile(file *File, known Hashes) (_ item, err error) {
	found := item{mode: filemode.Regular}
	if file.Mode&fs.ModeSymlink != 0 {
		found.mode = filemode.Symlink
	} else if file.Mode&0o100 != 0 {
		found.mode = filemode.Executable
	}
	found.hash, err = known.of(file)
	o.files[found.hash] = file
	return found, err
}

// checkOut makes a file of a blob, provided that each side's file is just its blob too.
func (m *merger) checkOut(merged item, files map[*File]item) (Fate, error) {
	for file, staged := range files {
		if !merged.isFile() || !staged.isFile() {
			return Fate{}, errors.New("neither side has it as the merged commits do")
		}
		if hash, err := m.Worktree.Hashes.of(file); err != nil {
			return Fate{}, err
		} else if hash != staged.hash {
			return Fate{}, errFiltered
		}
	}
	blob, err := m.objects.read(merged.hash)
	return Fate{Contents: blob.contents, Executable: merged.mode == filemode.Executable}, err
}
