package files

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
)

func TestMergedFilesHaveInodesOfTheirOwn(t *testing.T) {
	target := fork(t, "main")
	dir := mounted(t, target)
	sh(t, dir, `echo base > f; echo base > g`)
	source := fork(t, target.Name)
	sh(t, mounted(t, source), `mv f ours; mv g moved; mkdir both; echo 1 > both/a`)
	sh(t, dir, `mv f theirs; echo more >> theirs; mkdir both`)
	kept, inside := sh(t, dir, `stat -c %i g both`), open(t, dir+"/both", os.O_RDONLY)

	// With the old name left out, it is no rename, and both copies stay.
	reply, err := shared.Client.Merge(t.Context(), api.MergeRequest{Branch: source.Name, Exclude: []api.Exclusion{{Store: "files", Name: "f"}}})
	require.NoError(t, err)
	require.Empty(t, reply.Conflicts)
	require.Equal(t, kept, sh(t, dir, `stat -c %i moved both`))
	require.Equal(t, "differ\n", sh(t, dir, `diff -q ours theirs > /dev/null || echo differ`))
	names, err := inside.Readdirnames(0)
	require.NoError(t, err)
	require.Equal(t, []string{"a"}, names)
}

func TestMergesOfTrees(t *testing.T) {
	const base = `mkdir d empty; echo base > d/f; echo base > g; echo base > h1; ln h1 h2`
	for _, c := range []struct {
		name, ours, theirs string
		conflict           string // kind and path
	}{
		{"different files in one directory", `echo 1 > d/a`, `echo 2 > d/b`, ""},
		{"the same new directory", `mkdir -p n/m; echo 1 > n/m/a`, `mkdir -p n/m; echo 2 > n/m/b`, ""},
		{"the same contents", `echo same > g`, `echo same > g`, ""},
		{"both remove a file", `rm -f g`, `rm -f g`, ""},
		{"a rename beside an edit", `mv d e`, `echo 2 > g`, ""},
		{"a hard link is edited", `echo 1 >> h1`, `echo 2 > g`, ""},
		{"both edit a file", `echo 1 > g`, `echo 2 > g`, "both_changed g"},
		{"an edit and a removal", `echo 1 > g`, `rm g`, "both_changed g"},
		{"a file and a directory", `echo 1 > x`, `mkdir x`, "both_changed x"},
		{"adding to a removed directory", `echo 1 > d/a`, `rm -r d`, "tree_shape d/a"},
		{"adding to a renamed directory", `echo 1 > d/a`, `mv d e`, "tree_shape d/a"},
		{"removing a directory that has grown", `rmdir empty`, `echo 2 > empty/a`, "tree_shape empty"},
		{"renaming a directory that has grown", `mv d e`, `echo 2 > d/a`, "tree_shape d"},
		{"adding to what is now a file", `echo 1 > empty/a`, `rmdir empty; echo 2 > empty`, "tree_shape empty/a"},
	} {
		t.Run(c.name, func(t *testing.T) {
			target := fork(t, "main")
			dir, plain := mounted(t, target), t.TempDir()
			sh(t, dir, base)
			source := fork(t, target.Name)
			sh(t, mounted(t, source), c.ours)
			sh(t, dir, c.theirs)
			sh(t, plain, base+";"+c.theirs)
			require.Equal(t, survey(t, plain), survey(t, dir))

			conflicts := shared.Merge(t, source.Name).Conflicts
			if c.conflict == "" {
				require.Empty(t, conflicts)
				sh(t, plain, c.ours)
			} else {
				require.Len(t, conflicts, 1)
				require.Equal(t, c.conflict, string(conflicts[0].Kind)+" "+conflicts[0].Key)
			}
			require.Equal(t, survey(t, plain), survey(t, dir))
		})
	}
}
