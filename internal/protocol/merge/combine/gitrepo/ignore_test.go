package gitrepo

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// babble joins tokens, some of them many times over.
func babble(random *rand.Rand, tokens ...string) string {
	var text strings.Builder
	for range random.IntN(12) {
		word := tokens[random.IntN(len(tokens))] + tokens[random.IntN(len(tokens))]
		text.WriteString(strings.Repeat(word, 1+random.IntN(1<<random.IntN(9))))
	}
	return text.String()
}

func TestRandomIgnoreFilesKeepToTheirMemoryAndSteps(t *testing.T) {
	random, matched := rand.New(rand.NewPCG(3, 3)), 0
	for range 3000 {
		file := babble(random, "", "", "a", "a", "*", "**", "/", "**/", "?", "[", "]", "[!", "-", "{", "}", ",", `\`, "!", "#", " ", "\n", "\n", "\r", "\xff", "\x00", "[:alnum:]", "[:space:]")
		name := "a" + babble(random, "", "a", "a", "/a", "{", "\xff")
		var all *Ignores
		// What With drops as its list grows is not in IgnoresSize.
		require.LessOrEqual(t, int64(allocated(func() { all = all.With("", []byte(file)) })), 4*IgnoresSize([]byte(file))+1<<16, "%q", file)
		steps, within := int64(1<<16), false
		require.Less(t, allocated(func() { within = all.MatchWithin(&steps, name, false) }), uint64(1<<20), "%q on %q", file, name)
		if steps < 0 {
			require.False(t, within)
		} else if within {
			matched++
		}
	}
	require.Greater(t, matched, 100)
}
