package gitrepo

import (
	"errors"
	"slices"

	"github.com/go-git/go-git/v5/plumbing"
	"github.com/go-git/go-git/v5/plumbing/object"
)

// isAncestor reports whether commit a is b, or in its history. Zero is in every history.
//
// It walks down from both, newest first, and stops when all that is left of b's history is known to be below a.
// No path from b to a passes through such a commit, so wrong dates can only make the walk longer.
func (o *objects) isAncestor(a, b plumbing.Hash) (bool, error) {
	const underA, underB = 1, 2
	if a.IsZero() {
		return true, nil
	}
	marks := map[plumbing.Hash]int{}
	var queue []*object.Commit // oldest first
	reach := func(hash plumbing.Hash, mark int) error {
		if marks[hash]&mark == mark {
			return nil
		}
		marks[hash] |= mark
		commit, err := o.commit(hash)
		if errors.Is(err, errMissing) {
			return nil // the end of a shallow history
		} else if err != nil {
			return err
		}
		at, _ := slices.BinarySearchFunc(queue, commit, func(x, y *object.Commit) int { return x.Committer.When.Compare(y.Committer.When) })
		queue = slices.Insert(queue, at, commit)
		return nil
	}
	err := errors.Join(reach(a, underA), reach(b, underB))
	open := func(c *object.Commit) bool { return marks[c.Hash] == underB }
	for err == nil && marks[a]&underB == 0 && slices.ContainsFunc(queue, open) {
		newest := queue[len(queue)-1]
		queue = queue[:len(queue)-1]
		for _, parent := range newest.ParentHashes {
			err = errors.Join(err, reach(parent, marks[newest.Hash]))
		}
	}
	return marks[a]&underB != 0, err
}
