package merge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/files/tree"
	filewire "github.com/tinedb/tine/internal/files/wire"
	"github.com/tinedb/tine/internal/index"
	"github.com/tinedb/tine/internal/manifest"
	"github.com/tinedb/tine/internal/protocol/merge/combine/gitrepo"
)

// splitGit splits a path inside a git directory into that directory and the rest. Both are empty for any other.
func splitGit(name string) (dir, inside string) {
	before, after, found := strings.Cut("/"+name, "/.git/")
	if !found {
		return "", ""
	}
	return (before + "/.git")[1:], after
}

// isGitIndex reports whether a path is the index of a repository, of a submodule or of a linked working tree.
func isGitIndex(name string) bool {
	_, inside := splitGit(name)
	return inside == "index" || path.Base(inside) == "index" && isInner(inside)
}

// isInner reports whether a path in a git directory is a submodule's, or a linked working tree's.
func isInner(inside string) bool {
	return strings.HasPrefix(inside, "modules/") || strings.HasPrefix(inside, "worktrees/")
}

// repository is one git directory that the source has written in.
type repository struct {
	*joiner
	dir     string
	root    string   // of its working tree
	written []string // the keys of those files that gitrepo decides
	now     time.Time
}

func (j *joiner) repository(dir string, written []string) repository {
	root, _ := filewire.Split(dir)
	return repository{j, dir, root, written, time.Now()}
}

// gitDirs returns those that the merge may have to join, each with the keys among news that gitrepo decides.
func (j *joiner) gitDirs() map[string][]string {
	written, seen := map[string][]string{}, map[string]bool{}
	for _, record := range j.apart {
		if dir, inside := splitGit(tree.Path(record.Key)); gitrepo.Managed(inside) && isOwn(record) {
			written[dir] = nil
		}
	}
	for _, record := range j.news {
		if dir, inside := splitGit(tree.Path(record.Key)); gitrepo.Managed(inside) && !j.isLock(record.Key) {
			written[dir] = append(written[dir], record.Key)
		}
		for key := parentKey(record.Key); j.plan.Undo == nil && !seen[key]; key = parentKey(key) {
			seen[key] = true
			if dir := filewire.Join(tree.Path(key), ".git"); written[dir] == nil && isDir(j.theirs(tree.Key(dir))) {
				written[dir] = nil
			}
		}
	}
	return written
}

func (j *joiner) joinRepositories(ctx context.Context) error {
	written := j.gitDirs()
	for _, dir := range slices.Sorted(maps.Keys(written)) {
		r := j.repository(dir, written[dir])
		if !j.plan.Options.Combine && r.userDecides() {
			continue
		}
		err := j.Index.ReadCut(ctx, j.plan.Source, j.plan.Layers[0], func(ours index.Reader) error { return r.join(ctx, ours) })
		if err != nil {
			return err
		}
	}
	return nil
}

// verdict is what gitrepo makes of a repository, from one base.
type verdict struct {
	gitrepo.Result
	refusal error
	layered bool // its working tree has had a say
	byFile  bool // a side has made or removed the repository, or there is no reason to join it
}

var errNeedsCombine = errors.New("file by file, the source's commits or refs would not arrive whole; merge with combine")

func (r repository) mergeFrom(ctx context.Context, base, ours index.Reader) (v verdict, failure error) {
	for _, reader := range []index.Reader{base, ours, r.txn} {
		if reader.Get(index.Files, r.key("HEAD")).Entry == nil {
			return verdict{byFile: true}, nil
		}
	}
	sides := r.sides(ctx, base, ours)
	request := r.request(sides)
	joins := r.plan.Options.Combine && r.plan.Undo == nil
	// Git may have moved the target's work down to where the rule of files does not see it.
	staged := r.plan.Undo == nil && !sameContents(base.Get(index.Files, r.key("index")).Entry, r.theirs(r.key("index")))
	if joins || staged {
		request.Worktree, v.layered = r.worktree(ctx, base, ours, &failure), true
	}
	if !joins || r.written == nil {
		found, unreadable := gitrepo.Judge(request)
		v.byFile = found.Plain && found.KeepsLog && !staged && !slices.ContainsFunc(r.written, r.mayHaveExpired) || unreadable != nil
	}
	if !v.byFile {
		err := r.withShift(ctx, &failure, func(shift *gitrepo.Shift) {
			request.Shift = shift
			v.Result, v.refusal = gitrepo.Merge(request)
		})
		failure = cmp.Or(failure, err)
	}
	if v.Joined != nil && !r.plan.Options.Combine {
		v.refusal = errNeedsCombine
	}
	return v, cmp.Or(failure, sides[0].Err(), sides[1].Err(), sides[2].Err())
}

// sides returns the git directory in the base, the source and the target.
func (r repository) sides(ctx context.Context, base, ours index.Reader) (sides [3]*tree.FS) {
	for i, reader := range []index.Reader{base, ours, r.txn} {
		sides[i] = tree.NewFS(ctx, reader, r.space.blobs, r.dir)
	}
	return sides
}

func (r repository) request(sides [3]*tree.FS) gitrepo.Request {
	request := gitrepo.Request{
		Base: sides[0], Ours: sides[1], Theirs: sides[2], Source: branch.MainName, Now: r.now,
		Undo: r.plan.Undo != nil, Own: r.own(), Lands: r.arrives, Decided: map[string]branch.Side{},
		Choice: func(name string) branch.Side {
			return cmp.Or(r.foreseen[r.fileKey(name)], r.sideAt(r.fileKey(name)))
		},
		Refused: func(name string) bool { return r.conflicts[r.fileKey(name)].ID != "" },
	}
	for key, side := range r.foreseen {
		if name, inside := r.inWorktree(key); inside {
			request.Decided[name] = side
		}
	}
	if !r.plan.Rebasing {
		r.Manifest.Read(func(s *manifest.State) { request.Source = s.Branch(r.plan.Source.Branch).Name })
	}
	return request
}

// arrives reports whether a file of the git directory is to be as the source has it, if nothing is joined.
func (r repository) arrives(inside string) bool {
	_, lands := r.landing[r.key(inside)]
	return lands
}

// userDecides reports whether a merge without Combine has a conflict, a choice or an exclusion among the repository's files.
// A ref whose file the target has removed may only have been packed, which gitrepo can tell.
func (r repository) userDecides() bool {
	disputed := func(key string) bool {
		packed := r.theirs(key) == nil && strings.HasPrefix(tree.Path(key), r.dir+"/refs/") && r.theirs(r.key("packed-refs")) != nil
		return r.sideAt(key) != "" || r.chosen(key) != "" && !packed && !r.mayHaveExpired(key)
	}
	return slices.ContainsFunc(r.written, disputed) || slices.ContainsFunc(r.plan.Options.Exclude, func(x branch.Exclusion) bool {
		return x.Store == branch.Files && strings.Contains("/"+x.Name, "/.git/")
	})
}

// mayHaveExpired reports whether a key is a reflog over which a revert has a conflict. Git gc may only have dropped its old entries.
func (r repository) mayHaveExpired(key string) bool {
	return r.plan.Undo != nil && r.chosen(key) != "" && strings.HasPrefix(tree.Path(key), r.dir+"/logs/")
}

func (r repository) contested() bool {
	return slices.ContainsFunc(r.written, func(key string) bool { return r.chosen(key) != "" })
}

// merge returns the verdict on which every base agrees.
func (r repository) merge(ctx context.Context, ours index.Reader) (all verdict, _ error) {
	for i, base := range r.plan.Agreed {
		shared, err := r.pasts.bothHave(ctx, r.txn, base, r.key("logs/HEAD"))
		if err != nil {
			return all, err
		}
		var v verdict
		err = r.Index.ReadCut(ctx, base.View, base.Cut, func(base index.Reader) (err error) {
			v, err = r.mergeFrom(ctx, base, ours)
			if !shared {
				v.refusal, v.Diverged, v.byFile = errUnshared, true, v.byFile || !r.plan.Options.Combine || r.written == nil
			}
			return err
		})
		if err != nil || v.byFile {
			return v, err
		}
		v.refusal = cmp.Or(all.refusal, v.refusal)
		if i > 0 && v.refusal == nil && !v.Equal(all.Result) {
			v.refusal = errCrossed
		}
		if i > 0 {
			v.Diverged, v.Plain, v.KeepsLog = v.Diverged || all.Diverged, v.Plain && all.Plain, v.KeepsLog && all.KeepsLog
		}
		all = v
	}
	return all, nil
}

// join replaces the source's changes to the repository's own files with what gitrepo makes of both sides'.
// Without Combine it does so only if the files would land with another meaning, and it makes no commit.
func (r repository) join(ctx context.Context, ours index.Reader) error {
	v, err := r.merge(ctx, ours)
	if err == nil && errors.Is(v.refusal, errCrossed) && r.plan.LeftShift != nil && r.plan.Options.Combine {
		v, err = r.fromLeft().merge(ctx, ours)
	}
	if err != nil || v.byFile {
		return err
	}
	result, refusal := v.Result, v.refusal
	if refusal == nil {
		r.followFates(result.Files, ours, r.plan.Options.Combine)
		r.layered[r.dir], r.diverged[r.dir] = v.layered, result.Diverged
	}
	pulls := r.plan.Options.Combine && r.written != nil
	needed := !result.Plain || pulls && (r.contested() || result.Diverged || result.Unfinished && !r.plan.Rebasing)
	if slices.ContainsFunc(r.written, r.mayHaveExpired) {
		needed = !result.Moved
	}
	refusal = cmp.Or(refusal, r.checkRest())
	if !needed && (result.KeepsLog || refusal != nil) || r.written == nil && len(r.own()) == 0 {
		return nil // the source's files land as they are
	}
	if errors.Is(refusal, gitrepo.ErrFormat) {
		r.explain(refusal)
		return nil
	}
	r.repositories[r.dir] = true
	for _, key := range r.written {
		r.partFromClones(ours.Get(index.Files, key).Entry)
		delete(r.landing, key)
		delete(r.conflicts, key)
	}
	if refusal == nil {
		refusal = r.land(result, ours)
	}
	for _, key := range r.written {
		r.keys[key].absorbed = r.plan.Undo == nil
	}
	if refusal != nil {
		r.refuse(refusal)
	}
	return nil
}

func (r repository) key(inside string) string { return tree.Key(r.dir + "/" + inside) }

// explain tells each conflict over one of the repository's files why it was not joined.
func (r repository) explain(refusal error) {
	for _, key := range r.written {
		if conflict, ok := r.conflicts[key]; ok {
			conflict.Detail = refusal.Error()
			r.conflicts[key] = conflict
		}
	}
}

// others returns the keys in the git directory that land or conflict as ordinary files.
func (r repository) others() []string {
	keys := slices.AppendSeq(slices.Collect(maps.Keys(r.landing)), maps.Keys(r.conflicts))
	return slices.DeleteFunc(keys, func(key string) bool { return !strings.HasPrefix(tree.Path(key), r.dir+"/") })
}

// checkRest refuses the source's other files that would name objects which the target may not get.
func (r repository) checkRest() error {
	for _, key := range r.others() {
		_, inside := splitGit(tree.Path(key))
		written, excuses := r.landing[key].Entry != nil, inside == "shallow" || inside == "objects/info/alternates" // the lack of objects
		if written && inside == "shallow" || !r.plan.Rebasing && (written && strings.HasPrefix(inside, "worktrees/") || excuses && r.theirs(key) != nil) {
			return errors.New("the source has changed a linked working tree, the depth of a shallow history, or where objects are borrowed from")
		}
	}
	return nil
}

// refuse reports the repository as one conflict, since a choice for each of its files would break it.
func (r repository) refuse(refusal error) {
	r.withhold()
	id := branch.ConflictID(branch.Files, string(branch.Commits), r.dir, fmt.Sprint(r.txn.Get(index.Files, r.key("logs/HEAD")).Stamp))
	if r.choice(id) != branch.Theirs {
		r.report(id, refusal.Error()+"; take theirs to land the source's files without its commits")
	}
}

func (r repository) report(id, detail string) {
	null := tree.Describe(nil)
	r.conflicts[tree.Key(r.dir)] = branch.Conflict{ID: id, Store: branch.Files, Kind: branch.BothChanged, Key: r.dir, Base: null, Ours: null, Theirs: null, Detail: detail}
}

// withhold lands nothing in the git directory.
func (r repository) withhold() {
	for _, key := range r.others() {
		delete(r.landing, key)
		delete(r.conflicts, key)
		delete(r.made, key)
	}
	inside := func(name string) bool { return strings.HasPrefix(name, r.dir+"/") }
	for key, k := range r.keys {
		k.absorbed = k.absorbed && !inside(tree.Path(key))
	}
	r.joined = slices.DeleteFunc(r.joined, func(joined branch.Joined) bool { return inside(joined.Key) })
}

// land adds the result to what lands. New files are owned like the git directory, and as open to others as its HEAD.
func (r repository) land(result gitrepo.Result, ours index.Reader) (refusal error) {
	for _, name := range result.Delete {
		if key := r.key(name); r.merged(key) != nil {
			r.landing[key] = index.Record{Key: key}
		}
	}
	for _, name := range result.Copy {
		file := ours.Get(index.Files, r.key(name)).Entry
		if file == nil || isDir(file) {
			return fmt.Errorf("the source has no file %q", name)
		}
		entry := *file
		entry.Links = nil // a local clone shares its objects
		r.landing[r.key(name)] = index.Record{Key: r.key(name), Entry: &entry}
		refusal = cmp.Or(refusal, r.makeRoom(name))
	}
	for _, name := range slices.Sorted(maps.Keys(result.Write)) {
		entry := r.like(r.theirs(r.key("HEAD")))
		if strings.HasPrefix(name, "objects/") {
			entry.Mode &^= 0o222
		}
		refusal = cmp.Or(refusal, r.makeRoom(name), r.make(r.key(name), entry, result.Write[name]))
	}
	if refusal != nil {
		return refusal
	}
	for _, joined := range result.Joined {
		r.joined = append(r.joined, branch.Joined{Store: branch.Files, Kind: branch.Commits, Key: r.dir + "/" + joined.Ref, Detail: joined.Detail})
	}
	return nil
}

func (r repository) like(model *index.Entry) *index.Entry {
	now := r.now.UnixNano()
	return &index.Entry{
		Mode: model.Mode & (fs.ModeDir | fs.ModePerm), UID: model.UID, GID: model.GID, Owned: model.Owned,
		Inode: filewire.NewInode(), Modified: now, Changed: now,
	}
}

// makeRoom makes the directories above a file. Git removes those that gc has emptied.
func (r repository) makeRoom(name string) (refusal error) {
	if err := filewire.CheckPath(r.dir + "/" + name); err != nil {
		return err
	}
	for dir := path.Dir(name); dir != "."; dir = path.Dir(dir) {
		key := r.key(dir)
		if entry := r.merged(key); entry == nil {
			r.landing[key] = index.Record{Key: key, Entry: r.like(r.theirs(tree.Key(r.dir)))}
		} else if !entry.Mode.IsDir() {
			return fmt.Errorf("%q is not a directory", dir)
		}
	}
	return nil
}
