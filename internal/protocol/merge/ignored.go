package merge

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/files/tree"
	filewire "github.com/tinedb/tine/internal/files/wire"
	"github.com/tinedb/tine/internal/index"
	"github.com/tinedb/tine/internal/manifest"
	"github.com/tinedb/tine/internal/protocol/merge/combine"
	"github.com/tinedb/tine/internal/protocol/merge/combine/gitrepo"
)

// ignorer finds the files that git ignores in one tree.
type ignorer struct {
	space Space
	side  index.Reader
	dirs  map[string]*ignoreScope
	err   error // the first

	indexes      indexTally
	patternBytes int64
	steps        int64 // that matching has taken, beyond what its paths allow
}

// What a fork's ignore files may cost one ignorer. The steps are those of gitrepo.Ignores.
const (
	maxPatternBytes = 64 << 20
	maxSteps        = 1 << 28
	stepsPerPath    = 1 << 12
)

var errTooManyPatterns = branch.ErrInvalid.Withf("cannot tell what git ignores, since its ignore files have too many patterns; exclude paths by name")

// ignoreScope is what applies to the names in one directory.
type ignoreScope struct {
	patterns *gitrepo.Ignores
	root     string             // of the working tree
	index    *gitrepo.IndexFile // of that, if it has one
	ignored  bool               // the directory itself is
	opaque   bool               // the caller may not see its git directory, and so nothing in it counts as ignored
}

// askGit gives a function the ignorers of a plan's source and base.
func (m *Merger) askGit(ctx context.Context, plan *branch.Merge, space Space, ask func(ours, base *ignorer)) error {
	return m.Index.ReadCut(ctx, plan.Source, plan.Layers[0], func(source index.Reader) error {
		return m.Index.ReadCut(ctx, plan.Base.View, plan.Base.Cut, func(earlier index.Reader) error {
			ours := &ignorer{space: space, side: source, dirs: map[string]*ignoreScope{}}
			base := &ignorer{space: space, side: earlier, dirs: map[string]*ignoreScope{}}
			ask(ours, base)
			return cmp.Or(ours.err, base.err)
		})
	})
}

// dropIgnored takes from an offer's news those that git ignores. The source has no trace of what it has removed, and
// may have removed the patterns too. So a removal is also left out if git ignored the file in the base.
func (m *Merger) dropIgnored(ctx context.Context, plan *branch.Merge, space Space, o *offer) error {
	err := m.askGit(ctx, plan, space, func(ours, base *ignorer) {
		o.ignored, o.tracked = map[string]bool{}, map[string]bool{}
		for _, record := range o.news {
			path, removed := tree.Path(record.Key), record.Entry == nil
			dir := isDir(record.Entry) || removed && isDir(base.side.Get(index.Files, record.Key).Entry)
			matches := ours.matches(ctx, path, dir) || removed && base.matches(ctx, path, dir)
			matches = matches || ours.ignoresDatabaseOf(ctx, path) || removed && base.ignoresDatabaseOf(ctx, path)
			o.tracked[record.Key] = removed && base.tracks(ctx, path)
			o.ignored[record.Key] = matches && !ours.tracks(ctx, path) && !o.tracked[record.Key]
		}
	})
	o.news = slices.DeleteFunc(o.news, func(record index.Record) bool { return o.ignored[record.Key] })
	return err
}

// withNewlyTracked adds to the source's changes the files that git ignored in the base and tracks now. An earlier
// merge may have left them out, and git add does not write them. Their pasts tell whether the target has them.
func (m *Merger) withNewlyTracked(ctx context.Context, plan *branch.Merge, space Space, changes []index.Record) ([]index.Record, error) {
	var roots []string
	offered := map[string]bool{}
	for _, record := range changes {
		offered[record.Key] = true
		if dir, inside := splitGit(tree.Path(record.Key)); inside == "index" {
			roots = append(roots, tree.Path(parentKey(tree.Key(dir))))
		}
	}
	if roots == nil || plan.Undo != nil || plan.Offered == nil {
		return changes, nil
	}
	var more []index.Record
	err := m.askGit(ctx, plan, space, func(ours, base *ignorer) {
		more = nil
		for _, root := range roots {
			x := ours.scope(ctx, root).index
			for i := 0; x != nil && i < len(x.Entries); i++ {
				for path := filewire.Join(root, x.Entries[i].Name); len(path) > len(root) && !base.tracks(ctx, path); path, _ = filewire.Split(path) {
					if offered[tree.Key(path)] {
						continue
					} else if record := ours.side.Get(index.Files, tree.Key(path)); record.Entry != nil && base.matches(ctx, path, isDir(record.Entry)) {
						more = append(more, record)
					}
				}
			}
		}
	})
	return nearest(append(changes, more...)), unlessUnreadable(err)
}

// unlessUnreadable is for a caller of askGit to whom a repository that cannot be read tracks nothing.
func unlessUnreadable(err error) error {
	if errors.Is(err, branch.ErrInvalid) {
		return nil
	}
	return err
}

// matches reports whether git would ignore a path, unless it tracked it.
func (g *ignorer) matches(ctx context.Context, path string, isDir bool) bool {
	dir, name := filewire.Split(path)
	scope := g.scope(ctx, dir)
	if path == "" || scope.ignored || name == ".git" || scope.patterns == nil {
		return path != "" && scope.ignored
	} else if g.steps > maxSteps || ctx.Err() != nil {
		g.err = cmp.Or(g.err, ctx.Err())
		return false
	}
	left := maxSteps - g.steps + stepsPerPath
	matches := scope.patterns.MatchWithin(&left, path, isDir)
	g.steps = maxSteps - left
	if left < 0 {
		g.err = cmp.Or[error](g.err, errTooManyPatterns)
	}
	return matches
}

// tracks reports whether git tracks a path, or any below it.
func (g *ignorer) tracks(ctx context.Context, path string) bool {
	dir, _ := filewire.Split(path)
	scope := g.scope(ctx, dir)
	return scope.index != nil && scope.index.Tracks(scope.inside(path))
}

func (s *ignoreScope) inside(path string) string { return strings.TrimPrefix(path[len(s.root):], "/") }

// hasSubmodule reports whether the index has a directory itself.
func (s *ignoreScope) hasSubmodule(dir string) (has bool) {
	if s.index != nil {
		_, has = s.index.Find(s.inside(dir))
	}
	return has
}

func (g *ignorer) scope(ctx context.Context, dir string) *ignoreScope {
	if scope := g.dirs[dir]; scope != nil {
		return scope
	}
	scope := &ignoreScope{}
	parent, name := filewire.Split(dir)
	if dir != "" {
		*scope = *g.scope(ctx, parent)
		scope.ignored = g.matches(ctx, dir, true)
	}
	g.dirs[dir] = scope
	if scope.ignored && !scope.hasSubmodule(dir) || name == ".git" {
		scope.patterns = nil
		return scope
	}
	gitDir, err := g.space.gitDirOf(ctx, g.side, dir)
	g.err = cmp.Or(g.err, err)
	if g.leavesBearer(ctx, dir, gitDir) {
		*scope = ignoreScope{opaque: true}
	} else if gitDir != "" {
		*scope = ignoreScope{root: dir, index: g.index(ctx, gitDir)}
		g.addPatterns(ctx, scope, dir, commonDir(gitDir)+"/info/exclude")
	}
	if !scope.opaque {
		g.addPatterns(ctx, scope, dir, filewire.Join(dir, ".gitignore"))
	}
	return scope
}

// leavesBearer reports whether a token that is limited to a path could have written a directory's .git file, and that leads out of the path.
// To follow it would tell the token which names another index has.
func (g *ignorer) leavesBearer(ctx context.Context, dir, gitDir string) bool {
	limit := manifest.BearerOf(ctx).Scope.Path
	if limit == "" || !filewire.Within(dir, limit) || !isRegular(g.side.Get(index.Files, tree.Key(dir+"/.git")).Entry) {
		return false
	}
	return !filewire.Within(commonDir(gitDir), limit)
}

func (g *ignorer) addPatterns(ctx context.Context, scope *ignoreScope, dir, file string) {
	if g.patternBytes > maxPatternBytes {
		return
	}
	contents := g.read(ctx, file, combine.MaxText)
	g.patternBytes += gitrepo.IgnoresSize(contents)
	if g.patternBytes > maxPatternBytes {
		g.err, g.steps = cmp.Or[error](g.err, errTooManyPatterns), maxSteps+1 // since some are missing, none may match
		return
	}
	scope.patterns = scope.patterns.With(dir, contents)
}

// index returns that of a git directory, if it has one.
func (g *ignorer) index(ctx context.Context, gitDir string) *gitrepo.IndexFile {
	if err := g.indexes.add(g.side, gitDir); err != nil {
		g.err = cmp.Or(unlessUnreadable(g.err), err)
		return nil
	}
	contents := g.read(ctx, gitDir+"/index", gitrepo.MaxIndex)
	if contents == nil {
		return nil
	}
	dir := tree.NewFS(ctx, g.side, g.space.blobs, gitDir)
	x, err := gitrepo.ReadIndex(contents, dir)
	if err != nil {
		g.err = cmp.Or(g.err, dir.Err(), cannotIgnore(gitDir+"/index", err.Error()))
	}
	return x
}

// read returns nil if there is no regular file at a path.
func (g *ignorer) read(ctx context.Context, path string, limit int64) []byte {
	file := g.side.Get(index.Files, tree.Key(path)).Entry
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
