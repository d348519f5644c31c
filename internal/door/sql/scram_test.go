package sqldoor

import (
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestChallengeHasTheIterationsThatDriversDemand(t *testing.T) {
	challenge, ok := new(scram).challenge("n,,n=,r=abc")
	require.True(t, ok)
	require.True(t, strings.HasSuffix(challenge, ",i=4096"), challenge)
}

// BenchmarkKeys shows what the door spends on a branch's first login, and on each later one.
func BenchmarkKeys(b *testing.B) {
	for name, step := range map[string]int{"first": 1, "later": 0} {
		b.Run(name, func(b *testing.B) {
			ring := newKeyring()
			for n := 0; b.Loop(); n += step {
				must(ring.keysOf(b.Context(), strconv.Itoa(n), "secret"))
			}
		})
	}
}
