package merge

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/base/codec"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/branch/ancestry"
	"github.com/tinedb/tine/internal/files/mount/sqlite"
	"github.com/tinedb/tine/internal/files/tree"
	filewire "github.com/tinedb/tine/internal/files/wire"
	"github.com/tinedb/tine/internal/index"
	"github.com/tinedb/tine/internal/protocol/merge/combine/gitrepo"
)

// A fork inherits what an engineer has not committed on main, and git reset or git clean then removes it by ordinary writes, which the rule
// of files lands. So once a merge has decided what lands, by whatever rule, each working tree that it changes is compared with the result.
// Gitrepo's Survey has the test for one path. See journal/uncommitted-work.md.

// guard makes that comparison for one run of a joiner.
type guard struct {
	*joiner
	trees     map[string]*guardedTree // the innermost, or nil, by each directory that has been asked about
	movedTo   map[string]string       // the git directories that the source has renamed
	databases map[string]bool         // the keys of the parts of SQLite databases that the source has only used
	built     map[string]string       // builtAround's answers, by directory
	ignorer   *ignorer                // of the target
	opened    []*tree.FS
	indexes   indexTally
	surveyor  *gitrepo.Surveyor
	failure   error // the store's first
}

// guardedTree is one of the target's working trees.
type guardedTree struct {
	repository
	*gitrepo.Survey
	names    []string        // at which a file lands
	unstaged map[string]bool // the paths whose index entries a choice keeps
}

// stake is a path in one.
type stake struct {
	*guardedTree
	name, key string
}

func (j *joiner) guardUncommitted(ctx context.Context) error {
	intoMain := j.plan.Target.Branch == branch.Main
	// A fork is its agent's, and what its relatives do there is meant. But where both have used git, a join is to be like a pull.
	joinsFork := j.plan.Options.Combine && !j.plan.Target.DescendsFrom(j.plan.Source.Branch) && len(j.diverged) > 0
	if j.plan.Rebasing || !intoMain && !joinsFork {
		return nil
	}
	g := &guard{joiner: j, trees: map[string]*guardedTree{}, built: map[string]string{}, surveyor: gitrepo.NewSurveyor(j.space.hashes)}
	g.ignorer = &ignorer{space: j.space, side: j.txn, dirs: map[string]*ignoreScope{}}
	if j.plan.Undo != nil {
		return g.restoreDrafts(ctx)
	}
	if intoMain {
		g.guardGitDirs(ctx)
	}
	trees := g.touchedTrees(ctx)
	if !intoMain {
		trees = slices.DeleteFunc(trees, func(t *guardedTree) bool { return !j.diverged[t.dir] })
	}
	var stakes []stake
	for _, t := range trees {
		t.Survey = g.survey(ctx, t.dir)
		for _, name := range slices.Compact(slices.Sorted(slices.Values(append(t.names, t.Restaged()...)))) {
			if intoMain || t.Tracks(name) && !t.isFromSource(name) {
				stakes = append(stakes, stake{t, name, t.fileKey(name)})
			}
		}
	}
	g.guardFiles(ctx, stakes)
	for _, t := range trees {
		if intoMain && t.root != "" {
			g.guardSubmodule(ctx, t)
		}
	}
	for _, t := range trees {
		g.keepStaged(t)
	}
	for _, dir := range g.opened {
		g.note(dir.Err())
	}
	return cmp.Or(g.failure, unlessUnreadable(g.ignorer.err))
}

func (g *guard) note(err error) { g.failure = cmp.Or(g.failure, err) }

// draftAt returns what the merge that wrote a version has stored about it, or nil.
func (s Space) draftAt(side index.Reader, key string) []byte {
	var record ancestry.Record
	if note := side.Get(s.id.Pasts(), key); note.Stamp != side.Get(s.id, key).Stamp || codec.Unmarshal(note.Note, &record) != nil {
		return nil
	}
	return record.Draft
}

func (g *guard) setDraft(key string, draft []byte) {
	if k := g.keys[key]; k != nil {
		k.draft = draft
	}
}

// renewDraft is for a file that stays, while the merge changes what is staged for it.
func (g *guard) renewDraft(key string, draft []byte) {
	stored := g.space.draftAt(g.txn, key)
	if _, lands := g.landing[key]; !lands && stored != nil && !g.isCarried(key) && !bytes.Equal(stored, draft) {
		g.pasts.renewed[key] = draft
	}
}

func (g *guard) isCarried(key string) bool {
	return bytes.Equal(g.space.draftAt(g.txn, key), gitrepo.Carried)
}

// keepDraft is for a file that lands unchecked, and so is still whose it was.
func (g *guard) keepDraft(key string) { g.setDraft(key, g.space.draftAt(g.txn, key)) }

// restoreDrafts is for a revert, which needs no test. It replaces only what its merge wrote, and with versions that have all the work that was there.
func (g *guard) restoreDrafts(ctx context.Context) error {
	keys := slices.DeleteFunc(slices.Collect(maps.Keys(g.landing)), func(key string) bool { return g.treeAt(ctx, tree.Path(parentKey(key))) == nil })
	if len(keys) == 0 {
		return g.failure
	}
	return cmp.Or(g.failure, g.Index.ReadCut(ctx, g.plan.Source, g.plan.Layers[0], func(before index.Reader) error {
		for _, key := range keys {
			g.setDraft(key, g.space.draftAt(before, key))
		}
		return nil
	}))
}

// draftNewTrees is for the working trees that the merge brings, as by a clone. The files that it adds there are no engineer's work.
func (g *guard) draftNewTrees(ctx context.Context) {
	brought := map[string]*gitrepo.Survey{} // by their roots
	for key, record := range g.landing {
		if root, base := filewire.Split(tree.Path(key)); base == ".git" && record.Entry != nil && g.theirs(key) == nil {
			dir, err := g.space.gitDirOf(ctx, mergedReader{g.txn, g.landing}, root)
			g.note(err)
			if dir != "" {
				brought[root] = g.survey(ctx, dir)
			}
		}
	}
	for key, record := range g.landing {
		if len(brought) == 0 || record.Entry == nil || isDir(record.Entry) || g.isGits(key) || g.theirs(key) != nil {
			continue
		}
		name := tree.Path(key)
		root, _ := filewire.Split(name)
		for root != "" && g.merged(tree.Key(root+"/.git")) == nil {
			root, _ = filewire.Split(root)
		}
		if survey := brought[root]; survey != nil {
			g.setDraft(key, survey.NoWorkAt(strings.TrimPrefix(name[len(root):], "/")))
		}
	}
}

// treeAt returns the innermost working tree that holds a directory, or nil.
func (g *guard) treeAt(ctx context.Context, dir string) *guardedTree {
	if t, asked := g.trees[dir]; asked {
		return t
	}
	var t *guardedTree
	gitDir, err := g.space.gitDirOf(ctx, g.txn, dir)
	g.note(err)
	if gitDir != "" && g.theirs(tree.Key(gitDir+"/HEAD")) != nil {
		t = &guardedTree{repository: g.repository(gitDir, nil), unstaged: map[string]bool{}}
		t.root = dir
	} else if parent, _ := filewire.Split(dir); dir != "" {
		t = g.treeAt(ctx, parent)
	}
	g.trees[dir] = t
	return t
}

// touchedTrees returns those in which a file or the index lands.
func (g *guard) touchedTrees(ctx context.Context) []*guardedTree {
	touched := map[string]*guardedTree{}
	for key := range g.landing {
		name := tree.Path(key)
		if isGitIndex(name) {
			if t := g.treeOf(ctx, path.Dir(name)); t != nil {
				touched[t.root] = t
			}
		} else if dir, _ := splitGit(name + "/"); dir == "" && name != "" {
			if t := g.treeAt(ctx, tree.Path(parentKey(key))); t != nil {
				inside, _ := t.inWorktree(key)
				touched[t.root], t.names = t, append(t.names, inside)
			}
		}
	}
	return slices.SortedFunc(maps.Values(touched), func(a, b *guardedTree) int { return strings.Compare(a.root, b.root) })
}

// open returns a git directory, and what is to be in its place.
func (g *guard) open(ctx context.Context, dir string) (before, after fs.FS) {
	was, now := tree.NewFS(ctx, g.txn, g.space.blobs, dir), g.mergedFS(ctx, g.placeOf(dir))
	g.opened = append(g.opened, was, now.FS)
	return was, now
}

// survey compares those two.
func (g *guard) survey(ctx context.Context, dir string) *gitrepo.Survey {
	before, after := g.open(ctx, dir)
	if common := commonDir(dir); common != dir {
		was, now := g.open(ctx, common)
		before, after = gitrepo.Linked(before, was), gitrepo.Linked(after, now)
	}
	_, restaged := g.landing[tree.Key(dir+"/index")]
	err := g.indexes.add(g.txn, dir)
	if restaged && err == nil {
		err = g.indexes.add(mergedReader{g.txn, g.landing}, g.placeOf(dir))
	}
	g.note(err)
	if g.failure != nil { // which ends the merge, so nothing more need be read
		before, after = noFiles{}, noFiles{}
	}
	return g.surveyor.Survey(before, after, restaged)
}

// guardFiles settles last the files that go. One of those may only have been renamed, and then its new name must land.
func (g *guard) guardFiles(ctx context.Context, stakes []stake) {
	g.findDatabases(ctx, stakes)
	var removed, ignored []stake
	for _, s := range stakes {
		was, now := g.theirs(s.key), g.merged(s.key)
		goes := was != nil && (now == nil || isDir(now) && !isDir(was))
		switch untracked := !s.Tracks(s.name); {
		case g.conflicts[s.key].ID != "":
		case untracked && was != nil && g.databases[s.key]:
			g.keepDraft(s.key)
		case untracked && was == nil:
			g.settle(s, g.weigh(ctx, s, s.key))
		case untracked && now == nil && g.isIgnored(ctx, tree.Path(s.key), isDir(was)):
			ignored = append(ignored, s)
		case untracked && !g.isCarried(s.key) && g.isBuilt(ctx, tree.Path(s.key), isDir(was)):
			g.keepDraft(s.key)
		default:
			if finding := g.weigh(ctx, s, s.key); finding.Lost != "" && goes {
				removed = append(removed, s)
			} else {
				g.settle(s, finding)
			}
		}
	}
	ignored = slices.DeleteFunc(ignored, func(s stake) bool { return gitrepo.OwnsNothing(g.space.draftAt(g.txn, s.key)) })
	renamed := g.newNames(ctx, slices.Concat(removed, ignored))
	for _, s := range removed {
		g.settle(s, g.weigh(ctx, s, cmp.Or(renamed[s.key], s.key)))
	}
	g.draftNewTrees(ctx)
	for _, s := range slices.Concat(removed, ignored) { // which may hold an engineer's work, wherever they now lie
		if key := renamed[s.key]; key == "" {
			continue
		} else if !g.isCarried(s.key) && !s.Tracks(s.name) && g.isBuilt(ctx, tree.Path(s.key), isDir(g.theirs(s.key))) {
			g.setDraft(key, nil)
		} else {
			g.setDraft(key, gitrepo.Carried)
		}
	}
	g.keepIgnored(ctx, slices.DeleteFunc(ignored, func(s stake) bool { return renamed[s.key] != "" }))
}

// weigh takes the key at which the merged tree has a stake's file.
func (g *guard) weigh(ctx context.Context, s stake, key string) gitrepo.Finding {
	was := g.space.gitFile(ctx, g.theirs(s.key), &g.failure)
	now := was
	if record, lands := g.landing[key]; lands {
		now = g.space.gitFile(ctx, record.Entry, &g.failure)
	}
	if contents, made := g.made[key]; made && now != nil {
		now.Identity, now.WriteTo = "made:"+string(contents), func(w io.Writer) error {
			_, err := w.Write(contents)
			return err
		}
	}
	return s.Weigh(s.name, g.space.draftAt(g.txn, s.key), was, now)
}

// settle makes a conflict of a loss, or carries out the choice for it.
func (g *guard) settle(s stake, finding gitrepo.Finding) {
	side := g.sideAt(s.key)
	if g.isCarried(s.key) && g.merged(s.key) != nil && side != branch.Ours && !s.Tracks(s.name) {
		finding.Draft = gitrepo.Carried
	}
	g.setDraft(s.key, finding.Draft)
	if side == branch.Theirs && finding.Unstaged {
		s.unstaged[s.name] = true
	}
	if finding.Lost == "" || side == branch.Ours {
		if !s.unstaged[s.name] {
			g.renewDraft(s.key, finding.Draft)
		}
		return
	}
	ours, theirs := tree.Describe(g.merged(s.key)), tree.Describe(g.theirs(s.key))
	g.overrule(s.key)
	g.joined = slices.DeleteFunc(g.joined, func(joined branch.Joined) bool { return joined.Key == tree.Path(s.key) })
	if side == "" {
		g.conflicts[s.key] = branch.Conflict{
			ID: g.conflictID(s.key), Store: branch.Files, Kind: branch.BothChanged, Key: tree.Path(s.key), Base: theirs, Ours: ours, Theirs: theirs,
			Detail: "the source has discarded or changed work that the target has not committed: " + finding.Lost + "; take theirs to keep it, or ours to give it up",
		}
	}
}

// keepStaged carries out the choices of theirs in the index. If the merged one cannot take them, the repository stays as it is.
func (g *guard) keepStaged(t *guardedTree) {
	if len(t.unstaged) == 0 {
		return
	}
	key, contents := tree.Key(g.placeOf(t.dir)+"/index"), t.KeepStaged(t.unstaged)
	if contents == nil || g.make(key, t.like(g.merged(key)), contents) != nil {
		g.keepGitDir(t.dir)
	}
}

// newNames returns, by the keys of some files that go, those at which they land instead.
func (g *guard) newNames(ctx context.Context, gone []stake) map[string]string {
	moved, names := newTracer(g.space), map[string]string{}
	for _, s := range gone {
		moved.add(index.Record{Key: s.key, Entry: g.theirs(s.key)})
	}
	if len(gone) == 0 {
		return names
	}
	var added []index.Record
	for _, record := range g.news {
		record = g.landing[record.Key]
		if _, made := g.made[record.Key]; made || record.Entry == nil || g.theirs(record.Key) != nil || g.isGits(record.Key) {
			continue
		}
		if moved.identifyByInode(record.Entry) != "" || !g.mayBeOutput(ctx, record) {
			added = append(added, record)
		}
	}
	found, err := g.whereabouts(ctx, moved, added, nil)
	g.note(err)
	for old, keys := range found {
		names[old] = keys[0]
	}
	return names
}

// mayBeOutput reports whether a new file lies where builds put their copies of the sources: where git would not show it.
func (g *guard) mayBeOutput(ctx context.Context, record index.Record) bool {
	name := tree.Path(record.Key)
	dir, _ := filewire.Split(name)
	if t := g.treeAt(ctx, dir); t != nil {
		inside, _ := t.inWorktree(record.Key)
		return g.isIgnored(ctx, name, isDir(record.Entry)) && (t.Survey == nil || !t.WillTrack(inside))
	}
	for dir != "" && g.merged(tree.Key(dir+"/.git")) == nil {
		dir, _ = filewire.Split(dir)
	}
	return g.merged(tree.Key(filewire.Join(dir, ".git"))) == nil // it is in no working tree that the merge brings, either
}

// findDatabases looks among the untracked files. To write in a database is to use it, and SQLite itself removes its logs.
func (g *guard) findDatabases(ctx context.Context, stakes []stake) {
	g.databases = map[string]bool{}
	for _, s := range stakes {
		file := index.Record{Key: sqlite.Database(s.key)}
		file.Entry = g.theirs(file.Key)
		if now := g.merged(file.Key); !isRegular(file.Entry) || !sqlite.Paged(file.Entry.Size) || now == nil || file.Key == s.key && !stays(file, now) || s.Tracks(s.name) {
			continue
		}
		g.databases[s.key] = g.isUsedInPlace(ctx, file.Entry, g.merged(file.Key))
	}
}

// isUsedInPlace reports whether a file is a database, and another may be what SQLite has made of it. A copy or a redirection keeps the inode too.
func (g *guard) isUsedInPlace(ctx context.Context, was, now *index.Entry) bool {
	before := g.start(ctx, was, sqlite.PreambleSize)
	if !sqlite.HasHeader(0, before) || sameContents(was, now) {
		return sqlite.HasHeader(0, before)
	}
	follows, idle := sqlite.Follows(before, g.start(ctx, now, sqlite.PreambleSize))
	if !follows || !idle {
		return follows
	}
	same, err := g.space.blobs.Equal(ctx, was.Extents, now.Extents)
	g.note(err)
	return same
}
