package checkout

// Git rewrites its index when it only reads. If that met a later commit in the branch as a conflict, --overwrite would put the old
// index under the new commit, and the next would undo it. So an index that stages what it did gives way, as a touched file does.

import (
	"bytes"
	"context"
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
	return c.digestIndex(path, text.Bytes())
}

// digestIndex takes the shared part of a split index from the directory. Git names that by its contents.
func (c *Checkout) digestIndex(path string, text []byte) string {
	dir, err := fs.Sub(c.root.FS(), pathpkg.Dir(path))
	if err != nil {
		return ""
	}
	index, err := gitrepo.ReadIndex(text, dir)
	if err != nil {
		return ""
	}
	return index.Digest()
}

func (c *Checkout) onlyRefreshed(path string) bool {
	was := c.remote.at(path).Staged
	return was != "" && was == c.stagedAt(path)
}

// refreshedThere reports whether the branch's new version at a path is an index that stages what the last did.
func (c *Checkout) refreshedThere(ctx context.Context, path string, theirs remote) (bool, error) {
	was := c.remote.at(path)
	if was.Staged == "" || theirs.Content.Mode != was.Content.Mode || theirs.Version.Size > gitrepo.MaxIndex {
		return false, nil
	}
	var text bytes.Buffer
	read, err := c.readThere(ctx, path, theirs.Version, &text)
	return read && c.digestIndex(path, text.Bytes()) == was.Staged, err
}
