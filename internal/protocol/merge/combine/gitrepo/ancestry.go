package gitrepo

import (
	"bytes"
	"errors"
	"slices"

	"github.com/go-git/go-git/v5/plumbing"
	"github.com/go-git/go-git/v5/plumbing/filemode"
	"github.com/go-git/go-git/v5/plumbing/object"
)

// The marks of a descent, which a commit passes on to its parents.
const (
	underA = 1 << iota
	underB
	underShared // a commit with both of those
)

// descent walks down histories, newest first. Wrong dates can only make it longer.
type descent struct {
	*objects
	marks map[plumbing.Hash]int
	queue []*object.Commit // oldest first
	err   error
}

func (o *objects) descend(a []plumbing.Hash, b ...plumbing.Hash) *descent {
	d := &descent{objects: o, marks: map[plumbing.Hash]int{}}
	d.reach(underA, a...)
	d.reach(underB, b...)
	return d
}

func (d *descent) reach(mark int, hashes ...plumbing.Hash) {
	for _, hash := range hashes {
		if d.marks[hash]&mark == mark || d.err != nil {
			continue
		}
		d.marks[hash] |= mark
		commit, err := d.commit(hash)
		if err == nil {
			at, _ := slices.BinarySearchFunc(d.queue, commit, func(x, y *object.Commit) int { return x.Committer.When.Compare(y.Committer.When) })
			d.queue = slices.Insert(d.queue, at, commit)
		} else if !errors.Is(err, errMissing) { // which is the end of a shallow history
			d.err = err
		}
	}
}

// next returns the newest commit that is left, or nil once none has marks that matter.
func (d *descent) next(matters func(marks int) bool) *object.Commit {
	if d.err != nil || !slices.ContainsFunc(d.queue, func(c *object.Commit) bool { return matters(d.marks[c.Hash]) }) {
		return nil
	}
	newest := d.queue[len(d.queue)-1]
	d.queue = d.queue[:len(d.queue)-1]
	return newest
}

// isAncestor reports whether commit a is any of b, or in their history. Zero is in every history.
//
// It stops when all that is left of b's history is known to be below a. No path from b to a passes through such a commit.
func (o *objects) isAncestor(a plumbing.Hash, b ...plumbing.Hash) (bool, error) {
	if a.IsZero() {
		return true, nil
	}
	d := o.descend([]plumbing.Hash{a}, b...)
	open := func(marks int) bool { return marks == underB && d.marks[a]&underB == 0 }
	for c := d.next(open); c != nil; c = d.next(open) {
		d.reach(d.marks[c.Hash], c.ParentHashes...)
	}
	return d.marks[a]&underB != 0, d.err
}

// mergeBases returns the latest commits that are in the history of b, and of any of a.
func (o *objects) mergeBases(a []plumbing.Hash, b plumbing.Hash) ([]plumbing.Hash, error) {
	return o.findBases(a, b, false)
}

// findBases may trust dates, and so not walk down those of a that are older than all which only b has. That can be most of a history.
func (o *objects) findBases(a []plumbing.Hash, b plumbing.Hash, trustDates bool) (bases []plumbing.Hash, _ error) {
	d := o.descend(a, b)
	open := func(marks int) bool { return marks&underShared == 0 }
	openUnderB := func(c *object.Commit) bool { return d.marks[c.Hash]&(underB|underShared) == underB }
	var last *object.Commit // of those that were open under b
	for c := d.next(open); c != nil; c = d.next(open) {
		marks := d.marks[c.Hash]
		if openUnderB(c) {
			last = c
		} else if trustDates && last != nil && c.Committer.When.Before(last.Committer.When) && !slices.ContainsFunc(d.queue, openUnderB) {
			break
		}
		if marks == underA|underB {
			bases, marks = append(bases, c.Hash), marks|underShared
		}
		d.reach(marks, c.ParentHashes...)
	}
	// Wrong dates may leave one that is in another's history. To merge those two changes nothing.
	bases = slices.DeleteFunc(bases, func(base plumbing.Hash) bool { return d.marks[base]&underShared != 0 })
	slices.SortFunc(bases, func(x, y plumbing.Hash) int { return bytes.Compare(x[:], y[:]) })
	return slices.Compact(bases), d.err
}

// root returns a commit's tree. The zero hash has none.
func (o *objects) root(hash plumbing.Hash) (item, error) {
	if hash.IsZero() {
		return item{}, nil
	}
	commit, err := o.commit(hash)
	return item{filemode.Dir, commit.TreeHash}, err
}

// disputed stands in a shared tree for what two bases have changed differently. It equals nothing, and joins with nothing.
var disputed = item{mode: filemode.Submodule}

// sharedTree returns the tree from which git would merge b into the merge of a. If there are several bases, that is their own merge.
func (m *merger) sharedTree(a []plumbing.Hash, b plumbing.Hash) (tree item, _ error) {
	if m.depth == maxDepth {
		return tree, errTooDeep
	}
	m.depth++
	defer func() { m.depth-- }()
	bases, err := m.objects.mergeBases(a, b)
	if err != nil {
		return tree, err
	}
	for i, base := range bases {
		var under item
		next, err := m.objects.root(base)
		if err == nil && i > 0 {
			under, err = m.sharedTree(bases[:i], base)
		}
		if err == nil {
			tree, err = m.mergeItem("", trio{under, tree, next}, ofBases)
		}
		if err != nil {
			return tree, err
		}
	}
	return tree, nil
}
