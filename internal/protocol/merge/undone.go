package merge

import (
	"cmp"
	"context"
	"maps"
	"path"
	"slices"

	"github.com/tinedb/tine/internal/files/tree"
	"github.com/tinedb/tine/internal/index"
	"github.com/tinedb/tine/internal/protocol/merge/combine/gitrepo"
)

// Git add and git commit keep a file's edit without writing the file. So to the rule of files, the other side's undoing of that
// edit is unopposed. Where no join has merged a working tree in layers, that is a conflict.

const undoesCommitted = "one side has committed or staged what the other may have undone in the file"

func (j *joiner) checkUndone(ctx context.Context) error {
	if j.plan.Undo != nil {
		return nil
	}
	gitDirs, err := j.workingTrees(ctx)
	for _, root := range slices.Sorted(maps.Keys(gitDirs)) {
		if r := j.repository(gitDirs[root], nil); err == nil && !j.layered[r.dir] && j.conflicts[tree.Key(r.dir)].ID == "" {
			r.root = root
			err = r.checkUndoneFiles(ctx)
		}
	}
	return err
}

// workingTrees returns, by its root, the git directory of each that the source may have changed.
func (j *joiner) workingTrees(ctx context.Context) (gitDirs map[string]string, err error) {
	var unseen []index.Record
	isInnerIndex := func(record index.Record) bool { // such an index lies outside its working tree
		_, inside := splitGit(tree.Path(record.Key))
		return isInner(inside) && path.Base(inside) == "index"
	}
	if slices.ContainsFunc(j.news, isInnerIndex) {
		unseen, err = j.unseenFiles(ctx, j.plan)
	}
	gitDirs = map[string]string{}
	for _, record := range slices.Concat(j.news, unseen) {
		for key := parentKey(record.Key); err == nil; key = parentKey(key) {
			if _, asked := gitDirs[tree.Path(key)]; asked {
				break
			}
			gitDirs[tree.Path(key)], err = j.space.gitDirOf(ctx, j.txn, tree.Path(key))
		}
	}
	maps.DeleteFunc(gitDirs, func(_, dir string) bool { return dir == "" })
	return gitDirs, err
}

func (r repository) checkUndoneFiles(ctx context.Context) (failure error) {
	err := r.askGit(ctx, r.plan, r.space, func(ours, base *ignorer) {
		theirs := &ignorer{space: r.space, side: r.txn}
		suspects := r.suspects(ctx, base, ours, theirs)
		failure = unlessUnreadable(theirs.err)
		if failure != nil || len(suspects) == 0 {
			return
		}
		layered, refusal := r.layers(ctx, base.side, ours.side, &failure)
		fates := map[string]gitrepo.Fate{}
		for _, name := range suspects {
			if _, undone := layered.Files[name]; undone || refusal != nil {
				fates[name] = gitrepo.Fate{Take: r.sideAt(r.fileKey(name))}
			}
		}
		r.followFates(fates, ours.side, false)
	})
	return cmp.Or(unlessUnreadable(err), failure)
}

// suspects returns the files that one side has changed, and that the other has left alone but may have staged or committed. It reads no object.
func (r repository) suspects(ctx context.Context, base, ours, theirs *ignorer) (names []string) {
	changed := func(g *ignorer, key string) bool {
		was, is := base.side.Get(index.Files, key).Entry, g.side.Get(index.Files, key).Entry
		return was != is && (!sameContents(was, is) || was.Mode != is.Mode || was.Target != is.Target)
	}
	if !changed(theirs, r.key("index")) && !r.arrives("index") {
		return nil
	}
	indexes := map[*ignorer]*gitrepo.IndexFile{base: base.index(ctx, r.dir)}
	for _, g := range []*ignorer{ours, theirs} {
		indexes[g] = indexes[base]
		if changed(g, r.key("index")) {
			indexes[g] = g.index(ctx, r.dir)
		}
	}
	for name := range indexes[ours].Differences(indexes[theirs]) {
		key, still, other := r.fileKey(name), theirs, ours
		if _, lands := r.landing[key]; !lands {
			still, other = ours, theirs
		}
		staged := !indexes[base].StagesSameAt(name, indexes[still])
		committed := changed(still, r.key("logs/HEAD"))
		if (staged && still == theirs || (staged || committed) && r.arrives("index")) && !changed(still, key) && changed(other, key) {
			names = append(names, name)
		}
	}
	return names
}

// layers returns what a join would make of the working tree, which may be a submodule's or a linked one.
func (r repository) layers(ctx context.Context, base, ours index.Reader, failure *error) (gitrepo.Result, error) {
	sides := r.sides(ctx, base, ours)
	request, read := r.request(sides), sides[:]
	request.Worktree = r.worktree(ctx, base, ours, failure)
	if dir := commonDir(r.dir); dir != r.dir {
		common := r.repository(dir, nil).sides(ctx, base, ours)
		request.Base, request.Ours, request.Theirs = gitrepo.Linked(sides[0], common[0]), gitrepo.Linked(sides[1], common[1]), gitrepo.Linked(sides[2], common[2])
		read = append(read, common[:]...)
	}
	result, refusal := gitrepo.Merge(request)
	for _, side := range read {
		*failure = cmp.Or(*failure, side.Err())
	}
	return result, refusal
}
