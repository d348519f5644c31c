package tree

import (
	"slices"
	"time"

	filewire "github.com/tinedb/tine/internal/files/wire"
	"github.com/tinedb/tine/internal/index"
)

// Replace puts entry, or nothing, at a path whose directory exists, whatever is
// there now. It returns the records that went with a directory that it removed.
func Replace(txn index.Txn, path string, entry *index.Entry) (inside []index.Record, err error) {
	w := &writer{txn: txn, now: time.Now().UnixNano(), changed: map[string]bool{}}
	old := get(txn, path)
	if old != nil && (!isDir(old) || !isDir(entry)) {
		from, to := entryRange(path, "")
		for _, record := range slices.Collect(txn.Scan(index.Files, from, to)) {
			if Mergeable(record.Key) {
				deeper, err := Replace(txn, Path(record.Key), nil)
				if err != nil {
					return nil, err
				}
				inside = append(append(inside, record), deeper...)
			}
		}
		err = w.remove(path, old, filewire.Remove)
	}
	if err != nil || entry == nil {
		return inside, err
	}
	w.put(path, entry)
	return inside, w.enter(path)
}
