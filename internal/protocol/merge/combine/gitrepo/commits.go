package gitrepo

import (
	"cmp"
	"fmt"
	"path"
	"slices"
	"sort"
	"strings"

	"github.com/go-git/go-git/v5/plumbing"
	"github.com/go-git/go-git/v5/plumbing/filemode"
	"github.com/go-git/go-git/v5/plumbing/object"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/protocol/merge/combine"
)

// Who makes a merge commit.
const committer, address = "Tine", "tine@localhost"

// chooser is Request.Choice, or nil where the working tree has no say.
type chooser func(path string) branch.Side

// mergeCommits returns a commit that holds what both sides have done to a ref since base.
func (m *merger) mergeCommits(ref string, base, ours, theirs plumbing.Hash, choice chooser) (plumbing.Hash, error) {
	if tip, ok := choose(base, ours, theirs); ok {
		return tip, nil
	}
	var failed error
	precedes := func(a, b plumbing.Hash) bool {
		is, err := m.objects.isAncestor(a, b)
		failed = cmp.Or(failed, err)
		return is
	}
	switch {
	case theirs.IsZero() || !precedes(base, ours):
		return theirs, cmp.Or(failed, fmt.Errorf("the source has rewritten or left the history of %q, to which the target has added", ref))
	case precedes(ours, theirs):
		return theirs, failed
	case !precedes(base, theirs):
		tip, err := m.replay(ref, base, ours, theirs, choice)
		return tip, cmp.Or(failed, err)
	case precedes(theirs, ours):
		return ours, failed
	}
	tree, err := m.mergeSnapshots(base, ours, theirs, choice)
	if err = cmp.Or(failed, err); err != nil {
		return theirs, err
	}
	who := object.Signature{Name: committer, Email: address, When: m.Now.UTC()}
	tip, err := m.objects.encode(&object.Commit{
		Author: who, Committer: who, TreeHash: tree, ParentHashes: []plumbing.Hash{theirs, ours},
		Message: fmt.Sprintf("Merge %s into %s\n", m.Source, strings.TrimPrefix(ref, "refs/heads/")),
	})
	m.Joined = append(m.Joined, Joined{ref, fmt.Sprintf("merged %.12s into %.12s", ours, theirs)})
	return tip, err
}

// replay makes the source's commits again on top of a target that lacks their base. The target has amended
// or dropped that commit, or the merge leaves it out, and a merge commit would bring it into the history.
func (m *merger) replay(ref string, base, ours, tip plumbing.Hash, choice chooser) (plumbing.Hash, error) {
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
		tree, err := m.mergeSnapshots(commit.ParentHashes[0], commit.Hash, tip, choice)
		if err != nil {
			return tip, err
		}
		again := &object.Commit{
			Author: commit.Author, Committer: commit.Committer, Message: commit.Message, Encoding: commit.Encoding,
			TreeHash: tree, ParentHashes: []plumbing.Hash{tip},
		}
		again.Committer.When = m.Now.UTC()
		if tip, err = m.objects.encode(again); err != nil {
			return tip, err
		}
	}
	return tip, nil
}

// mergeSnapshots merges the trees of three commits.
func (m *merger) mergeSnapshots(base, ours, theirs plumbing.Hash, choice chooser) (plumbing.Hash, error) {
	var roots [3]item
	for i, hash := range []plumbing.Hash{base, ours, theirs} {
		if hash.IsZero() {
			continue
		}
		commit, err := m.objects.commit(hash)
		if err != nil {
			return hash, err
		}
		roots[i] = item{filemode.Dir, commit.TreeHash}
	}
	root, err := m.mergeItem("", roots[0], roots[1], roots[2], choice)
	if err != nil {
		return root.hash, fmt.Errorf("in the two sides' commits, %w", err)
	} else if root == (item{}) {
		return m.objects.encode(&object.Tree{})
	}
	return root.hash, nil
}

// item is what a tree or an index holds under a name. The zero item is nothing.
type item struct {
	mode filemode.FileMode
	hash plumbing.Hash
}

func (i item) isFile() bool { return i.mode.IsRegular() || i.mode == filemode.Executable }

func (i item) isDirOrNothing() bool { return i.mode == filemode.Dir || i == item{} }

func (m *merger) mergeItem(name string, base, ours, theirs item, choice chooser) (item, error) {
	if merged, ok := choose(base, ours, theirs); ok {
		return merged, nil
	}
	if base.isDirOrNothing() && ours.isDirOrNothing() && theirs.isDirOrNothing() {
		return m.mergeDirs(name, [3]item{base, ours, theirs}, choice)
	}
	merged, err := m.mergeFiles(base, ours, theirs)
	switch {
	case err == nil:
		return merged, nil
	case choice != nil && choice(name) == branch.Ours:
		return ours, nil
	case choice != nil && choice(name) == branch.Theirs:
		return theirs, nil
	}
	return item{}, fmt.Errorf("%q cannot be joined: %w", name, err)
}

func (m *merger) mergeDirs(dir string, sides [3]item, choice chooser) (item, error) {
	if strings.Count(dir, "/") > maxDepth {
		return item{}, errTooLarge
	}
	var items [3]map[string]item
	for i, side := range sides {
		entries, err := m.objects.entries(side.hash)
		if err != nil {
			return item{}, err
		}
		items[i] = map[string]item{}
		for _, entry := range entries {
			items[i][entry.Name] = item{entry.Mode, entry.Hash}
		}
	}
	var tree object.Tree
	for _, name := range keys(items[:]...) {
		merged, err := m.mergeItem(path.Join(dir, name), items[0][name], items[1][name], items[2][name], choice)
		if err != nil {
			return item{}, err
		} else if merged != (item{}) {
			tree.Entries = append(tree.Entries, object.TreeEntry{Name: name, Mode: merged.mode, Hash: merged.hash})
		}
	}
	if len(tree.Entries) == 0 {
		return item{}, nil
	}
	sort.Sort(object.TreeEntrySorter(tree.Entries))
	hash, err := m.objects.encode(&tree)
	return item{filemode.Dir, hash}, err
}

func (m *merger) mergeFiles(base, ours, theirs item) (item, error) {
	if !base.isFile() || !ours.isFile() || !theirs.isFile() {
		return item{}, combine.ErrNotEdited
	}
	mode, _ := choose(base.mode, ours.mode, theirs.mode) // of two values, both sides cannot differ from the base and each other
	if hash, ok := choose(base.hash, ours.hash, theirs.hash); ok {
		return item{mode, hash}, nil
	}
	var texts [3][]byte
	for i, side := range []item{base, ours, theirs} {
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
