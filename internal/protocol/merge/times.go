package merge

import (
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/tinedb/tine/internal/files/tree"
	"github.com/tinedb/tine/internal/index"
)

// setTime is how far a file's two times must lie apart for its modification time to count as set on purpose, as by tar or cp -p.
const setTime = 5 * time.Second

// renewTimes makes each file whose contents a merge replaces look modified now, since the target may have built on
// the old contents after the source wrote the new. Those files keep their order in time, which says what is built from what.
func renewTimes(target index.Reader, landing []index.Record, revert bool) {
	now, renewed, times := time.Now().UnixNano(), map[uint64]bool{}, map[int64]bool{}
	for _, record := range landing {
		ours, theirs := record.Entry, target.Get(index.Files, record.Key).Entry
		if ours == nil || theirs == nil || !ours.Mode.IsRegular() || ours.Modified >= now || reflect.DeepEqual(ours.Extents, theirs.Extents) {
			continue
		}
		// Git judges by its own files' times whether it can trust what they say.
		if dir, _ := splitGit(tree.Path(record.Key)); dir == "" && (revert || ours.Modified > ours.Changed-int64(setTime)) {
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
