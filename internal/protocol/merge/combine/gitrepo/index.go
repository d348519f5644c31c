package gitrepo

import (
	"bytes"
	"crypto/sha1" //nolint:gosec // git's format
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"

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

// item returns what a commit would have at a path.
func (s *stage) item(name string) item {
	if entry := stagedOf(s.entries[name]); !entry.intended {
		return entry.item
	}
	return item{}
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
	// The scan checks the names and bounds what the library will hold, provided that the two read the same entries.
	if x, err := scanIndex(contents); err != nil {
		return nil, err
	} else if x.hashSize != sha1.Size || x.extensions["link"] != nil || x.extensions["sdir"] != nil {
		return nil, fmt.Errorf("%w: its index is split or sparse, or has other hashes than SHA-1", ErrFormat)
	} else if slices.ContainsFunc(x.Entries, x.namesNothing) {
		return nil, errIndex
	}
	var parsed index.Index
	if err := index.NewDecoder(bytes.NewReader(contents)).Decode(&parsed); err != nil {
		return nil, fmt.Errorf("%w: its index is damaged (%w)", ErrFormat, err)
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
	m.index = theirs
	if ours.same(base) && len(m.stirred) == 0 {
		return nil
	}
	merged := &stage{version: max(ours.version, theirs.version), entries: map[string]*index.Entry{}}
	written, _ := fs.Stat(m.Theirs, "index") // if it has entries, it is there
	for _, name := range keys(base.entries, ours.entries, theirs.entries) {
		t := stagedOf(theirs.entries[name])
		now, err := m.mergeEntry(name)
		if err != nil {
			return fmt.Errorf("in what the two sides have staged, %w", err)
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
	m.index = merged
	if merged.same(theirs) {
		return nil
	}
	var err error
	m.Write["index"], err = merged.encode()
	return err
}

func (m *merger) mergeEntry(name string) (now staged, err error) {
	b, o, t := stagedOf(m.base.index.entries[name]), stagedOf(m.ours.index.entries[name]), stagedOf(m.theirs.index.entries[name])
	if o == b && !m.stirred[name] {
		return t, nil
	}
	m.stirred[name] = true
	now.skipped, _ = choose(b.skipped, o.skipped, t.skipped)
	if now.item, err = m.mergeStaged(name); err != nil || now.item != (item{}) {
		return now, err
	}
	if intent, _ := choose(b, o, t); intent.intended {
		return intent, nil
	}
	return staged{}, nil
}

func (m *merger) mergeStaged(name string) (item, error) {
	s := trio{m.base.index.item(name), m.ours.index.item(name), m.theirs.index.item(name)}
	if m.Worktree == nil {
		return m.mergeItem(name, s, ofCheckout)
	}
	l, err := m.committed(name)
	if err != nil || l.below == (trio{l.below.base, s.ours, s.theirs}) {
		return l.merged, err
	}
	l.trio = s
	merged, err := m.mergeLayer(name, l)
	_, unopposed := choose(s.base, s.ours, s.theirs)
	switch side := m.Choice(name); {
	case side != "" && (err != nil || !unopposed || m.Decided[name] != ""):
		return s.of(side), nil
	case err == nil:
		return merged, nil
	case m.Refused(name):
		m.unjoined[name] = true
	case errors.Is(err, errOutdated):
		m.Files[name] = Fate{Refusal: err.Error()}
	default:
		return item{}, fmt.Errorf("%q cannot be joined: %w", name, err)
	}
	return s.theirs, nil
}
