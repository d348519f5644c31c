package gitrepo

import (
	"strings"

	filewire "github.com/tinedb/tine/internal/files/wire"
)

// A fork can put any bytes in git's files. Each parser checks the names that it reads, so the rest may walk up from any of them to the root.

// validPath reports whether a name, in any encoding, is one that git would check out: it stays in the working tree, and out of any git directory.
func validPath(name string) bool {
	for part := range strings.SplitSeq(name, "/") {
		if !validPart(part) {
			return false
		}
	}
	return len(name) <= maxName
}

// validPart is validPath for the name of a tree's entry.
func validPart(name string) bool {
	return name != "" && name != "." && name != ".." && name != ".git" && !strings.ContainsAny(name, "/\x00")
}

// validRef also keeps a name from packed-refs from being a path outside refs/, or one that no tree can hold.
func validRef(name string) bool {
	if !strings.HasPrefix(name, "refs/") || filewire.CheckPath(name) != nil {
		return false
	}
	return !strings.ContainsFunc(name, func(c rune) bool { return c <= ' ' })
}

// ordered reports whether an index has each stage of each name once, and in order. Only a split one's replacements have no name.
func (x *IndexFile) ordered() bool {
	entries := x.Entries
	for x.extensions["link"] != nil && len(entries) > 0 && entries[0].Name == "" {
		entries = entries[1:]
	}
	for i, entry := range entries {
		if entry.Name == "" || i > 0 && x.order(entries[i-1], entry) >= 0 {
			return false
		}
	}
	return true
}

// namesNothing reports whether no file of a working tree can be an entry's.
func (x *IndexFile) namesNothing(entry IndexEntry) bool {
	if x.extensions["sdir"] != nil { // a sparse index also has directories
		return !validPath(strings.TrimSuffix(entry.Name, "/"))
	}
	return !validPath(entry.Name)
}
