package merge

import (
	"context"
	"maps"
	"slices"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/files/mount/sqlite"
	"github.com/tinedb/tine/internal/files/tree"
	filewire "github.com/tinedb/tine/internal/files/wire"
	"github.com/tinedb/tine/internal/index"
	"github.com/tinedb/tine/internal/manifest"
)

// A revert on main reads more of the tree, as it was, than the files that its merge wrote. Reclaim keeps just that: see shard.Narrow.
// Whoever has a revert read anything else at its two cuts must add it here, or treat it as unknown once main has written it again.

// Around returns the keys of what the revert of a merge into main reads beside the merge's own: the directories above them,
// their other links, the other parts of SQLite databases, and the git directories that they are in or belong to.
// Only what exists need be kept, since reclaim can make a file seem absent, but never present.
func (m *Merger) Around(ctx context.Context, undo *branch.Undo) ([]string, error) {
	var main *branch.View
	m.Manifest.Read(func(s *manifest.State) { main = s.View(branch.Main) })
	written, err := m.Index.Revealed(ctx, main, undo, index.Files)
	if err != nil || len(written) == 0 {
		return nil, err
	}
	files := m.Spaces[slices.IndexFunc(m.Spaces, func(s Space) bool { return s.id == index.Files })]
	keys := map[string]bool{}
	for _, cut := range []*branch.Cut{undo.Before.ForRevert(), undo.After().ForRevert()} {
		err := m.Index.ReadCut(ctx, main, cut, func(side index.Reader) error {
			s := surroundings{Space: files, side: side, keys: keys, visited: map[string]bool{}}
			for _, record := range written {
				if err := s.addFile(ctx, record.Key); err != nil {
					return err
				}
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	for _, record := range written {
		delete(keys, record.Key)
	}
	return slices.Sorted(maps.Keys(keys)), nil
}

// surroundings gathers those keys at one cut. A directory's path stands for all that is in it.
type surroundings struct {
	Space
	side    index.Reader
	keys    map[string]bool
	visited map[string]bool // directories
}

// add returns the entry at a key, which is kept if there is one.
func (s surroundings) add(key string) *index.Entry {
	entry := s.side.Get(index.Files, key).Entry
	if entry != nil {
		s.keys[key] = true
	}
	return entry
}

func (s surroundings) addFile(ctx context.Context, key string) error {
	if !tree.Mergeable(key) {
		return nil
	}
	names := []string{tree.Path(key)}
	if entry := s.add(key); entry != nil && entry.Links != nil {
		names = entry.Links
	}
	for _, suffix := range sqlite.Family("") {
		s.add(sqlite.Database(key) + suffix)
		s.add(key + suffix)
	}
	for _, name := range names {
		s.add(tree.Key(name))
		if err := s.addDirectoriesAbove(ctx, name); err != nil {
			return err
		}
	}
	return nil
}

func (s surroundings) addDirectoriesAbove(ctx context.Context, name string) error {
	for dir := name; dir != ""; {
		dir, _ = filewire.Split(dir)
		if s.visited[dir] {
			break
		}
		s.visited[dir] = true
		if dir != "" {
			s.add(tree.Key(dir))
			s.addIfGits(dir) // as a bare repository is, or a submodule's
		}
		if s.add(tree.Key(filewire.Join(dir, ".git"))) == nil {
			continue
		}
		gitDir, err := s.gitDirOf(ctx, s.side, dir)
		if err != nil {
			return err
		} else if gitDir != "" {
			s.addWhole(gitDir)
			s.addWhole(commonDir(gitDir))
		}
	}
	return nil
}

func (s surroundings) addIfGits(dir string) {
	if s.side.Get(index.Files, tree.Key(dir+"/HEAD")).Entry != nil {
		s.addWhole(dir)
	}
}

func (s surroundings) addWhole(dir string) {
	s.keys[dir] = true
	for ; dir != ""; dir, _ = filewire.Split(dir) {
		s.add(tree.Key(dir))
	}
}

// forgets reports whether a plan is a revert that may no longer have its source's version of a key beyond those, given the target's.
func forgets(plan *branch.Merge, theirs index.Record) bool {
	return plan.Undo != nil && plan.Target.Branch == branch.Main && theirs.Stamp.From > plan.Undo.Before.Index
}
