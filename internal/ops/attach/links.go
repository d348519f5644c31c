package attach

import (
	"slices"

	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/files/tree"
	"github.com/tinedb/tine/internal/index"
)

// A change to a file with hard links is a change to each of its paths. The first
// to be written back gets the contents, and the others are linked to it.

// writtenLink returns a real path that already holds main's version of a file with several.
func (m *mirror) writtenLink(r index.Reader, entry *index.Entry) *blob.Original {
	for _, name := range entry.Links {
		if p := m.load(r, name); p.written() && p.placed.Entry != nil {
			return &blob.Original{Path: name, Tag: p.placed.Entry.ETag}
		}
	}
	return nil
}

// byFile puts together the jobs that write the hard links of one file, and keeps their order.
func byFile(jobs []*job) (files [][]*job) {
	at := map[string]int{}
	for _, j := range jobs {
		file := j.name
		if entry := j.wanted(); entry != nil && len(entry.Links) > 0 {
			file = entry.Links[0]
		}
		if _, seen := at[file]; !seen {
			at[file], files = len(files), append(files, nil)
		}
		files[at[file]] = append(files[at[file]], j)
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
		if p.placed.Entry == nil || p.placed.Entry.ETag != tag || !p.written() || p.intent.Entry != nil {
			return nil
		}
		names = append(names, p)
	}
	return names
}

// join links an entry that is about to be put to the names that its real file already has in main.
func (m *mirror) join(txn index.Txn, item *blob.Item, entry, record *index.Entry) {
	if item.Links < 2 || item.Mode.IsDir() {
		return
	}
	var others []*path
	if known := txn.Get(m.space.Ledger(), string(linked)+item.Tag).Entry; known != nil && known.Inode == item.Device {
		others = m.sameFile(txn, known.Target, item.Tag, item.Path)
	}
	if len(others) == 0 || len(others) == tree.MaxLinks || !alike(others[0].placed.Entry, record) {
		txn.Put(m.space.Ledger(), string(linked)+item.Tag, &index.Entry{Target: item.Path, Inode: item.Device})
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
	key := string(linked) + p.placed.Entry.ETag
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
