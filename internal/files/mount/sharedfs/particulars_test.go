package sharedfs

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
)

func TestANodeIsSmall(t *testing.T) { require.LessOrEqual(t, unsafe.Sizeof(node{}), uintptr(192)) }

// A change to ordinary would be one to nearly every file of every mount.
func TestParticularsAreSetOnlyThroughOwn(t *testing.T) {
	onlyRead := []string{"MayMislead", "Repeats", "Skip"} // of the methods of fields that are no pointers
	paths, err := filepath.Glob("*.go")
	require.NoError(t, err)
	files, checked := token.NewFileSet(), 0
	// check follows an expression inwards, as far as it is part of the same memory.
	check := func(changed ast.Expr) {
		for outermost := true; ; outermost = false {
			selected, ok := changed.(*ast.SelectorExpr)
			if !ok {
				return
			}
			changed = selected.X
			field, particular := reflect.TypeFor[particulars]().FieldByName(selected.Sel.Name)
			if !particular || !outermost && field.Type.Kind() != reflect.Struct {
				continue
			}
			checked++
			owner := types.ExprString(selected.X)
			own := strings.HasSuffix(owner, ".own()") || owner == "p" || owner == "d" // p is own's result, and d a draft
			require.True(t, own, "%s", files.Position(selected.Pos()))
		}
	}
	for _, path := range paths {
		file, err := parser.ParseFile(files, path, nil, 0)
		require.NoError(t, err)
		for syntax := range ast.Preorder(file) {
			switch s := syntax.(type) {
			case *ast.AssignStmt:
				for _, changed := range s.Lhs {
					check(changed)
				}
			case *ast.IncDecStmt:
				check(s.X)
			case *ast.UnaryExpr:
				if s.Op == token.AND {
					check(s.X)
				}
			case *ast.CallExpr:
				if method, ok := s.Fun.(*ast.SelectorExpr); ok && !slices.Contains(onlyRead, method.Sel.Name) {
					check(method)
				}
			}
		}
	}
	require.Greater(t, checked, 40)
}
