package gitrepo

import (
	"fmt"
	"path"
	"sort"
	"strings"

	"github.com/go-git/go-git/v5/plumbing"
	"github.com/go-git/go-git/v5/plumbing/filemode"
	"github.com/go-git/go-git/v5/plumbing/object"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/protocol/merge/combine"
)

// item is what a tree or an index holds under a name. The zero item is nothing.
type item struct {
	mode filemode.FileMode
	hash plumbing.Hash
}

func (i item) isFile() bool { return i.mode.IsRegular() || i.mode == filemode.Executable }

func (i item) isDirOrNothing() bool { return i.mode == filemode.Dir || i == item{} }

// asLeaf takes a directory for nothing.
func (i item) asLeaf() item {
	if i.mode == filemode.Dir {
		return item{}
	}
	return i
}

// trio has the three versions of one item.
type trio struct{ base, ours, theirs item }

func (s trio) of(side branch.Side) item {
	if side == branch.Ours {
		return s.ours
	}
	return s.theirs
}

// purpose says what trees are merged for, and so what becomes of a conflict.
type purpose int

const (
	ofCheckout purpose = iota // it is settled as in the working tree
	ofOtherRef                // it is a refusal
	ofBases                   // it is disputed
)

func (m *merger) mergeItem(name string, s trio, p purpose) (item, error) {
	dirs := s.base.isDirOrNothing() && s.ours.isDirOrNothing() && s.theirs.isDirOrNothing()
	if side := m.Decided[name]; p == ofCheckout && side != "" && !dirs {
		return m.takeSide(name, s, side)
	} else if merged, ok := choose(s.base, s.ours, s.theirs); ok && (p != ofCheckout || !dirs || !m.aboveDecided[name]) {
		return merged, nil
	} else if dirs {
		return m.mergeDirs(name, s, p)
	} else if p == ofCheckout && m.Choice != nil && m.Choice(name) != "" {
		return m.takeSide(name, s, m.Choice(name))
	}
	merged, err := m.join(s)
	switch {
	case err == nil:
		return merged, nil
	case p == ofBases:
		return disputed, nil
	case p == ofCheckout && m.Refused != nil && m.Refused(name): // and so is the merge, which needs no second conflict
		m.unjoined[name] = true
		return s.theirs, nil
	}
	return item{}, fmt.Errorf("%q cannot be joined: %w", name, err)
}

// takeSide carries out a choice. One for a directory says nothing of its entries, which the other side has removed.
func (m *merger) takeSide(name string, s trio, side branch.Side) (item, error) {
	if s.of(side).mode != filemode.Dir {
		return s.of(side), nil
	}
	for _, version := range []*item{&s.base, &s.ours, &s.theirs} {
		if version.mode != filemode.Dir {
			*version = item{}
		}
	}
	return m.mergeDirs(name, s, ofCheckout)
}

func (m *merger) mergeDirs(dir string, s trio, p purpose) (item, error) {
	var tree object.Tree
	err := m.objects.eachEntry(dir, s, func(name string, s trio) error {
		merged, err := m.mergeItem(name, s, p)
		if merged != (item{}) {
			tree.Entries = append(tree.Entries, object.TreeEntry{Name: strings.TrimPrefix(name[len(dir):], "/"), Mode: merged.mode, Hash: merged.hash})
		}
		return err
	})
	if err != nil || len(tree.Entries) == 0 {
		return item{}, err
	}
	sort.Sort(object.TreeEntrySorter(tree.Entries))
	hash, err := m.objects.encode(&tree)
	return item{filemode.Dir, hash}, err
}

// eachEntry visits the path of each name that any of three directories has.
func (o *objects) eachEntry(dir string, s trio, visit func(name string, s trio) error) (err error) {
	if len(dir) > maxName {
		return errTooDeep
	}
	var items [3]map[string]item
	for i, side := range []item{s.base, s.ours, s.theirs} {
		if items[i], err = o.listing(side); err != nil {
			return err
		}
	}
	for _, name := range keys(items[:]...) {
		// A tree is read once, but can lie at any number of paths.
		if err := o.left.spendOnPath(len(dir) + len(name)); err != nil {
			return err
		}
		if err := visit(strings.TrimPrefix(dir+"/"+name, "/"), trio{items[0][name], items[1][name], items[2][name]}); err != nil {
			return err
		}
	}
	return nil
}

// listing returns a directory's items by name. Anything else has none.
func (o *objects) listing(dir item) (map[string]item, error) {
	if items, known := o.listings[dir]; known || dir.mode != filemode.Dir {
		return items, nil
	}
	entries, err := o.entries(dir.hash)
	if err != nil {
		return nil, err
	}
	if err := o.left.spend(entryCost * int64(len(entries))); err != nil {
		return nil, err
	}
	items := make(map[string]item, len(entries))
	for _, entry := range entries {
		if !validPart(entry.Name) {
			return nil, fmt.Errorf("git's tree %s has the name %.100q, which git would not check out", dir.hash, entry.Name)
		}
		items[entry.Name] = item{entry.Mode, entry.Hash}
	}
	o.listings[dir] = items
	return items, nil
}

// leaf returns what a tree has at a path, unless that is a directory.
func (o *objects) leaf(at item, name string) (item, error) {
	for part := range strings.SplitSeq(name, "/") {
		items, err := o.listing(at)
		if err != nil {
			return item{}, err
		}
		at = items[part]
	}
	return at.asLeaf(), nil
}

// eachChange visits each path at which three trees differ, unless all have only directories there.
func (o *objects) eachChange(name string, s trio, visit func(name string, s trio)) error {
	if s.base == s.ours && s.base == s.theirs {
		return nil
	} else if !s.base.isDirOrNothing() || !s.ours.isDirOrNothing() || !s.theirs.isDirOrNothing() {
		visit(name, s)
	}
	return o.eachEntry(name, s, func(name string, s trio) error { return o.eachChange(name, s, visit) })
}

// above returns the directories above some paths, with "" for the root.
func above[V any](paths map[string]V) map[string]bool {
	dirs := map[string]bool{"": len(paths) > 0}
	for name := range paths {
		for dir := path.Dir(name); !dirs[dir]; dir = path.Dir(dir) {
			dirs[dir] = true
		}
	}
	return dirs
}

// join is the three-way rule for one file, down to its lines.
func (m *merger) join(s trio) (item, error) {
	if merged, ok := choose(s.base, s.ours, s.theirs); ok {
		return merged, nil
	} else if !s.base.isFile() || !s.ours.isFile() || !s.theirs.isFile() {
		return item{}, combine.ErrNotEdited
	}
	mode, _ := choose(s.base.mode, s.ours.mode, s.theirs.mode) // of two values, both sides cannot differ from the base and each other
	if hash, ok := choose(s.base.hash, s.ours.hash, s.theirs.hash); ok {
		return item{mode, hash}, nil
	}
	var texts [3][]byte
	for i, side := range []item{s.base, s.ours, s.theirs} {
		blob, err := m.objects.read(side.hash)
		if err != nil {
			return item{}, err
		}
		texts[i] = blob.contents
	}
	joined, err := combine.Lines(texts[0], texts[1], texts[2])
	if err != nil {
		return item{}, err
	}
	hash, err := m.objects.add(loaded{plumbing.BlobObject, joined})
	return item{mode, hash}, err
}
