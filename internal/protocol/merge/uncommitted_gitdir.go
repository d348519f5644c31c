package merge

import (
	"context"
	"fmt"
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/files/tree"
	filewire "github.com/tinedb/tine/internal/files/wire"
	"github.com/tinedb/tine/internal/index"
	"github.com/tinedb/tine/internal/protocol/merge/combine"
	"github.com/tinedb/tine/internal/protocol/merge/combine/gitrepo"
)

// Some uncommitted work is in no file of a working tree: the stash, the commit that a submodule is at, and a whole repository, which nothing around it has committed.

const stashRef, stashLog = "refs/stash", "logs/refs/stash"

// autostash matches where a rebase or a merge that has stopped names the work that it has put aside. No list of stashes has that.
var autostash = regexp.MustCompile(`^(.*)/(rebase-merge/autostash|rebase-apply/autostash|MERGE_AUTOSTASH)$`)

func findAutostash(name string) []string {
	if !strings.EqualFold(name[max(0, len(name)-len("autostash")):], "autostash") { // which is much quicker
		return nil
	}
	return autostash.FindStringSubmatch(name)
}

// guardGitDirs goes from the outside in, since a repository that stays keeps those of its submodules.
func (g *guard) guardGitDirs(ctx context.Context) {
	emptied, stashed, putAside := newTracer(g.space), []string{}, map[string]string{}
	branched := map[string]bool{}
	var headed []string
	for key, record := range g.landing {
		name := tree.Path(key)
		if dir, _ := splitGit(name + "/"); dir == "" && g.treeAt(ctx, tree.Path(parentKey(key))) != nil { // where it is guarded as a file
			continue
		} else if dir := strings.TrimSuffix(name, "/objects"); isDir(record.Entry) && g.isReplaced(ctx, dir) {
			emptied.add(g.txn.Get(index.Files, tree.Key(dir)))
		} else if dir := gitDirOfRef(name); dir != "" {
			branched[dir] = true
		} else if dir, isStash := strings.CutSuffix(name, "/"+stashLog); isStash && g.theirs(tree.Key(dir+"/HEAD")) != nil {
			stashed = append(stashed, dir)
		} else if found := findAutostash(name); found != nil && g.theirs(key) != nil {
			putAside[found[1]] = found[2]
		} else if dir, base := filewire.Split(name); base == "HEAD" && record.Entry != nil {
			headed, branched[dir] = append(headed, dir), true
		} else if base == "HEAD" && g.isRepository(dir) {
			emptied.add(g.txn.Get(index.Files, tree.Key(dir)))
		}
	}
	g.movedTo = map[string]string{}
	for key, record := range g.landing {
		if len(emptied.all) > 0 && isDir(record.Entry) && g.merged(tree.Key(tree.Path(key)+"/HEAD")) != nil {
			if old := emptied.identify(record.Entry); old != "" {
				g.movedTo[tree.Path(old)] = tree.Path(key)
			}
		}
	}
	slices.SortFunc(emptied.all, func(a, b index.Record) int { return strings.Compare(tree.Path(a.Key), tree.Path(b.Key)) })
	for _, record := range emptied.all {
		dir := tree.Path(record.Key)
		replaced := g.placeOf(dir) == dir && g.isReplaced(ctx, dir) && !g.isBrought(tree.Key(dir+"/HEAD")) && !g.liesInBuild(ctx, dir)
		if replaced || g.merged(tree.Key(g.placeOf(dir)+"/HEAD")) == nil {
			g.guardRepository(ctx, dir)
			delete(branched, dir)
		}
	}
	for _, dir := range slices.Sorted(maps.Keys(branched)) {
		if g.isRepository(dir) && commonDir(dir) == dir {
			g.guardBranches(ctx, g.repository(dir, nil))
		}
	}
	moved := slices.Collect(maps.Values(g.movedTo))
	for _, dir := range headed {
		if isGitDir := path.Base(dir) == ".git" || g.merged(tree.Key(dir+"/objects")) != nil; isGitDir && !slices.Contains(moved, dir) {
			g.draftGitDir(g.repository(dir, nil))
		}
	}
	for _, dir := range slices.Sorted(slices.Values(stashed)) {
		g.guardStash(ctx, g.repository(dir, nil))
	}
	for _, dir := range slices.Sorted(maps.Keys(putAside)) {
		g.guardAutostash(ctx, g.repository(dir, nil), putAside[dir])
	}
}

// isRepository reports whether one of the target's directories is a git directory, and no part of one.
func (g *guard) isRepository(dir string) bool {
	has := func(name string) *index.Entry { return g.theirs(tree.Key(dir + "/" + name)) }
	switch {
	case has("HEAD") == nil:
		return false
	case path.Base(dir) == ".git", isGitIndex(dir+"/index") && has("index") != nil:
		return true
	}
	return isDir(has("objects")) && isDir(has("refs")) // it is bare, or made by git init --separate-git-dir
}

// liesInBuild reports whether a git directory is that of a dependency which a build has cloned.
func (g *guard) liesInBuild(ctx context.Context, dir string) bool {
	outermost, _ := splitGit(dir + "/")
	root, _ := filewire.Split(outermost)
	parent, _ := filewire.Split(root)
	return root != "" && g.treeAt(ctx, parent) != nil && g.builtAround(ctx, root) != ""
}

// isReplaced reports whether another directory is to take the place of one of the target's git directories, as by a new clone.
func (g *guard) isReplaced(ctx context.Context, dir string) bool {
	old := g.txn.Get(index.Files, tree.Key(dir))
	if !isDir(old.Entry) || !isDir(g.merged(old.Key)) || !g.isRepository(dir) {
		return false
	} else if !sameInode(old, g.merged(old.Key)) {
		return true
	}
	// A directory keeps its number if it is only emptied, or in a merge into a fork. Then a new objects/ and another reflog tell.
	if _, remade := g.landing[tree.Key(dir+"/objects")]; !remade {
		return false
	}
	log := tree.Key(dir + "/logs/HEAD")
	first, _, _ := strings.Cut(g.text(ctx, g.theirs(log), nil), "\n")
	return !strings.HasPrefix(g.text(ctx, g.merged(log), g.made[log]), first)
}

// placeOf returns where the merged tree has one of the target's git directories.
func (g *guard) placeOf(dir string) string {
	if moved := g.movedTo[dir]; moved != "" {
		return moved
	}
	return dir
}

// guardRepository asks before a git directory goes. Theirs also keeps its working tree, if that would go whole.
func (g *guard) guardRepository(ctx context.Context, dir string) {
	r := g.repository(dir, nil)
	id := branch.ConflictID(branch.Files, "repository", dir, fmt.Sprint(g.txn.Get(index.Files, r.key("logs/HEAD")).Stamp, g.txn.Get(index.Files, r.key("index")).Stamp))
	if g.choice(id) == branch.Ours {
		return
	}
	if t := g.treeOf(ctx, dir); t != nil && t.root != "" && !isDir(g.merged(tree.Key(t.root))) {
		g.keepAll(t.root)
	} else if t != nil {
		g.overrule(t.fileKey(".git"))
	}
	g.keepGitDir(dir)
	if g.choice(id) == "" {
		r.report(id, "the source has removed or replaced this repository, with all that is committed, staged or stashed in it; take theirs to keep it, or ours to give it up")
	}
}

func (g *guard) keepGitDir(dir string) {
	g.repository(dir, nil).withhold()
	g.keep(tree.Key(dir))
}

// guardSubmodule asks before a submodule leaves a commit that the repository around it has yet to record. Theirs keeps all of it.
func (g *guard) guardSubmodule(ctx context.Context, inner *guardedTree) {
	key := tree.Key(inner.root)
	outer := g.treeAt(ctx, tree.Path(parentKey(key)))
	if outer == nil || !inner.MovesHead() || g.conflicts[key].ID != "" {
		return
	} else if outer.Survey == nil {
		outer.Survey = g.survey(ctx, outer.dir)
	}
	name, _ := outer.inWorktree(key)
	finding := outer.WeighSubmodule(name, inner.Survey)
	g.settle(stake{outer, name, key}, finding)
	if finding.Lost != "" && g.sideAt(key) != branch.Ours {
		g.keepAll(inner.root)
		g.keepGitDir(inner.dir)
		clear(inner.unstaged)
	}
}

// guardStash asks before any of the target's stashes is dropped. Theirs keeps its list as it is.
func (g *guard) guardStash(ctx context.Context, r repository) {
	to, log := g.repository(g.placeOf(r.dir), nil), r.key(stashLog)
	if _, lands := g.landing[log]; !lands || g.merged(to.key("HEAD")) == nil { // which guardRepository has settled
		return
	}
	text := g.text(ctx, g.theirs(log), nil)
	was, now := gitrepo.Logged(text), gitrepo.Logged(g.text(ctx, g.merged(to.key(stashLog)), g.made[to.key(stashLog)]))
	if len(was) == 0 || gitrepo.OwnsNothing(g.space.draftAt(g.txn, log)) {
		g.setDraft(to.key(stashLog), gitrepo.NoWork)
		return
	}
	dropped := slices.IndexFunc(was, func(commit string) bool { return !slices.Contains(now, commit) })
	id := branch.ConflictID(branch.Files, "stash", r.dir, fmt.Sprint(g.txn.Get(index.Files, log).Stamp))
	switch {
	case dropped < 0 || g.choice(id) == branch.Ours || g.sideAt(log) == branch.Ours:
	case g.choice(id) == branch.Theirs:
		files := map[string][]byte{stashLog: []byte(text), stashRef: []byte(was[len(was)-1] + "\n")}
		if refusal := to.land(gitrepo.Result{Write: files}, nil); refusal != nil {
			to.refuse(refusal)
		}
	default:
		theirs := tree.Describe(g.theirs(log))
		g.conflicts[log] = branch.Conflict{
			ID: id, Store: branch.Files, Kind: branch.BothChanged, Key: r.dir + "/" + stashRef, Base: theirs, Ours: tree.Describe(g.merged(log)), Theirs: theirs,
			Detail: fmt.Sprintf("the source has dropped the target's stash@{%d}; take theirs to keep the target's stashes, or ours for the source's", len(was)-1-dropped),
		}
	}
}

// guardAutostash asks before a command that has put work aside is ended. Theirs keeps the git directory, so that the engineer can end it.
func (g *guard) guardAutostash(ctx context.Context, r repository, name string) {
	key, to := r.key(name), g.repository(g.placeOf(r.dir), nil)
	id := branch.ConflictID(branch.Files, "autostash", r.dir, fmt.Sprint(g.txn.Get(index.Files, key).Stamp))
	switch {
	case g.merged(to.key("HEAD")) == nil: // which guardRepository has settled
	case g.text(ctx, g.merged(to.key(name)), nil) == g.text(ctx, g.theirs(key), nil):
	case g.choice(id) == branch.Theirs:
		g.keepGitDir(r.dir)
	case g.choice(id) == "":
		r.report(id, "the source has ended the target's rebase or merge, which holds uncommitted work in its autostash; take theirs to keep the repository as it is, or ours for the source's")
	}
}

// text returns that of a small file, whose contents may be yet to be stored.
func (g *guard) text(ctx context.Context, file *index.Entry, made []byte) string {
	if made == nil && isRegular(file) && file.Size <= combine.MaxText {
		var err error
		made, err = g.space.contents(ctx, file)
		g.note(err)
	}
	return string(made)
}

// coreWorktree is the line of a submodule's config that names its working tree.
var coreWorktree = regexp.MustCompile(`(?m)^\s*worktree = "?(.*?)"?$`)

// treeOf returns the working tree of a git directory, or nil if the target has none.
func (g *guard) treeOf(ctx context.Context, dir string) *guardedTree {
	root, base := filewire.Split(dir)
	if commonDir(dir) != dir {
		root = path.Dir(strings.TrimSpace(g.text(ctx, g.theirs(tree.Key(dir+"/gitdir")), nil)))
	} else if base != ".git" {
		found := coreWorktree.FindStringSubmatch(g.text(ctx, g.theirs(tree.Key(dir+"/config")), nil))
		if found == nil {
			return nil
		}
		root = found[1]
	}
	if base != ".git" && !path.IsAbs(root) {
		root = path.Join(dir, root)
	}
	// An absolute path begins with wherever the tree was mounted.
	for rest := fromRoot(root); ; _, rest, _ = strings.Cut(rest, "/") {
		if t := g.treeAt(ctx, rest); t != nil && t.dir == dir {
			return t
		} else if rest == "" {
			return nil
		}
	}
}
