package layout_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// TestHeadersHideNoSideEffect allows an if or a switch to begin only with a declaration, or with a call whose error it goes on to check.
func TestHeadersHideNoSideEffect(t *testing.T) {
	files := token.NewFileSet()
	var hidden []string
	err := filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") {
			return err
		}
		file, err := parser.ParseFile(files, path, nil, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		for node := range ast.Preorder(file) {
			if first := header(node); first != nil && !plain(first) {
				hidden = append(hidden, files.Position(first.Pos()).String())
			}
		}
		return nil
	})
	require.NoError(t, err)
	require.Empty(t, hidden, "give each of these a line of its own")
}

func header(node ast.Node) ast.Stmt {
	switch node := node.(type) {
	case *ast.IfStmt:
		return node.Init
	case *ast.SwitchStmt:
		return node.Init
	}
	return nil
}

func plain(first ast.Stmt) bool {
	assignment, ok := first.(*ast.AssignStmt)
	if !ok {
		return false
	}
	last, named := assignment.Lhs[len(assignment.Lhs)-1].(*ast.Ident)
	return assignment.Tok == token.DEFINE || named && last.Name == "err" && len(assignment.Rhs) == 1
}
