package cli_test

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/bench"
	"github.com/tinedb/tine/test/cluster"
)

func benchArgs(seed, args string) []string {
	return slices.Concat([]string{"bench"}, strings.Fields(args+" --rows 2500 --files 400 --objects 200 --median-bytes 500 --main-rate 100 --seed "+seed))
}

func TestBenchRunsTheStandardMix(t *testing.T) {
	result := asJSON[struct {
		Rollouts, Merged int
		Times            []bench.Wait
		Servers          bench.Usage
	}](t, benchArgs("1", "--rollouts 2 --group 2 --think 0 --merge-every 2")...)
	require.Equal(t, 2, result.Rollouts)
	require.Equal(t, 1, result.Merged)
	require.Positive(t, result.Servers.CPU["postgres"])
	require.Positive(t, result.Servers.CPU["tine node"])

	counts := map[string]int64{}
	for _, wait := range result.Times {
		counts[wait.Name] = wait.Count
	}
	for want, names := range map[int64][]string{
		1000: {"row by key", "rows by index", "row join", "row range"},
		900:  {"file stat", "file read", "file readdir"},
		150:  {"row insert", "row update", "row delete"},
		200:  {"object get", "object head", "object list", "file write", "file remove"},
		100:  {"file write", "file remove"},
		50:   {"object put", "object delete"},
	} {
		var sum int64
		for _, name := range names {
			sum += counts[name]
		}
		require.Equal(t, 2*want, sum, names)
	}
	require.Empty(t, labelled(t, "bench=1"))
}

func TestBenchRunsTheFairMix(t *testing.T) {
	other := exec.CommandContext(t.Context(), "yes", "relay-server") // has the arguments of another user's relay
	_, err := other.StdoutPipe()                                     // and soon waits, since nobody reads
	require.NoError(t, err)
	require.NoError(t, other.Start())
	t.Cleanup(func() { _ = other.Wait() })

	result := asJSON[struct {
		Rollouts, Merged int
		Times            []bench.Wait
		Servers          bench.Usage
	}](t, benchArgs("1", "--fair --rollouts 4 --group 4 --think 0 --merge-every 4")...)
	require.Equal(t, 4, result.Rollouts)
	require.Equal(t, 1, result.Merged)
	require.Positive(t, result.Servers.CPU["tine relay-server"])
	require.NotContains(t, result.Servers.CPU, "yes")

	counts := map[string]int64{}
	for _, wait := range result.Times {
		counts[wait.Name] = wait.Count
	}
	require.EqualValues(t, 4*800, counts["row by key"]+counts["rows by index"]+counts["row join"]+counts["row range"])
	require.EqualValues(t, 4*200, counts["row aggregate"]+counts["rows sorted"])
	require.EqualValues(t, 4*150, counts["row insert"]+counts["row update"]+counts["row delete"])
	require.Greater(t, counts["row commit"], int64(4*150/5))
}

func TestBenchWorkloads(t *testing.T) {
	require.Regexp(t, `ready +20 `, shared.Tine(t, benchArgs("1", "forks --count 20 --over 100ms --ready --mount")...))
	require.Regexp(t, `merge +2 `, shared.Tine(t, benchArgs("1", "merges --count 2 --over 0 --calm 0")...))
	require.Regexp(t, `join +\d+ \(`, shared.Tine(t, benchArgs("1", "reads --branches 4 --depth 2 --churn 0 --count 1")...))
	require.Contains(t, tine(t, "bench", "load").Stderr, "seed 1 is loaded with --rows 2500")
}

func TestBenchInParts(t *testing.T) {
	shared.Tine(t, benchArgs("1", "load")...)
	part := "tine " + strings.Join(benchArgs("1", "--rollouts 1 --group 1 --think 0 --merge-every 0 --json"), " ")
	out := shell(t, "cd "+t.TempDir()+"; "+part+" --part 1/2 >1 & "+part+" --part 2/2 >2; wait $!; tine bench sum 1 2")
	require.Regexp(t, `(?s)row join +300 .*2 rollouts verified`, out)
}

func TestBenchNoticesWrongData(t *testing.T) {
	main := shared.Branch(t, "main")
	for seed, spoil := range map[string]func() error{
		"2": func() error {
			_, err := cluster.SQL(t, main).Exec(t.Context(), "UPDATE bench_2.orders SET placed = placed + 1 WHERE id = 1")
			return err
		},
		"3": func() error {
			return client.OpenFiles(main.Doors, main.Credentials).WriteFile(t.Context(), "bench_3/src/module0/package0/stray", nil, 0o644)
		},
	} {
		shared.Tine(t, benchArgs(seed, "load")...)
		require.NoError(t, spoil())
		result := tine(t, benchArgs(seed, "--rollouts 1 --group 1 --think 0")...)
		require.Equal(t, 1, result.Status)
		require.Regexp(t, `mismatches: [1-9]`, result.Stdout)
	}
}
