package gitrepo

import (
	"bytes"
	"math"
	"path"
	"slices"
	"strings"

	"github.com/bmatcuk/doublestar/v4"
)

// Ignores are the patterns that apply in one directory of a working tree. See gitignore(5).
//
// The matcher of go-git is no use here: it lets a negation that matches a directory take back all that is in it.
type Ignores struct {
	outer    *Ignores // which every directory below shares
	dir      string   // of the file that has them, with a slash unless it is the root
	patterns []ignore
}

type ignore struct {
	glob          string
	negated, dirs bool
	anywhere      bool // it is matched with a path's last name
	literal       bool
}

// IgnoresSize bounds the memory that With takes for a file.
func IgnoresSize(contents []byte) int64 {
	const ofOne = 64
	return int64(3*len(contents) + ofOne*bytes.Count(contents, []byte("\n")))
}

// With adds the patterns of a file whose paths count from dir. A nil Ignores has none.
func (all *Ignores) With(dir string, contents []byte) *Ignores {
	var patterns []ignore
	for line := range strings.Lines(strings.TrimPrefix(string(contents), "\ufeff")) {
		line = strings.TrimRight(line, "\r\n")
		text := strings.TrimRight(line, " ")
		if strings.HasSuffix(text, `\`) && text != line {
			text += " "
		}
		if text == "" || text[0] == '#' {
			continue
		}
		var pattern ignore
		text, pattern.negated = strings.CutPrefix(text, "!")
		text, pattern.dirs = strings.CutSuffix(text, "/")
		pattern.anywhere = !strings.Contains(text, "/")
		if strings.HasSuffix(text, "/**") { // which does not match the directory itself
			text += "/*"
		}
		pattern.glob = fromGits.Replace(strings.TrimPrefix(text, "/"))
		pattern.literal = !strings.ContainsAny(pattern.glob, `*?[\`)
		patterns = append(patterns, pattern)
	}
	if patterns == nil {
		return all
	}
	return &Ignores{all, strings.TrimPrefix(dir+"/", "/"), patterns}
}

// fromGits escapes the braces that are not escaped yet, since git has no alternatives, and spells out its classes of characters.
var fromGits = strings.NewReplacer(`\\`, `\\`, `\{`, `\{`, `\}`, `\}`, "{", `\{`, "}", `\}`,
	"[:alnum:]", "0-9A-Za-z", "[:alpha:]", "A-Za-z", "[:blank:]", " \t", "[:cntrl:]", "\x01-\x1f\x7f", "[:digit:]", "0-9", "[:graph:]", `"-~!`,
	"[:lower:]", "a-z", "[:print:]", " -~", "[:punct:]", "\"-.!:-@[-`\\{-~", "[:space:]", " \t\n\r", "[:upper:]", "A-Z", "[:xdigit:]", "0-9A-Fa-f")

// Match reports whether a path is ignored, given that its directory is not.
func (all *Ignores) Match(path string, isDir bool) bool {
	return all.MatchWithin(new(int64(math.MaxInt64)), path, isDir)
}

// MatchWithin is Match for patterns that a fork has written. It takes from some steps, of about 20 ns each, and gives up once those are negative.
func (all *Ignores) MatchWithin(steps *int64, path string, isDir bool) bool {
	last := path[strings.LastIndexByte(path, '/')+1:]
	for ; all != nil; all = all.outer {
		inside := strings.TrimPrefix(path, all.dir)
		for _, pattern := range slices.Backward(all.patterns) {
			name := inside
			if pattern.anywhere {
				name = last
			}
			*steps--
			if !pattern.literal {
				*steps -= int64(len(pattern.glob)) * int64(len(name)) / 32
			}
			if *steps < 0 {
				return false
			} else if (isDir || !pattern.dirs) && pattern.matches(name) {
				return !pattern.negated
			}
		}
	}
	return false
}

func (pattern ignore) matches(name string) bool {
	if pattern.literal {
		return pattern.glob == name
	}
	matches, _ := doublestar.Match(pattern.glob, name) // a malformed one matches nothing
	return matches
}

// Tracks reports whether the index has a path, or any below it.
func (x *IndexFile) Tracks(name string) bool {
	_, found := x.Find(name)
	i, _ := slices.BinarySearchFunc(x.Entries, name+"/", func(e IndexEntry, name string) int { return strings.Compare(e.Name, name) })
	return found || i < len(x.Entries) && strings.HasPrefix(x.Entries[i].Name, name+"/")
}

// Skips reports whether a sparse checkout leaves a path out. A sparse index has one entry for a whole directory.
func (x *IndexFile) Skips(name string) bool {
	const skipWorktree = 0x40 // in the first byte of the extended flags
	if entry, found := x.Find(name); found {
		return x.flags(entry)&extendedFlag != 0 && entry.fixed[len(entry.fixed)-2]&skipWorktree != 0
	}
	dir, _ := path.Split(strings.TrimSuffix(name, "/"))
	return dir != "" && x.Skips(dir)
}
