package merge

import (
	"context"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/files/tree"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// What git ignores is mostly built, and builds must not conflict. But it is also where secrets and local data lie, and git clean -x takes both.
// So what the source has written anew lands, and what it has only removed stays, as after a pull.

// outermostIgnored returns the highest directory above an ignored path that git ignores too, or else that path.
func (g *guard) outermostIgnored(ctx context.Context, name string) string {
	for dir, _ := filewire.Split(name); g.ignorer.scope(ctx, dir).ignored; dir, _ = filewire.Split(dir) {
		name = dir
	}
	return name
}

// isOutput reports whether the source may replace an untracked file unasked. One like .env, which is ignored by itself and hidden, holds settings.
func (g *guard) isOutput(ctx context.Context, s stake) bool {
	name := tree.Path(s.key)
	return g.ignorer.matches(ctx, name, false) && (g.outermostIgnored(ctx, name) != name || !strings.HasPrefix(path.Base(name), "."))
}

// keepIgnored takes the ignored paths that the source has removed. They go only from a directory that it has built again, where old and new must not mix.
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
	kept := map[string]bool{}
	for _, s := range removed {
		if top := g.outermostIgnored(ctx, tree.Path(s.key)); !isDir(g.theirs(s.key)) && !rebuilt[tree.Key(top)] && g.sideAt(s.key) != branch.Ours {
			kept[top] = true
		}
	}
	for _, s := range removed {
		if kept[g.outermostIgnored(ctx, tree.Path(s.key))] && g.sideAt(s.key) != branch.Ours {
			g.reject(s.key)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(kept)) {
		g.joined = append(g.joined, branch.Joined{Store: branch.Files, Kind: branch.Kept, Key: name, Detail: "the source has removed it, but git ignores it"})
	}
}
