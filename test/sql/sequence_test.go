package sql

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/dev"
)

// requireNext allows a gap where row hosts take keys in blocks. It returns the key.
func requireNext(t *testing.T, want int, drawn string) int {
	t.Helper()
	key, err := strconv.Atoi(drawn)
	require.NoError(t, err)
	require.True(t, key == want || key > want && len(shared.Plan.Hosts) > 0, "drew %d, not %d", key, want)
	return key
}

func TestSettingASequenceChangesOnlyTheBranch(t *testing.T) {
	inBothTargets(t, func(t *testing.T, target client.Branch) {
		change(t, target, `CREATE TABLE tickets (id serial PRIMARY KEY); INSERT INTO tickets DEFAULT VALUES`)
		draw := func(b client.Branch) string {
			return connect(t, b.DatabaseURL()).column(`INSERT INTO tickets DEFAULT VALUES RETURNING id`)[0]
		}
		ahead, behind, sibling := shared.Fork(t, target.Name), shared.Fork(t, target.Name), shared.Fork(t, target.Name)
		change(t, ahead, `SELECT setval('tickets_id_seq', 100)`)
		change(t, behind, `SELECT setval('tickets_id_seq', max(id)) FROM tickets`)
		require.Equal(t, []string{"101", "2", "2"}, []string{draw(ahead), draw(behind), draw(target)})
		siblings := requireNext(t, 3, draw(sibling))

		child := shared.Fork(t, ahead.Name)
		change(t, ahead, `SELECT setval('tickets_id_seq', 50)`)
		require.Equal(t, []string{"51", "102"}, []string{draw(ahead), draw(child)})

		lines, _ := conflictsOf(t, behind, branch.MergeOptions{})
		require.Equal(t, []string{`rows both_changed {"id":2}`}, lines)
		lands(t, child)
		lands(t, ahead)
		lands(t, sibling)
		requireNext(t, max(102, siblings)+1, draw(target))
	})
}

func TestPositionsThatABranchHasLeftAreReclaimed(t *testing.T) {
	prepare(t, `CREATE TABLE t (id serial PRIMARY KEY)`)
	fork, servers := shared.Fork(t, "main"), shared.Plan.Databases()
	home := max(0, slices.IndexFunc(servers, func(d dev.Database) bool { return d.Name == fork.Host }))
	s := connect(t, fork.DatabaseURL())
	for range 5 {
		s.must(`TRUNCATE t RESTART IDENTITY`)
		require.Equal(t, []string{"1"}, s.column(`INSERT INTO t DEFAULT VALUES RETURNING id`))
	}
	for i, server := range servers {
		direct, want := connect(t, server.URL()), "0"
		if i == home {
			want = "1"
		}
		require.Eventually(t, func() bool {
			return direct.column(`SELECT count(*) FROM pg_class WHERE relname = 'tine__t_id_seq' AND relnamespace::regnamespace::text ^@ 'tine_a_'`)[0] == want
		}, *patience, 50*time.Millisecond, server.Name)
	}
	require.Equal(t, []string{"2"}, s.column(`INSERT INTO t DEFAULT VALUES RETURNING id`), "the position in use is the one that stays")
	requireNext(t, 1, connect(t, shared.Plan.DatabaseURL()).column(`INSERT INTO t DEFAULT VALUES RETURNING id`)[0])
}
