package combine_test

import (
	"cmp"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/branch"
)

// Each case has work that is not committed when the source is forked, or commits that both sides then take from elsewhere.
func TestWorkThatChangesItsLayerStays(t *testing.T) {
	const (
		draft, other = `put 1 draft; echo new >sub/new; `, `put 30 other; save other; `
		upstream     = `git checkout -qb up; put 1 up; echo new >sub/new; save up; git tag one; git mv sub/new sub/renamed; save later; git checkout -q trunk; `
		pull         = `git merge -q --no-edit one; `
	)
	for _, c := range []struct{ name, base, ours, theirs, want string }{
		{"stashed, and committed by the target", draft, `git stash -qu;` + other, `save draft`, "draft other new x y"},
		{"committed, and stashed by the target", draft, other, `git stash -qu`, "draft other new x y"},
		{"committed, and only cleaned by the target", `echo new >sub/new`, other, `git clean -qf`, "1 other new x y"},
		{"only cleaned", draft, `git clean -qf`, `save draft`, "draft 30 new x y"},
		{"reset, and then edited", draft + `git add -A`, `git reset -q --hard; put 30 other`, `save draft`, "draft other new x y M code"},
		{"reset, and staged by the target", `put 1 draft`, `git reset -q --hard;` + other, `git add -A`, "draft other x y M code"},
		{"built on", draft, `put 1 better; echo more >sub/new`, `save draft`, "better 30 new x y M code M sub/new"},
		{"kept, and discarded by the target", `put 1 draft`, `echo z >sub/z; git add sub; git commit -qm z`, `git reset -q --hard;` + other, "1 other x y z"},
		{"pulled, and renamed by the target", upstream, pull, `git merge -q up`, "up 30 renamed x y"},
		{"pulled, and reverted by the source", upstream, pull + `git revert --no-edit one`, pull + other, "1 other x y"},
		{"merged, and reverted by the target", upstream + `put 50 local; save local`, pull + other, pull + `git revert --no-edit one`, "1 other x y"},
		{"pulled, and undone in the target's file", upstream, pull + other, pull + `put 1 1`, "1 other new x y M code"},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			target := onMain(t).fork()
			target.sh(repository + c.base)
			source := target.fork()
			source.sh(c.ours)
			target.sh(`export GIT_COMMITTER_NAME=target;` + c.theirs)
			source.combine()
			const state = `(sed -n '1p;30p' code; ls sub; git status -s) | xargs`
			require.Equal(t, c.want+"\n", target.sh(state))
			target.sound()
			target.into(source, "")
			require.Equal(t, c.want+"\n", source.sh(state))
		})
	}
}

func TestAPulledFileThatOneSideRemovedDoesNotComeBackRenamed(t *testing.T) {
	target := onMain(t).fork()
	target.sh(repository + `git checkout -qb up; seq 9 >job; save up; git checkout -q trunk`)
	source := target.fork()
	source.sh(`git merge -q up; git mv job task; save ours`)
	target.sh(`git merge -q up; git rm -q job; save theirs`)
	source.refused(`renamed it to "task"`)
}

func TestAResetDoesNotDiscardTheTargetsWorkUnasked(t *testing.T) {
	for side, want := range map[branch.Side]string{branch.Ours: "1\n", branch.Theirs: "draft\nM  code\n"} {
		t.Run(string(side), func(t *testing.T) {
			t.Parallel()
			target := onMain(t).fork()
			target.sh(repository + `put 1 draft; git add code`)
			source := target.fork()
			source.sh(`git reset -q --hard; echo ours >sub/x; save ours`)
			target.sh(`echo theirs >sub/y; git commit -qm theirs sub`)
			source.refused("discarded")
			require.Equal(t, 1, source.settle(api.MergeRequest{Combine: true}, side))
			require.Equal(t, want, target.sh(`sed -n 1p code; git status -s`))
		})
	}
}

func TestAResetUnderAFilterDoesNotDiscardTheTargetsWork(t *testing.T) {
	target := onMain(t).fork()
	target.sh(repository + `echo code ident >.gitattributes; echo '$Id$' >>code; save ident; rm code; git checkout -q code; put 1 draft`)
	source := target.fork()
	source.sh(`git checkout -q code; put 30 other`)
	target.sh(`git tag moved`)
	source.refused("discarded")
}

func TestAPlainMergeDoesNotUndoWhatTheTargetHasCommitted(t *testing.T) {
	for side, want := range map[branch.Side]string{branch.Ours: "M code M sub/x\n", branch.Theirs: "M sub/x\n"} {
		t.Run(string(side), func(t *testing.T) {
			t.Parallel()
			target := onMain(t).fork()
			target.sh(repository + `put 1 draft`)
			source := target.fork()
			source.sh(`git checkout -q .; echo ours >sub/x`)
			target.sh(`save draft`)
			require.Equal(t, 1, source.settle(api.MergeRequest{}, side))
			require.Equal(t, want, target.sh(`git status -s | xargs`))
		})
	}
}

func TestNoKindOfWorkingTreeLosesWhatTheOtherSideHasCommitted(t *testing.T) {
	const cleans, commits, edits = `git checkout -q -- code`, `git commit -qam draft`, `put 30 more`
	for kind, setup := range map[string]string{
		"its own":   `mv r w`,
		"linked":    `git -C r worktree add -q ../w; echo gitdir: ../r/.git/worktrees/w >w/.git`,
		"submodule": `mv r w; git init -q; git submodule -q add ./w w; git submodule -q absorbgitdirs; save outer`,
		"split":     `mv r w; git -C w update-index --split-index`,
	} {
		for _, c := range []struct {
			name, ours, theirs string
			keeps              branch.Side // if there is a conflict
		}{
			{"the source cleans", cleans, commits, branch.Theirs},
			{"the target cleans", commits, `put 1 1`, branch.Ours},
			{"the source builds on it", edits, commits, ""},
			{"the target builds on it", commits, edits, ""},
		} {
			t.Run(kind+"/"+c.name, func(t *testing.T) {
				t.Parallel()
				target := onMain(t).fork()
				target.sh(`mkdir r; (cd r;` + repository + `);` + setup + `; put 1 draft w/code`)
				source := target.fork()
				source.sh(`cd w;` + c.ours)
				target.sh(`cd w;` + c.theirs)
				refusals := source.settle(api.MergeRequest{}, cmp.Or(c.keeps, branch.Theirs))
				require.Equal(t, c.keeps != "" || kind == "split", refusals > 0)
				require.Equal(t, "draft\n", target.sh(`sed -n 1p w/code`))
			})
		}
	}
}

func TestASwitchOfBranchesRewindsNone(t *testing.T) {
	for name, ours := range map[string]string{
		"to the target's": `git checkout -q trunk; put 9 fix; save fix`,
		"to a commit":     `git checkout -q --detach trunk~`,
		"by a reset":      `git checkout -qB work trunk; put 9 fix; save fix`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			target := onMain(t).fork()
			target.sh(repository + `git checkout -qb work; put 1 feature; save feature`)
			source := target.fork()
			source.sh(ours)
			target.sh(`git checkout -q trunk; git merge -q work`)
			source.refused("lacks some of its history")
		})
	}
}

func (d *desk) rebase(combine bool) {
	d.t.Helper()
	reply, err := shared.Client.Rebase(d.t.Context(), api.RebaseRequest{Branch: d.Name, Combine: combine})
	require.NoError(d.t, err)
	require.True(d.t, reply.Landed, "%s", reply.Conflicts)
}

func TestAWinnerKeepsItsOwnRepositoryThroughLandingsAndRebases(t *testing.T) {
	main := onMain(t)
	main.sh(repository)
	winner := main.fork()
	checkpoint := winner.sh(`git checkout -qb feature; put 9 tried; save tried; git reset -q --hard HEAD~; put 9 kept; git stash create; git checkout -q code`)
	const state = `git branch --show-current; git status -s; git reflog | grep -c tried || :; git show %.40s:code | sed -n 9p`
	for turn := range 2 {
		winner.sh(fmt.Sprintf(`put 1 w%d; save w%[1]d`, turn))
		main.sh(fmt.Sprintf(`put 60 m%d; save m%[1]d`, turn))
		winner.combine()
		for _, combine := range []bool{turn == 0, false} {
			main.sh(`git commit -q --allow-empty -m more; git gc -q --prune=now; touch .git/index.lock`)
			before := winner.sh(`git rev-parse HEAD`)
			winner.rebase(combine)
			main.sh(`rm .git/index.lock`)
			require.Equal(t, "feature\n1\nkept\n", winner.sh(fmt.Sprintf(state, checkpoint)))
			require.Equal(t, main.sh(`git rev-parse HEAD`)+before+before, winner.sh(`test ! -e .git/index.lock; git rev-parse HEAD ORIG_HEAD 'HEAD@{1}'`))
			winner.sound()
		}
	}
	winner.sh(`put 1 last; save last`)
	require.Empty(t, winner.merge(api.MergeRequest{}).Conflicts)
	require.Equal(t, "trunk\nlast\n2\n", main.sh(`git branch --show-current; git status -s; git log -1 --format=%s; git reflog | grep -c 'commit: m[01]'`))
	main.sound()
}

func TestOnlyALockWithAHolderBarsALanding(t *testing.T) {
	const lock = `touch -d '1 minute ago' `
	for _, c := range []struct{ name, base, ours, theirs, conflict string }{
		{"of the index", "", `git tag v1`, lock + `.git/index.lock`, ".git"},
		{"of a bare repository", `git clone -q --bare . sub/bare`, `git -C sub/bare tag v1`, lock + `sub/bare/packed-refs.lock`, "sub/bare"},
		{"of the source", "", `git tag v1; touch .git/index.lock`, "", ""},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			target := onMain(t).fork()
			target.sh(repository + c.base)
			source := target.fork()
			source.sh(c.ours)
			target.sh(c.theirs)
			require.Empty(t, source.merge(api.MergeRequest{Into: target.fork().Name}).Conflicts, "a trial has only a copy of the lock")
			if conflicts := source.merge(api.MergeRequest{}).Conflicts; c.conflict != "" {
				require.Len(t, conflicts, 1)
				require.Equal(t, target.area+"/"+c.conflict, conflicts[0].Key)
			} else {
				require.Equal(t, "v1\n", target.sh(`git tag; find . -name '*.lock'`))
			}
		})
	}
}
