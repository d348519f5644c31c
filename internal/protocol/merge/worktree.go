package merge

import (
	"cmp"
	"context"
	"path"
	"reflect"
	"strings"
	"time"

	"github.com/tinedb/tine/internal/files/tree"
	filewire "github.com/tinedb/tine/internal/files/wire"
	"github.com/tinedb/tine/internal/index"
	"github.com/tinedb/tine/internal/protocol/merge/combine/gitrepo"
)

// maxGitLink bounds the .git file by which a submodule or a linked working tree names its git directory.
const maxGitLink = 8 << 10

// worktree is a git working tree in the merged target.
type worktree struct {
	root, gitDir string
	outer        *worktree // that it lies in, if any

	merged, ours, theirs gitIndex // theirs is from before the merge
	doubtFrom            int64    // the time for the mended index, which makes git read each file that a side would have read
}

// gitIndex is one version of a working tree's index.
type gitIndex struct {
	file *index.Entry
	*gitrepo.IndexFile
}

// entry returns what the index has for a path in the working tree, if it could be read.
func (x gitIndex) entry(name string) (gitrepo.IndexEntry, bool) {
	if x.IndexFile == nil {
		return gitrepo.IndexEntry{}, false
	}
	return x.Find(name)
}

func (w *worktree) indexKey() string { return tree.Key(filewire.Join(w.gitDir, "index")) }

// inside returns a path relative to the working tree.
func (w *worktree) inside(name string) string { return strings.TrimPrefix(name[len(w.root):], "/") }

// tracks consults the source's index too, since the merge may leave that out.
func (w *worktree) tracks(name string) bool {
	_, merged := w.merged.entry(w.inside(name))
	_, ours := w.ours.entry(w.inside(name))
	return merged || ours
}

// worktreeOf returns the innermost working tree with an index that holds a path, or nil.
func (t *timekeeper) worktreeOf(ctx context.Context, name string) (*worktree, error) {
	if name == "" {
		return nil, nil
	}
	dir, _ := filewire.Split(name)
	if w, known := t.worktrees[dir]; known {
		return w, nil
	}
	outer, err := t.worktreeOf(ctx, dir)
	if err != nil {
		return nil, err
	}
	t.worktrees[dir] = outer
	w := &worktree{root: dir, outer: outer}
	if w.gitDir, err = t.space.gitDirOf(ctx, t.txn, dir); err != nil || w.gitDir == "" {
		return outer, err
	}
	if err := t.readIndexes(ctx, w); err != nil || w.merged.IndexFile == nil {
		return outer, err
	}
	t.worktrees[dir] = w
	return w, nil
}

// gitDirOf returns the git directory of which a directory is the working tree, or "".
func (s Space) gitDirOf(ctx context.Context, side index.Reader, root string) (string, error) {
	name := filewire.Join(root, ".git")
	entry := side.Get(index.Files, tree.Key(name)).Entry
	if isDir(entry) {
		return name, nil
	} else if !isRegular(entry) || entry.Size > maxGitLink {
		return "", nil
	}
	contents, err := s.contents(ctx, entry)
	link, isLink := strings.CutPrefix(strings.TrimSpace(string(contents)), "gitdir: ")
	if err != nil || !isLink || strings.Contains(link, "\x00") {
		return "", err
	} else if !path.IsAbs(link) {
		return path.Join(root, link), nil
	}
	// An absolute path begins with wherever the tree was mounted.
	for rest, more := path.Clean(link)[1:], true; more; _, rest, more = strings.Cut(rest, "/") {
		if side.Get(index.Files, tree.Key(rest+"/index")).Entry != nil {
			return rest, nil
		}
	}
	return "", nil
}

// commonDir returns the git directory that has another's refs and objects: itself, unless it is a linked working tree's.
func commonDir(gitDir string) string {
	if list := path.Dir(gitDir); path.Base(list) == "worktrees" {
		return path.Dir(list)
	}
	return gitDir
}

func (t *timekeeper) readIndexes(ctx context.Context, w *worktree) error {
	key := w.indexKey()
	read := func(file *index.Entry, side index.Reader) (x gitIndex, err error) {
		x.file = file
		if !isRegular(file) || file.Size > gitrepo.MaxIndex {
			return x, nil
		} else if err := t.indexes.addFile(file); err != nil {
			return x, err
		}
		contents := t.made[key]
		if file != w.merged.file || contents == nil {
			if contents, err = t.space.contents(ctx, file); err != nil {
				return x, err
			}
		}
		dir := tree.NewFS(ctx, side, t.space.blobs, w.gitDir)
		x.IndexFile, _ = gitrepo.ReadIndex(contents, dir) // one that is damaged tracks nothing
		return x, dir.Err()
	}
	var failures [3]error
	w.merged.file = t.merged(key)
	w.merged, failures[0] = read(w.merged.file, t.txn)
	for i, side := range []struct {
		into   *gitIndex
		file   *index.Entry
		reader index.Reader
	}{{&w.ours, t.ours.Get(index.Files, key).Entry, t.ours}, {&w.theirs, t.theirs(key), t.txn}} {
		*side.into = gitIndex{side.file, w.merged.IndexFile}
		if !sameContents(side.file, w.merged.file) {
			*side.into, failures[1+i] = read(side.file, side.reader)
		}
	}
	return cmp.Or(failures[:]...)
}

// trusts reports whether git would believe stat data with this time. If it is as new as the index, git reads the file.
func (x gitIndex) trusts(modified int64) bool { return seconds(modified) < seconds(x.file.Modified) }

func seconds(nanoseconds int64) int64 { return nanoseconds / int64(time.Second) }

// mendEntry makes an entry of the merged index true of the merged file, and reports whether that changed it.
func (t *timekeeper) mendEntry(w *worktree, entry gitrepo.IndexEntry) bool {
	key, stat := tree.Key(filewire.Join(w.root, entry.Name)), entry.Stat()
	if _, written := t.replaced[key]; !written {
		// Nothing has changed for a file of the target's, if its entry says what it did and is trusted as it was.
		theirs, had := w.theirs.entry(entry.Name)
		if had && theirs.Stat().Modified == stat.Modified && theirs.Stat().Size == stat.Size && w.theirs.trusts(stat.Modified) == w.merged.trusts(stat.Modified) {
			return false
		}
	}
	file := t.merged(key)
	if !isRegular(file) || stat == statOf(file) {
		return false
	}
	for _, side := range []struct {
		index gitIndex
		file  *index.Entry
	}{{w.ours, t.ours.Get(index.Files, key).Entry}, {w.theirs, t.theirs(key)}} {
		model, found := side.index.entry(entry.Name)
		vouches := found && model.StagesSame(entry) && sameContents(side.file, file) && side.file.Mode == file.Mode && model.Stat() == statOf(side.file)
		if vouches {
			if !side.index.trusts(side.file.Modified) {
				w.doubtFrom = min(w.doubtFrom, file.Modified)
			}
			entry.SetStat(model, statOf(file))
			return true
		}
	}
	// Git compares whole seconds, and forks share inode numbers. So one side's entry can pass for another side's edit, and hide it.
	if seconds(stat.Modified) == seconds(file.Modified) && stat.Size == uint32(file.Size) && w.merged.trusts(stat.Modified) {
		entry.SetStat(entry, gitrepo.Stat{})
		return true
	}
	return false
}

// mendIndex gives git the stat data of the merged files, or it would take them for changed.
func (t *timekeeper) mendIndex(w *worktree) {
	mended := false
	w.doubtFrom = w.merged.file.Modified
	for _, entry := range w.merged.Entries {
		mended = t.mendEntry(w, entry) || mended
	}
	if key, file := w.indexKey(), *w.merged.file; mended && file.Links == nil {
		file.Inode = filewire.NewInode() // as git replaces it, and never writes it in place
		t.made[key] = w.merged.Bytes()
		file.Size, file.Extents, file.Modified = int64(len(t.made[key])), nil, w.doubtFrom
		t.rewrite(key, &file)
	}
}

func statOf(file *index.Entry) gitrepo.Stat {
	return gitrepo.Stat{Changed: file.Changed, Modified: file.Modified, Inode: uint32(file.Inode), Size: uint32(file.Size)}
}

func isRegular(entry *index.Entry) bool { return entry != nil && entry.Mode.IsRegular() }

// sameContents reads nothing, and so misses equal contents that were written twice. Those that a join has yet to store equal no others.
func sameContents(a, b *index.Entry) bool {
	return a != nil && b != nil && a.Size == b.Size && (a.Size == 0 || reflect.DeepEqual(a.Extents, b.Extents))
}
