package merge

import (
	"context"
	"strings"

	"github.com/tinedb/tine/internal/index"
	"github.com/tinedb/tine/internal/protocol/merge/combine/gitrepo"
)

// alike reports whether two entries exist, and differ in nothing that anyone chose: only in
// their times, or in the stat data that git keeps in its index and renews on every git status.
func (j *joiner) alike(ctx context.Context, name string, a, b *index.Entry) (bool, error) {
	if a == nil && b == nil {
		return false, nil
	} else if a == nil || b == nil { // the root exists without an entry
		return j.space.same(ctx, a, b)
	}
	same, err := j.space.same(ctx, a, b)
	if same || err != nil || j.space.id != index.Files || !isGitIndex(name) || max(a.Size, b.Size) > gitrepo.MaxIndex {
		return same, err
	}
	for _, entry := range []*index.Entry{a, b} {
		if _, read := j.staged[entry]; !read {
			contents, err := j.space.contents(ctx, entry)
			if err != nil {
				return false, err
			}
			j.staged[entry] = gitrepo.Staged(contents)
		}
	}
	return j.staged[a] != "" && j.staged[a] == j.staged[b], nil
}

// needsTimes reports whether one side has deleted a file whose new time, on the other, is a
// claim to it. Git touches an object that it already has in place of writing it again.
func (s Space) needsTimes(name string, ours, theirs *index.Entry) bool {
	return s.id == index.Files && (ours == nil || theirs == nil) && strings.Contains(name, ".git/") && strings.Contains(name, "/objects/")
}

// joinable reports whether a name's lines may be joined. Most of git's own files mean nothing line by line.
func (s Space) joinable(name string) bool {
	dir, inside := splitGit(name)
	return s.id != index.Files || dir == "" || inside == "config" || inside == "info/exclude" || strings.HasPrefix(inside, "hooks/")
}
