package checkout

// Git rewrites its index when it only reads. If that met a later commit in the branch as a conflict, --overwrite would put the old
// index under the new commit, and the next would undo it. So an index that stages what it did gives way, as a touched file does.

import (
	"bytes"
	"io/fs"
	pathpkg "path"

	"github.com/tinedb/tine/internal/protocol/merge/combine/gitrepo"
)

// stagedAt returns a digest of what the directory's git index at a path stages. It is empty for any other file, and for one that has
// changed since it was surveyed, or cannot be read: those then count by their bytes.
func (c *Checkout) stagedAt(path string) string {
	now := c.Local[path]
	if pathpkg.Base(path) != "index" || !now.Content.Mode.IsRegular() || now.Stamp.Size > gitrepo.MaxIndex {
		return ""
	}
	var text bytes.Buffer
	if read, _, err := c.readLocal(path, &text); err != nil || read != now.Content {
		return ""
	}
	dir, err := fs.Sub(c.root.FS(), pathpkg.Dir(path))
	if err != nil {
		return ""
	}
	index, err := gitrepo.ReadIndex(text.Bytes(), dir)
	if err != nil {
		return ""
	}
	return index.Digest()
}

func (c *Checkout) onlyRefreshed(path string) bool {
	was := c.remote.at(path).Staged
	return was != "" && was == c.stagedAt(path)
}
