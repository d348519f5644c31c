package python_test

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/test/cluster"
)

// checkQueueExample makes sure that main holds everyone's work, bar the winner that was reverted.
func checkQueueExample(t *testing.T, c *cluster.Cluster, output string) {
	said := regexp.MustCompile(`16 of 16 landed, beside (\d+) rounds of the engineer's\nmerge \d+ was reverted`).FindStringSubmatch(output)
	require.NotNil(t, said, output)
	rounds := said[1]
	in := func(script string) []string {
		return strings.Split(strings.TrimSpace(c.Tine(t, "run", "main", "--", "sh", "-ec", script)), "\n")
	}
	var rows, commits []string
	notes := []string{"counted " + rounds}
	for n := 1; n <= 15; n++ {
		rows = append(rows, fmt.Sprintf("%d|%d|%s", n, 100+n, rounds))
		notes, commits = append(notes, fmt.Sprint("repriced ", n)), append(commits, fmt.Sprint("reprice ", n))
	}
	require.Equal(t, append(rows, "16|100|"+rounds), in(`psql -Atc 'SELECT * FROM stock ORDER BY id'`))
	require.Equal(t, notes, in(`grep -v '^line' shop/notes.txt`))
	require.ElementsMatch(t, commits, in(`git -C shop log --format=%s --grep '^reprice'`))
	require.Equal(t, []string{rounds}, in(`git -C shop log --format=%s --grep '^count [1-9]' | wc -l`))
	require.Equal(t, []string{"clean"}, in(`git -C shop fsck --no-dangling --no-progress; git -C shop status --short; echo clean`))
}
