package combine_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/test/cluster"
)

const repository = `git init -qb trunk; mkdir sub; seq 60 >code; echo x >sub/x; save first; echo y >sub/y; save second; `

// sound requires that git finds nothing wrong, and returns its status, and the subjects in its history but for merges.
func (d *desk) sound() (status, subjects string) {
	d.t.Helper()
	require.Empty(d.t, d.sh(`git fsck --strict --full --no-dangling 2>&1; git reflog --all 2>&1 >/dev/null; git for-each-ref 2>&1 >/dev/null`))
	return strings.TrimRight(d.sh(`git status -s`), "\n"), strings.TrimSpace(d.sh(`git log --no-merges --format=%s | sort | xargs`))
}

func TestRepositoriesJoin(t *testing.T) {
	const (
		ours, theirs = `put 1 ours; save ours; `, `put 60 theirs; save theirs; `
		all, gc      = "first ours second theirs", `git reflog expire --expire=now --all; git gc -q --prune=now; `
	)
	for _, c := range []struct{ name, base, ours, theirs, status, subjects, check string }{
		{"one file", "", ours, theirs, "", all, `test "$(git show HEAD:code | sed -n '1p;60p' | xargs)" = "ours theirs"
			test $(git rev-parse ORIG_HEAD) = $(git rev-parse HEAD^1); test $(git rev-parse 'trunk@{1}') = $(git rev-parse HEAD^1); grep -q theirs .git/COMMIT_EDITMSG`},
		{"directories and modes", "", `git rm -q sub/x; chmod +x code; ln -s code link; save ours`, `git rm -q sub/y; mkdir sub.d; echo >sub.d/z;` + theirs, "", all, `test -x code`},
		{"the source ran gc", "", ours + gc, theirs, "", all, `test -z "$(ls .git/objects/pack)"`},
		{"the target ran gc", "", ours, theirs + gc, "", all, ""},
		{"both ran gc", gc, ours + gc, theirs + gc, "", all, ""},
		{"only gc in the source", "", gc, theirs, "", "first second theirs", ""},
		{"only gc in the target", "", ours, gc, "", "first ours second", ""},
		{"a large pack", "", `for i in $(seq 120); do seq $i 400 >sub/$i; done;` + ours + gc, theirs, "", all, `ls .git/objects/pack/*.pack`},
		{"the target pruned what the source uses", `git checkout -qb side; echo s >s; save side; git checkout -q trunk`, `git merge -q side;` + ours,
			`git branch -qD side;` + theirs + gc, "", "first ours second side theirs", `test -z "$(git branch --list side)"`},
		{"uncommitted on both", "", ours + `put 10 staged; git add code; put 20 loose; echo >new`, theirs + `put 50 staged; git add code; put 40 loose; rm sub/x`,
			"MM code\n D sub/x\n?? new", all, `test "$(git diff --cached | grep -c ^+staged) $(git diff | grep -c ^+loose)" = "2 2"`},
		{"only the source commits", "", ours, `put 60 staged; git add code`, "M  code", "first ours second", ""},
		{"only the target commits", "", `put 1 staged; git add code; echo >new; git add -N new`, theirs, "M  code\n A new", "first second theirs", ""},
		{"the source is on a branch", "", `git checkout -qb fix;` + ours, theirs, "", all, `test $(git branch --show-current) = trunk; test $(git rev-parse fix) = $(git rev-parse HEAD^2)`},
		{"detached heads", "git checkout -q --detach", ours, theirs, "", all, ""},
		{"the target amended", "", ours, `put 60 theirs; git commit -qam amended --amend`, "", "amended first ours", ""},
		{"the target dropped a commit", "", ours, `git reset -q --hard HEAD~`, "", "first ours", `test ! -e sub/y`},
		{"tags, a stash and deletions", `git branch old; git tag -am v v0;` + gc, ours + `git tag -am v v1; git branch -qD old; git tag -d v0; put 30 aside; git stash -q`,
			theirs + `git tag v2`, "", all, `test "$(git tag | xargs) $(git branch --list old)" = "v1 v2 "; git stash show -p | grep -q aside`},
		{"another branch on both", `git branch side`, `git checkout -q side;` + ours + `git checkout -q trunk`, `git checkout -q side;` + theirs + `git checkout -q trunk`,
			"", "first second", `test $(git rev-list --count side) = 5`},
		{"a shallow clone", `git clone -q --depth 1 file://$PWD c; rm -rf .git; mv c/.git .; rm -r c`, ours, theirs, "", "ours second theirs", ""},
		{"index version 4", `git update-index --index-version 4`, ours, theirs, "", all, ""},
		{"no commit yet", `rm -rf .git sub code; git init -qb trunk`, `echo >a; save ours`, `echo >b; save theirs`, "", "ours theirs", ""},
		{"hooks stay still", `for h in post-merge pre-merge-commit; do printf '#!/bin/sh\ntouch ran\n' >.git/hooks/$h; chmod +x .git/hooks/$h; done`, ours, theirs, "", all, ""},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			target := onMain(t).fork()
			target.sh(repository + c.base)
			source := target.fork()
			source.sh(c.ours)
			target.sh(c.theirs)
			source.combine()
			status, subjects := target.sound()
			require.Equal(t, c.status, status)
			require.Equal(t, c.subjects, subjects)
			target.sh(c.check + "\n git commit -q --allow-empty -m later;" + gc + "git fsck --no-dangling")
		})
	}
}

func TestRepositoriesThatDoNotJoin(t *testing.T) {
	for _, c := range []struct{ reason, ours, theirs string }{
		{"rewritten", `put 1 ours; git commit -qam amended --amend`, `put 60 theirs; save theirs`},
		{"two sides' commits", `put 1 ours; save ours; put 1 1`, `put 1 theirs; save theirs`},
		{"refs/tags/v1", `git commit -q --allow-empty -m ours; git tag v1`, `git tag v1`},
		{"MERGE_HEAD", `put 1 ours; save ours`, `put 60 theirs; save theirs; git rev-parse HEAD~ >.git/MERGE_HEAD`},
		{"index.lock", `put 1 ours; save ours`, `touch -d '1 minute ago' .git/index.lock`},
		{"linked working tree", `git branch -f side HEAD~`, `git worktree add -q other side; git tag v1`},
	} {
		t.Run(c.reason, func(t *testing.T) {
			t.Parallel()
			target := onMain(t).fork()
			target.sh(repository + "git branch side")
			source := target.fork()
			source.sh(c.ours)
			target.sh(c.theirs)
			const state = `git for-each-ref; git ls-files -s`
			before, conflict := target.sh(state), source.refused(c.reason)
			require.Equal(t, target.area+"/.git", conflict.Key)
			require.True(t, source.merge(api.MergeRequest{Combine: true, Choices: []api.Choice{{Conflict: conflict.ID, Take: branch.Theirs}}}).Landed)
			require.Equal(t, before, target.sh(state))
			target.sound()
		})
	}
}

func TestAChoiceHoldsInHistoryToo(t *testing.T) {
	target := onMain(t).fork()
	target.sh(repository)
	source := target.fork()
	source.sh(`put 1 ours; save ours`)
	target.sh(`put 1 theirs; save theirs`)
	choice := api.Choice{Conflict: source.refused("line 1").ID, Take: branch.Ours}
	require.True(t, source.merge(api.MergeRequest{Combine: true, Choices: []api.Choice{choice}}).Landed)
	status, subjects := target.sound()
	require.Empty(t, status)
	require.Equal(t, "first ours second theirs", subjects)
	require.Equal(t, "ours\n", target.sh(`head -1 code`))
}

func TestStatDataConflictsWithNothing(t *testing.T) {
	const look = `touch -d '1 hour ago' code sub/x; git status -s; `
	for _, c := range []struct{ name, ours, theirs, status string }{
		{"both look", look + `echo >>sub/x`, look + `echo >>code`, " M code\n M sub/x"},
		{"the source commits", `put 1 ours; git rm -q sub/x; save ours`, look, ""},
		{"the target commits", look, `put 1 theirs; git rm -q sub/x; save theirs`, ""},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			target := onMain(t).fork()
			target.sh(repository)
			source := target.fork()
			source.sh(c.ours)
			target.sh(c.theirs)
			require.Empty(t, source.merge(api.MergeRequest{}).Conflicts)
			status, _ := target.sound()
			require.Equal(t, c.status, status)
		})
	}
	t.Run("a flag is no stat data", func(t *testing.T) {
		target := onMain(t).fork()
		target.sh(repository)
		source := target.fork()
		source.sh(`git update-index --assume-unchanged code`)
		target.sh(`git rm -q sub/x`)
		require.Len(t, source.merge(api.MergeRequest{}).Conflicts, 1)
	})
}

// The engineer commits only a file of their own, and none of those commits may undo a winner's work.
func TestWinnersLandWhileAnEngineerCommits(t *testing.T) {
	const winners = 18
	main := onMain(t)
	main.sh(repository)
	prepared := main.fork()
	prepared.sh(`put 58 prepared; save prepared`)
	want := []string{"first", "second", "prepared"}
	var rollouts []*desk
	for i := range winners {
		rollouts = append(rollouts, prepared.fork())
		rollouts[i].sh(fmt.Sprintf(`put %d winner; echo >sub/w%[2]d; save winner%[2]d`, 1+3*i, i))
		want = append(want, fmt.Sprint("winner", i))
	}
	var engineer sync.WaitGroup
	var worked cluster.Result
	// Git refuses a commit if HEAD or the index moves under it.
	work := main.command(`for ((i = 0; ; i++)); do echo $i >notes; until git add notes && git commit -qm engineer$i; do :; done; echo engineer$i; test ! -e ../stop$0 || break; done`)
	engineer.Go(func() { worked = cluster.Run(t, work) })
	func() {
		defer engineer.Wait()
		defer main.sh(`touch ../stop$0`)
		for _, rollout := range rollouts {
			require.Empty(t, rollout.merge(api.MergeRequest{Into: main.Name, Combine: true}).Conflicts)
		}
	}()
	require.Zero(t, worked.Status, worked.Stderr)
	status, subjects := main.sound()
	require.Empty(t, status)
	require.ElementsMatch(t, append(want, strings.Fields(worked.Stdout)...), strings.Fields(subjects))
	require.Equal(t, "notes\n", main.sh(`git log --no-merges --grep engineer --format= --name-only | sort -u`))
	require.Equal(t, fmt.Sprintln(winners), main.sh(`git show HEAD:code | grep -c winner`))
}

// Git holds its lock while a hook runs, so this engineer lets go of it only for moments.
func TestAMergeLandsBetweenTwoCommitsThatHoldTheLockForLong(t *testing.T) {
	main := onMain(t)
	main.sh(repository + `echo >notes; save notes; printf '#!/bin/sh\ntouch ../began%s; sleep 1\n' $0 >.git/hooks/pre-commit; chmod +x .git/hooks/pre-commit`)
	winner := main.fork()
	winner.sh(`put 1 winner; git commit -qnam winner`)
	var engineer sync.WaitGroup
	work := main.command(`for ((i = 0; ; i++)); do echo $i >notes; git commit -qam engineer$i || :; test ! -e ../stop$0 || break; done`)
	engineer.Go(func() { cluster.Run(t, work) })
	func() {
		defer engineer.Wait()
		defer main.sh(`touch ../stop$0`)
		main.sh(`until test -e ../began$0; do sleep 0.1; done`)
		ctx, cancel := context.WithTimeout(t.Context(), 90*time.Second)
		defer cancel()
		reply, err := shared.Client.Merge(ctx, api.MergeRequest{Branch: winner.Name, Combine: true})
		require.NoError(t, err)
		require.True(t, reply.Landed, "%s", reply.Conflicts)
	}()
	main.sound()
	require.Equal(t, "winner\n", main.sh(`git show HEAD:code | sed -n 1p`))
}

// Git commit reads the index, and only then takes its lock.
func TestAnIndexThatWasReadBeforeAMergeCannotBeWrittenBack(t *testing.T) {
	target := onMain(t).fork()
	target.sh(repository)
	source := target.fork()
	source.sh(`put 1 ours; save ours`)
	git := filepath.Join(target.root, target.area, ".git")
	lock := func() error {
		file, err := os.OpenFile(git+"/index.lock", os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o644)
		if err != nil {
			return err
		}
		return errors.Join(file.Close(), os.Remove(file.Name()))
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	_, err := os.ReadFile(git + "/index")
	require.NoError(t, err)
	target.sh(`put 60 theirs; save theirs`)
	require.NoError(t, lock(), "a program's own children may write the index")

	_, err = os.ReadFile(git + "/index")
	require.NoError(t, err)
	source.combine()
	target.sh(`git status`)
	require.ErrorIs(t, lock(), os.ErrExist)
	require.NoError(t, lock())
}
