package merge

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/files/tree"
	filewire "github.com/tinedb/tine/internal/files/wire"
	"github.com/tinedb/tine/internal/index"
)

// checkSparse asks before a source's sparse checkout removes the target's files. Nobody has deleted those, and git status would not miss them.
func (j *joiner) checkSparse(ctx context.Context) error {
	if j.plan.Rebasing || j.plan.Undo != nil || j.plan.Target.DescendsFrom(j.plan.Source.Branch) {
		return nil
	}
	removals := slices.DeleteFunc(slices.Clone(j.news), func(record index.Record) bool {
		dir, _ := splitGit(tree.Path(record.Key))
		return record.Entry != nil || dir != "" || j.theirs(record.Key) == nil
	})
	if len(removals) == 0 {
		return nil
	}
	var skipped map[string][]string // by git directory
	err := j.askGit(ctx, j.plan, j.space, func(ours, _ *ignorer) {
		skipped = map[string][]string{}
		known := map[string]string{}
		for _, record := range removals {
			dir := tree.Path(parentKey(record.Key))
			if gitDir := ours.sparseGitDir(ctx, dir, known); gitDir != "" {
				if scope := ours.scope(ctx, dir); scope.index != nil && scope.index.Skips(scope.inside(tree.Path(record.Key))) {
					skipped[gitDir] = append(skipped[gitDir], record.Key)
				}
			}
		}
	})
	for _, dir := range slices.Sorted(maps.Keys(skipped)) {
		j.repository(dir, nil).keepSkipped(skipped[dir])
	}
	return unlessUnreadable(err)
}

// sparseGitDir returns the git directory of the working tree that holds a directory, if that may be sparse. It reads no index.
func (g *ignorer) sparseGitDir(ctx context.Context, dir string, known map[string]string) string {
	if gitDir, asked := known[dir]; asked {
		return gitDir
	}
	gitDir, err := g.space.gitDirOf(ctx, g.side, dir)
	g.err = cmp.Or(g.err, err)
	if parent, _ := filewire.Split(dir); gitDir == "" && dir != "" {
		gitDir = g.sparseGitDir(ctx, parent, known)
	} else if g.side.Get(index.Files, tree.Key(gitDir+"/info/sparse-checkout")).Entry == nil {
		gitDir = ""
	}
	known[dir] = gitDir
	return gitDir
}

func (r repository) keepSkipped(keys []string) {
	id := branch.ConflictID(branch.Files, "sparse", r.dir, fmt.Sprint(r.txn.Get(index.Files, r.key("logs/HEAD")).Stamp))
	if r.choice(id) == branch.Ours {
		return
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
}
