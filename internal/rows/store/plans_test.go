package rowstore

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/branch"
)

// A search for one key must name the whole key to the key's own index. Any other plan costs the square of a merge's size.
func TestAMergeFindsKeysByTheirIndex(t *testing.T) {
	t.Parallel()
	w := newWorld(t, `
		CREATE TABLE t (tenant int, id int, n int, PRIMARY KEY (tenant, id)); CREATE INDEX ON t (tenant); CREATE INDEX ON t (n);
		INSERT INTO t SELECT 1, id, 0 FROM generate_series(1, 500) id`)
	parent := w.fork(main)
	source := w.fork(w.fork(parent))
	w.put(source, "t", "1, 1000, 0")
	table := w.table(main, "t")
	scan := regexp.MustCompile(`(?m)Scan.* on [hv]\d+ (h|t|nearer)(_\d+)?$`)

	for _, skew := range []string{
		`SELECT`,
		`VACUUM ANALYZE`,
		`DO $$ BEGIN FOR i IN 1..300 LOOP UPDATE t SET n = i WHERE id = i % 3; COMMIT; END LOOP; END $$`,
		`ANALYZE`,
	} {
		w.sql(skew)
		for target, names := range map[*branch.View][]string{main: {"contested", "record origins", "overwrites a trigger", "diff"}, parent: {"contested", "write versions"}} {
			l := newLanding(w.plan(source, target), table, table, tableAt{table, lineageOf(target, nil)})
			for _, name := range names {
				statement := strings.NewReplacer("$1::text", "pg_current_snapshot()::text", "$1", "1").Replace(render(name, l))
				lines, err := collect[string](t.Context(), w.Store.merges, "EXPLAIN (COSTS OFF) "+statement)
				require.NoError(t, err)
				plan := strings.Join(lines, "\n")
				scans := scan.FindAllString(plan, -1)
				require.NotEmpty(t, scans, plan)
				for _, found := range scans {
					require.Regexp(t, fmt.Sprintf(`using [hv]%d_key `, table.ID), found, "%s after %s:\n%s", name, skew, plan)
				}
			}
		}
	}
}
