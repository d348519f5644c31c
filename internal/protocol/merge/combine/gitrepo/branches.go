package gitrepo

import (
	"bytes"
	"io/fs"
	"maps"
	"slices"
	"strings"

	"github.com/go-git/go-git/v5/plumbing"
)

// BranchPrefix begins the name of each local branch.
const BranchPrefix = "refs/heads/"

// Branches says what a merge does to a repository's local branches, whose commits may be nowhere else.
type Branches struct {
	Had map[string]string // each ref's value before the merge
	// Dropped are those whose commits no ref would have any more. One that stays is not, if a reflog still names its last commit, as after an amendment.
	Dropped []string
	Stays   map[string]bool
	// Shifted says that one which counts would not have all its commits itself, so any other may be their only holder.
	Shifted bool
}

// CompareBranches takes a git directory before and after a merge, and whether a branch counts. What cannot be read holds no commit.
func CompareBranches(before, after fs.FS, counts func(name string) bool) Branches {
	was, now, left := state{dir: before}, state{dir: after}, new(budget(maxBytes))
	for _, side := range []*state{&was, &now} {
		_ = left.readRefs(side)
		side.packs, _ = fs.Glob(side.dir, "objects/pack/*.idx") // the pattern is valid
	}
	b, objects := Branches{Had: was.refs, Stays: map[string]bool{}}, newObjects(was, now, left)
	holds := func(tip string, names ...string) bool {
		var tips []plumbing.Hash
		for _, name := range names {
			if now.refs[name] == tip {
				return true
			} else if hash := resolve(now.refs, name); !hash.IsZero() && !strings.HasPrefix(name, "refs/tags/") { // a tag need not be a commit
				tips = append(tips, hash)
			}
		}
		if !plumbing.IsHash(tip) {
			return false
		}
		held, _ := objects.isAncestor(plumbing.NewHash(tip), tips...)
		return held
	}
	logged := func(tip, name string) bool {
		log, _ := left.read(after, "logs/"+name)
		return bytes.Contains(log, []byte(tip))
	}
	all := slices.Sorted(maps.Keys(now.refs))
	for _, name := range keys(was.refs) {
		tip := was.refs[name]
		if !strings.HasPrefix(name, BranchPrefix) || !validRef(name) || tip == "" || strings.HasPrefix(tip, symbolic) {
			continue
		} else if now.refs[name] == tip || !counts(name) || holds(tip, name) {
			continue
		}
		b.Shifted, b.Stays[name] = true, now.refs[name] != ""
		remembered := b.Stays[name] && (logged(tip, name) || logged(tip, head))
		if !remembered && !holds(tip, all...) {
			b.Dropped = append(b.Dropped, name)
		}
	}
	return b
}
