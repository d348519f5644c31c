package tree

import (
	"fmt"

	filewire "github.com/tinedb/tine/internal/files/wire"
	"github.com/tinedb/tine/internal/index"
)

// expect refuses a commit unless each path has the version that its client last saw.
func expect(r index.Reader, all []filewire.Expected) error {
	for _, expected := range all {
		if err := filewire.CheckPath(expected.Path); err != nil {
			return err
		}
		var file *filewire.File
		if e := get(r, expected.Path); e != nil {
			file = &filewire.File{Mode: e.Mode, Inode: e.Inode, Size: e.Size, Modified: e.Modified, Changed: e.Changed}
		}
		if file.Version() != expected.Version {
			return filewire.ErrStale.Withf("another client has changed %q", expected.Path)
		}
		if expected.Entries != nil && hasMore(r, expected.Path, *expected.Entries) {
			return fmt.Errorf("%q: %w", expected.Path, filewire.ErrNotEmpty)
		}
	}
	return nil
}

// hasMore reports whether a directory has more than so many entries.
func hasMore(r index.Reader, dir string, most int) bool {
	from, to := entryRange(dir, "")
	for record := range r.Scan(index.Files, from, to) {
		if Mergeable(record.Key) {
			most--
		}
		if most < 0 {
			return true
		}
	}
	return false
}
