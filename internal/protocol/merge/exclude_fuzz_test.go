package merge

import (
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRandomExclusionsAreRefusedOrMatchedInLittleMemory(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	babble := func(tokens ...string) (text string) {
		for range 1 + random.IntN(6) {
			word := tokens[random.IntN(len(tokens))] + tokens[random.IntN(len(tokens))]
			text += strings.Repeat(word, 1+random.IntN(1<<random.IntN(6)))
		}
		return text
	}
	refused, matched := 0, 0
	for range 5000 {
		exclusion := babble("", "", "a", "*", "**", "/", "**/", "./", "?", "[", "]", "[!", "-", "{", "}", ",", "{a,*}", "{,}", `\`, "\xff", "\x00")
		name := "a" + babble("", "a", "a", "/a", "{", "\xff")
		if checkEffort(exclusion) != nil {
			refused++
			continue
		}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		if glob := globOf(exclusion); glob != "" && underGlob(nil, matchable(name, false, exclusion), glob) {
			matched++
		}
		runtime.ReadMemStats(&after)
		require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(64<<20), "%q on %q", exclusion, name)
	}
	require.Greater(t, min(refused, matched), 100)
}
