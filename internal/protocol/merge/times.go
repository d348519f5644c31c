package merge

import (
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/tinedb/tine/internal/files/tree"
	"github.com/tinedb/tine/internal/index"
)

// renewTimes makes each file whose contents a revert replaces look modified now, since all that
// the target has built from the merge's contents is newer. Those files keep their order in time, which says what is built from what.
func renewTimes(target index.Reader, landing []index.Record) {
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
	order := slices.Sorted(maps.Keys(times))
	for i, record := range landing {
		if record.Entry != nil && renewed[record.Entry.Inode] && times[record.Entry.Modified] { // by each of its names
			entry := *record.Entry
			rank, _ := slices.BinarySearch(order, entry.Modified)
			entry.Modified, entry.Changed = now+int64(rank), now+int64(rank)
			landing[i].Entry = &entry
		}
	}
}
