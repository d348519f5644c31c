package tree

import (
	"cmp"
	"slices"

	filewire "github.com/tinedb/tine/internal/files/wire"
	"github.com/tinedb/tine/internal/index"
)

// An inode number is a file's identity: the kernel finds sockets by it, SQLite its own connections, and mounts their locks.
// So a file keeps its number in every branch that it comes to, unless that would give two files of one tree the same.

// NewNumbers returns the numbers that some records would bring to a tree, and not take from the entries that they replace.
func NewNumbers(tree index.Reader, records []index.Record) map[uint64]bool {
	numbers := map[uint64]bool{}
	for _, record := range records {
		numbers[inode(record.Entry)] = true
	}
	for _, record := range records {
		delete(numbers, inode(tree.Get(index.Files, record.Key).Entry))
	}
	delete(numbers, 0)
	delete(numbers, filewire.RootInode) // which every tree has, though 0.7.0 let a fork give it to another directory
	return numbers
}

// renumber keeps inode numbers unique in the merged tree, and the target's files under their own. The target may have renamed a file that the
// source has too, so a file keeps its number only if that is unused, or if the merge takes it out of the target and leaves it to no other file.
// A directory that both sides have keeps the target's, since programs may be working in it.
func renumber(records, replaced []index.Record, unused map[uint64]bool) []index.Record {
	freed, landing := map[uint64]bool{}, map[uint64]bool{}
	had, salt := map[string]uint64{}, filewire.NewSecret()
	stays := map[uint64]string{} // the first name of the file that keeps a number
	for i, record := range records {
		freed[inode(replaced[i].Entry)], landing[inode(record.Entry)] = true, true
		had[Path(record.Key)] = inode(replaced[i].Entry)
		if record.Entry != nil && record.Entry.Inode == inode(replaced[i].Entry) {
			stays[record.Entry.Inode] = PathsOf(Path(record.Key), record.Entry)[0]
		}
	}
	records = slices.Clone(records)
	for i, record := range records {
		if record.Entry == nil || Path(record.Key) == "" {
			continue
		}
		entry, theirs := *record.Entry, replaced[i].Entry
		path := PathsOf(Path(record.Key), &entry)[0]
		switch free := cmp.Or(stays[entry.Inode], path) == path; {
		case free && freed[entry.Inode]:
			stays[entry.Inode] = path
		case isDir(&entry) && isDir(theirs) && !landing[theirs.Inode]:
			entry.Inode = theirs.Inode
		case filewire.Derived(had[path], entry.Inode, path) && !landing[had[path]]: // an earlier merge brought the same file here
			entry.Inode = had[path]
		case free && unused[entry.Inode]:
			stays[entry.Inode] = path
		default:
			entry.Inode = filewire.DeriveInode(entry.Inode, path, salt)
		}
		records[i].Entry = &entry
	}
	return records
}

// KeepNumbers is for a tree that is to take another's place under running programs, and differs from it in only some keys.
// It returns the records by which each file that has stayed at a path has its old number, and no other file has that.
func KeepNumbers(tree, old index.Reader, keys []string) (records []index.Record) {
	type file struct {
		paths  []string
		number uint64
	}
	var files []*file
	keepers, kept := map[uint64]*file{}, map[*file]uint64{}
	met := map[string]bool{}
	for _, key := range keys {
		entry := tree.Get(index.Files, key).Entry
		if entry == nil || met[PathsOf(Path(key), entry)[0]] {
			continue
		}
		f := &file{PathsOf(Path(key), entry), entry.Inode}
		met[f.paths[0]], files = true, append(files, f)
		if number := formerNumber(old, f.paths, entry); number != 0 && (keepers[number] == nil || number == f.number) {
			keepers[number], kept[f] = f, number
		}
	}
	salt := filewire.NewSecret()
	for _, f := range files {
		number := f.number
		if keepers[kept[f]] == f {
			number = kept[f]
		} else if keepers[number] != nil {
			number = filewire.DeriveInode(number, f.paths[0], salt)
		}
		if number == f.number {
			continue
		}
		for _, path := range f.paths {
			entry := *get(tree, path)
			entry.Inode = number
			records = append(records, index.Record{Key: Key(path), Entry: &entry})
		}
	}
	return records
}

// formerNumber returns the number under which an old tree has a file at one of its paths, or zero.
func formerNumber(old index.Reader, paths []string, entry *index.Entry) uint64 {
	for _, path := range paths {
		was := get(old, path)
		if was == nil || was.Mode.Type() != entry.Mode.Type() {
			continue
		}
		derivedAt := func(name string) bool { return filewire.Derived(entry.Inode, was.Inode, name) }
		if isDir(was) || was.Inode == entry.Inode || slices.ContainsFunc(PathsOf(path, was), derivedAt) {
			return was.Inode
		}
	}
	return 0
}
