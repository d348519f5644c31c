package layout_test

import (
	"crypto/sha256"
	"fmt"
	"go/ast"
	"go/printer"
	"go/token"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/files/journal"
)

// A program that replaces another reads its mounts' journals if it has the same journal.Format, and would misread a record that has changed.
func TestTheJournalsFormatChangesWithItsRecords(t *testing.T) {
	takesCoder, numbersKinds := regexp.MustCompile(`\*(journal\.)?Coder\b`), regexp.MustCompile(`\bOf(Kernel|Cache|Tree)\b`)
	text := func(node ast.Node) string {
		var out strings.Builder
		require.NoError(t, printer.Fprint(&out, token.NewFileSet(), node))
		return strings.Join(strings.Fields(out.String()), " ")
	}
	var layouts []string
	for _, file := range sources(t) {
		if !under(file.dir, "internal/files") {
			continue
		}
		for node := range ast.Preorder(file.syntax) {
			var layout bool
			switch node := node.(type) {
			case *ast.FuncDecl:
				layout = takesCoder.MatchString(text(&ast.FuncDecl{Recv: node.Recv, Name: node.Name, Type: node.Type}))
			case *ast.FuncLit:
				layout = takesCoder.MatchString(text(node.Type))
			case *ast.GenDecl:
				layout = node.Tok == token.CONST && numbersKinds.MatchString(text(node))
			}
			if layout {
				layouts = append(layouts, text(node))
			}
		}
	}
	slices.Sort(layouts)
	require.Equal(t, "format 5: 05cc3cce932b", fmt.Sprintf("format %d: %.6x", journal.Format, sha256.Sum256(fmt.Append(nil, layouts))),
		"the code of a record has changed. If its bytes now differ from the last release's, raise journal.Format. Then put the new text here")
}
