package main

import (
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/test/cluster"
)

// -planted shows that the checker catches each planted bug. It is off because each takes a run of its own; their total time is not recorded.
// Turn it on after changing the checker. See journal/bugs-found.md.
var allPlanted = flag.Bool("planted", false, "try every planted bug, not only the first")

const asProgram = "TINE_CHAOS_MAIN"

func TestMain(m *testing.M) {
	if os.Getenv(asProgram) == "" {
		os.Exit(m.Run())
	}
	main()
}

// chaos runs this program against a cluster of its own.
func chaos(t *testing.T, args string) (result cluster.Result, out string) {
	require.Zero(t, os.Geteuid(), "network namespaces and loop devices need root; run as root, or leave this package out of PACKAGES")
	tine, err := cluster.Build(true)
	require.NoError(t, err)
	out = t.TempDir()
	cmd := exec.CommandContext(t.Context(), os.Args[0], append([]string{"run", "--tine", tine, "--out", out}, strings.Fields(args)...)...)
	cmd.Env = append(os.Environ(), asProgram+"=1")
	return cluster.Run(t, cmd), out
}

func TestShortRun(t *testing.T) {
	result, out := chaos(t, "--seed 1 --episodes 2 --think 30ms --linger 5s --gap 1s --longest-fault 5s --rounds 1 "+
		"--faults partition:node,merge-point,kill:primary,power-loss:all,pause:mount")
	t.Log(result.Stdout)
	require.Zero(t, result.Status, result.Stderr)
	require.Regexp(t, `Faults +5\n`, result.Stdout)

	again := exec.CommandContext(t.Context(), os.Args[0], "check", filepath.Join(out, "history.gz"))
	again.Env = append(os.Environ(), asProgram+"=1")
	require.Zero(t, cluster.Run(t, again).Status)
}

var planted = []struct {
	bug, promises, args string
}{
	{"skip-conflict-check", "conflict", "--faults="},
	{"skip-hold", "fork", "--faults= --think 1ms"},
	{"prune-live-cuts", "read", "--faults="},
	{"open-parent", "isolation", "--faults="},
	{"reveal-refused", "isolation", "--faults="},
	{"reveal-before-decide", "merge", "--faults= --scenario merges"},
	{"stale-read", "discard", "--faults partition:node"},
	{"skip-revoke", "read", "--faults="},
	{"skip-reign-wait", "read", "--faults restart,drain --gap 1s --longest-fault 4s --episodes 4"},
	{"skip-claim", "read,isolation", "--faults= --scenario answers"},
	{"skip-recall", "read", "--faults="},
	{"skip-fsync", "read,crash", "--faults power-loss:all --longest-patience 40s"},
	{"skip-blob-fsync", "durable", "--faults power-loss:all --rounds 1 --patience 10s --longest-patience 40s"},
	{"skip-fence", "isolation,read", "--faults= --linger 1s --episodes 8 --scenario discards"},
	{"skip-reach", "read,fork,durable", "--faults= --row-hosts 2 --longest-patience 40s"},
	{"stale-mirror", "read,fork", "--faults= --row-hosts 2"},
	{"skip-host-fence", "discard,isolation,read", "--faults partition:node --row-hosts 2 --linger 1s --episodes 8 --scenario discards"},
	{"skip-collect", "leak", "--faults= --duration 5s --longest-patience 40s"},
	{"skip-conflict-check", "conflict", "--faults= --scenario anywhere"},
	{"reveal-before-decide", "merge", "--faults= --scenario combine"},
	{"skip-recall", "append", "--faults= --scenario appends"},
	{"skip-claim", "read", "--faults= --scenario answers"},
	{"skip-owner", "read", "--faults= --scenario owned"},
	{"skip-local-hold", "fork", "--faults= --think 1ms --scenario owned"},
	{"deliver-undone", "read", "--faults= --episodes 4 --scenario throng"},
	{"skip-claim", "read", "--faults= --scenario throng"},
	{"drop-settled-contents", "read,durable", "--faults kill:node --gap 1s --longest-fault 2s --longest-patience 40s"},
	{"chain-skips-tail", "append,read", "--faults= --scenario appends"},
	{"requests-skip-tail", "append", "--faults commit-point --gap 1s --longest-fault 3s --scenario appends"},
	{"sweep-live-bulk,small-logs", "read,durable,crash", "--faults= --longest-patience 40s"},
	{"drop-patch", "read", "--faults= --scenario pages"},
}

func TestPlantedBugsAreCaught(t *testing.T) {
	for i, p := range planted {
		if i > 0 && !*allPlanted {
			break
		}
		t.Run(p.bug, func(t *testing.T) {
			result, _ := chaos(t, "--episodes 2 --linger 8s --duration 10m --plant "+p.bug+" --stop-at "+p.promises+" "+p.args)
			require.Regexp(t, "VIOLATION of ("+strings.ReplaceAll(p.promises, ",", "|")+"):", result.Stdout, result.Stderr)
			require.Equal(t, 1, result.Status)
		})
	}
}
