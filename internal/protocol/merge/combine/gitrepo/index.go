package gitrepo

import (
	"bytes"
	"crypto/sha1" //nolint:gosec // git's format
	"crypto/sha256"
	"fmt"
	"io/fs"
	"maps"

	"github.com/go-git/go-git/v5/plumbing/filemode"
	"github.com/go-git/go-git/v5/plumbing/format/index"
)

// stage is an index: what is staged, and git's cache of each file's stat data.
type stage struct {
	version  uint32
	entries  map[string]*index.Entry
	unmerged bool
}

// staged is the part of an entry that is no cache. The zero value is no entry.
type staged struct {
	item
	intended, skipped bool
}

func stagedOf(e *index.Entry) staged {
	if e == nil {
		return staged{}
	}
	return staged{item{e.Mode, e.Hash}, e.IntentToAdd, e.SkipWorktree}
}

func (s *stage) same(other *stage) bool {
	return !s.unmerged && !other.unmerged && maps.EqualFunc(s.entries, other.entries, func(a, b *index.Entry) bool { return stagedOf(a) == stagedOf(b) })
}

// MaxIndex is the size of the largest index that is read.
const MaxIndex = maxItem

// Staged returns a digest of all in an index file that is no cache, or "" if it cannot tell.
func Staged(contents []byte) string {
	s, err := parseIndex(contents)
	if err != nil || s.unmerged {
		return ""
	}
	sum := sha256.New()
	for _, name := range keys(s.entries) {
		e := s.entries[name]
		fmt.Fprintf(sum, "%s\x00%d %t %t %s", name, uint32(e.Mode), e.IntentToAdd, e.SkipWorktree, e.Hash[:])
	}
	return string(sum.Sum(nil))
}

func parseIndex(contents []byte) (*stage, error) {
	if _, err := scanIndex(contents); err != nil { // which bounds what the library will hold
		return nil, err
	}
	var parsed index.Index
	if err := index.NewDecoder(bytes.NewReader(contents)).Decode(&parsed); err != nil {
		return nil, fmt.Errorf("%w: its index is split, sparse or damaged (%w)", ErrFormat, err)
	}
	s := &stage{version: parsed.Version, entries: make(map[string]*index.Entry, len(parsed.Entries))}
	for _, entry := range parsed.Entries {
		s.entries[entry.Name], s.unmerged = entry, s.unmerged || entry.Stage != 0
	}
	if s.unmerged {
		return s, nil
	}
	// The library drops the flags that it does not know. Entries that it writes back byte for byte had none.
	again, err := s.encode()
	if err != nil || !bytes.HasPrefix(contents, again[:len(again)-sha1.Size]) {
		return nil, fmt.Errorf("%w: its index has flags such as assume-unchanged", ErrFormat)
	}
	return s, nil
}

func (s *stage) encode() ([]byte, error) {
	whole := index.Index{Version: s.version}
	for _, name := range keys(s.entries) {
		whole.Entries = append(whole.Entries, s.entries[name])
	}
	var out bytes.Buffer
	err := index.NewEncoder(&out).Encode(&whole)
	return out.Bytes(), err
}

func (m *merger) loadIndex(dir fs.FS) (*stage, error) {
	contents, err := m.left.read(dir, "index")
	if err != nil || contents == nil {
		return &stage{version: 2}, err
	}
	return parseIndex(contents)
}

// mergeIndex merges what each side has staged. Only the target's own entries keep their stat data.
func (m *merger) mergeIndex() error {
	base, ours, theirs := m.base.index, m.ours.index, m.theirs.index
	if ours.same(base) {
		return nil
	}
	merged := stage{version: max(ours.version, theirs.version), entries: map[string]*index.Entry{}}
	written, _ := fs.Stat(m.Theirs, "index") // if it has entries, it is there
	for _, name := range keys(base.entries, ours.entries, theirs.entries) {
		b, o, t := stagedOf(base.entries[name]), stagedOf(ours.entries[name]), stagedOf(theirs.entries[name])
		now, ok := choose(b, o, t)
		if !ok {
			joined, err := m.mergeItem(name, b.item, o.item, t.item, m.Choice)
			if err != nil {
				return fmt.Errorf("in what the two sides have staged, %w", err)
			}
			now.item = joined
			now.intended, _ = choose(b.intended, o.intended, t.intended)
			now.skipped, _ = choose(b.skipped, o.skipped, t.skipped)
		}
		switch {
		case now.item == item{}:
			continue
		// Git distrusts stat data that is no older than the index. A newer index must not vouch for it.
		case now == t && theirs.entries[name].ModifiedAt.Unix() < written.ModTime().Unix():
			merged.entries[name] = theirs.entries[name]
		default:
			merged.entries[name] = &index.Entry{Name: name, Mode: now.mode, Hash: now.hash, IntentToAdd: now.intended, SkipWorktree: now.skipped}
		}
		if now != t && now.mode != filemode.Submodule {
			m.objects.wantBlob(now.hash)
		}
	}
	if name := nested(merged.entries); name != "" {
		return fmt.Errorf("one side has staged %q as a file, and the other as a directory", name)
	}
	var err error
	m.Write["index"], err = merged.encode()
	return err
}
