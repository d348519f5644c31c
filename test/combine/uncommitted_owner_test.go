package combine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/branch"
)

// winner returns a fork that has run a script.
func (d *desk) winner(script string) *desk {
	winner := d.fork()
	winner.sh(script)
	return winner
}

// lands requires that a winner which has run a script lands with no choice.
func (d *desk) lands(script string) {
	d.t.Helper()
	require.Empty(d.t, d.winner(script).merge(api.MergeRequest{}).Conflicts)
}

func TestACopyInABuildIsNoNewName(t *testing.T) {
	main := onMain(t)
	main.sh(`mkdir r; cd r;` + small + `seq 50 >notes; seq 60 >.env`)
	main.winner(`cd r; mkdir out; cp notes out; git clean -qf`).requireLoss(api.MergeRequest{}, "the file")
	main.winner(`mkdir elsewhere; cd r; cp notes ../elsewhere; git clean -qf`).requireLoss(api.MergeRequest{}, "the file")
	main.lands(`cd r; mkdir out; cp .env out/env; rm .env`)
	require.Equal(t, "60\n", main.sh(`tail -1 r/.env`))
	main.lands(`cd r; cp notes out; git add -f out/notes; rm notes`)
}

func TestAnEngineersFileStaysGuardedWhereAWinnerHasPutIt(t *testing.T) {
	main := onMain(t)
	main.sh(small + `seq 50 >notes; seq 60 >plans`)
	main.lands(`mkdir out dist; mv notes out; cp plans dist; rm plans`)
	main.lands(`echo dist/ >>.gitignore; echo more >>out/notes`)
	main.lands(`rm -r out dist; mkdir out dist; echo built | tee out/a dist/a`)
	require.Equal(t, "50 60\n", main.sh(`echo $(sed -n 50p out/notes) $(tail -1 dist/plans)`))
	main.winner(`echo built >out/notes`).requireLoss(api.MergeRequest{}, "the change at line 1")
}

func TestWhoHasStagedAFileDecidesWhoseItIs(t *testing.T) {
	main := onMain(t)
	main.sh(small)
	main.lands(`put 1 one; echo one >new; rm sub/x`)
	main.lands(`git add -A`)
	main.lands(`git reset -q`)
	main.lands(`git add -A`)
	main.lands(`git reset -q --hard`)
	require.Empty(t, main.sh(`git status -s`))

	main.lands(`put 1 two`)
	main.sh(`git add code`)
	main.winner(`git reset -q --hard`).requireLoss(api.MergeRequest{}, "the change at line 1")
	main.lands(`git reset -q`)
	main.winner(`git reset -q --hard`).requireLoss(api.MergeRequest{}, "the change at line 1")
}

func TestAFileWhoseNameIsNotUTF8StaysStaged(t *testing.T) {
	main := onMain(t)
	main.sh(small + `f=$(printf 'caf\351'); echo one >$f; save second; echo two >>$f; git add $f; echo one >$f`)
	main.winner(`git reset -q`).requireLoss(api.MergeRequest{}, "the change at line 2")
}

func TestNoMergeTakesTheLastBranchFromAnEngineersCommits(t *testing.T) {
	const wip = `git checkout -qb wip; put 1 mine; save mine; git checkout -q trunk; `
	for name, c := range map[string]struct {
		engineer, winner string
		refused          bool
	}{
		"deleted":        {wip, `git branch -qD wip`, true},
		"packed":         {wip + `git gc -q`, `git branch -qD wip; git reflog expire --expire=now --all; git gc -q --prune=now`, true},
		"forgotten":      {wip, `git branch -f wip trunk; git reflog expire --expire=now --all; git gc -q --prune=now`, true},
		"begun in place": {wip, `rm -rf .git/*; git init -qb trunk --template=; put 2 other; save first`, true},
		"cloned":         {wip, `git clone -q --no-local --template= . c; rm -rf .git; mv c/.git .; rm -r c`, true},
		"sha256":         {`rm -rf .git; git init -qb trunk --template= --object-format=sha256; save first;` + wip, `git branch -qD wip`, true},
		"reset":          {wip, `git branch -f wip trunk`, true},
		"begun again":    {wip, `git checkout -qB wip trunk; put 9 other; save other; git checkout -q trunk`, true},
		"amended away":   {wip, `git checkout -q wip; put 1 other; git commit -qa --amend --no-edit; git checkout -q trunk`, true},
		"rebased":        {wip, `put 9 other; save other; git rebase -q trunk wip; put 1 later; save later; git checkout -q trunk`, false},
		"pushed":         {wip + `git update-ref refs/remotes/origin/wip wip`, `git branch -f wip trunk`, false},
		"merged":         {wip, `git merge -q wip; git branch -qd wip`, false},
		"renamed":        {wip, `git branch -m wip later; git gc -q`, false},
		"amended":        {wip, `git checkout -q wip; put 2 more; git commit -qa --amend --no-edit; git checkout -q trunk`, false},
	} {
		for _, request := range []api.MergeRequest{{}, {Combine: true}} {
			t.Run(name, func(t *testing.T) {
				main := onMain(t)
				main.sh(small + c.engineer)
				tip, winner := main.sh(`git rev-parse wip`), main.winner(c.winner+`; echo >won`)
				if c.refused {
					require.NotEmpty(t, winner.merge(request).Conflicts)
					winner.settle(request, branch.Theirs)
					require.Equal(t, tip, main.sh(`git rev-parse wip`))
				} else {
					require.Empty(t, winner.merge(request).Conflicts)
				}
				require.Contains(t, main.sh(`test -e won; git fsck --no-dangling --no-progress >&2; git log --all --format=%s`), "mine")
			})
		}
	}
}

func TestANewCloneIsSeenThroughAnotherBranch(t *testing.T) {
	main := onMain(t)
	main.sh(small + `mkdir .git/hooks; echo mine >.git/hooks/pre-push`)
	trial := main.fork()
	trial.lands(`git clone -q --no-local --template= . c; rm -rf .git; mv c/.git .; rm -r c`)
	found := trial.merge(api.MergeRequest{}).Conflicts
	require.Len(t, found, 1)
	require.Contains(t, found[0].Detail, "replaced this repository")
	main.lands(`chmod 700 .git .git/objects; put 1 one; save second`)
}

func TestWinnersRemoveTheBranchesAndClonesThatWinnersHaveLeft(t *testing.T) {
	main := onMain(t)
	main.sh(small + `git checkout -qb wip; put 1 mine; save mine; git checkout -q trunk`)
	const clone = `rm -rf w; git clone -q --no-local --template= . w; git -C w checkout -qb local$RANDOM; git -C w commit -q --allow-empty -m $RANDOM; `
	main.lands(`git checkout -qb try; put 2 one; git commit -qam one; git checkout -q trunk;` + clone)
	main.lands(`git checkout -q try; put 2 two; git commit -qam two; git checkout -q trunk;` + clone)
	main.lands(`git branch -qD try; git branch -m wip renamed;` + clone)
	require.NotEmpty(t, main.winner(`git branch -qD renamed`).merge(api.MergeRequest{}).Conflicts)
	main.sh(`git -C w commit -q --allow-empty -m mine`)
	require.NotEmpty(t, main.winner(clone).merge(api.MergeRequest{}).Conflicts)
}

func TestWinnersResetOnlyWhatWinnersHaveCommitted(t *testing.T) {
	main := onMain(t)
	main.sh(small + `git checkout -qb wip; echo mine >side; save side; git checkout -q trunk; put 1 mine; save mine`)
	refused := func(script string) {
		t.Helper()
		found := main.winner(script).merge(api.MergeRequest{}).Conflicts
		require.Len(t, found, 1)
		require.Contains(t, found[0].Detail, "whose commits no other branch has")
	}
	main.lands(`put 5 one; save one`)
	main.lands(`put 9 two; save two`)
	main.lands(`git reset -q --hard HEAD~2; put 5 three; save three`)
	refused(`git reset -q --hard HEAD~2`)
	main.lands(`git merge -q --no-edit wip; git branch -qd wip`)
	main.lands(`put 9 four; save four`)
	refused(`git reset -q --hard HEAD~2`)
	main.lands(`git reset -q --soft $(git rev-list --max-parents=0 HEAD); git commit -qm squashed`)
	refused(`git reset -q --hard HEAD~`)

	main.sh(`git checkout -q --detach; put 20 detached; save detached`)
	refused(`git checkout -q trunk`)
	main.lands(`git checkout -qb named`)
	require.Equal(t, "detached squashed first\n", main.sh(`git log --format=%s | xargs`))
}
