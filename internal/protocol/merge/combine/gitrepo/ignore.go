package gitrepo

import (
	"path"
	"slices"
	"strings"

	"github.com/bmatcuk/doublestar/v4"
)

// Ignores are the patterns that apply in one directory of a working tree, weakest first. See gitignore(5).
//
// The matcher of go-git is no use here: it lets a negation that matches a directory take back all that is in it.
type Ignores []ignore

type ignore struct {
	dir           string // of the file that has it, with a slash unless it is the root
	glob          string
	negated, dirs bool
}

// With adds the patterns of a file whose paths count from dir.
func (all Ignores) With(dir string, contents []byte) Ignores {
	all = slices.Clip(all)
	for line := range strings.Lines(strings.TrimPrefix(string(contents), "\ufeff")) {
		line = strings.TrimRight(line, "\r\n")
		text := strings.TrimRight(line, " ")
		if strings.HasSuffix(text, `\`) && text != line {
			text += " "
		}
		if text == "" || text[0] == '#' {
			continue
		}
		pattern := ignore{dir: strings.TrimPrefix(dir+"/", "/")}
		text, pattern.negated = strings.CutPrefix(text, "!")
		text, pattern.dirs = strings.CutSuffix(text, "/")
		if !strings.Contains(text, "/") {
			text = "**/" + text
		} else if strings.HasSuffix(text, "/**") { // which does not match the directory itself
			text += "/*"
		}
		pattern.glob = fromGits.Replace(strings.TrimPrefix(text, "/"))
		all = append(all, pattern)
	}
	return all
}

// fromGits escapes the braces that are not escaped yet, since git has no alternatives, and spells out its classes of characters.
var fromGits = strings.NewReplacer(`\\`, `\\`, `\{`, `\{`, `\}`, `\}`, "{", `\{`, "}", `\}`,
	"[:alnum:]", "0-9A-Za-z", "[:alpha:]", "A-Za-z", "[:blank:]", " \t", "[:cntrl:]", "\x01-\x1f\x7f", "[:digit:]", "0-9", "[:graph:]", `"-~!`,
	"[:lower:]", "a-z", "[:print:]", " -~", "[:punct:]", "\"-.!:-@[-`\\{-~", "[:space:]", " \t\n\r", "[:upper:]", "A-Z", "[:xdigit:]", "0-9A-Fa-f")

// Match reports whether a path is ignored, given that its directory is not.
func (all Ignores) Match(path string, isDir bool) bool {
	for _, pattern := range slices.Backward(all) {
		matches, _ := doublestar.Match(pattern.glob, strings.TrimPrefix(path, pattern.dir)) // a malformed one matches nothing
		if matches && (isDir || !pattern.dirs) {
			return !pattern.negated
		}
	}
	return false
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
