package managed_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
)

// A dry run fires main's replica and constraint triggers, and no rollback would take back the setval.
func TestNoTriggerLeadsToTheSourcesCode(t *testing.T) {
	const (
		setup = `CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE log (n int8); CREATE SEQUENCE s;
			CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO @.log DEFAULT VALUES; RETURN NEW; END';`
		replica = `CREATE TRIGGER g BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION note(); ALTER TABLE t ENABLE REPLICA TRIGGER g`
	)
	for name, c := range map[string]struct{ main, fork, later string }{
		"a replica trigger's condition": {replica, `DROP TRIGGER g ON t; ` + strings.Replace(replica, "ROW", "ROW WHEN (setval('s', 99) > 0)", 1), ``},
		"a constraint trigger's condition": {``,
			`CREATE CONSTRAINT TRIGGER g AFTER INSERT ON t FOR EACH ROW WHEN (setval('s', 99) > 0) EXECUTE FUNCTION note()`, `INSERT INTO log VALUES (1)`},
		"the default of a table that it writes": {replica, `DROP TABLE log; CREATE TABLE log (n int8 DEFAULT setval('s', 99))`, ``},
	} {
		t.Run(name, func(t *testing.T) {
			a := newArea(t, "")
			a.sql(a.main, strings.ReplaceAll(setup, "@", a.name)+c.main)
			fork := shared.Fork(t, "main")
			a.sql(fork, c.fork)
			a.sql(fork, `INSERT INTO t VALUES (1)`)
			a.sql(a.main, c.later)
			reply, err := shared.Client.Merge(t.Context(), api.MergeRequest{Branch: fork.Name, DryRun: true})
			require.NoError(t, err)
			require.Equal(t, "1", a.sql(a.main, `SELECT last_value FROM s`))
			require.Len(t, reply.Conflicts, 1)
			require.Contains(t, reply.Conflicts[0].Detail, "a managed main cannot confine")
		})
	}
}

// Each also brings a view, so that all its statements are looked at.
func TestCommonMigrationsBringNoCode(t *testing.T) {
	sql(t, shared.Branch(t, "main"), `CREATE EXTENSION IF NOT EXISTS citext; CREATE EXTENSION IF NOT EXISTS pg_trgm`)
	for name, c := range map[string]struct{ view, migration string }{
		"dots in literals": {"VIEW v AS TABLE t", `ALTER TABLE u ADD CHECK (name NOT LIKE '%example.com'), ADD host text DEFAULT 'example.com';
			CREATE INDEX ON u (id) WHERE name = 'auth.user'; INSERT INTO u (id) VALUES (2)`},
		"timestamps":          {"VIEW v AS TABLE t", `ALTER TABLE u ADD created timestamptz NOT NULL DEFAULT now(), ALTER at SET DEFAULT now(); INSERT INTO u (id) VALUES (2)`},
		"filled columns":      {"VIEW v AS TABLE t", `ALTER TABLE u ADD token uuid DEFAULT gen_random_uuid(); ALTER TABLE u ADD n bigserial`},
		"a table with serial": {"VIEW v AS TABLE t", `CREATE TABLE c (id bigserial PRIMARY KEY, u int REFERENCES u, at timestamp DEFAULT now()); INSERT INTO c (u) VALUES (1)`},
		"extensions":          {"VIEW v AS TABLE t", `CREATE INDEX ON u USING gin (name public.gin_trgm_ops); ALTER TABLE u ADD other public.citext`},
		"an empty view":       {"MATERIALIZED VIEW v AS TABLE t WITH NO DATA", `CREATE UNIQUE INDEX ON v (id)`},
		"checks, with no view": {"TABLE v ()", `ALTER TABLE u ADD CHECK (at <= now()), ADD CHECK (email OPERATOR(public.<>) '');
			INSERT INTO u (id) VALUES (2)`},
	} {
		t.Run(name, func(t *testing.T) {
			const all = `SELECT u::text FROM u ORDER BY id`
			a := newArea(t, `CREATE TABLE t (id int); CREATE TABLE u (id int PRIMARY KEY, name text, email public.citext, at timestamptz); INSERT INTO u VALUES (1, 'a')`)
			fork := shared.Fork(t, "main")
			for statement := range strings.SplitSeq("CREATE "+c.view+";"+c.migration, ";") {
				a.sql(fork, statement)
			}
			a.mustLand(fork)
			require.Equal(t, a.sql(fork, all), a.sql(a.main, all))
		})
	}
}
