package attach

import (
	"context"
	"slices"

	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/files/tree"
	"github.com/tinedb/tine/internal/index"
)

// A change to a file with hard links is a change to each of its paths. The first
// to be written back gets the contents, and the others are linked to it.

// link is a real path that holds a file, with its placed record.
type link struct {
	name   string
	placed *index.Entry
}

// linkTo returns the link as it is now, or nil if it no longer holds the file. Each new name moves its tag.
func (m *mirror) linkTo(ctx context.Context, l *link) *blob.Original {
	if l == nil {
		return nil
	}
	item, err := m.look(ctx, l.name)
	if err != nil || m.outsideChange(ctx, l.placed, item) != nil {
		return nil
	}
	return &blob.Original{Path: l.name, Tag: item.Tag}
}

// writtenLink returns a real path that already holds main's version of a file with several.
func (m *mirror) writtenLink(r index.Reader, entry *index.Entry) *link {
	for _, name := range entry.Links {
		if p := m.load(r, name); p.written() && p.placed.Entry != nil {
			return &link{name, p.placed.Entry}
		}
	}
	return nil
}

// byFile puts together, in their order, the jobs that touch one file: by the names
// that it is to have, or by those that it has. Each of them moves the tag that the others check.
func byFile(jobs []*job) (files [][]*job) {
	leader := make([]int, len(jobs))
	leaderOf := func(i int) int {
		for leader[i] != i {
			i = leader[i]
		}
		return i
	}
	first := map[string]int{}
	for i, j := range jobs {
		leader[i] = i
		for _, file := range j.touches() {
			if other, seen := first[file]; seen {
				leader[leaderOf(i)] = leaderOf(other)
			} else {
				first[file] = i
			}
		}
	}
	files = make([][]*job, len(jobs))
	for i, j := range jobs {
		files[leaderOf(i)] = append(files[leaderOf(i)], j)
	}
	return slices.DeleteFunc(files, func(file []*job) bool { return file == nil })
}

// touches names the files of a job: the one that it writes, the one that it replaces, and the one that it links to.
func (j *job) touches() (files []string) {
	if entry := j.wanted(); entry != nil && len(entry.Links) > 0 {
		files = append(files, "/"+entry.Links[0])
	}
	if old := j.placed.Entry; old != nil && old.Target != "" {
		files = append(files, blob.Identity(old.ETag))
	}
	if j.linkOf != nil {
		files = append(files, blob.Identity(j.linkOf.placed.ETag))
	}
	return files
}

// The names that a real file has when it is adopted become one file in main. Each
// keeps extents into its own path, which outlast the others' removal outside Tine.

// sameFile returns the names in main that still hold a real file, but for one.
func (m *mirror) sameFile(r index.Reader, anyName, tag, but string) (names []*path) {
	first := r.Get(m.space, m.mainKey(anyName)).Entry
	if first == nil {
		return nil
	}
	for _, name := range tree.PathsOf(anyName, first) {
		p := m.load(r, name)
		if name == but {
			continue
		}
		if p.placed.Entry == nil || blob.Identity(p.placed.Entry.ETag) != blob.Identity(tag) || !p.written() || p.intent.Entry != nil {
			return nil
		}
		names = append(names, p)
	}
	return names
}

// noteMoved finds the files, among some paths, that only part of their names still hold, and gives join one of those names.
// The ledger has none for a file that write-back made, and renaming a directory moves no tag, so the others are not adopted again.
func (m *mirror) noteMoved(ctx context.Context, names []string) error {
	var files []*path
	err := m.index.Read(ctx, mainView, func(r index.Reader) error {
		files = nil
		for _, name := range names {
			if entry := r.Get(m.space, m.mainKey(name)).Entry; entry != nil && len(entry.Links) > 0 && entry.Links[0] == name {
				files = append(files, m.load(r, name))
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	for _, p := range files {
		if p.placed.Entry == nil || !p.written() {
			continue
		}
		identity := blob.Identity(p.placed.Entry.ETag)
		var holders []*blob.Item
		for _, name := range p.main.Entry.Links {
			if item, err := m.look(ctx, name); err != nil {
				return err
			} else if item != nil && blob.Identity(item.Tag) == identity {
				holders = append(holders, item)
			}
		}
		if len(holders) == 0 || len(holders) == len(p.main.Entry.Links) || holders[0].Links < 2 {
			continue
		}
		err := m.update(ctx, func(txn index.Txn) error {
			txn.Put(m.space.Ledger(), string(linked)+identity, &index.Entry{Target: holders[0].Path, Inode: holders[0].Device})
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// join links an entry that is about to be put to the names that its real file already has in main.
func (m *mirror) join(txn index.Txn, item *blob.Item, entry, record *index.Entry) {
	if item.Links < 2 || item.Mode.IsDir() {
		return
	}
	var others []*path
	key := string(linked) + blob.Identity(item.Tag)
	if known := txn.Get(m.space.Ledger(), key).Entry; known != nil && known.Inode == item.Device {
		others = m.sameFile(txn, known.Target, item.Tag, item.Path)
	}
	if len(others) == 0 || len(others) == tree.MaxLinks || !sameFace(others[0].placed.Entry, record) || others[0].placed.Entry.Target != record.Target {
		txn.Put(m.space.Ledger(), key, &index.Entry{Target: item.Path, Inode: item.Device})
		return
	}
	entry.Inode, entry.Changed = others[0].main.Entry.Inode, others[0].main.Entry.Changed
	record.Inode, entry.Links = entry.Inode, m.relink(txn, others, item.Path)
}

// part takes a path that has changed outside Tine away from its file's other names, if they are as adopted.
func (m *mirror) part(txn index.Txn, p *path) {
	if p.placed.Entry == nil || !p.written() {
		return
	}
	key := string(linked) + blob.Identity(p.placed.Entry.ETag)
	known, others := txn.Get(m.space.Ledger(), key).Entry, m.sameFile(txn, p.name, p.placed.Entry.ETag, p.name)
	if len(others) > 0 {
		m.relink(txn, others)
		m.relink(txn, []*path{p})
	}
	if known != nil && known.Target == p.name {
		var next *index.Entry
		if len(others) > 0 {
			next = &index.Entry{Target: others[0].name, Inode: known.Inode}
		}
		txn.Put(m.space.Ledger(), key, next)
	}
}

// relink makes paths, which stay written, and more the names of one file. It returns their Links.
func (m *mirror) relink(txn index.Txn, paths []*path, more ...string) (links []string) {
	for _, p := range paths {
		more = append(more, p.name)
	}
	if len(more) > 1 {
		links = slices.Sorted(slices.Values(more))
	}
	for _, p := range paths {
		entry := *p.main.Entry
		entry.Links = links
		txn.Put(m.space, m.mainKey(p.name), &entry)
		m.set(txn, placed, p.name, p.placed.Entry, index.Stamp{})
	}
	return links
}
