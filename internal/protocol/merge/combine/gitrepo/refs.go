package gitrepo

import (
	"bytes"
	"cmp"
	"fmt"
	"io/fs"
	"maps"
	"strings"

	"github.com/go-git/go-git/v5/plumbing"
)

const (
	head     = "HEAD"
	symbolic = "ref: "
	stashRef = "refs/stash"
	stashLog = "logs/" + stashRef
)

func (m *merger) loadRefs(s *state) error {
	s.refs = map[string]string{}
	packed, err := m.left.read(s.dir, "packed-refs")
	s.packed = packed
	for line := range strings.Lines(string(packed)) {
		if hash, name, _ := strings.Cut(strings.TrimSuffix(line, "\n"), " "); line[0] != '#' && line[0] != '^' {
			s.refs[name] = hash
		}
	}
	loose := func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil || entry.IsDir():
			return err
		case strings.HasSuffix(name, ".lock"):
			s.locks = append(s.locks, name)
			return nil
		}
		value, err := m.left.read(s.dir, name)
		s.refs[name] = strings.TrimSpace(string(value))
		return err
	}
	for _, root := range []string{head, "refs"} {
		if err == nil {
			err = fs.WalkDir(s.dir, root, loose)
		}
	}
	if err != nil {
		return err
	}
	for name, value := range s.refs {
		target, points := strings.CutPrefix(value, symbolic)
		if name != head && !validRef(name) || points && !validRef(target) || !points && !plumbing.IsHash(value) {
			return fmt.Errorf("%w: %q is not a ref with a SHA-1 hash", ErrFormat, name)
		}
	}
	return nil
}

// validRef also keeps a name from packed-refs from being a path outside refs/.
func validRef(name string) bool {
	return strings.HasPrefix(name, "refs/") && fs.ValidPath(name) && !strings.ContainsFunc(name, func(c rune) bool { return c <= ' ' })
}

// checkedOut returns the ref that a commit would move: a branch, or HEAD itself.
func checkedOut(refs map[string]string) string {
	if name, points := strings.CutPrefix(refs[head], symbolic); points {
		return name
	}
	return head
}

// resolve returns the object that a ref names, or zero.
func resolve(refs map[string]string, name string) plumbing.Hash {
	if target, points := strings.CutPrefix(refs[name], symbolic); points {
		name = target
	}
	if !plumbing.IsHash(refs[name]) {
		return plumbing.ZeroHash
	}
	return plumbing.NewHash(refs[name])
}

// mergeRefs returns the target's refs as they are to be.
//
// The working tree will hold both sides' changes, so whatever is checked out must too. The target stays
// on its branch, which takes in the source's HEAD, unless the source has switched and the target has not moved.
func (m *merger) mergeRefs() (map[string]string, error) {
	base, ours, theirs := m.base.refs, m.ours.refs, m.theirs.refs
	refs := maps.Clone(theirs)
	current := checkedOut(ours)
	if !m.Lands(head) || theirs[head] != base[head] || resolve(theirs, head) != resolve(base, head) {
		current = checkedOut(theirs)
	} else {
		refs[head] = ours[head]
	}
	tip, err := m.mergeCommits(current, resolve(base, head), resolve(ours, head), resolve(theirs, head), m.Choice)
	if err != nil {
		return nil, err
	}
	// Either side may have moved that branch while it had another checked out. If one has deleted it, it stays.
	for _, side := range []map[string]string{ours, theirs} {
		if current == checkedOut(side) || side[current] == base[current] || side[current] == "" {
			continue
		}
		held, err := m.objects.isAncestor(resolve(side, current), tip)
		if err != nil || !held {
			return nil, cmp.Or(err, fmt.Errorf("one side has %q checked out, and the other has moved it from elsewhere", current))
		}
	}
	delete(refs, current)
	if !tip.IsZero() {
		refs[current] = tip.String()
	}
	for _, name := range keys(base, ours) {
		if name == head || name == current {
			continue
		}
		if refs[name], err = m.mergeRef(name); err != nil {
			return nil, err
		} else if refs[name] == "" {
			delete(refs, name)
		}
	}
	if name := nested(refs); name != "" {
		return nil, fmt.Errorf("one side has the ref %q, and the other has refs under that name", name)
	}
	return refs, nil
}

// mergeRef merges one that is not checked out.
func (m *merger) mergeRef(name string) (string, error) {
	value, ok := choose(m.base.refs[name], m.ours.refs[name], m.theirs.refs[name])
	if ok {
		return value, nil
	}
	ours, theirs := resolve(m.ours.refs, name), resolve(m.theirs.refs, name)
	switch {
	case !plumbing.IsHash(m.ours.refs[name]) || !plumbing.IsHash(m.theirs.refs[name]):
	case strings.HasPrefix(name, "refs/heads/"):
		tip, err := m.mergeCommits(name, cmp.Or(resolve(m.base.refs, name), resolve(m.base.refs, head)), ours, theirs, nil)
		return tip.String(), err
	case strings.HasPrefix(name, "refs/remotes/"): // both have fetched, and the later fetch stands
		for _, pair := range [][2]plumbing.Hash{{ours, theirs}, {theirs, ours}} {
			if earlier, err := m.objects.isAncestor(pair[0], pair[1]); earlier || err != nil {
				return pair[1].String(), err
			}
		}
	}
	return "", fmt.Errorf("both sides changed %q", name)
}

// writeRefs writes each ref that moves as a file, which overrides packed-refs, and adds the move to its log.
func (m *merger) writeRefs(refs map[string]string) error {
	for _, name := range keys(m.theirs.refs, refs) {
		old, now := resolve(m.theirs.refs, name), resolve(refs, name)
		switch value := refs[name]; {
		case value == "":
			if err := m.deleteRef(name); err != nil {
				return err
			}
			continue
		case value != m.theirs.refs[name]:
			m.Write[name] = []byte(value + "\n")
		case name != head || old == now:
			continue
		}
		if err := m.checkNotElsewhere(name); err != nil {
			return err
		}
		m.objects.want(now)
		if name == head && !old.IsZero() && old != now {
			m.Write["ORIG_HEAD"] = []byte(old.String() + "\n")
		}
		if now.IsZero() || name == stashRef || strings.HasPrefix(name, "refs/tags/") || !m.theirs.has("logs") && !m.ours.has("logs") {
			continue
		}
		log, err := m.left.read(m.Theirs, "logs/"+name)
		if err != nil {
			return err
		}
		m.Write["logs/"+name] = fmt.Appendf(log, "%s %s %s <%s> %d +0000\tmerge %s\n", old, now, committer, address, m.Now.Unix(), m.Source)
	}
	return nil
}

// checkNotElsewhere refuses to move a branch under a linked working tree of the target's, whose files and index would stay behind.
func (m *merger) checkNotElsewhere(name string) error {
	heads, err := fs.Glob(m.Theirs, "worktrees/*/HEAD")
	for _, file := range heads {
		value, err := m.left.read(m.Theirs, file)
		if err != nil || strings.TrimSpace(string(value)) == symbolic+name {
			return cmp.Or(err, fmt.Errorf("%q is checked out in a linked working tree", name))
		}
	}
	return err
}

func (m *merger) deleteRef(name string) error {
	if err := m.checkNotElsewhere(name); err != nil {
		return err
	}
	m.Delete = append(m.Delete, name, "logs/"+name)
	packed, edited := m.Write["packed-refs"]
	if !edited {
		packed = m.theirs.packed
	}
	if err := m.left.spend(int64(len(packed))); err != nil {
		return err
	}
	kept, dropping := []byte{}, false
	for line := range bytes.Lines(packed) {
		if line[0] != '^' { // which belongs to the tag above it
			dropping = bytes.HasSuffix(line, []byte(" "+name+"\n"))
		}
		if !dropping {
			kept = append(kept, line...)
		}
	}
	if len(kept) < len(packed) {
		m.Write["packed-refs"] = kept
	}
	return nil
}

// mergeStash takes the source's stash, if the target has left its own alone.
func (m *merger) mergeStash() error {
	list, ok := choose(string(m.base.stash), string(m.ours.stash), string(m.theirs.stash))
	switch {
	case !ok:
		return fmt.Errorf("both sides changed %q", stashRef)
	case list == "" || list == string(m.theirs.stash):
		return nil
	}
	m.Write[stashLog] = []byte(list)
	m.wantLogged(list)
	return nil
}

// keepAbandoned brings the commits that the source made and then amended or reset. They count
// as received, and a later merge may land its log, or a ref to one of them, as a plain file.
func (m *merger) keepAbandoned() error {
	before, err := m.left.read(m.Base, "logs/"+head)
	if err != nil || m.replayed {
		return err
	}
	log, err := m.left.read(m.Ours, "logs/"+head)
	m.wantLogged(string(bytes.TrimPrefix(log, before)))
	return err
}

func (m *merger) wantLogged(log string) {
	for line := range strings.Lines(log) {
		if fields := strings.Fields(line); len(fields) > 1 {
			m.objects.wanted = append(m.objects.wanted, wish{hash: plumbing.NewHash(fields[1]), optional: true})
		}
	}
}
