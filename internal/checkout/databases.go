package checkout

// An SQLite database is its file and its log, which holds whole pages. The directory's log over another client's file would
// overwrite or corrupt that, though no path was written by both. So a change to one part counts as a change to all.

import (
	"crypto/sha256"
	"io"
	"os"
	"syscall"

	"github.com/tinedb/tine/internal/files/mount/sqlite"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// boundTo returns the paths of all parts of a database, whether they exist or not, if the directory has changed its part at a path.
func (c *Checkout) boundTo(path string) (parts []string) {
	was, now, file := c.remote.at(path), c.Local[path], sqlite.Database(path)
	anyBytes := hasBytes(was.Content, was.Version.Size) || hasBytes(now.Content, now.Stamp.Size)
	if !anyBytes || was.Content.Sum == now.Content.Sum || path == file+sqlite.Index || !c.isDatabase(file) {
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

// isResidue reports whether some content at a path is no more than a reader leaves beside a database: nothing, an empty log, or a log's index.
func (c *Checkout) isResidue(path string, found content) bool {
	file := sqlite.Database(path)
	if path == file || !c.isDatabase(file) {
		return false
	}
	return !found.exists() || found.Mode.IsRegular() && (path == file+sqlite.Index || found.Sum == sha256.Sum256(nil))
}

// onlyRead reports whether what the branch has at a path differs from what it had by a reader's doing alone, which is no conflict.
func (c *Checkout) onlyRead(path string, theirs content) bool {
	return c.isResidue(path, theirs) && c.isResidue(path, c.remote.at(path).Content)
}

// isOwnResidue reports whether the directory has only a reader's residue at a path, which need not replace what the branch has. A connection may have that open.
func (c *Checkout) isOwnResidue(path string, theirs content) bool {
	file := sqlite.Database(path)
	switch {
	case !c.onlyRead(path, c.Local[path].Content):
		return false
	case !c.Local[file].Content.exists(): // the residue goes with its database
		return false
	case !c.isBound(file):
		return true
	}
	// Their log must not go over our database, and their index describes another log than ours.
	return c.isResidue(path, theirs) && path != file+sqlite.Index
}
