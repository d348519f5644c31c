package merge

import (
	"cmp"
	"context"
	"path"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/bmatcuk/doublestar/v4"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/files/tree"
	filewire "github.com/tinedb/tine/internal/files/wire"
	"github.com/tinedb/tine/internal/index"
	"github.com/tinedb/tine/internal/protocol/merge/combine/gitrepo"
)

// An exclusion of files or objects is taken both literally and as a glob, so a
// name that holds a bracket needs no escaping. A glob with no slash matches at
// any depth, as in .gitignore. A literal name counts from the root.
// So does any other glob, and one that ends in a slash matches only directories.

// exclude drops the records that the exclusions name. It refuses an exclusion that
// leaves nothing out and looks like a mistake, since that would land what was meant to stay.
func (s Space) exclude(ctx context.Context, records []index.Record, exclusions []branch.Exclusion) ([]index.Record, error) {
	return s.without(ctx, records, exclusions, func(name string) error { return s.checkIdle(ctx, records, name) })
}

// without is exclude with any check for a name that matches none of the records.
func (s Space) without(ctx context.Context, records []index.Record, exclusions []branch.Exclusion, checkIdle func(name string) error) ([]index.Record, error) {
	kept := slices.Clone(records)
	for _, x := range exclusions {
		if x.Store != s.store {
			continue
		} else if err := cmp.Or(ctx.Err(), checkEffort(x.Name)); err != nil {
			return nil, err
		}
		excludes := s.excluder(ctx.Done(), x.Name)
		excluded := func(r index.Record) bool { return excludes(r.Key, isDir(r.Entry)) }
		if slices.ContainsFunc(records, excluded) {
			kept = slices.DeleteFunc(kept, excluded)
		} else if err := checkIdle(x.Name); err != nil {
			return nil, err
		}
	}
	return kept, ctx.Err()
}

// maxAlternatives bounds the patterns that one glob's braces stand for, since the matcher tries each.
const maxAlternatives = 1024

// checkEffort gives each comma to the last brace before it. That may count too many, but no escape or class can make it count too few.
func checkEffort(exclusion string) error {
	if len(exclusion) > 2*filewire.MaxPath {
		return branch.ErrInvalid.Withf("%.40q… is too long for a path or a glob", exclusion)
	}
	alternatives := 1
	for _, group := range strings.Split(exclusion, "{")[1:] {
		alternatives *= 1 + strings.Count(group, ",")
		if alternatives > maxAlternatives {
			return branch.ErrInvalid.Withf("the braces of %.40q… stand for over %d patterns; write fewer", exclusion, maxAlternatives)
		}
	}
	return nil
}

// excluder returns a test for the keys that an exclusion names.
func (s Space) excluder(stop <-chan struct{}, exclusion string) func(key string, isDir bool) bool {
	glob := globOf(exclusion)
	return func(key string, isDir bool) bool {
		name := s.name(key)
		if s.under(name, exclusion) {
			return true
		}
		// Whoever leaves out **/logs or **/build means neither git's reflogs, nor its branch of that name.
		if dir, inside := splitGit(name); s.id == index.Files && (gitrepo.Managed(inside) || isInner(inside)) && !strings.Contains(exclusion, ".git") {
			name, isDir = dir, true
		}
		return glob != "" && underGlob(stop, matchable(name, isDir, exclusion), glob)
	}
}

// excludes reports whether the plan names a file, given what either side has there.
func (j *joiner) excludes(key string, entry *index.Entry) bool {
	return j.space.isNamed(j.plan.Options.Exclude, key, entry)
}

func (s Space) isNamed(exclusions []branch.Exclusion, key string, entry *index.Entry) bool {
	return slices.ContainsFunc(exclusions, func(x branch.Exclusion) bool {
		return x.Store == branch.Files && s.excluder(nil, x.Name)(key, isDir(entry))
	})
}

// spareDirectories keeps two kinds that the source has removed, which only the target can tell: those that an exclusion names as
// directories, and those that hold nothing but what git ignores, and so stay after a pull too.
func (j *joiner) spareDirectories() {
	if j.plan.Options.Exclude == nil {
		return
	}
	spared := map[string]bool{}
	for _, ours := range slices.Backward(j.news) { // a directory's key precedes those of its entries
		if record, lands := j.landing[ours.Key]; !lands || record.Entry != nil || !isDir(j.theirs(ours.Key)) {
			continue
		}
		var holds, strands bool
		tree.Walk(j.txn, tree.Path(ours.Key), func(below index.Record) bool {
			if tree.Mergeable(below.Key) && j.merged(below.Key) != nil {
				holds, strands = true, strands || !j.ignored[below.Key] && !spared[below.Key]
			}
			return false
		})
		spared[ours.Key] = holds && !strands
		if spared[ours.Key] || j.excludes(ours.Key, j.theirs(ours.Key)) {
			delete(j.landing, ours.Key)
		}
	}
}

// matchable returns the part of a name that an exclusion may match.
func matchable(name string, isDir bool, exclusion string) string {
	if isDir || !strings.HasSuffix(exclusion, "/") {
		return name
	}
	return name[:max(0, strings.LastIndexByte(name, '/'))]
}

// checkIdle judges an exclusion that matches none of the records.
func (s Space) checkIdle(ctx context.Context, records []index.Record, exclusion string) error {
	if !doublestar.ValidatePattern(exclusion) {
		return branch.ErrInvalid.Withf("the exclusion %q names no changed %s, and is not a valid glob", exclusion, s.store)
	}
	if strings.ContainsRune(exclusion, utf8.RuneError) && slices.ContainsFunc(records, func(r index.Record) bool { return !utf8.ValidString(s.name(r.Key)) }) {
		return branch.ErrInvalid.Withf("the exclusion %q names no changed %s; write ? for each byte of a name that is not UTF-8", exclusion, s.store)
	}
	bare := strings.TrimSuffix(exclusion, "/")
	if strings.Contains(bare, "/") {
		return nil
	}
	for _, record := range records {
		if name := s.name(record.Key); record.Entry != nil && underGlob(ctx.Done(), matchable(name, isDir(record.Entry), exclusion), "**/"+bare) {
			return branch.ErrInvalid.Withf("the exclusion %q counts from the root, and would let %q land; write %q for any depth, or %q for the root alone",
				exclusion, name, "**/"+exclusion, "./"+exclusion)
		}
	}
	return nil
}

// globOf returns the pattern that an exclusion stands for, or "" if it is only a name.
func globOf(exclusion string) string {
	glob := strings.TrimSuffix(exclusion, "/")
	switch {
	case !doublestar.ValidatePattern(glob):
		return ""
	case strings.HasPrefix(glob, "./"):
		return fromRoot(glob)
	case !strings.ContainsAny(glob, `*?[{\`):
		return ""
	case !strings.Contains(exclusion, "/"):
		return "**/" + glob
	}
	return fromRoot(glob)
}

// underGlob reports whether a valid glob matches a name, or a directory above it. Once told to stop, it matches nothing.
func underGlob(stop <-chan struct{}, name, glob string) bool {
	for ; name != ""; name = name[:max(0, strings.LastIndexByte(name, '/'))] {
		select {
		case <-stop:
			return false
		default:
		}
		if doublestar.MatchUnvalidated(glob, name) {
			return true
		}
	}
	return false
}

func underPath(name, dir string) bool {
	dir = fromRoot(dir)
	return dir == "" || name == dir || strings.HasPrefix(name, dir+"/")
}

func fromRoot(name string) string { return path.Clean("/" + name)[1:] }
