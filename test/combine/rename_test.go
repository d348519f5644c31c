package combine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/branch"
)

const (
	renamable = `mkdir -p d/e empty; echo f >f; echo g >d/g; echo h >d/e/h; : >blank; ln -s f link; echo k >k1; ln k1 k2`
	listAll   = `find . -mindepth 1 -printf '%P\n' | sort | xargs`
)

// winners returns a target in which the first has landed, and the second.
func winners(t *testing.T, base, first, second string) (target, source *desk) {
	target = onMain(t).fork()
	target.sh(base)
	other, source := target.fork(), target.fork()
	other.sh(first)
	source.sh(second)
	require.Empty(t, other.merge(api.MergeRequest{}).Conflicts)
	return target, source
}

func TestTwoRenamesOfOneFileConflict(t *testing.T) {
	for _, c := range []struct{ name, theirs, ours, key string }{
		{"a file", `mv f a`, `mv f b`, "f"},
		{"edited in place", `mv f a; echo more >>a`, `echo other >>f; mv f d/b`, "f"},
		{"an empty file", `mv blank a`, `mv blank b`, "blank"},
		{"a symbolic link", `mv link a`, `mv link b`, "link"},
		{"a directory", `mv d a`, `mv d b`, "d"},
		{"an empty directory", `mv empty a`, `mv empty b`, "empty"},
		{"inside one new directory", `mv d a; mv a/g a/one`, `mv d a; mv a/g a/two`, "d/g"},
		{"both of its names", `mv k1 a1; mv k2 a2`, `mv k1 b1; mv k2 b2`, "k1"},
	} {
		for _, side := range []branch.Side{branch.Ours, branch.Theirs} {
			t.Run(c.name+"/"+string(side), func(t *testing.T) {
				t.Parallel()
				target, source := winners(t, renamable, c.theirs, c.ours)
				want := map[branch.Side]string{branch.Ours: source.sh(listAll), branch.Theirs: target.sh(listAll)}
				conflict := source.refused("renamed")
				require.Equal(t, target.area+"/"+c.key, conflict.Key)
				require.Equal(t, want[branch.Theirs], target.sh(listAll))
				require.Empty(t, source.merge(api.MergeRequest{Choices: []api.Choice{{Conflict: conflict.ID, Take: side}}}).Conflicts)
				require.Equal(t, want[side], target.sh(listAll))
			})
		}
	}
}

func TestAChoiceOfRenamesKeepsNewLinks(t *testing.T) {
	for _, c := range []struct {
		name, theirs, ours string
		side               branch.Side
		want               string
	}{
		{"the target's link", `mv f a; ln a twin`, `mv f b`, branch.Ours, "b twin"},
		{"the target's link, which sorts first", `mkdir d; mv f d/f; ln d/f twin`, `mv f b`, branch.Ours, "b d twin"},
		{"the source's link", `mv f a`, `mv f b; ln b twin`, branch.Theirs, "a twin"},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			target, source := winners(t, `echo f >f`, c.theirs, c.ours)
			choice := api.Choice{Conflict: source.refused("renamed").ID, Take: c.side}
			require.Empty(t, source.merge(api.MergeRequest{Choices: []api.Choice{choice}}).Conflicts)
			require.Equal(t, c.want+"\n", target.sh(listAll))
			require.Equal(t, "2\n", target.sh(`find . -type f -printf '%i\n' | sort -u | wc -l`))
		})
	}
}

func TestRenamesOfAFileThatAMergeBroughtConflict(t *testing.T) {
	intoBoth(t, "refreshed", func(t *testing.T, target *desk) {
		first, second := target.fork(), target.fork()
		target.sh(`echo f >f`)
		target.into(first, "")
		target.into(second, "")
		first.sh(`mv f a`)
		second.sh(`mv f b; echo more >>b`)
		first.into(target, "")
		second.refused("renamed")
	})
}

func TestSavesThatKeepBackupsAreNoRenames(t *testing.T) {
	target, source := winners(t, `seq 9 >f`, `sed -i~ s/1/x/ f`, `sed -i.bak s/9/y/ f`)
	source.combine()
	require.Equal(t, "f f.bak f~\nx 2 3 4 5 6 7 8 y\n", target.sh(listAll+`; xargs <f`))
}

func TestRenamesThatAgreeMerge(t *testing.T) {
	for _, c := range []struct{ name, base, theirs, ours, check string }{
		{"equal", renamable, `mv f a; mv d b`, `mv f a; mv d b`, `test -f a -a -f b/e/h`},
		{"equal, with hard links", renamable, `mv k1 a`, `mv k1 a`, `test a -ef k2`},
		{"one hard link goes", renamable, `rm k1`, `rm k1`, `test -f k2`},
		{"different files", renamable, `mv f a; rm blank`, `rm f; mv blank b`, `test -f a -a -f b`},
		{"a copy", renamable, `mv f a`, `mv f a; cp a b`, `test -f a -a -f b`},
		{"git's own", repository + `echo x >.git/note`, `mv .git/note .git/a`, `mv .git/note .git/b`, `git fsck`},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			target, source := winners(t, c.base, c.theirs, c.ours)
			require.Empty(t, source.merge(api.MergeRequest{}).Conflicts)
			target.sh(c.check)
		})
	}
}
