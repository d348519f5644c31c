package merge

import (
	"context"
	"fmt"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/files/tree"
	"github.com/tinedb/tine/internal/index"
)

// checkSparse asks before a source's sparse checkout removes the target's files. Nobody has deleted those, and git status would not miss them.
func (j *joiner) checkSparse(ctx context.Context) error {
	if j.plan.Rebasing || j.plan.Undo != nil || j.plan.Target.DescendsFrom(j.plan.Source.Branch) {
		return nil
	}
	for _, record := range j.news {
		if dir, inside := splitGit(tree.Path(record.Key)); inside == "info/sparse-checkout" && record.Entry != nil {
			if err := j.repository(dir, nil).keepUnchecked(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r repository) keepUnchecked(ctx context.Context) error {
	var keys []string
	err := r.askGit(ctx, r.plan, r.space, func(ours, _ *ignorer) {
		keys = nil
		x := ours.scope(ctx, r.root()).index
		for _, record := range r.news {
			if name, inside := r.inWorktree(record.Key); inside && record.Entry == nil && r.theirs(record.Key) != nil && x != nil && x.Skips(name) {
				keys = append(keys, record.Key)
			}
		}
	})
	id := branch.ConflictID(branch.Files, "sparse", r.dir, fmt.Sprint(r.txn.Get(index.Files, r.key("logs/HEAD")).Stamp))
	if keys == nil || r.choice(id) == branch.Ours {
		return unlessUnreadable(err)
	}
	r.withhold()
	for _, key := range keys {
		delete(r.conflicts, key)
		r.reject(key)
	}
	if r.choice(id) != branch.Theirs {
		r.report(id, fmt.Sprintf("the source's sparse checkout would remove the target's files, such as %q; run git sparse-checkout disable in the source, "+
			"or take ours to make the target sparse too, or theirs to land its other files without its commits", tree.Path(keys[0])))
	}
	return err
}
