package merge

import (
	"strings"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/files/tree"
	"github.com/tinedb/tine/internal/index"
)

// shownKey returns a key as a token with a scope sees it, if it does.
func shownKey(scope branch.Scope, store branch.Store, key string) (_ string, shown bool) {
	if store == branch.Objects {
		return key, strings.HasPrefix(key, scope.Prefix)
	}
	path, shown := scope.Relative(tree.Path(key))
	return tree.Key(path), shown
}

// shownEntry returns a file with only the hard links that a scope shows.
func shownEntry(scope branch.Scope, entry *index.Entry) *index.Entry {
	if entry == nil || entry.Links == nil || scope.Path == "" {
		return entry
	}
	shown := *entry
	shown.Links = scope.Links(entry.Links)
	return &shown
}
