package land_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/internal/rows/land"
	"github.com/tinedb/tine/internal/rows/schema"
	rowstore "github.com/tinedb/tine/internal/rows/store"
	"github.com/tinedb/tine/internal/standin/postgres/postgrestest"
)

// onMain is one table of main's, which has rows 1 to 1,000.
type onMain struct {
	t     *testing.T
	conn  *pgx.Conn
	store *rowstore.Store
}

func newOnMain(t *testing.T) onMain {
	t.Parallel()
	url := postgrestest.Start(t)
	conn, err := pgx.Connect(t.Context(), url)
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close(context.Background()) })
	m := onMain{t: t, conn: conn}
	m.run(`CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT generate_series(1, 1000), 0`)
	m.store, err = rowstore.Open(t.Context(), rowstore.Config{URL: url})
	require.NoError(t, err)
	t.Cleanup(m.store.Close)
	require.NoError(t, m.store.Install(t.Context()))
	for name, value := range land.Settings {
		m.run("SET %s = '%s'", name, value)
	}
	return m
}

func (m onMain) run(format string, args ...any) {
	_, err := m.conn.Exec(m.t.Context(), fmt.Sprintf(format, args...))
	require.NoError(m.t, err)
}

func (m onMain) cut() *branch.Cut {
	rows, err := m.store.Cut(m.t.Context())
	require.NoError(m.t, err)
	return &branch.Cut{Branch: branch.Main, Rows: rows}
}

// statement renders one for the merge of a cut of main into a fork of an earlier one.
func (m onMain) statement(name string, forked, merged *branch.Cut) string {
	main := &branch.View{Branch: branch.Main}
	fork := &branch.View{Branch: branch.Main + 1, Parent: main, Cut: forked}
	catalog, err := m.store.Catalog(m.t.Context(), fork)
	require.NoError(m.t, err)
	return land.Statement(name, &branch.Merge{
		Source: main, Target: fork, Layers: []*branch.Cut{merged}, Base: branch.Instant{View: main, Cut: forked},
		Known: branch.Knowledge{branch.Main: merged}, Received: branch.Knowledge{branch.Main: forked},
	}, catalog.Table(schema.Name{Schema: "public", Name: "t"}))
}

// searches runs a statement, and returns how many times it searched an index.
func (m onMain) searches(statement string) int {
	count := func() int {
		n, err := ask.One[int](m.t.Context(), m.conn, `SELECT sum(idx_scan)::int FROM pg_stat_xact_user_tables`)
		require.NoError(m.t, err)
		return n
	}
	m.run("BEGIN")
	defer m.run("ROLLBACK")
	before := count()
	m.run("%s", statement)
	return count() - before
}

func TestAMergeFromMainSearchesAFewTimesForEachRow(t *testing.T) {
	const rows = 2000
	m := newOnMain(t)
	forked := m.cut()
	m.run(`INSERT INTO t SELECT generate_series(1001, %d), 0`, rows)
	for range 3 {
		m.run(`UPDATE t SET n = n + 1 WHERE id <= 1000`)
	}
	merged := m.cut()
	// The pasts take nine searches or ten, as the planner chooses. Read the long way, they take over fifteen.
	for name, most := range map[string]int{"all marks": 0, "pasts": 10, "write versions": 8} {
		searches := m.searches(m.statement(name, forked, merged))
		require.Positive(t, searches, name)
		require.LessOrEqual(t, searches, most*rows+10, name)
	}
}

func TestShortPastsAreReadAsLongOnesAre(t *testing.T) {
	m := newOnMain(t)
	dice := rand.New(rand.NewPCG(1, 1))
	cuts := []*branch.Cut{m.cut()}
	for range 4 {
		for range 60 {
			id := 990 + dice.IntN(1+dice.IntN(20)) // the first keys' histories grow long
			m.run([]string{
				`UPDATE t SET n = n + 1 WHERE id = %d`, `DELETE FROM t WHERE id = %d`, `INSERT INTO t VALUES (%d, 0) ON CONFLICT DO NOTHING`,
				`DELETE FROM t WHERE id = %[1]d; INSERT INTO t VALUES (%[1]d, 0)`, `UPDATE t SET id = (SELECT max(id) + 1 FROM t) WHERE id = %d AND id %% 5 = 4`,
			}[dice.IntN(5)], id)
		}
		cuts = append(cuts, m.cut())
	}
	for i, forked := range cuts {
		for _, merged := range cuts[i+1:] {
			read := func(name string) []string {
				all, err := ask.All[string](t.Context(), m.conn, `SELECT regexp_replace(p::text, ',+;', ';', 'g') FROM (`+m.statement(name, forked, merged)+`) p`)
				require.NoError(t, err)
				require.NotEmpty(t, all)
				return all
			}
			require.ElementsMatch(t, read("long pasts"), read("pasts"))
		}
	}
}
