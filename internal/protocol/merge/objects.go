package merge

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/files/tree"
	filewire "github.com/tinedb/tine/internal/files/wire"
	"github.com/tinedb/tine/internal/index"
	"github.com/tinedb/tine/internal/protocol/merge/combine/gitrepo"
)

// Where a git directory merges file by file, each side's refs may name objects that the other has
// pruned, or never got. So the target loses none, and gains those that the source's refs need.

// gitDir returns the git directory, if it outlives the merge, in which a path is an object or may name one. It may be bare, or a submodule's.
func (j *joiner) gitDir(path string) (dir string, object bool) {
	names := strings.Split(path, "/")
	for i := 1; i < len(names); i++ {
		if !gitrepo.Managed(names[i]) && names[i] != "reftable" {
			continue
		}
		dir = strings.Join(names[:i], "/")
		if j.merged(tree.Key(dir+"/HEAD")) != nil && isDir(j.merged(tree.Key(dir+"/refs"))) {
			return dir, names[i] == "objects"
		}
	}
	return "", false
}

// differs reports whether the merged git directory may differ from the source's: whether any of its files ends up otherwise.
func (r repository) differs(ctx context.Context) (apart bool, _ error) {
	err := r.Index.ReadCut(ctx, r.plan.Source, r.plan.Layers[0], func(ours index.Reader) error {
		apart = r.plan.Undo != nil
		for _, side := range []index.Reader{r.txn, ours} {
			tree.Walk(side, r.dir, func(record index.Record) bool {
				own, merged := ours.Get(index.Files, record.Key).Entry, r.merged(record.Key)
				apart = apart || (own == nil) != (merged == nil) || isRegular(own) && !sameContents(own, merged)
				return !apart
			})
		}
		return nil
	})
	return apart, err
}

// spareTouchedObjects is for a revert, which removes no object, and so need not ask about those that git has used again.
func (j *joiner) spareTouchedObjects() {
	for key := range j.conflicts {
		if _, object := j.gitDir(tree.Path(key)); object {
			delete(j.conflicts, key)
		}
	}
}

// partFromClones makes a file of their own of the names that one of the source's objects has outside the repository, as in a local clone.
// A join decides by itself which objects land.
func (r repository) partFromClones(entry *index.Entry) {
	if entry == nil || entry.Links == nil {
		return
	}
	apart := *entry
	outside := slices.DeleteFunc(slices.Clone(entry.Links), func(link string) bool { return strings.HasPrefix(link, r.dir+"/") })
	apart.Inode, apart.Links = filewire.NewInode(), outside
	if len(outside) == 1 {
		apart.Links = nil
	}
	for _, link := range outside {
		if record := r.landing[tree.Key(link)]; record.Entry != nil {
			record.Entry = &apart
			r.landing[record.Key] = record
		}
	}
}

// partObjects makes a file of their own of the target's objects that stay, where the source has parted them from their other names.
// Git gc does so to a local clone's, and the target keeps loose objects that the source has only packed.
func (j *joiner) partObjects() {
	for _, key := range slices.Collect(maps.Keys(j.landing)) {
		was, now := j.theirs(key), j.merged(key)
		if was == nil || was.Links == nil {
			continue
		}
		staying := slices.DeleteFunc(slices.Clone(was.Links), func(link string) bool {
			_, lands := j.landing[tree.Key(link)]
			return lands
		})
		mustFollow := func(link string) bool {
			_, object := j.gitDir(link)
			return !object || j.chosen(tree.Key(link)) != "" || now != nil && slices.Contains(now.Links, link)
		}
		if slices.ContainsFunc(staying, mustFollow) {
			continue
		}
		apart := *was
		apart.Inode, apart.Links = filewire.NewInode(), nil
		if len(staying) > 1 {
			apart.Links = staying
		}
		for _, link := range staying {
			j.landing[tree.Key(link)] = index.Record{Key: tree.Key(link), Entry: &apart}
		}
	}
}

// withholdDanglingLinks keeps out each .git file whose git directory stays out. Git would fail in every working tree around it.
func (j *joiner) withholdDanglingLinks(ctx context.Context) error {
	for _, record := range j.news {
		root, name := filewire.Split(tree.Path(record.Key))
		if name != ".git" || !isRegular(j.landing[record.Key].Entry) {
			continue
		}
		err := j.Index.ReadCut(ctx, j.plan.Source, j.plan.Layers[0], func(ours index.Reader) error {
			dir, err := j.space.gitDirOf(ctx, ours, root)
			if head := tree.Key(dir + "/HEAD"); dir == "" || ours.Get(index.Files, head).Entry == nil || j.merged(head) != nil {
				return err
			}
			j.keep(record.Key)
			j.repository(tree.Path(record.Key), nil).withhold() // which the source may have moved there
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// guardObjects keeps whole each repository that the merge writes to and has not joined.
func (j *joiner) guardObjects(ctx context.Context) error {
	objects, doubtful := map[string][]string{}, map[string]bool{}
	for key := range j.landing {
		if dir, object := j.gitDir(tree.Path(key)); object {
			objects[dir] = append(objects[dir], key)
		} else if dir != "" && objects[dir] == nil {
			objects[dir] = []string{}
		}
	}
	for _, record := range j.news { // nothing need land for a ref to be wrong
		if j.plan.Undo == nil && j.sideAt(record.Key) == "" {
			continue
		} else if dir, object := j.gitDir(tree.Path(record.Key)); dir != "" && !object {
			objects[dir], doubtful[dir] = slices.Grow(objects[dir], 1), true
		}
	}
	for _, dir := range slices.Sorted(maps.Keys(objects)) {
		r := j.repository(dir, objects[dir])
		if j.repositories[dir] || r.theirs(r.key("HEAD")) == nil {
			continue
		}
		if doubtful[dir] {
			if err := r.mendRefs(ctx); err != nil {
				return err
			}
		}
		if err := r.guard(ctx); err != nil {
			return err
		}
	}
	return nil
}

// mendRefs carries out a revert, or choices, by what the refs' files mean. It leaves a repository alone if any of those is excluded.
func (r repository) mendRefs(ctx context.Context) error {
	inside := func(record index.Record) bool { return strings.HasPrefix(tree.Path(record.Key), r.dir+"/") }
	if r.plan.Tangled || slices.ContainsFunc(r.leftOut, inside) || slices.ContainsFunc(r.others(), func(key string) bool { return r.conflicts[key].ID != "" }) {
		return nil
	}
	return r.Index.ReadCut(ctx, r.plan.Source, r.plan.Layers[0], func(ours index.Reader) error {
		return r.Index.ReadCut(ctx, r.plan.Base.View, r.plan.Base.Cut, func(base index.Reader) error {
			sides := r.sides(ctx, base, ours)
			result, refusal := gitrepo.MendRefs(r.request(sides), func(file string) branch.Side { return r.sideAt(r.key(file)) })
			if refusal == nil {
				refusal = r.land(result, ours)
			}
			if refusal != nil && !errors.Is(refusal, gitrepo.ErrFormat) {
				r.refuse(refusal)
			}
			return cmp.Or(sides[0].Err(), sides[1].Err(), sides[2].Err())
		})
	})
}

// occupied reports whether anything stays below a key. After a join the target has loose objects that the source has only packed.
func (r repository) occupied(key string) (occupied bool) {
	if isDir(r.theirs(key)) {
		tree.Walk(r.txn, tree.Path(key), func(below index.Record) bool {
			occupied = occupied || r.merged(below.Key) != nil
			return !occupied
		})
	}
	return occupied
}

func (r repository) guard(ctx context.Context) error {
	apart, err := r.differs(ctx)
	if err != nil {
		return err
	}
	for _, key := range r.written {
		if r.landing[key].Entry == nil && r.theirs(key) != nil && (apart || r.occupied(key)) {
			delete(r.landing, key)
		}
	}
	for _, key := range r.written {
		if r.landing[key].Entry != nil {
			_ = r.makeRoom(strings.TrimPrefix(tree.Path(key), r.dir+"/")) // what is in the way is a conflict of the tree's shape
		}
	}
	lands := func(name string) bool { return r.landing[r.key(name)].Entry != nil }
	if !apart || len(r.conflicts) > 0 {
		return nil
	}
	return r.Index.ReadCut(ctx, r.plan.Source, r.plan.Layers[0], func(ours index.Reader) error {
		source, target := tree.NewFS(ctx, ours, r.space.blobs, r.dir), tree.NewFS(ctx, r.txn, r.space.blobs, r.dir)
		result, refusal := gitrepo.Supply(source, target, lands)
		if refusal != nil && !errors.Is(refusal, gitrepo.ErrIncomplete) {
			result, refusal = gitrepo.SupplyAll(source, target, lands)
		}
		if source.Err() != nil || target.Err() != nil {
			return errors.Join(source.Err(), target.Err())
		} else if refusal == nil {
			refusal = r.land(result, ours)
		}
		if refusal != nil {
			r.refuse(refusal)
		}
		return nil
	})
}
