package merge

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/files/mount/sqlite"
	"github.com/tinedb/tine/internal/files/tree"
	"github.com/tinedb/tine/internal/index"
)

// An SQLite database is its file and its log, which holds whole pages. One side's log over the other's file overwrites or corrupts
// that, though no key was written by both. So a database is one thing:
//
//   - It comes whole from one side, or stays out whole (databases_excluded.go).
//   - A side that has only read it has not changed it (databases_readers.go).
//   - A log's commits do not go unless the file has them.
//   - The index of the log is no content. It is never edited, since the target's programs may have it mapped, and never a conflict.

const (
	splitsDatabase = "it is an SQLite database, and would have one side's file and the other's log; a choice takes all of it from one side"
	dropsLog       = "it is an SQLite database, and the source has discarded commits that are only in its log or journal; a choice takes all of it from one side"
)

// These are places in a family, as in sqlite.Family.
const (
	filePart = iota
	journalPart
	logPart
	indexPart
)

// family is the source's record of each of a database's files, whether or not that exists.
type family [4]index.Record

// parts is a family's entries on one side.
type parts [4]*index.Entry

func (f family) in(side func(key string) *index.Entry) (all parts) {
	for i, part := range f {
		all[i] = side(part.Key)
	}
	return all
}

func (f family) ours() parts {
	return parts{f[filePart].Entry, f[journalPart].Entry, f[logPart].Entry, f[indexPart].Entry}
}

// families returns those of the databases that the source may have changed, and that are more than a file.
func (j *joiner) families(ctx context.Context) (all []family, _ error) {
	var records []index.Record
	for _, key := range j.likelyDatabases() {
		for _, part := range sqlite.Family(key) {
			records = append(records, index.Record{Key: part})
		}
	}
	records, err := j.read(ctx, branch.Instant{View: j.plan.Source, Cut: j.plan.Layers[0]}, j.space, records)
	if err != nil {
		return nil, err
	}
	known := func(part index.Record) bool {
		return part.Entry != nil || j.keys[part.Key] != nil || j.theirs(part.Key) != nil
	}
	for some := range slices.Chunk(records, len(family{})) {
		if f := family(some); slices.ContainsFunc(f[journalPart:], known) {
			if is, err := j.space.isDatabase(ctx, f.ours(), f.in(j.theirs)); err != nil {
				return nil, err
			} else if is {
				all = append(all, f)
			}
		}
	}
	return all, nil
}

// likelyDatabases returns the keys of those that the source may have changed. It goes by names and sizes.
func (j *joiner) likelyDatabases() []string {
	keys := map[string]bool{}
	for _, record := range j.news {
		if database := sqlite.Database(record.Key); database != record.Key {
			keys[database] = true
		}
		if isPaged(record.Entry) || isPaged(j.theirs(record.Key)) {
			keys[record.Key] = true
		}
	}
	return slices.Sorted(maps.Keys(keys))
}

// keepDatabasesWhole makes a conflict of each database that would not land whole, or carries out the choice for it.
func (j *joiner) keepDatabasesWhole(ctx context.Context, families []family) error {
	for _, f := range families {
		if _, refused := j.conflicts[f[filePart].Key]; !refused {
			if flaw, err := j.flawIn(ctx, f); err != nil {
				return err
			} else if flaw != "" {
				j.settleDatabase(f, flaw)
			}
		}
		j.settleIndex(f)
	}
	return nil
}

// flawIn returns what is wrong with a database as it would land, if anything.
func (j *joiner) flawIn(ctx context.Context, f family) (string, error) {
	if split, err := j.isSplit(ctx, f); split || err != nil {
		return splitsDatabase, err
	}
	// A revert is meant to take commits away. A rebase only carries the branch's own files along.
	chosen := func(part index.Record) bool { return j.sideAt(part.Key) == branch.Ours }
	if j.plan.Undo != nil || j.plan.Rebasing || slices.ContainsFunc(f[:indexPart], chosen) {
		return "", nil
	}
	if drops, err := j.space.dropsCommits(ctx, f.in(j.theirs), f.in(j.merged)); drops || err != nil {
		return dropsLog, err
	}
	return "", nil
}

func (j *joiner) isSplit(ctx context.Context, f family) (bool, error) {
	file, theirs := f[filePart], j.theirs(f[filePart].Key)
	if sameContents(file.Entry, theirs) {
		return false, nil
	}
	var failure error
	empty := j.emptiness(ctx, f, &failure)
	_, lands := j.landing[file.Key]
	strays := func(ours index.Record) bool {
		merged, own, k := j.merged(ours.Key), j.theirs(ours.Key), j.keys[ours.Key]
		if lands {
			own = ours.Entry
		}
		bothChanged := k != nil && !j.oneSided[file.Key] && !sameContents(cmp.Or(k.bases...), j.theirs(ours.Key))
		switch _, refused := j.conflicts[ours.Key]; {
		case refused: // with one of its choices it would
			return true
		case bothChanged && (empty(merged) || j.plan.Undo != nil && !lands) && !empty(cmp.Or(k.bases...)):
			return true // one side's file may have taken in a log that the other has discarded
		case empty(merged):
			return !empty(own) && !j.leavesOut(ours.Key)
		}
		return !sameContents(merged, own)
	}
	if !slices.ContainsFunc(f[journalPart:indexPart], strays) {
		return false, failure
	}
	same, err := j.space.same(ctx, file.Entry, theirs)
	return !same, cmp.Or(failure, err)
}

// emptiness returns a test for the logs and journals of a family on which SQLite would not act.
// An open transaction's journal looks spent too. A mount empties it after an edit in place, and cannot once the file has been replaced.
func (j *joiner) emptiness(ctx context.Context, f family, failure *error) func(log *index.Entry) bool {
	inPlace := f[filePart].Entry != nil && stays(f[filePart], j.theirs(f[filePart].Key))
	return func(log *index.Entry) bool {
		if !inPlace || isEmpty(log) {
			return isEmpty(log)
		}
		spent, err := j.space.isSpent(ctx, log)
		*failure = cmp.Or(*failure, err)
		return spent
	}
}

// settleDatabase takes the source's record of each part. A choice for the file, or its exclusion, covers the others.
func (j *joiner) settleDatabase(f family, flaw string) {
	key, name := f[filePart].Key, tree.Path(f[filePart].Key)
	var stamps []index.Stamp
	for _, part := range f[:indexPart] {
		stamps = append(stamps, j.txn.Get(index.Files, part.Key).Stamp)
	}
	id := branch.ConflictID(branch.Files, "database", name, fmt.Sprint(stamps))
	side := cmp.Or(j.sideAt(key), j.choice(id))
	if j.leavesOut(key) {
		side = branch.Theirs
	}
	if side == "" {
		theirs := tree.Describe(j.theirs(key))
		j.conflicts[key] = branch.Conflict{
			ID: id, Store: branch.Files, Kind: branch.BothChanged, Key: name, Detail: flaw,
			Base: theirs, Ours: tree.Describe(f[filePart].Entry), Theirs: theirs,
		}
		return
	}
	for _, part := range f[:indexPart] {
		j.takeSide(part, side)
		j.decided[part.Key] = side
	}
}

// takeSide settles one of a database's files.
func (j *joiner) takeSide(ours index.Record, side branch.Side) {
	if side == branch.Theirs {
		j.overrule(ours.Key)
	} else if ours.Entry != nil || j.theirs(ours.Key) != nil {
		j.restore(ours)
	}
	delete(j.conflicts, ours.Key)
}

// settleIndex leaves the target its own for as long as it has the same file and log: a mount empties that if they are edited.
// Otherwise the old connections must share no index with the new. The source's is then of use to a reader that cannot make one.
func (j *joiner) settleIndex(f family) {
	ours, was, now := f[indexPart], f.in(j.theirs), f.in(j.merged)
	isOther := func(entry *index.Entry) bool { return entry != nil && !isRegular(entry) }
	if isOther(ours.Entry) || isOther(was[indexPart]) {
		return
	}
	renewed := func(part int) bool { return !sameFile(f[part].Key, was[part], now[part]) }
	switch {
	case j.plan.Rebasing && j.keys[ours.Key] != nil && sameContents(f[filePart].Entry, now[filePart]): // its programs go on
		j.takeSide(ours, branch.Ours)
	case !renewed(filePart) && !renewed(logPart):
		j.passOver(ours.Key)
	case ours.Entry != nil && now[logPart] != nil && !sameFile(ours.Key, was[indexPart], ours.Entry) && !j.leavesOut(ours.Key):
		j.takeSide(ours, branch.Ours)
	case ours.Entry == nil:
		j.takeSide(ours, branch.Ours)
	default:
		j.passOver(ours.Key)
		if was[indexPart] != nil {
			j.landing[ours.Key] = index.Record{Key: ours.Key}
		}
	}
}

func (j *joiner) leavesOut(key string) bool {
	return j.excludes(key, nil) || slices.ContainsFunc(j.leftOut, func(out index.Record) bool { return out.Key == key })
}
