package merge

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/files/mount/sqlite"
	"github.com/tinedb/tine/internal/files/tree"
	"github.com/tinedb/tine/internal/index"
)

// An SQLite database is its file and its log, which holds whole pages. One side's log over the other's file overwrites or corrupts
// that, though no key was written by both. So a database comes whole from one side.

const (
	spentLog       = "\x00\x00\x00\x00\x00\x00\x00\x00" // as a journal that persists begins
	splitsDatabase = "it is an SQLite database, and would have one side's file and the other's log; a choice takes all of it from one side"
)

// databaseParts are the suffixes of the file itself, of its two kinds of log, and of an index that SQLite makes again.
var databaseParts = []string{"", sqlite.Log, sqlite.Journal, sqlite.Index}

// keepDatabasesWhole makes a conflict of each database that would come from both sides, or carries out the choice for it.
func (j *joiner) keepDatabasesWhole(ctx context.Context) error {
	var parts []index.Record
	for _, key := range j.likelyDatabases() {
		for _, suffix := range databaseParts {
			parts = append(parts, index.Record{Key: key + suffix})
		}
	}
	parts, err := j.read(ctx, branch.Instant{View: j.plan.Source, Cut: j.plan.Layers[0]}, j.space, parts)
	if err != nil {
		return err
	}
	for ours := range slices.Chunk(parts, len(databaseParts)) {
		if split, err := j.isSplit(ctx, ours[0], ours[1:3]); err != nil {
			return err
		} else if _, refused := j.conflicts[ours[0].Key]; split && !refused {
			j.settleDatabase(ours)
		}
	}
	return nil
}

// likelyDatabases returns the keys of those that the source may have changed. It goes by names and sizes.
func (j *joiner) likelyDatabases() []string {
	paged := func(file *index.Entry) bool { return isRegular(file) && sqlite.Paged(file.Size) }
	keys := map[string]bool{}
	for _, record := range j.news {
		for _, suffix := range databaseParts[1:3] {
			if key, isLog := strings.CutSuffix(record.Key, suffix); isLog {
				keys[key] = true
			}
		}
		if paged(record.Entry) || paged(j.theirs(record.Key)) {
			keys[record.Key] = true
		}
	}
	return slices.Sorted(maps.Keys(keys))
}

// isSplit takes the source's records.
func (j *joiner) isSplit(ctx context.Context, file index.Record, logs []index.Record) (bool, error) {
	theirs := j.theirs(file.Key)
	if sameContents(file.Entry, theirs) {
		return false, nil
	}
	var failure error
	begins := func(entry *index.Entry, start string) bool {
		var found bytes.Buffer
		if isRegular(entry) && entry.Size >= int64(len(start)) {
			failure = cmp.Or(failure, j.space.blobs.Read(ctx, &found, entry.Extents, 0, int64(len(start))))
		}
		return found.String() == start
	}
	// An open transaction's journal looks spent too. A mount empties it after an edit in place, and cannot once the file has been replaced.
	inPlace := file.Entry != nil && stays(file, theirs)
	empty := func(log *index.Entry) bool {
		return !isRegular(log) || log.Size == 0 || inPlace && log.Extents != nil && begins(log, spentLog)
	}
	_, lands := j.landing[file.Key]
	strays := func(ours index.Record) bool {
		merged, own, k := j.merged(ours.Key), j.theirs(ours.Key), j.keys[ours.Key]
		if lands {
			own = ours.Entry
		}
		switch _, refused := j.conflicts[ours.Key]; {
		case refused: // with one of its choices it would
			return true
		case k != nil && (empty(merged) || j.plan.Undo != nil && !lands) && !empty(cmp.Or(k.bases...)):
			return true // one side's file may have taken in a log that the other has discarded
		case empty(merged):
			return !empty(own) && !j.leavesOut(ours.Key)
		}
		return !sameContents(merged, own)
	}
	if !slices.ContainsFunc(logs, strays) || !begins(theirs, sqlite.Magic) && !begins(file.Entry, sqlite.Magic) {
		return false, failure
	}
	same, err := j.space.same(ctx, file.Entry, theirs)
	return !same, cmp.Or(failure, err)
}

// settleDatabase takes the source's record of each part. A choice for the file, or its exclusion, covers the others.
func (j *joiner) settleDatabase(ours []index.Record) {
	key, name := ours[0].Key, tree.Path(ours[0].Key)
	var stamps []index.Stamp
	for _, part := range ours[:3] {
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
			ID: id, Store: branch.Files, Kind: branch.BothChanged, Key: name, Detail: splitsDatabase,
			Base: theirs, Ours: tree.Describe(ours[0].Entry), Theirs: theirs,
		}
		return
	}
	for _, part := range ours {
		if side == branch.Theirs {
			j.overrule(part.Key)
		} else if part.Entry != nil || j.theirs(part.Key) != nil {
			j.restore(part)
		}
		delete(j.conflicts, part.Key)
		j.decided[part.Key] = side
	}
}

func (j *joiner) leavesOut(key string) bool {
	return j.excludes(key, nil) || slices.ContainsFunc(j.leftOut, func(out index.Record) bool { return out.Key == key })
}
