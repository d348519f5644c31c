package layout_test

import (
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// In a PL/pgSQL handler, a code that ends in 000 matches its whole class, and so would swallow what the door must hear.
func TestNoHandlerCatchesAWholeClass(t *testing.T) {
	class := regexp.MustCompile(`(WHEN|OR) SQLSTATE '\w\w000'`)
	tree, read := os.DirFS(root), 0
	require.NoError(t, fs.WalkDir(tree, "internal", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".sql") {
			return err
		}
		text, err := fs.ReadFile(tree, path)
		require.Empty(t, string(class.Find(text)), path)
		read++
		return err
	}))
	require.NotZero(t, read)
}
