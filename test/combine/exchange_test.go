package combine_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// A step names a side, which commits, collects garbage, or takes the other's work.
func TestRepositoriesGoOnJoiningBothWays(t *testing.T) {
	for _, rounds := range []int{1, 9} { // the second is more than a version remembers copies
		t.Run(fmt.Sprint(rounds), func(t *testing.T) {
			t.Parallel()
			steps := "b:commit a:commit b:gc a:take b:take " + strings.Repeat("a:gc b:take ", rounds) + "a:take b:take"
			a := onMain(t).fork()
			a.sh(repository)
			b := a.fork()
			for i, step := range strings.Fields(steps + " a:commit b:commit a:take b:take") {
				side, other := a, b
				if step[0] == 'b' {
					side, other = b, a
				}
				switch step[2:] {
				case "commit":
					side.sh(fmt.Sprintf("echo >%d; save %[1]d", i))
				case "gc":
					side.sh("git gc -q --prune=now")
				default:
					require.Empty(t, other.into(side, "").Conflicts, "step %d", i)
					side.sound()
				}
			}
			require.Equal(t, a.sh("git rev-parse HEAD"), b.sh("git rev-parse HEAD"))
		})
	}
}
