package merge

import (
	"cmp"
	"context"
	"maps"
	"path"
	"slices"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/files/tree"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// What git ignores is mostly built, and a winner that cleans must not conflict. But it is also where secrets and local data lie, and git clean -x takes both.
// So what the source has only removed stays, as after a pull.

// isIgnored counts in what every list of patterns should have.
func (g *guard) isIgnored(ctx context.Context, name string, dir bool) bool {
	return g.ignorer.matches(ctx, name, dir) || g.isBuilt(ctx, name, dir)
}

// outermostIgnored returns the highest directory above an ignored path that is ignored too, or else that path.
func (g *guard) outermostIgnored(ctx context.Context, name string) string {
	name = cmp.Or(g.builtAround(ctx, name), name)
	for dir, _ := filewire.Split(name); g.ignorer.scope(ctx, dir).ignored; dir, _ = filewire.Split(dir) {
		name = dir
	}
	return name
}

// keepIgnored takes the ignored paths that the source has removed, and that no merge had brought. Somebody has written those on main, and
// a directory's name does not say who. So even from a build that the source has made again, a file goes only if it is known to be a tool's.
func (g *guard) keepIgnored(ctx context.Context, removed []stake) {
	if len(removed) == 0 {
		return
	}
	rebuilt := map[string]bool{}
	for key, record := range g.landing {
		for dir := parentKey(key); record.Entry != nil && !isDir(record.Entry) && !rebuilt[dir]; dir = parentKey(dir) {
			rebuilt[dir] = true
		}
	}
	recorded := g.recordedByPip(ctx, removed)
	removed = slices.DeleteFunc(removed, func(s stake) bool {
		name := tree.Path(s.key)
		switch build := g.builtAround(ctx, name); {
		case g.sideAt(s.key) == branch.Ours:
			return true
		case build == "" || !rebuilt[tree.Key(build)] || g.isCarried(s.key):
			return false
		case isDir(g.theirs(s.key)): // it stays if anything in it does
			return true
		}
		return alwaysBuilt.Match(path.Base(name), false) || recorded[name] || g.isInReplacedPackage(name)
	})
	kept := map[string]bool{}
	for _, s := range removed {
		if !isDir(g.theirs(s.key)) {
			kept[g.outermostIgnored(ctx, tree.Path(s.key))] = true
		}
	}
	for _, s := range removed {
		if kept[g.outermostIgnored(ctx, tree.Path(s.key))] {
			g.reject(s.key)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(kept)) {
		g.joined = append(g.joined, branch.Joined{Store: branch.Files, Kind: branch.Kept, Key: name, Detail: "the source has removed it, but git ignores it"})
	}
}
