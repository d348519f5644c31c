package merge

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/files/tree"
	filewire "github.com/tinedb/tine/internal/files/wire"
	"github.com/tinedb/tine/internal/index"
	"github.com/tinedb/tine/internal/protocol/merge/combine"
	"github.com/tinedb/tine/internal/protocol/merge/combine/gitrepo"
)

// ignorer finds the files that git ignores in a merge's source. It asks the base too, since the source has no trace of what it removed.
type ignorer struct {
	space      Space
	ours, base index.Reader
	dirs       map[string]*ignoreScope
	err        error // the first
}

// ignoreScope is what applies to the names in one directory.
type ignoreScope struct {
	patterns gitrepo.Ignores
	root     string               // of the working tree
	indexes  []*gitrepo.IndexFile // of that, on either side
	ignored  bool                 // the directory itself is
}

// withoutIgnored takes from some of the source's versions those that git ignores, if the plan leaves them out.
func (m *Merger) withoutIgnored(ctx context.Context, plan *branch.Merge, space Space, news []index.Record) (kept []index.Record, _ error) {
	if space.id != index.Files || len(news) == 0 || !slices.Contains(plan.Options.Exclude, branch.GitIgnored) {
		return news, nil
	}
	err := m.Index.ReadCut(ctx, plan.Source, plan.Layers[0], func(ours index.Reader) error {
		return m.Index.ReadCut(ctx, plan.Base.View, plan.Base.Cut, func(base index.Reader) error {
			g := ignorer{space: space, ours: ours, base: base, dirs: map[string]*ignoreScope{}}
			kept = slices.DeleteFunc(slices.Clone(news), func(r index.Record) bool { return g.ignores(ctx, tree.Path(r.Key)) })
			return g.err
		})
	})
	return kept, err
}

func (g *ignorer) ignores(ctx context.Context, path string) bool {
	dir, _ := filewire.Split(path)
	scope := g.scope(ctx, dir)
	return path != "" && g.matches(scope, path) && !slices.ContainsFunc(scope.indexes, func(x *gitrepo.IndexFile) bool {
		return x.Tracks(strings.TrimPrefix(path[len(scope.root):], "/"))
	})
}

// matches is for a path in the scope's directory. What goes because that directory goes is not ignored, or it would be left with none.
func (g *ignorer) matches(scope *ignoreScope, path string) bool {
	dir, name := filewire.Split(path)
	entry := cmp.Or(g.ours.Get(index.Files, tree.Key(path)).Entry, g.base.Get(index.Files, tree.Key(path)).Entry)
	stays := dir == "" || isDir(g.ours.Get(index.Files, tree.Key(dir)).Entry)
	return scope.ignored || stays && name != ".git" && scope.patterns.Match(path, isDir(entry))
}

func (g *ignorer) scope(ctx context.Context, dir string) *ignoreScope {
	if scope := g.dirs[dir]; scope != nil {
		return scope
	}
	scope := &ignoreScope{}
	parent, name := filewire.Split(dir)
	if dir != "" {
		*scope = *g.scope(ctx, parent)
		scope.ignored = g.matches(scope, dir)
	}
	g.dirs[dir] = scope
	if scope.ignored || name == ".git" {
		scope.patterns = nil
		return scope
	}
	gitDir, err := g.space.gitDirOf(ctx, g.ours, dir)
	g.err = cmp.Or(g.err, err)
	if gitDir != "" {
		*scope = ignoreScope{root: dir, patterns: gitrepo.Ignores{}.With(dir, g.read(ctx, g.ours, gitDir+"/info/exclude", combine.MaxText))}
		scope.indexes = slices.Concat(g.index(ctx, g.ours, gitDir), g.index(ctx, g.base, gitDir))
	}
	scope.patterns = scope.patterns.With(dir, g.read(ctx, g.ours, filewire.Join(dir, ".gitignore"), combine.MaxText))
	return scope
}

// index returns that of a git directory, if it has one.
func (g *ignorer) index(ctx context.Context, side index.Reader, gitDir string) []*gitrepo.IndexFile {
	contents := g.read(ctx, side, gitDir+"/index", gitrepo.MaxIndex)
	if contents == nil {
		return nil
	}
	dir := tree.NewFS(ctx, side, g.space.blobs, gitDir)
	x, err := gitrepo.ReadIndex(contents, dir)
	if err != nil {
		g.err = cmp.Or(g.err, dir.Err(), cannotIgnore(gitDir+"/index", err.Error()))
		return nil
	}
	return []*gitrepo.IndexFile{x}
}

// read returns nil if there is no regular file at a path.
func (g *ignorer) read(ctx context.Context, side index.Reader, path string, limit int64) []byte {
	file := side.Get(index.Files, tree.Key(path)).Entry
	if !isRegular(file) {
		return nil
	} else if file.Size > limit {
		g.err = cmp.Or(g.err, cannotIgnore(path, "it is too large"))
		return nil
	}
	contents, err := g.space.contents(ctx, file)
	g.err = cmp.Or(g.err, err)
	return contents
}

func cannotIgnore(path, reason string) error {
	return branch.ErrInvalid.Withf("cannot tell what git ignores, since %q cannot be read (%s); exclude paths by name", path, reason)
}
