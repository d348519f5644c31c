package merge

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/branch/ancestry"
	"github.com/tinedb/tine/internal/files/mount/sqlite"
	"github.com/tinedb/tine/internal/files/tree"
	"github.com/tinedb/tine/internal/index"
	"github.com/tinedb/tine/internal/protocol/merge/combine/gitrepo"
)

// A rebase pulls main into the branch's repositories. The branch keeps its git branch, its reflogs and its objects, though a join gives main none of
// those. If one has landed, they count as received all the same, and are not offered. So a rebase looks at all that the branch has ever written.

// readApart reads the source's version of each of git's files in which it may differ from its heir, and of each database's that has such a log or index.
func (j *joiner) readApart(ctx context.Context) error {
	source := branch.Instant{View: j.plan.Source, Cut: j.plan.Layers[0]}
	keys, err := j.Index.Apart(ctx, source, j.plan.Target, index.Files)
	if err != nil {
		return err
	}
	var gits, databases []index.Record
	for _, key := range slices.DeleteFunc(keys, func(key string) bool { return !tree.Mergeable(key) }) {
		if dir, _ := splitGit(tree.Path(key)); dir != "" {
			gits = append(gits, index.Record{Key: key})
		} else if database := sqlite.Database(key); database != key {
			for _, part := range sqlite.Family(database) {
				databases = append(databases, index.Record{Key: part})
			}
		}
	}
	if j.apart, err = j.read(ctx, source, j.space, gits); err != nil {
		return err
	}
	j.databasesApart, err = j.read(ctx, source, j.space, databases)
	return err
}

func isOwn(record index.Record) bool { return record.Stamp.Branch > branch.Main }

// own returns the files of the git directory that the branch has written, or nil if the merge is no rebase.
func (r repository) own() (names map[string]bool) {
	if r.plan.Rebasing {
		names = map[string]bool{}
	}
	for _, record := range r.apart {
		if inside, ok := strings.CutPrefix(tree.Path(record.Key), r.dir+"/"); ok && isOwn(record) {
			names[inside] = true
		}
	}
	return names
}

// restore lands the source's version of a key, whether or not it was offered.
func (j *joiner) restore(ours index.Record) {
	delete(j.made, ours.Key)
	if k := j.keys[ours.Key]; k != nil && (k.verdict == ancestry.Land || k.verdict == ancestry.Conflict) {
		j.take(ours)
	} else {
		j.landing[ours.Key] = index.Record{Key: ours.Key, Entry: ours.Entry}
	}
}

// keepOwnObjects gives the heir each object that the branch has written, whether or not anything names it.
func (j *joiner) keepOwnObjects() {
	for _, ours := range j.apart {
		dir, _ := j.gitDir(tree.Path(ours.Key))
		name := strings.TrimPrefix(tree.Path(ours.Key), dir+"/")
		if dir == "" || !isOwn(ours) || !isRegular(ours.Entry) || !gitrepo.HoldsObjects(name) || j.merged(ours.Key) != nil {
			continue
		}
		ours.Entry = new(*ours.Entry)
		ours.Entry.Links = nil // a local clone shares its objects
		delete(j.conflicts, ours.Key)
		j.restore(ours)
		_ = j.repository(dir, nil).makeRoom(name) // what is in the way is a conflict of the tree's shape
	}
}

// respell gives main's identity to what the branch keeps of git's files without having offered it. That is no new work: a later
// merge does not bring it to main, and a later write of main's does not conflict with it.
func (j *joiner) respell(ctx context.Context) error {
	own := map[string]bool{}
	for _, record := range j.apart {
		own[record.Key] = isOwn(record)
	}
	for _, key := range slices.Sorted(maps.Keys(j.landing)) {
		record := j.landing[key]
		_, inside := splitGit(tree.Path(key))
		if _, isObject := j.gitDir(tree.Path(key)); inside == "" || j.keys[key] != nil || isObject && !own[key] || !isObject && isDir(record.Entry) {
			continue
		}
		if err := j.pasts.restate(ctx, j.txn, key); err != nil {
			return err
		}
		record.Origin = cmp.Or(originOf(j.plan, j.txn.Get(index.Files, key)), index.Stamp{Branch: branch.Main})
		j.landing[key] = record
	}
	return nil
}
