package node

import (
	"path/filepath"

	"github.com/tinedb/tine/internal/blob/drivers"
	"github.com/tinedb/tine/internal/branch"
)

// checkApart refuses a store that holds the node's state or the other store, which every branch could then read.
func (c Config) checkApart() error {
	places := [][2]string{{"files", drivers.Directory(c.Files)}, {"objects", drivers.Directory(c.Objects)}, {"dir", c.Dir}}
	for _, store := range places[:2] {
		for _, other := range places {
			if store[0] == other[0] || store[1] == "" || other[1] == "" {
				continue
			}
			if within, err := filepath.Rel(resolved(store[1]), resolved(other[1])); err == nil && filepath.IsLocal(within) {
				return branch.ErrInvalid.Withf("%s lies within %s, so every branch could read it; give each a directory of its own", other[0], store[0])
			}
		}
	}
	return nil
}

// resolved follows the links in as much of a path as exists.
func resolved(path string) string {
	path, _ = filepath.Abs(path) // with no working directory, opening it fails too
	if target, err := filepath.EvalSymlinks(path); err == nil {
		return target
	} else if parent := filepath.Dir(path); parent != path && path != "" {
		return filepath.Join(resolved(parent), filepath.Base(path))
	}
	return path
}
