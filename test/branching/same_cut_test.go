package branching_test

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
)

// sharesCut forks a branch until a fork takes no new cut. The horizon ends a cut's use every two seconds, so not every one can.
func sharesCut(t *testing.T, parent *site) {
	main, err := pgx.Connect(t.Context(), shared.Plan.DatabaseURL())
	require.NoError(t, err)
	defer main.Close(t.Context())
	latest := func() (marker int64) {
		require.NoError(t, main.QueryRow(t.Context(), `SELECT coalesce(max(id), 0) FROM tine.markers WHERE branch = $1`, parent.ID).Scan(&marker))
		return marker
	}
	for range 30 {
		before := latest()
		shared.Fork(t, parent.Name)
		if after := latest(); after == before {
			return
		}
	}
	t.Fatal("each fork of an unchanged branch took a new cut")
}

// Each kind of change follows a fork at once, while that fork's cut could still serve the next.
func TestAForkSharesACutOnlyWhileItsParentIsUnchanged(t *testing.T) {
	useOwnCluster(t) // no cut is shared once branches have written many tables, as other tests do
	parent := newSite(t).fork()
	parent.exec(`CREATE TABLE %s_log (n int); CREATE SEQUENCE %[1]s_ids`)
	parent.set("kept", "1")
	shows := func(s *site) (all string) {
		query := fmt.Sprintf(`SELECT concat_ws(' ', (SELECT array_agg(l::text ORDER BY n) FROM %s_log l), last_value, is_called, obj_description('%[1]s_log'::regclass)) FROM %[1]s_ids`, s.area)
		require.NoError(t, s.sql.QueryRow(t.Context(), query).Scan(&all))
		return fmt.Sprint(all, s.read())
	}
	run := func(sql string) func() { return func() { parent.exec(sql) } }
	type change struct {
		name          string
		before, apply func()
	}
	var child *site
	changes := []change{
		{name: "insert without a key", apply: run(`INSERT INTO %s_log VALUES (1), (2)`)},
		{name: "delete without a key", apply: run(`DELETE FROM %s_log WHERE n = 1`)},
		{name: "a commit of earlier work", before: run(`BEGIN; INSERT INTO %s_log VALUES (3)`), apply: run(`COMMIT -- %s`)},
		{name: "a new column", apply: run(`ALTER TABLE %s_log ADD m int DEFAULT 7`)},
		{name: "a comment", apply: run(`COMMENT ON TABLE %s_log IS 'said'`)},
		{name: "truncate", apply: run(`TRUNCATE %s_log`)},
		{name: "nextval", apply: run(`SELECT nextval('%s_ids')`)},
		{name: "setval", apply: run(`SELECT setval('%s_ids', 50)`)},
		{name: "a merge", before: func() { child = parent.fork(); child.set("merged", "1") }, apply: func() { child.mustLand(parent) }},
	}
	for _, store := range stores {
		at := place{store, "n"}
		changes = append(changes, change{name: "put in " + string(store), apply: func() { parent.put(at, "1") }},
			change{name: "remove from " + string(store), apply: func() { parent.remove(at) }})
	}
	for _, change := range changes {
		was := shows(parent)
		if change.before != nil {
			change.before()
		}
		sharesCut(t, parent)
		change.apply()
		fork := parent.fork()
		require.NotEqual(t, was, shows(parent), change.name)
		require.Equal(t, shows(parent), shows(fork), change.name)
	}
}
