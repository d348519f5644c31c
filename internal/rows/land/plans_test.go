package land_test

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/land"
	rowstore "github.com/tinedb/tine/internal/rows/store"
	"github.com/tinedb/tine/internal/standin/postgres/postgrestest"
)

var serverURL string

func TestMain(m *testing.M) { postgrestest.Main(m, nil, &serverURL) }

// A search for one key must name the whole key to the key's own index. Any other plan costs the square of a merge's size.
func TestAMergeFindsKeysByTheirIndex(t *testing.T) {
	ctx := t.Context()
	conn, err := pgx.Connect(ctx, serverURL)
	require.NoError(t, err)
	defer conn.Close(ctx)
	run := func(sql string) {
		_, err := conn.Exec(ctx, sql)
		require.NoError(t, err, sql)
	}
	run(`CREATE TABLE t (tenant int, id int, n int, PRIMARY KEY (tenant, id)); CREATE INDEX ON t (tenant); CREATE INDEX ON t (n);
		INSERT INTO t SELECT 1, id, 0 FROM generate_series(1, 500) id`)
	store, err := rowstore.Open(ctx, rowstore.Config{URL: serverURL})
	require.NoError(t, err)
	defer store.Close()
	require.NoError(t, store.Install(ctx))
	for name, value := range land.Settings {
		run(fmt.Sprintf("SET %s = '%s'", name, value))
	}
	fork := func(parent *branch.View) *branch.View {
		rows, err := store.Cut(ctx)
		require.NoError(t, err)
		return &branch.View{Branch: parent.Branch + 1, Parent: parent, Cut: &branch.Cut{Branch: parent.Branch, Rows: rows}}
	}
	main := &branch.View{Branch: branch.Main}
	parent := fork(main)
	source := fork(fork(parent))
	catalog, err := store.Catalog(ctx, source)
	require.NoError(t, err)
	table := catalog.Tables[0]
	run(fmt.Sprintf("INSERT INTO %s (tine_branch, c1, c2, c3) VALUES (%d, 1, 1000, 0)", table.Versions(), source.Branch))
	cuts := branch.Instant{View: source, Cut: fork(source).Cut}.Cuts()
	plan := func(target *branch.View) *branch.Merge {
		own := len(cuts) - 1 - target.Depth()
		left := branch.Instant{View: target, Cut: cuts[own]}
		plan := &branch.Merge{Source: source, Target: target, Layers: cuts[:own], Base: left, Known: branch.Knowledge{}, Received: branch.Knowledge{}}
		for _, cut := range cuts {
			plan.Known.Learn(cut)
		}
		for _, cut := range left.Cuts() {
			plan.Received.Learn(cut)
		}
		return plan
	}
	scan := regexp.MustCompile(`(?m)Scan.* on [hvo]\d+ (h|t|m|nearer)(_\d+)?$`)

	for _, skew := range []string{
		`SELECT`,
		`VACUUM ANALYZE`,
		`DO $$ BEGIN FOR i IN 1..300 LOOP UPDATE t SET n = i WHERE id = i % 3; COMMIT; END LOOP; END $$`,
		`ANALYZE`,
	} {
		run(skew)
		for target, names := range map[*branch.View][]string{main: {"pasts", "record on main", "overwrites a trigger", "diff"}, parent: {"pasts", "write versions", "record in a branch"}} {
			for _, name := range names {
				statement := strings.ReplaceAll(land.Statement(name, plan(target), table), "$1", "1")
				lines, err := ask.All[string](ctx, conn, "EXPLAIN (COSTS OFF) "+statement)
				require.NoError(t, err)
				plan := strings.Join(lines, "\n")
				scans := scan.FindAllString(plan, -1)
				require.NotEmpty(t, scans, plan)
				for _, found := range scans {
					require.Regexp(t, fmt.Sprintf(`using [hvo]%d_p?key `, table.ID), found, "%s after %s:\n%s", name, skew, plan)
				}
			}
		}
	}
}
