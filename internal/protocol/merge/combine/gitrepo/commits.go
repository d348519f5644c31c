package gitrepo

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/go-git/go-git/v5/plumbing"
	"github.com/go-git/go-git/v5/plumbing/object"
)

// Who makes a merge commit.
const (
	committer, address = "Tine", "tine@localhost"
	signature          = committer + " <" + address + ">"
)

// mergeCommits returns a commit that holds what both sides have done to a ref since base, and the tree from which that counts.
// That is git's own merge base, unless a side has left the base's history: an amend must not look like new work.
func (m *merger) mergeCommits(ref string, base, ours, theirs plumbing.Hash, p purpose) (tip plumbing.Hash, shared item, failed error) {
	if _, made := m.madeBases[base]; made && ours != theirs {
		return m.mergeShifted(ref, base, ours, theirs, p)
	}
	precedes := func(a, b plumbing.Hash) bool {
		is, err := m.objects.isAncestor(a, b)
		failed = cmp.Or(failed, err)
		return is
	}
	var err error
	switch {
	case ours == theirs:
		tip, base = ours, ours
	case ours == base:
		tip = theirs
	case theirs == base:
		tip = ours
	case theirs.IsZero() || !precedes(base, ours):
		err = fmt.Errorf("the source has rewritten or left the history of %q, to which the target has added", ref)
	case precedes(ours, theirs):
		tip, base = theirs, ours
	case !precedes(base, theirs):
		tip, err = m.replay(ref, base, ours, theirs, p)
	case precedes(theirs, ours):
		tip, base = ours, theirs
	case failed == nil:
		return m.commitMerge(ref, ours, theirs, p)
	}
	if err = cmp.Or(failed, err); err == nil && p == ofCheckout && m.Worktree != nil {
		shared, err = m.objects.root(base)
	}
	return tip, shared, err
}

func (m *merger) commitMerge(ref string, ours, theirs plumbing.Hash, p purpose) (tip plumbing.Hash, shared item, err error) {
	if shared, err = m.sharedTree([]plumbing.Hash{theirs}, ours); err != nil {
		return tip, shared, err
	}
	tip, err = m.commitFrom(ref, shared, ours, theirs, p)
	return tip, shared, err
}

// commitFrom returns a merge commit whose tree counts from shared.
func (m *merger) commitFrom(ref string, shared item, ours, theirs plumbing.Hash, p purpose) (tip plumbing.Hash, _ error) {
	tree, err := m.mergeSnapshots(shared, ours, theirs, p)
	if err != nil {
		return tip, err
	}
	who, parents := object.Signature{Name: committer, Email: address, When: m.Now.UTC()}, []plumbing.Hash{theirs, ours}
	if m.Own != nil {
		slices.Reverse(parents)
	}
	tip, err = m.objects.encode(&object.Commit{
		Author: who, Committer: who, TreeHash: tree, ParentHashes: parents,
		Message: fmt.Sprintf("Merge %s into %s\n", m.Source, strings.TrimPrefix(ref, "refs/heads/")),
	})
	m.Joined = append(m.Joined, Joined{ref, fmt.Sprintf("merged %.12s into %.12s", parents[1], parents[0])})
	return tip, err
}

// replay makes the source's commits again on top of a target that lacks their base. The target has amended
// or dropped that commit, or the merge leaves it out, and a merge commit would bring it into the history.
func (m *merger) replay(ref string, base, ours, tip plumbing.Hash, p purpose) (plumbing.Hash, error) {
	m.replayed = true
	var commits []*object.Commit
	for at := ours; at != base; {
		commit, err := m.objects.commit(at)
		if err != nil || len(commit.ParentHashes) != 1 {
			return tip, cmp.Or(err, fmt.Errorf("the target's %q lacks the commit that the source built on, and the source's commits include a merge", ref))
		}
		commits, at = append(commits, commit), commit.ParentHashes[0]
	}
	m.Joined = append(m.Joined, Joined{ref, fmt.Sprintf("replayed %.12s..%.12s onto %.12s", base, ours, tip)})
	for _, commit := range slices.Backward(commits) {
		before, err := m.objects.root(commit.ParentHashes[0])
		if err != nil {
			return tip, err
		}
		tree, err := m.mergeSnapshots(before, commit.Hash, tip, p)
		if err != nil {
			return tip, err
		}
		if tip, err = m.commitAgain(commit, tree, tip); err != nil {
			return tip, err
		}
	}
	return tip, nil
}

// commitAgain returns a copy of a commit, with another tree and parent.
func (m *merger) commitAgain(commit *object.Commit, tree, parent plumbing.Hash) (plumbing.Hash, error) {
	again := &object.Commit{
		Author: commit.Author, Committer: commit.Committer, Message: commit.Message, Encoding: commit.Encoding,
		TreeHash: tree, ParentHashes: []plumbing.Hash{parent},
	}
	again.Committer.When = m.Now.UTC()
	return m.objects.encode(again)
}

// mergeSnapshots merges the trees of two commits.
func (m *merger) mergeSnapshots(base item, ours, theirs plumbing.Hash, p purpose) (_ plumbing.Hash, err error) {
	roots := trio{base: base}
	if roots.ours, err = m.objects.root(ours); err != nil {
		return ours, err
	}
	if roots.theirs, err = m.objects.root(theirs); err != nil {
		return theirs, err
	}
	root, err := m.mergeItem("", roots, p)
	if err != nil {
		return root.hash, fmt.Errorf("in the two sides' commits, %w", err)
	} else if root == (item{}) {
		return m.objects.encode(&object.Tree{})
	}
	return root.hash, nil
}

// checkout has the trees of the commits that are checked out.
type checkout struct {
	trio
	shared, merged item
}

// noteCheckout reads them, and notes the paths at which the source's or the shared one differs from the base's.
func (m *merger) noteCheckout(tip plumbing.Hash, shared item) (err error) {
	if m.Worktree == nil {
		return nil
	}
	c := &m.checkout
	c.shared = shared
	commits := []plumbing.Hash{resolve(m.base.refs, head), resolve(m.ours.refs, head), resolve(m.theirs.refs, head), tip}
	for i, tree := range []*item{&c.base, &c.ours, &c.theirs, &c.merged} {
		if *tree, err = m.objects.root(commits[i]); err != nil {
			return err
		}
	}
	for name := range m.Decided {
		m.stirred[name] = true
	}
	if err := m.objects.eachChange("", trio{c.base, c.ours, c.shared}, func(name string, _ trio) { m.stirred[name] = true }); err != nil {
		return err
	}
	return m.checkPulledRenames()
}

// committed returns a layer with what the checked out commits have at a path below it.
func (m *merger) committed(name string) (l layer, err error) {
	var shared item
	c := m.checkout
	trees := []item{c.base, c.ours, c.theirs, c.merged, c.shared}
	for i, leaf := range []*item{&l.below.base, &l.below.ours, &l.below.theirs, &l.merged, &shared} {
		if *leaf, err = m.objects.leaf(trees[i], name); err != nil {
			return l, err
		}
	}
	l.pulled = shared != l.below.base
	return l, nil
}
