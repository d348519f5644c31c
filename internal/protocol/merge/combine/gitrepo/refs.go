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

// readRefs checks neither names nor values.
func (b *budget) readRefs(s *state) error {
	s.refs = map[string]string{}
	packed, err := b.read(s.dir, "packed-refs")
	if err == nil {
		err = b.spend(entryCost * int64(bytes.Count(packed, []byte("\n"))))
	}
	if err != nil {
		return err
	}
	s.packed = packed
	for line := range strings.Lines(string(packed)) {
		if hash, name, _ := strings.Cut(strings.TrimSuffix(line, "\n"), " "); line[0] != '#' && line[0] != '^' {
			s.refs[name] = hash
		}
	}
	loose := func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || strings.HasSuffix(name, ".lock") {
			return err
		}
		value, err := b.read(s.dir, name)
		s.refs[name] = strings.TrimSpace(string(value))
		return err
	}
	for _, root := range []string{head, "refs"} {
		if err == nil {
			err = fs.WalkDir(s.dir, root, loose)
		}
	}
	return err
}

func (m *merger) loadRefs(s *state) error {
	if err := m.left.readRefs(s); err != nil {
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

// takesOurHead reports whether the source's branch is to be checked out. The side that is at home
// stays on its own, unless the other has switched and it has not moved.
func (m *merger) takesOurHead() bool {
	home, _ := m.home()
	moved := home.refs[head] != m.base.refs[head] || resolve(home.refs, head) != resolve(m.base.refs, head)
	if m.Own != nil {
		return m.Own[head] || moved
	}
	return m.Lands(head) && !moved
}

// mergeRefs returns the target's refs as they are to be. The working tree will hold both
// sides' changes, so whatever is checked out must too: it takes in both sides' HEADs.
func (m *merger) mergeRefs() (map[string]string, error) {
	base, ours, theirs := m.base.refs, m.ours.refs, m.theirs.refs
	refs := maps.Clone(theirs)
	if m.takesOurHead() {
		refs[head] = ours[head]
	}
	current := checkedOut(refs)
	tip, shared, err := m.mergeCommits(current, resolve(base, head), resolve(ours, head), resolve(theirs, head), ofCheckout)
	if err == nil {
		err = m.checkNoSwitchRewinds(current, tip)
	}
	if err == nil {
		err = m.noteCheckout(tip, shared)
	}
	if err != nil {
		return nil, err
	}
	// Either side may have moved that branch while it had another checked out. If one has deleted it, it stays.
	for _, side := range []map[string]string{ours, theirs} {
		if current == checkedOut(side) || side[current] == "" {
			continue
		} else if idle, err := m.isIdle(side, current); err != nil {
			return nil, err
		} else if idle {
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

// checkNoSwitchRewinds refuses to take commits from the branch that a side has checked out, unless the other has taken them from that very branch.
// A HEAD also leaves commits behind when it goes to another branch, and that is no reset.
func (m *merger) checkNoSwitchRewinds(current string, tip plumbing.Hash) error {
	for _, sides := range [][2]state{{m.theirs, m.ours}, {m.ours, m.theirs}} {
		stays, other := sides[0].refs, checkedOut(sides[1].refs)
		rewrites := other == checkedOut(m.base.refs) && (other == current || m.replayed)
		if m.Undo || checkedOut(stays) != current || rewrites || resolve(stays, head) == tip {
			continue
		}
		held, err := m.objects.isAncestor(resolve(stays, head), tip)
		if err != nil || !held {
			return cmp.Or(err, fmt.Errorf("one side has %q checked out, and the other has gone to a branch or commit that lacks some of its history", current))
		}
	}
	return nil
}

// mergeRef merges one that is not checked out.
func (m *merger) mergeRef(name string) (string, error) {
	value, ok := choose(m.base.refs[name], m.ours.refs[name], m.theirs.refs[name])
	if ok {
		return value, nil
	}
	ours, theirs := resolve(m.ours.refs, name), resolve(m.theirs.refs, name)
	switch {
	case name == checkedOut(m.ours.refs) && m.theirs.refs[name] == "" && m.Worktree != nil && m.Worktree.LeavesOut(".git/"+name):
		return "", nil // its commits land in the target's own branch
	case !plumbing.IsHash(m.ours.refs[name]) || !plumbing.IsHash(m.theirs.refs[name]):
	case strings.HasPrefix(name, "refs/heads/"):
		from := resolve(m.base.refs, head) // which a branch that both have made must not bring in, if the target lacks it
		if held, err := m.objects.isAncestor(from, resolve(m.theirs.refs, checkedOut(m.base.refs))); err != nil {
			return "", err
		} else if held {
			from = plumbing.ZeroHash
		}
		tip, _, err := m.mergeCommits(name, cmp.Or(resolve(m.base.refs, name), from), ours, theirs, ofOtherRef)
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

// writeRefs writes each ref that moves as a file, which overrides packed-refs.
func (m *merger) writeRefs(refs map[string]string) error {
	for _, name := range keys(m.theirs.refs, refs) {
		if value := refs[name]; value == "" {
			if err := m.deleteRef(name); err != nil {
				return err
			}
		} else if value != m.theirs.refs[name] {
			m.Write[name] = []byte(value + "\n")
			m.objects.want(resolve(refs, name))
		}
	}
	return nil
}

func (m *merger) deleteRef(name string) error {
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
