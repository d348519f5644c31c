// Package weave_test plays histories of merges in every direction, for the judge of test/promises. To try more, see weave.py --help.
package weave_test

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/test/cluster"
)

// weave returns what it printed, and its status.
func weave(t *testing.T, options cluster.Options, args ...string) cluster.Result {
	t.Parallel()
	options.Nodes, options.Faults = 1, true
	cmd := exec.CommandContext(t.Context(), "python3", append([]string{"weave.py"}, args...)...)
	cmd.Env = cluster.Start(t, options).AdminEnv()
	return cluster.Run(t, cmd)
}

func TestSeededHistories(t *testing.T) {
	for name, options := range map[string]struct {
		hosts       int
		seed, count string
	}{"on one server": {0, "1", "30"}, "on row hosts": {2, "1001", "12"}} {
		t.Run(name, func(t *testing.T) {
			result := weave(t, cluster.Options{RowHosts: options.hosts}, "--seed", options.seed, "--count", options.count)
			require.Zero(t, result.Status, "%s%s", result.Stdout, result.Stderr)
			for _, met := range []string{"merges that landed", "reverts that landed", "reverts declined", "conflicts settled by choice", "diffs against an ancestor"} {
				require.Regexp(t, `[1-9]\d* webs: `+met, result.Stdout)
			}
		})
	}
}

func TestHistoriesThatWereOnceDisputed(t *testing.T) {
	result := weave(t, cluster.Options{}, "--replay", "testdata/disputed.jsonl")
	require.Zero(t, result.Status, "%s%s", result.Stdout, result.Stderr)
	require.Regexp(t, `[1-9]\d* webs\n`, result.Stdout)
}

func TestAPlantedBugIsFoundAndShrunk(t *testing.T) {
	planted := cluster.Options{Env: []string{"TINE_PLANTED_BUGS=skip-conflict-check"}}
	result := weave(t, planted, "--count", "1", "--steps", "40", "--kinds", "r", "--features")
	require.Equal(t, 1, result.Status, result.Stderr)
	require.Regexp(t, `BROKEN conflict.*\n\[(\["\w+", [^]]*\](, )?){4}\]\n`, result.Stdout, "a fork, two writes and a merge")
}
