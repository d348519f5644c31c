package merge

import (
	"context"
	"maps"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/tinedb/tine/internal/files/tree"
	"github.com/tinedb/tine/internal/index"
	"github.com/tinedb/tine/internal/protocol/merge/combine/gitrepo"
)

// renewal is a file's time of modification, before and after renewTimes.
type renewal struct{ from, to int64 }

// renewTimes makes each file whose contents a revert replaces look modified now, since all that
// the target has built from the merge's contents is newer. Those files keep their order in time, which says what is built from what.
func renewTimes(target index.Reader, landing []index.Record) (byPath map[string]renewal) {
	now, renewed, times := time.Now().UnixNano(), map[uint64]bool{}, map[int64]bool{}
	for _, record := range landing {
		ours, theirs := record.Entry, target.Get(index.Files, record.Key).Entry
		if ours == nil || theirs == nil || !ours.Mode.IsRegular() || ours.Modified >= now || reflect.DeepEqual(ours.Extents, theirs.Extents) {
			continue
		}
		// Git judges by its own files' times whether it can trust what they say.
		if dir, _ := splitGit(tree.Path(record.Key)); dir == "" {
			renewed[ours.Inode], times[ours.Modified] = true, true
		}
	}
	byPath = map[string]renewal{}
	order := slices.Sorted(maps.Keys(times))
	for i, record := range landing {
		if record.Entry != nil && renewed[record.Entry.Inode] && times[record.Entry.Modified] { // by each of its names
			entry := *record.Entry
			rank, _ := slices.BinarySearch(order, entry.Modified)
			entry.Modified, entry.Changed = now+int64(rank), now+int64(rank)
			landing[i].Entry, byPath[tree.Path(record.Key)] = &entry, renewal{record.Entry.Modified, entry.Modified}
		}
	}
	return byPath
}

// retimeIndexes gives the new times to each git index that lands with those files, or git would take them for changed.
// The index itself stays older than they are, so git still compares their contents.
func (s Space) retimeIndexes(ctx context.Context, o *outcome, renewed map[string]renewal) error {
	for i, record := range o.landing {
		top, isIndex := strings.CutSuffix("/"+tree.Path(record.Key), "/.git/index")
		old := record.Entry
		if !isIndex || len(renewed) == 0 || old == nil || !old.Mode.IsRegular() || old.Links != nil || old.Size > gitrepo.MaxIndex || o.made[record.Key] != nil {
			continue
		}
		contents, err := s.contents(ctx, old)
		if err != nil {
			return err
		}
		contents = gitrepo.Retime(contents, func(name string, modified int64) int64 {
			if r := renewed[(top + "/" + name)[1:]]; r.from == modified && r.to > old.Modified {
				return r.to
			}
			return 0
		})
		if contents != nil {
			entry := *old
			entry.Extents = nil
			o.landing[i].Entry, o.made[record.Key] = &entry, contents
		}
	}
	return nil
}
