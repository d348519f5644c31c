package filewire

import (
	"strings"

	"github.com/tinedb/tine/internal/branch"
)

// The limits of a tree.
const (
	MaxName = 255
	MaxPath = 4095
	MaxSize = 1 << 40
	// MaxLinks bounds a file's hard links, since each change is written under all of them.
	MaxLinks = 256
	// MaxMoves bounds the records that one rename moves. Each is two writes.
	MaxMoves = 120_000
	// MaxRecordBytes bounds the records that one file's change writes. A commit holds a little more, for the directories' times and the like.
	MaxRecordBytes = 30<<20 - 256<<10
)

// Split returns the directory and last name of a path. Paths look like "a/b/c",
// in any encoding, and the root is "". The root is its own directory.
func Split(path string) (dir, name string) {
	slash := strings.LastIndexByte(path, '/')
	return path[:max(slash, 0)], path[slash+1:]
}

// Join is the inverse of Split.
func Join(dir, name string) string {
	if dir == "" {
		return name
	}
	return dir + "/" + name
}

// Within reports whether path is dir or lies below it.
func Within(path, dir string) bool {
	rest, ok := strings.CutPrefix(path, dir)
	return ok && (dir == "" || rest == "" || rest[0] == '/')
}

// CheckPath refuses a path that is not in the one form that Split describes.
func CheckPath(path string) error {
	if path == "" {
		return nil
	}
	if len(path) > MaxPath {
		return ErrNameTooLong.Withf("a path may have at most %d bytes", MaxPath)
	}
	for name := range strings.SplitSeq(path, "/") {
		if len(name) > MaxName {
			return ErrNameTooLong.Withf("a name may have at most %d bytes", MaxName)
		}
		if name == "" || name == "." || name == ".." || strings.IndexByte(name, 0) >= 0 {
			return branch.ErrInvalid.Withf(`%q is not a path: write it as "a/b/c", with no ".", ".." or NUL`, path)
		}
	}
	return nil
}
