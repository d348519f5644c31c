package merge

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/files/tree"
	"github.com/tinedb/tine/internal/protocol/merge/combine/gitrepo"
)

// A git branch that was never pushed is work that only the target has. One that merges have brought is no engineer's, and the
// draft of its file says so. In the same way the draft of HEAD tells a whole repository that a merge has brought.

// isBrought reports whether only merges have made and written a file of a git directory.
func (g *guard) isBrought(key string) bool { return gitrepo.OwnsNothing(g.space.draftAt(g.txn, key)) }

// gitDirOfRef returns the git directory in which a path holds branches, or "".
func gitDirOfRef(name string) string {
	if dir, _, found := strings.Cut(name, "/"+gitrepo.BranchPrefix); found {
		return dir
	}
	for _, file := range []string{"/packed-refs", "/" + gitrepo.TableList} {
		if dir, found := strings.CutSuffix(name, file); found {
			return dir
		}
	}
	return ""
}

// guardBranches asks before the last ref to some of the target's commits goes. Theirs brings back a branch that the source has removed.
// If it has moved one, theirs keeps the git directory, since the index may go with that move.
func (g *guard) guardBranches(ctx context.Context, r repository) {
	to := g.repository(g.placeOf(r.dir), nil)
	if g.merged(to.key("HEAD")) == nil { // which guardRepository has settled
		return
	}
	before, after := g.open(ctx, r.dir)
	found := gitrepo.CompareBranches(before, after, func(name string) []byte { return g.space.draftAt(g.txn, r.key(name)) })
	dropped := found.Dropped()
	g.draftBranches(to, found.DraftOf)
	if len(dropped) == 0 {
		return
	}
	files := map[string][]byte{}
	for _, name := range dropped {
		files[name] = []byte(found.Had(name) + "\n")
	}
	id := branch.ConflictID(branch.Files, "branches", r.dir, fmt.Sprintf("%s", files))
	switch {
	case g.choice(id) == branch.Ours:
	case !slices.ContainsFunc(dropped, func(name string) bool { return g.sideAt(r.key(name)) != branch.Ours }):
	case g.choice(id) == "":
		r.report(id, fmt.Sprintf("the source has removed or moved the target's git branch %q, whose commits no other branch has; take theirs to keep it, or ours to give it up",
			strings.TrimPrefix(dropped[0], gitrepo.BranchPrefix)))
	case slices.ContainsFunc(dropped, func(name string) bool { return !found.CanRestore(name) }):
		g.keepGitDir(r.dir)
	default:
		for name := range files {
			g.overrule(to.key("logs/" + name))
			g.overrule(to.key(name))
		}
		maps.DeleteFunc(files, func(name string, _ []byte) bool { return g.merged(to.key(name)) != nil })
		if refusal := to.land(gitrepo.Result{Write: files}, nil); refusal != nil {
			to.refuse(refusal)
		}
	}
}

// draftBranches notes which of the branches that land are no engineer's.
func (g *guard) draftBranches(r repository, draftOf func(name string) []byte) {
	for key, record := range g.landing {
		name, inside := strings.CutPrefix(tree.Path(key), r.dir+"/")
		if inside && strings.HasPrefix(name, gitrepo.BranchPrefix) && isRegular(record.Entry) {
			g.setDraft(key, draftOf(name))
		}
	}
}

// draftGitDir is for a git directory whose HEAD lands, and that is not one of the target's under another name.
func (g *guard) draftGitDir(r repository) {
	head := r.key("HEAD")
	if g.theirs(head) != nil {
		g.keepDraft(head)
		return
	}
	g.setDraft(head, gitrepo.NoWork)
	g.draftBranches(r, func(string) []byte { return gitrepo.NoWork })
}
