package checkout

// An SQLite database is its file and its log, which holds whole pages. The directory's log over another client's file would
// overwrite or corrupt that, though no path was written by both. So a change to one part counts as a change to all.

import (
	"io"
	"os"
	"syscall"

	"github.com/tinedb/tine/internal/files/mount/sqlite"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// boundTo returns the paths of all parts of a database, whether they exist or not, if the directory has changed its part at a path.
func (c *Checkout) boundTo(path string) (parts []string) {
	was, now, file := c.remote.at(path), c.Local[path], sqlite.Database(path)
	hasBytes := was.Content.Mode.IsRegular() && was.Version.Size > 0 || now.Content.Mode.IsRegular() && now.Stamp.Size > 0
	if !hasBytes || was.Content.Sum == now.Content.Sum || path == file+sqlite.Index || !c.isDatabase(file) {
		return nil
	}
	for _, part := range []string{file, file + sqlite.Log, file + sqlite.Journal} {
		if filewire.CheckPath(c.inBranch(part)) == nil {
			parts = append(parts, part)
		}
	}
	return parts
}

// isDatabase goes by the size alone of a file that has gone, or cannot be read.
func (c *Checkout) isDatabase(path string) bool {
	was, now := c.remote.at(path), c.Local[path]
	if !now.Content.Mode.IsRegular() || now.Stamp.Size == 0 {
		return was.Content.Mode.IsRegular() && sqlite.Paged(was.Version.Size)
	}
	if !sqlite.Paged(now.Stamp.Size) {
		return false
	}
	file, err := c.root.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return true
	}
	defer file.Close()
	start := make([]byte, len(sqlite.Magic))
	_, err = io.ReadFull(file, start)
	return err != nil || string(start) == sqlite.Magic
}

// isBound reports whether a path is part of a database that the directory has changed.
func (c *Checkout) isBound(path string) bool {
	file := sqlite.Database(path)
	return path != file+sqlite.Index && (c.boundTo(file) != nil || c.boundTo(file+sqlite.Log) != nil || c.boundTo(file+sqlite.Journal) != nil)
}
