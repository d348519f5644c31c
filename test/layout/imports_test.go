// Package layout_test holds the source tree to the layers in docs/architecture.md.
package layout_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	module = "github.com/tinedb/tine/"
	root   = "../.."
)

// layers lists the tree from the top down. A package may import from its own
// directory, and from any directory on a later line.
var layers = [][]string{
	{"cmd"},
	{"internal/csi"},
	{"internal/dev", "internal/bench", "internal/ops/export", "internal/sandbox", "internal/checkout"},
	{"client"},
	{"internal/node", "internal/standin"},
	{"internal/ops"},
	{"internal/door"},
	{"internal/protocol"},
	{"internal/rows", "internal/files", "internal/objects"},
	{"internal/manifest", "internal/index"},
	{"internal/consensus", "internal/blob"},
	{"api"},
	{"internal/base"},
	{"internal/branch"},
}

// source is one file of the product, tests aside.
type source struct {
	path, dir string
	syntax    *ast.File
}

func (s source) imports() []string {
	var paths []string
	for _, spec := range s.syntax.Imports {
		path, _ := strconv.Unquote(spec.Path.Value)
		paths = append(paths, strings.TrimPrefix(path, module))
	}
	return paths
}

func sources(t *testing.T) []source {
	var all []source
	for _, top := range []string{"api", "client", "cmd", "internal"} {
		err := filepath.WalkDir(filepath.Join(root, top), func(path string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
				return err
			}
			name := strings.TrimPrefix(path, root+"/")
			if strings.HasSuffix(filepath.Dir(name), "test") { // fixtures, such as blobtest
				return nil
			}
			syntax, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution)
			all = append(all, source{name, filepath.Dir(name), syntax})
			return err
		})
		require.NoError(t, err)
	}
	require.NotEmpty(t, all)
	return all
}

func under(path string, dirs ...string) bool {
	return slices.ContainsFunc(dirs, func(dir string) bool { return path == dir || strings.HasPrefix(path, dir+"/") })
}

// place returns the line of layers that holds a package, and its directory there.
func place(path string) (line int, dir string) {
	for line, dirs := range layers {
		for _, dir := range dirs {
			if under(path, dir) {
				return line, dir
			}
		}
	}
	return -1, ""
}

func TestImportsPointDown(t *testing.T) {
	for _, file := range sources(t) {
		line, dir := place(file.dir)
		require.NotEmpty(t, dir, "%s is in no layer", file.path)
		for _, path := range file.imports() {
			otherLine, otherDir := place(path)
			if otherDir != "" && otherDir != dir && otherLine <= line {
				t.Errorf("%s imports %s, which is not below it", file.path, path)
			}
		}
	}
}

func TestEachDependencyHasItsOwners(t *testing.T) {
	owners := map[string][]string{
		"internal/standin":          {"internal/standin", "internal/dev", "cmd"},
		"github.com/hanwen/go-fuse": {"internal/files/mount"},
		"github.com/go-git":         {"internal/protocol/merge/combine/gitrepo"},
		"google.golang.org/grpc":    {"internal/csi"},
		"go.etcd.io/raft":           {"internal/consensus"},
		"github.com/pganalyze":      {"internal/rows", "internal/door/sql"},
		"github.com/jackc":          {"internal/rows", "internal/door/sql", "internal/standin", "internal/bench", "internal/dev"},
	}
	for _, file := range sources(t) {
		for _, path := range file.imports() {
			for dependency, dirs := range owners {
				if under(path, dependency) && !under(file.dir, dirs...) {
					t.Errorf("%s imports %s, which only %v may", file.path, path, dirs)
				}
			}
		}
	}
}

// Calls between processes carry error codes, and nothing else of package branch.
func TestBaseKnowsNothingOfBranches(t *testing.T) {
	for _, file := range sources(t) {
		if !under(file.dir, "internal/base") {
			continue
		}
		for node := range ast.Preorder(file.syntax) {
			use, ok := node.(*ast.SelectorExpr)
			if !ok {
				continue
			}
			pkg, ok := use.X.(*ast.Ident)
			if ok && pkg.Name == "branch" && !strings.Contains(use.Sel.Name, "Err") {
				t.Errorf("%s uses branch.%s", file.path, use.Sel.Name)
			}
		}
	}
}
