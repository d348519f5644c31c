package merge

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/files/tree"
	filewire "github.com/tinedb/tine/internal/files/wire"
	"github.com/tinedb/tine/internal/index"
)

// If one side has removed or renamed a repository and the other has written in its git directory, each of those files would be a conflict.
// Choices for them would leave a part of it at each name, and git could use neither. So that is one conflict, and a choice takes it whole.

func (j *joiner) keepRepositoriesWhole(ctx context.Context) error {
	removed, written := map[string]bool{}, map[string]bool{}
	for _, ours := range j.news {
		dir, inside := splitGit(tree.Path(ours.Key))
		_, lands := j.landing[ours.Key]
		switch _, refused := j.conflicts[ours.Key]; {
		case dir == "" || !lands && !refused && j.sideAt(ours.Key) == "":
		case ours.Entry != nil:
			written[dir] = true
		case inside == "HEAD":
			removed[dir] = true
		}
	}
	maps.DeleteFunc(written, func(dir string, _ bool) bool { return j.merged(tree.Key(dir+"/HEAD")) != nil })
	for _, dir := range slices.Sorted(maps.Keys(removed)) {
		j.repository(dir, nil).settleRemoved()
	}
	if len(written) == 0 {
		return nil
	}
	return j.Index.ReadCut(ctx, j.plan.Source, j.plan.Layers[0], func(source index.Reader) error {
		for _, dir := range slices.Sorted(maps.Keys(written)) {
			j.repository(dir, nil).settleLost(source)
		}
		return nil
	})
}

// settleRemoved is for one of the target's repositories that the source no longer has there.
func (r repository) settleRemoved() {
	var left []index.Record
	var stamps []index.Stamp
	tree.Walk(r.txn, r.dir, func(record index.Record) bool {
		if tree.Mergeable(record.Key) && (r.merged(record.Key) != nil || r.sideAt(record.Key) != "") && !r.leavesOut(record.Key) {
			left, stamps = append(left, record), append(stamps, record.Stamp)
		}
		return true
	})
	if len(left) == 0 || isDir(r.merged(tree.Key(r.dir))) {
		return
	}
	id := branch.ConflictID(branch.Files, "removed repository", r.dir, fmt.Sprint(stamps))
	if r.choice(id) == branch.Ours {
		for _, record := range left {
			r.unlink(record.Key)
			delete(r.conflicts, record.Key)
		}
		return
	}
	whole := r.dir
	if r.root != "" && !isDir(r.merged(tree.Key(r.root))) {
		whole = r.root
	}
	old := r.txn.Get(index.Files, tree.Key(whole))
	moved := newTracer(r.space)
	moved.add(old)
	for key, record := range r.landing {
		if isDir(record.Entry) && r.theirs(key) == nil && moved.identify(record.Entry) != "" {
			r.declineAll(tree.Path(key))
		}
	}
	r.declineAll(whole)
	if r.choice(id) == "" {
		r.report(id, "the source has removed or renamed this repository, and the target has written in it; take theirs to keep it as the target has it, or ours to give that up")
	}
}

// settleLost is for one that the source has written in, and that the target does not have there.
func (r repository) settleLost(source index.Reader) {
	if source.Get(index.Files, r.key("HEAD")).Entry == nil || r.theirs(tree.Key(r.dir)) != nil || r.leavesOut(r.key("HEAD")) {
		return
	}
	whole := r.dir
	if r.root != "" && r.merged(tree.Key(r.root)) == nil {
		whole = r.root
	}
	switch id := branch.ConflictID(branch.Files, "lost repository", r.dir, ""); r.choice(id) {
	case branch.Ours:
		bring := func(ours index.Record) bool {
			if !tree.Mergeable(ours.Key) || r.leavesOut(ours.Key) {
				return false
			}
			r.takeSide(ours, branch.Ours)
			r.decided[ours.Key] = branch.Ours
			return true
		}
		for dir := whole; dir != "" && r.merged(tree.Key(dir)) == nil; dir, _ = filewire.Split(dir) {
			bring(source.Get(index.Files, tree.Key(dir)))
		}
		tree.Walk(source, whole, bring)
	case branch.Theirs:
		r.declineAll(whole)
	default:
		r.declineAll(whole)
		r.report(id, "the source has written in this repository, and the target has removed or renamed it; take ours to bring all of it back here, or theirs to leave it out")
	}
}

// declineAll leaves the target what it has at a path and below.
func (j *joiner) declineAll(dir string) {
	j.keepAll(dir)
	maps.DeleteFunc(j.conflicts, func(_ string, c branch.Conflict) bool { return underPath(c.Key, dir) })
}
