package tree

import (
	"cmp"
	"io/fs"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/files/mount/sqlite"
	filewire "github.com/tinedb/tine/internal/files/wire"
	"github.com/tinedb/tine/internal/index"
)

// MaxLinks bounds a file's hard links.
const MaxLinks = filewire.MaxLinks

// A commit holds what a mount is told that it does.
const _ = uint(index.MaxBytes - filewire.MaxRecordBytes)

// writer is one attempt at a transaction.
type writer struct {
	txn     index.Txn
	stored  []blob.Extent // the data of all the ops' writes, in order
	used    int64         // of stored
	compact func([]blob.Extent) ([]blob.Extent, error)
	splice  func([]blob.Extent, []storedWrite) ([]blob.Extent, error)
	now     int64

	changed map[string]bool
	moved   []string
	edited  bool // the contents of a file that was there before
}

func (w *writer) apply(op *filewire.Op) error {
	w.now = op.Time
	if op.Inode == filewire.RootInode && op.Path != "" && (op.Verb == filewire.Create || op.Verb == filewire.Replace) {
		return branch.ErrInvalid.Withf("only the root has the inode number %d", filewire.RootInode)
	}
	if op.Verb == filewire.Create {
		return w.create(op)
	}
	if op.Verb == filewire.Replace {
		return w.replace(op)
	}
	entry := get(w.txn, op.Path)
	if op.Inode != 0 && (entry == nil || entry.Inode != op.Inode) {
		return filewire.ErrStale
	}
	if op.Victim != 0 {
		victim := entry
		if op.Verb == filewire.Rename {
			victim = get(w.txn, op.To)
		}
		if inode(victim) != op.Victim || victim.Links != nil {
			return filewire.ErrStale
		}
	}
	if entry == nil {
		return branch.ErrNotFound
	}
	switch op.Verb {
	case filewire.Update:
		if op.Follows != 0 && op.Follows != entry.Modified {
			return filewire.ErrStale.Withf("the file was written by another client, or its branch reset, between two parts of this write")
		}
		w.edited = w.edited || op.Edit.ChangesContents()
		return w.edit(op.Path, entry, &op.Edit)
	case filewire.Unlink, filewire.Rmdir, filewire.Remove:
		if op.Discards {
			w.noteDiscard(op.Path)
		}
		return w.remove(op.Path, entry, op.Verb)
	case filewire.Rename:
		return w.rename(op.Path, op.To, entry, op.Exclusive)
	case filewire.Exchange:
		return w.exchange(op.Path, op.To, entry)
	case filewire.Link:
		return w.link(op.Path, op.To, entry)
	default:
		return branch.ErrUnsupported.Withf("unknown file operation %d; upgrade the cluster", op.Verb)
	}
}

func (w *writer) create(op *filewire.Op) error {
	kind := op.Mode.Type()
	if entry := get(w.txn, op.Path); entry != nil {
		switch {
		case !op.Exclusive && kind == 0:
			w.edited = w.edited || op.Edit.ChangesContents()
			return w.edit(op.Path, entry, &op.Edit)
		case !op.Exclusive && isDir(entry) && kind.IsDir() && !op.Edit.ChangesContents():
			return nil
		}
		return branch.ErrExists
	}
	dir, _ := filewire.Split(op.Path)
	if op.Parents && get(w.txn, dir) == nil {
		parents := filewire.Op{Path: dir, Mode: fs.ModeDir | 0o755, UID: op.UID, GID: op.GID, Parents: true}
		if err := w.create(&parents); err != nil {
			return err
		}
	}
	if err := w.enter(op.Path); err != nil {
		return err
	}
	entry := &index.Entry{Mode: kind | op.Mode&filewire.Permissions, Inode: op.Inode, UID: op.UID, GID: op.GID, Modified: w.now, Changed: w.now}
	if entry.Inode == 0 {
		entry.Inode = filewire.NewInode()
	}
	switch kind {
	case fs.ModeSymlink:
		if op.To == "" || strings.IndexByte(op.To, 0) >= 0 {
			return branch.ErrInvalid.Withf("a symbolic link needs a target with no NUL")
		}
		entry.Target, entry.Size = op.To, int64(len(op.To))
	case 0, fs.ModeDir, fs.ModeNamedPipe, fs.ModeSocket:
	default:
		return filewire.ErrNotPermitted.Withf("a tree cannot hold devices")
	}
	w.put(op.Path, entry)
	if kind == 0 || op.Edit.ChangesContents() {
		return w.edit(op.Path, entry, &op.Edit)
	}
	return nil
}

// replace gives a name a file of its own, which starts with the contents and attributes of the one that it had.
func (w *writer) replace(op *filewire.Op) error {
	old := get(w.txn, op.Path)
	if old == nil {
		return branch.ErrNotFound
	}
	if err := w.remove(op.Path, old, filewire.Unlink); err != nil {
		return err
	}
	entry := *old
	entry.Inode, entry.Links = cmp.Or(op.Inode, filewire.NewInode()), nil
	return w.edit(op.Path, &entry, &op.Edit)
}

func (w *writer) edit(path string, old *index.Entry, edit *filewire.Edit) error {
	entry := *old
	if edit.ChangesContents() {
		if err := w.editContents(&entry, edit); err != nil {
			return err
		}
	}
	if edit.Mode != nil {
		entry.Mode = entry.Mode.Type() | *edit.Mode&filewire.Permissions
	}
	if edit.UID != nil {
		entry.UID = *edit.UID
	}
	if edit.GID != nil {
		entry.GID = *edit.GID
	}
	entry.Vouched = old.Vouched && !edit.ChangesContents() && sameAttributes(old, &entry)
	entry.Owned = old.Owned && old.UID == entry.UID && old.GID == entry.GID
	if edit.Xattr != nil {
		meta, err := edit.Xattr.Apply(old.Meta)
		if err != nil {
			return err
		}
		entry.Meta, entry.Relabeled = meta, true
	}
	if !isDir(old) {
		if edit.Modified != nil {
			entry.Modified = *edit.Modified
		}
		entry.Changed = w.now
		w.putLinked(path, &entry)
		return nil
	}
	modified := stat(w.txn, path).Modified
	if edit.Modified != nil {
		modified = *edit.Modified
	}
	w.setTimes(path, modified)
	if !sameAttributes(old, &entry) {
		w.put(path, &entry)
	}
	return nil
}

func (w *writer) editContents(entry *index.Entry, edit *filewire.Edit) (err error) {
	if entry.Mode.IsDir() {
		return filewire.ErrIsDir
	}
	if !entry.Mode.IsRegular() {
		return branch.ErrInvalid.Withf("not a regular file, and symbolic links are not followed")
	}
	extents := entry.Extents
	if edit.Keep != nil {
		extents = blob.Slice(extents, 0, *edit.Keep)
	}
	var origin int64
	if edit.Append {
		origin = blob.Size(extents)
	}
	writes := make([]storedWrite, len(edit.Writes))
	for i, write := range edit.Writes {
		n := int64(len(write.Data))
		data := blob.Slice(w.stored, w.used, n)
		if write.Stored != nil {
			data = append(data, write.Stored.Extents...)
		}
		write.Offset += origin
		writes[i] = storedWrite{write, data}
		w.used += n
	}
	if extents, err = w.splice(extents, writes); err != nil {
		return err
	}
	if size := blob.Size(extents); size < edit.Extend {
		extents = blob.Splice(extents, size, []blob.Extent{{Length: edit.Extend - size}})
	}
	if hole := edit.Punch; hole != nil && hole.Offset < blob.Size(extents) {
		extents = blob.Splice(extents, hole.Offset, []blob.Extent{{Length: min(hole.Length, blob.Size(extents)-hole.Offset)}})
	}
	entry.Size = blob.Size(extents)
	if entry.Size > filewire.MaxSize {
		return filewire.ErrTooLarge
	}
	entry.Modified = w.now
	entry.Extents, err = w.compact(extents)
	return err
}

// remove takes away a name, as verb would.
func (w *writer) remove(path string, entry *index.Entry, verb filewire.Verb) error {
	switch {
	case !isDir(entry) && verb == filewire.Rmdir:
		return filewire.ErrNotDir
	case isDir(entry) && verb == filewire.Unlink:
		return filewire.ErrIsDir
	case isDir(entry) && firstChild(w.txn, path) != "":
		return filewire.ErrNotEmpty
	case isDir(entry):
		dropTimes(w.txn, path)
	case entry.Links != nil:
		w.relink(entry, slices.DeleteFunc(slices.Clone(entry.Links), func(link string) bool { return link == path }))
	}
	w.put(path, nil)
	return w.enter(path)
}

// noteDiscard marks a log's database. Once that has been written again, nothing else would show a merge that it lacks commits.
func (w *writer) noteDiscard(log string) {
	path := sqlite.Database(log)
	if old := get(w.txn, path); path != log && old != nil && old.Mode.IsRegular() && old.Links == nil {
		entry := *old
		entry.Discarded = w.now
		w.put(path, &entry)
	}
}

func (w *writer) link(path, to string, entry *index.Entry) error {
	switch {
	case get(w.txn, to) != nil:
		return branch.ErrExists
	case isDir(entry):
		return filewire.ErrNotPermitted.Withf("a directory cannot have a hard link")
	case len(entry.Links) >= MaxLinks:
		return filewire.ErrTooManyLinks.Withf("a file may have at most %d hard links", MaxLinks)
	}
	w.relink(entry, append(slices.Clone(PathsOf(path, entry)), to))
	return w.enter(to)
}

// relink writes a file under each of paths, which are now all that it has.
func (w *writer) relink(old *index.Entry, paths []string) {
	entry := *old
	entry.Links, entry.Changed = nil, w.now
	if len(paths) > 1 {
		entry.Links = slices.Sorted(slices.Values(paths))
	}
	w.putLinked(paths[0], &entry)
}

// enter notes that a name is coming to or leaving path's directory, which must exist.
func (w *writer) enter(path string) error {
	dir, _ := filewire.Split(path)
	if err := needDir(get(w.txn, dir)); err != nil {
		return err
	}
	w.setTimes(dir, w.now)
	return nil
}

func (w *writer) setTimes(dir string, modified int64) {
	w.txn.Put(index.Files, timesKey(dir), &index.Entry{Modified: modified, Changed: w.now})
	w.changed[dir] = true
}

func (w *writer) put(path string, entry *index.Entry) {
	w.txn.Put(index.Files, Key(path), entry)
	w.changed[path] = true
}

func (w *writer) putLinked(path string, entry *index.Entry) {
	for _, link := range PathsOf(path, entry) {
		w.put(link, entry)
	}
}

// PathsOf returns every path of the file that is at path.
func PathsOf(path string, entry *index.Entry) []string {
	if entry.Links == nil {
		return []string{path}
	}
	return entry.Links
}

func dropTimes(txn index.Txn, dir string) {
	if txn.Get(index.Files, timesKey(dir)).Entry != nil {
		txn.Put(index.Files, timesKey(dir), nil)
	}
}
