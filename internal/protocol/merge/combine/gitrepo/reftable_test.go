package gitrepo

import (
	"bytes"
	"io/fs"
	"math/rand/v2"
	"os"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

// Git 2.56 wrote these tables, in blocks of 256 bytes, and listed their refs and stashes. Later tables delete one of each.
func TestReftablesAreReadAsGitReadsThem(t *testing.T) {
	for _, format := range []string{"sha1", "sha256"} {
		t.Run(format, func(t *testing.T) {
			dir := os.DirFS("testdata/" + format)
			text := func(name string) string {
				contents, err := fs.ReadFile(dir, name)
				require.NoError(t, err)
				return string(contents)
			}
			want := map[string]string{head: symbolic + "refs/heads/main"}
			for line := range strings.Lines(text("refs.txt")) {
				name, hash, _ := strings.Cut(strings.TrimSpace(line), " ")
				want[name] = hash
			}
			want["ORIG_HEAD"] = want["refs/heads/main"] // which that list leaves out
			read := state{dir: dir}
			require.NoError(t, new(budget(maxBytes)).readTables(&read))
			require.Equal(t, want, read.refs)
			require.Equal(t, strings.Fields(text("stashes.txt")), Logged(string(read.logs[stashRef])))

			tables := strings.Fields(text(TableList))
			only := func(table []byte) fs.FS {
				return fstest.MapFS{TableList: {Data: []byte("first\n")}, "reftable/first": {Data: table}}
			}
			first, noDraft := []byte(text("reftable/"+tables[0])), func(string) []byte { return nil }
			require.Equal(t, []string{stashRef}, CompareBranches(only(first), dir, noDraft).Dropped(), "main has the deleted branch's commit")
			require.Empty(t, CompareBranches(dir, only(first), noDraft).Dropped())
			require.NotEmpty(t, CompareBranches(only(first[:100]), dir, noDraft).Dropped())

			random, refused := rand.New(rand.NewPCG(1, 1)), 0
			for range 500 {
				damaged := bytes.Clone(first)
				damaged[random.IntN(len(damaged))] = byte(random.Uint32())
				if new(budget(maxBytes)).readTables(&state{dir: only(damaged)}) != nil {
					refused++
				}
			}
			require.Positive(t, refused)
		})
	}
}
