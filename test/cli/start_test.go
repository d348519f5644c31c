package cli_test

import (
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/test/cluster"
)

// Every command pays for every package's variables. Packages lazy and sqlfile, and sync.OnceValue, put such work off.
func TestInitialisersDoLittle(t *testing.T) {
	cmd := shared.Command(t, "--version")
	cmd.Env = append(cmd.Env, "GODEBUG=inittrace=1,gctrace=1")
	trace, allocated := cluster.Run(t, cmd).Stderr, 0
	for _, line := range regexp.MustCompile(`(?m)^init github.com/tinedb/.* (\d+) bytes`).FindAllStringSubmatch(trace, -1) {
		bytes, err := strconv.Atoi(line[1])
		require.NoError(t, err)
		allocated += bytes
	}
	require.Positive(t, allocated)
	require.Less(t, allocated, 2<<20, trace)
	require.NotContains(t, trace, "gc 1 @")
}
