package tree

import (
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
	}
	return nil
}
