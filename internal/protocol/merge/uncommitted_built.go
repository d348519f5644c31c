package merge

import (
	"bytes"
	"context"
	"encoding/csv"
	"path"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/files/tree"
	filewire "github.com/tinedb/tine/internal/files/wire"
	"github.com/tinedb/tine/internal/index"
	"github.com/tinedb/tine/internal/protocol/merge/combine/gitrepo"
)

// Git ignores secrets.yml and data/ just as it does a.o and build/. So a file counts as built only if something says that a tool has made it.
// A tool that is not known here costs a choice, and never a file.

var (
	// Nobody writes these by hand, so they need not be ignored. Many projects leave them to each user's own list, which no node can read.
	alwaysBuilt = patterns(`__pycache__/ .pytest_cache/ .mypy_cache/ .ruff_cache/ *.pyc *.o .coverage .coverage.*.[0-9]* .DS_Store`)

	// These count only if git ignores them. They are two lists, since main.d is built and conf.d/ is not.
	builtDirs = patterns(`
		build/ _build/ .build/ build-*/ cmake-build-*/ CMakeFiles/ .deps/ .libs/ dist/ dist-*/ out/ target/ bin/ obj/ gen/ generated/ _site/
		node_modules/ vendor/ deps/ Pods/ *.egg-info/ .eggs/ .tox/ .nox/ .gradle/ .next/ .nuxt/ .output/ .svelte-kit/ .turbo/ .dart_tool/
		cache/ .cache/ .*-cache/ .*_cache/ .hypothesis/ coverage/ htmlcov/ .nyc_output/ test-results/ playwright-report/`)
	builtFiles = patterns(`
		*.a *.lo *.la *.so *.so.* *.d *.gcda *.gcno *.class *.jar *.wasm *.exe *.dll *.whl *.pdf *.aux *.map *.min.js *.min.css *.tsbuildinfo
		*.log *.pid *.cache .*cache .ninja_* cover.out coverage.* lcov.info junit*.xml compile_commands.json`)

	// A directory of any name is built if it has one of these.
	marksOfBuilds = []string{"CACHEDIR.TAG", "pyvenv.cfg", "conda-meta", "CMakeCache.txt", "build.ninja"}
)

func patterns(words string) *gitrepo.Ignores {
	return new(gitrepo.Ignores).With("", []byte(strings.Join(strings.Fields(words), "\n")))
}

// builtAround returns the highest directory of the target's that holds a path and is built, or "".
func (g *guard) builtAround(ctx context.Context, name string) string {
	dir, _ := filewire.Split(name)
	top, asked := g.built[dir]
	if asked || dir == "" || g.treeAt(ctx, dir).root == dir { // a repository inside a build is judged by itself
		return top
	}
	top = g.builtAround(ctx, dir)
	if top == "" && g.isBuiltDir(ctx, dir) {
		top = dir
	}
	g.built[dir] = top
	return top
}

func (g *guard) isBuiltDir(ctx context.Context, dir string) bool {
	if alwaysBuilt.Match(path.Base(dir), true) {
		return true
	} else if !g.ignorer.matches(ctx, dir, true) {
		return false
	}
	hasMark := func(mark string) bool { return g.theirs(tree.Key(dir+"/"+mark)) != nil }
	return builtDirs.Match(path.Base(dir), true) || slices.ContainsFunc(marksOfBuilds, hasMark)
}

// isBuilt reports whether the source may replace one of the target's untracked files unasked.
func (g *guard) isBuilt(ctx context.Context, name string, dir bool) bool {
	switch base := path.Base(name); {
	case alwaysBuilt.Match(base, dir), g.builtAround(ctx, name) != "":
		return true
	case dir || !g.ignorer.matches(ctx, name, false):
		return false
	default:
		return builtFiles.Match(base, false) || g.isProgram(ctx, name)
	}
}

// isProgram goes by a file's first bytes, or by the Makefile beside it. Make also copies settings from their examples, but those have a dot in their names.
func (g *guard) isProgram(ctx context.Context, name string) bool {
	const elf = "\x7fELF"
	if string(g.start(ctx, g.theirs(tree.Key(name)), len(elf))) == elf {
		return true
	}
	dir, base := filewire.Split(name)
	if strings.Contains(base, ".") {
		return false
	}
	return strings.Contains("\n"+g.text(ctx, g.theirs(tree.Key(filewire.Join(dir, "Makefile"))), nil), "\n"+base+":")
}

// An old package's files would break the new one, and its installer would have removed them on main too.

// recordedByPip returns the paths that pip has installed for the Python packages whose records are among some files.
func (g *guard) recordedByPip(ctx context.Context, files []stake) map[string]bool {
	recorded := map[string]bool{}
	for _, s := range files {
		if name := tree.Path(s.key); strings.HasSuffix(name, ".dist-info/RECORD") {
			rows, _ := csv.NewReader(strings.NewReader(g.text(ctx, g.theirs(s.key), nil))).ReadAll() // if it is damaged, the files stay
			for _, row := range rows {
				recorded[path.Join(name, "../..", row[0])] = true
			}
		}
	}
	return recorded
}

// isInReplacedPackage reports whether a path lies in one under node_modules that the merge replaces with another version.
func (g *guard) isInReplacedPackage(name string) bool {
	for dir, _ := filewire.Split(name); strings.Contains("/"+dir, "/node_modules/"); dir, _ = filewire.Split(dir) {
		key := tree.Key(dir + "/package.json")
		if was, now := g.theirs(key), g.merged(key); was != nil && now != nil && !sameContents(was, now) {
			return true
		}
	}
	return false
}

// start returns so many of a file's first bytes, or nil if it has fewer.
func (g *guard) start(ctx context.Context, file *index.Entry, size int) []byte {
	var start bytes.Buffer
	if isRegular(file) && blob.Size(file.Extents) >= int64(size) {
		g.note(g.space.blobs.Read(ctx, &start, file.Extents, 0, int64(size)))
	}
	return start.Bytes()
}
