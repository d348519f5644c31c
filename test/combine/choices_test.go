package combine_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/branch"
)

func TestChoicesLeaveARepositoryInOneState(t *testing.T) {
	const renamed, sparse = `git mv code sub/text; put 1 ours sub/text; save ours`, `git sparse-checkout set %s other; put 1 ours; save ours`
	for _, c := range []struct {
		name, base, ours, theirs string
		combine                  bool
		side                     branch.Side
		want                     string
	}{
		{"edited and renamed, or removed", "", renamed, `git rm -q code; save theirs`, true, branch.Theirs, "trunk sub/x sub/y"},
		{"edited and renamed twice", "", renamed, `git mv code lines; put 9 theirs lines; save theirs`, true, branch.Ours, "trunk sub/text sub/x sub/y"},
		{"edited and renamed into nowhere", "", renamed, `git rm -qr sub; save theirs`, true, branch.Theirs, "trunk code"},
		{"a link and a directory change places", `ln -s code link; save link`, `git mv link sub/; save ours`, `git rm -qr sub; git mv link sub; save theirs`, true, branch.Ours, "trunk code sub/link"},
		{"sparse", "", fmt.Sprintf(sparse, ""), `:`, false, branch.Theirs, "trunk code sub/x sub/y M code"},
		{"sparse, in the index too", "", fmt.Sprintf(sparse, "--sparse-index"), `:`, true, branch.Ours, "trunk code"},
		{"in the middle of a merge", "", `git checkout -qb b HEAD~; put 1 b; save b; git checkout -q trunk; git merge -q --no-commit b`, `:`, true, branch.Theirs, "trunk code sub/x sub/y M code"},
		{"on another branch", "", `git checkout -qb fix; git commit -q --allow-empty -m ours`, `echo >new; save theirs`, false, branch.Theirs, "trunk code new sub/x sub/y"},
		{"packed on both sides", `git gc -q`, `echo >ours; save ours; git gc -q`, `git tag kept; git gc -q`, false, branch.Ours, "trunk kept code ours sub/x sub/y"},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			target := onMain(t).fork()
			target.sh(repository + c.base)
			source := target.fork()
			source.sh(c.ours)
			target.sh(c.theirs)
			require.Positive(t, source.settle(api.MergeRequest{Combine: c.combine}, c.side))
			require.Equal(t, c.want+"\n", target.sh(`(git branch --show-current; git tag; find * ! -type d | sort; git status -s) | xargs`))
			target.sound()
		})
	}
}

func TestARevertFindsRefsThatABareRepositoryHasPacked(t *testing.T) {
	target := onMain(t).fork()
	target.sh(repository + `git clone -q --bare --no-local . ../$0.git`)
	source := target.fork()
	source.sh(`put 1 ours; save ours; git tag v1; git push -q ../$0.git trunk v1`)
	const refs = `git -C ../$0.git gc -q; git -C ../$0.git for-each-ref`
	before := target.sh(refs)
	merged := source.merge(api.MergeRequest{KeepSeconds: new(600.0)})
	require.NotEqual(t, before, target.sh(refs))
	shared.Tine(t, "revert", fmt.Sprint(merged.ID))
	require.Equal(t, before, target.sh(refs))
}

func TestARevertOutlastsTheExpiryOfReflogs(t *testing.T) {
	target := onMain(t).fork()
	target.sh(repository)
	source := target.fork()
	source.sh(`put 1 ours; save ours`)
	merged := source.merge(api.MergeRequest{KeepSeconds: new(600.0)})
	target.sh(`git reflog expire --expire=all --all; git gc -q`)
	shared.Tine(t, "revert", fmt.Sprint(merged.ID))
	status, subjects := target.sound()
	require.Empty(t, status)
	require.Equal(t, "first second", subjects)
}

func TestAGlobLeavesOutNoneOfGitsOwnFiles(t *testing.T) {
	target := onMain(t).fork()
	target.sh(repository)
	source := target.fork()
	source.sh(`put 1 one; save one; git branch logs/fix; mkdir logs; echo >logs/today`)
	require.True(t, source.merge(api.MergeRequest{Exclude: []api.Exclusion{{Store: branch.Files, Name: "**/logs"}}}).Landed)
	source.sh(`put 9 two; git commit -qam two`)
	target.sh(`put 60 theirs; save theirs`)
	source.combine()
	require.Equal(t, "code sub logs/fix\n", target.sh(`(ls; git status -s; git branch --list 'logs/*') | xargs`))
}
