package gitrepo

import (
	"bytes"
	"cmp"
	"io/fs"
	"slices"
	"strings"

	"github.com/go-git/go-git/v5/plumbing"
	"github.com/go-git/go-git/v5/plumbing/filemode"
)

// snapshot is what one git directory has committed and staged. Unlike a state it takes any format, and reads only the trees of the paths that it is asked for.
type snapshot struct {
	objects *objects
	index   *IndexFile // nil if there is none that can be read
	head    plumbing.Hash
	tree    item // of HEAD
	unknown bool // HEAD's tree cannot be read
}

func (s *snapshot) readIndex(dir fs.FS) {
	if contents, _ := new(budget(maxBytes)).read(dir, "index"); contents != nil {
		s.index, _ = ReadIndex(contents, dir)
	}
}

func (s *snapshot) readHead(side state) {
	value, err := s.objects.left.read(side.dir, head)
	if name, points := strings.CutPrefix(strings.TrimSpace(string(value)), symbolic); points {
		value, err = s.objects.left.readRef(side.dir, name)
	}
	hash := strings.TrimSpace(string(value))
	s.unknown = err != nil || side.has("reftable") || hash != "" && !plumbing.IsHash(hash)
	if s.unknown || hash == "" {
		return
	}
	s.head = plumbing.NewHash(hash)
	commit, err := s.objects.commit(s.head)
	s.tree, s.unknown = item{filemode.Dir, commit.TreeHash}, err != nil
}

// readRef returns nil for a branch that has no commit yet.
func (b *budget) readRef(dir fs.FS, name string) ([]byte, error) {
	if loose, err := b.read(dir, name); loose != nil || err != nil {
		return loose, err
	}
	packed, err := b.read(dir, "packed-refs")
	for line := range bytes.Lines(packed) {
		if hash, found := bytes.CutSuffix(line, []byte(" "+name+"\n")); found {
			return hash, nil
		}
	}
	return nil, err
}

// committed returns what HEAD has at a path. Where that cannot be read, only the index can tell that it is the same: git drops its
// cache of the root tree whenever something is staged. Otherwise nothing is known to be committed.
func (s *snapshot) committed(name string) (_ item, known bool) {
	if found, err := s.objects.leaf(s.tree, name); err == nil && !s.unknown {
		return found, true
	}
	const idAndSize = 8
	if cache := cmp.Or(s.index, &IndexFile{}).extensions["TREE"]; len(cache) > idAndSize+1 && !bytes.HasPrefix(cache[idAndSize:], []byte("\x00-")) {
		return s.staged(name), true
	}
	return item{}, false
}

// staged returns what a commit would have at a path. Of a longer hash it has the start.
func (s *snapshot) staged(name string) item {
	const intentToAdd = 0x20 // in the first byte of the extended flags
	entry, found := cmp.Or(s.index, &IndexFile{}).Find(name)
	if !found || s.index.flags(entry)&extendedFlag != 0 && entry.fixed[len(entry.fixed)-2]&intentToAdd != 0 {
		return item{}
	}
	return item{filemode.FileMode(entry.word(modeAt)), plumbing.Hash(entry.fixed[statSize:])}
}

// vouches reports whether the index has a file's stat data, so that git would not read it.
func (s *snapshot) vouches(name string, file *File) bool {
	entry, found := cmp.Or(s.index, &IndexFile{}).Find(name)
	return found && file != nil && entry.Stat() == file.Stat && s.staged(name) != item{}
}

// withEntriesOf returns the contents of the index with another's entries at some paths, or nil if the two do not fit together.
// Those get no stat data, which only their own index can vouch for.
func (x *IndexFile) withEntriesOf(other *IndexFile, names map[string]bool) []byte {
	if x == nil || other == nil || x.hashSize != other.hashSize {
		return nil
	}
	dirs := above(names)
	entries := slices.DeleteFunc(slices.Clone(x.Entries), func(e IndexEntry) bool { // with those that are in their way
		name := strings.TrimSuffix(e.Name, "/")
		return dirs[name] || isAtOrUnder(name, names)
	})
	for _, e := range other.Entries {
		if names[e.Name] {
			e.fixed = slices.Clone(e.fixed)
			e.SetStat(e, Stat{})
			entries = append(entries, e)
		}
	}
	slices.SortStableFunc(entries, x.order)
	return (&IndexFile{contents: x.rebuild(entries), hashSize: x.hashSize}).Bytes()
}

func isAtOrUnder(name string, paths map[string]bool) bool {
	for ; name != ""; name = name[:max(0, strings.LastIndexByte(name, '/'))] {
		if paths[name] {
			return true
		}
	}
	return false
}
