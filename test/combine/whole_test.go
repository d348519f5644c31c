package combine_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/branch"
)

func TestAChoiceTakesARenamedOrRemovedRepositoryWhole(t *testing.T) {
	const (
		work  = `cd r; put 1 work; save work; echo staged >s; git add s`
		state = `for r in *; do echo $r $(git -C $r fsck --no-dangling --no-progress 2>&1; git -C $r log --format=%s; git -C $r status -s); done`

		worked, renamed = "r work first A s\n", "renamed first\n"
	)
	for _, c := range []struct {
		source, target string
		side           branch.Side
		want           string
	}{
		{`mv r renamed`, work, branch.Theirs, worked},
		{`mv r renamed`, work, branch.Ours, renamed},
		{`rm -r r`, work, branch.Theirs, worked},
		{work, `mv r renamed`, branch.Theirs, renamed},
		{work, `mv r renamed`, branch.Ours, worked + renamed},
		{work, `rm -r r`, branch.Ours, worked},
	} {
		intoBoth(t, fmt.Sprintf("%.5s, %.5s, %s", c.source, c.target, c.side), func(t *testing.T, target *desk) {
			target.sh(`mkdir r; cd r;` + small)
			source := target.winner(c.source)
			target.sh(c.target)
			source.refused("this repository")
			source.settle(api.MergeRequest{Combine: true}, c.side)
			require.Equal(t, c.want, target.sh(state))
		})
	}
}

func TestObjectsPartFromALocalClones(t *testing.T) {
	for _, script := range []string{`git gc -q`, `git clone -q --template= . ../third`} {
		intoBoth(t, script, func(t *testing.T, target *desk) {
			target.sh(`mkdir r; cd r;` + small + `git clone -q --template= . ../copy`)
			source := target.winner(`cd r; put 1 one; save one;` + script)
			target.sh(`cd r; put 9 two; save two`)
			source.combine()
			require.Equal(t, "one two\n", target.sh(`for r in *; do git -C $r fsck --no-dangling --no-progress 2>&1; done; grep '[a-z]' r/code | xargs`))
		})
	}
}
