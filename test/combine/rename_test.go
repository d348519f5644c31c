package combine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/branch"
)

const (
	renamable = `mkdir -p d/e empty; seq 20 >f; echo g >d/g; echo h >d/e/h; : >blank; ln -s f link; echo k >k1; ln k1 k2`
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
		{"by copies", `cp f a; rm f`, `cp f b; rm f`, "f"},
		{"removed by the target", `rm f`, `mv f b`, "f"},
		{"removed by the source", `mv f a`, `rm f`, "f"},
		{"a directory that the target removed", `rm -r d`, `mv d b`, "d"},
		{"a directory that the source removed", `mv d a`, `rm -r d`, "d"},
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

func TestAChoiceForARenamedDirectoryDropsNoEditUnasked(t *testing.T) {
	for _, c := range []struct {
		name, theirs, ours string
		side               branch.Side
	}{
		{"removed by the source", `mv d a; echo more >>a/e/h`, `rm -r d`, branch.Ours},
		{"removed by the target", `rm -r d`, `mv d b; echo more >>b/e/h`, branch.Theirs},
		{"renamed by both", `mv d a; echo more >>a/e/h`, `mv d b`, branch.Ours},
		{"a new mode", `chmod +x d/e/h; mv d a`, `mv d b`, branch.Ours},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			target, source := winners(t, renamable, c.theirs, c.ours)
			want := map[branch.Side]string{branch.Ours: source.sh(listAll), branch.Theirs: target.sh(listAll)}
			conflicts := source.merge(api.MergeRequest{}).Conflicts
			require.Equal(t, target.area+"/d", conflicts[0].Key)
			request := api.MergeRequest{Choices: []api.Choice{{Conflict: conflicts[0].ID, Take: c.side}}}
			var asked []string
			for _, conflict := range source.merge(request).Conflicts {
				asked = append(asked, conflict.Key)
			}
			require.Contains(t, asked, target.area+"/d/e/h")
			source.settle(request, c.side)
			require.Equal(t, want[c.side], target.sh(listAll))
		})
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
		{"different files", renamable, `mv f a; rm link`, `rm link; mv blank b`, `test -f a -a -f b`},
		{"equal, by a copy", renamable, `mv f a; mv d b`, `cp f a; cp -r d b; rm -r f d`, `test -f a -a -f b/e/h`},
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

// settle merges, and takes one side of each conflict until none is left. It returns how many times it was refused.
func (d *desk) settle(request api.MergeRequest, side branch.Side) (refusals int) {
	d.t.Helper()
	for reply := d.merge(request); !reply.Landed; reply = d.merge(request) {
		refusals++
		require.Less(d.t, refusals, 5, "%s", reply.Conflicts)
		for _, conflict := range reply.Conflicts {
			request.Choices = append(request.Choices, api.Choice{Conflict: conflict.ID, Take: side})
		}
	}
	return refusals
}

func TestNoOptionLandsHalfOfARename(t *testing.T) {
	for _, c := range []struct {
		name, theirs, ours, excluded string
		refusals                     int
	}{
		{"into a directory that is gone", `rmdir empty`, `mv f empty/`, "", 1},
		{"a directory into one that is gone", `rmdir empty`, `mv d empty/; sed -i s/g/G/ empty/d/g`, "", 1},
		{"a link into one that is gone", `rmdir empty`, `mv link k1 empty/`, "", 1},
		{"onto a new file", `echo new >a`, `mv f a`, "", 1},
		{"onto a new file, by a copy", `echo new >a`, `cp f a; rm f`, "", 2},
		{"in a chain", `echo new >a`, `mv f a; mv d/g f`, "", 2},
		{"of an edited file", `echo more >>f`, `mv f a`, "", 1},
		{"of a file that both edited", `echo more >>f`, `mv f a; echo other >>a`, "", 2},
		{"into an excluded directory", `:`, `mv f d empty/`, "empty", 1},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			target, source := winners(t, renamable, c.theirs, c.ours)
			const state = listAll + `; grep -r . | sort`
			before, request := target.sh(state), api.MergeRequest{}
			if c.excluded != "" {
				request.Exclude = []api.Exclusion{{Store: branch.Files, Name: target.area + "/" + c.excluded}}
			}
			require.Equal(t, c.refusals, source.settle(request, branch.Theirs))
			require.Equal(t, before, target.sh(state))
		})
	}
}

func TestWhatMovesOutOfSightCanStillLand(t *testing.T) {
	target, source := winners(t, `echo f >f; echo g >g`, `:`, `sed -i.bak s/f/saved/ f; mv g g.bak`)
	require.Equal(t, 1, source.settle(api.MergeRequest{Exclude: []api.Exclusion{{Store: branch.Files, Name: "*.bak"}}}, branch.Ours))
	require.Equal(t, "f:saved\n", target.sh(`grep -r .`))
}
