package tree

import (
	"strings"

	filewire "github.com/tinedb/tine/internal/files/wire"
)

// A path's record has the key directory NUL name, so a directory's entries are
// adjacent. Two kinds of record end in a further NUL, and stay out of merges:
//
//   - Right after a directory's record come its times, once they have changed.
//     Kept apart, they can be set without being read, so writers in one directory
//     neither retry nor conflict.
//   - The record at writtenKey tells, by its stamp, whether a fork has written. Each merge of files renews it.
const writtenKey = "\x00\x00\x00"

// Key returns the index key of a path.
func Key(path string) string {
	dir, name := filewire.Split(path)
	return dir + "\x00" + name
}

// Path is the inverse of Key.
func Path(key string) string {
	dir, name, _ := strings.Cut(key, "\x00")
	return filewire.Join(dir, name)
}

// Mergeable reports whether key is a path's. Merges and diffs skip the others.
func Mergeable(key string) bool { return strings.Count(key, "\x00") == 1 }

func timesKey(dir string) string { return Key(dir) + "\x00" }

// entryRange bounds the records of dir's entries whose names come after a name.
func entryRange(dir, after string) (from, to string) {
	return dir + "\x00" + after + "\x01", dir + "\x01"
}

// deepRange bounds the records of everything inside dir's subdirectories.
func deepRange(dir string) (from, to string) { return dir + "/", dir + "0" }
