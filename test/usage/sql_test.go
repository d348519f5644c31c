package usage_test

import (
	"os"
	osexec "os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/rows/refusal"
	"github.com/tinedb/tine/test/cluster"
)

const sqlSetup = `CREATE TABLE issues (id int PRIMARY KEY, author int, subject text); CREATE INDEX by_author ON issues (author);
	CREATE TABLE other (id int PRIMARY KEY); CREATE TABLE later (id int PRIMARY KEY, n int);
	CREATE TABLE parts (id int, n int) PARTITION BY RANGE (id); CREATE TABLE low PARTITION OF parts FOR VALUES FROM (0) TO (10);
	CREATE VIEW shown AS TABLE issues; CREATE FUNCTION listed() RETURNS SETOF issues STABLE LANGUAGE sql AS 'TABLE issues';
	CREATE VIEW called AS SELECT * FROM listed(); CREATE MATERIALIZED VIEW kept AS TABLE issues;
	CREATE VIEW sizes AS SELECT pg_relation_size('issues');
	CREATE FUNCTION measure() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM FROM sizes; RETURN NEW; END';
	CREATE TABLE measured (id int PRIMARY KEY); CREATE TRIGGER measure BEFORE INSERT ON measured FOR EACH ROW EXECUTE FUNCTION measure()`

// counted returns what the SQL door has counted of a branch, as "kind code", in order.
func counted(t *testing.T, c *cluster.Cluster, b client.Branch) string {
	var all []string
	for _, r := range usageOf(t, c.Client, b.Name).Refusals {
		all = append(all, string(r.Kind)+" "+r.Code)
	}
	return strings.Join(all, ", ")
}

func TestSQLThatIsRefusedOrDiffersIsCounted(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{Nodes: 1})
	main := cluster.SQL(t, c.Branch(t, "main"))
	exec(t, main, sqlSetup)
	code := func(what string) string { return "unsupported " + refusal.CodeOf(what+" is not supported in a branch") }
	const drop, add = "DROP INDEX by_author | ", "CREATE INDEX ON issues (subject) | "

	for _, test := range []struct{ want, statements string }{
		{"", `SELECT version(), current_user | SET jit = off | SELECT * FROM pg_stat_activity | SELECT * FROM pg_locks WHERE NOT granted | ANALYZE issues
			| SELECT * FROM information_schema.columns | SELECT * FROM information_schema.tables | SELECT * FROM information_schema.sequences | TABLE pg_indexes | TABLE pg_statistic_ext
			| SELECT reltuples FROM pg_class JOIN pg_index ON indexrelid = oid | SELECT has_table_privilege('issues', 'SELECT') | EXPLAIN SELECT 1
			| DELETE FROM issues WHERE ctid IN (SELECT ctid FROM issues LIMIT 1) | CREATE TEMP TABLE mine (n int) | EXPLAIN TABLE mine
			| DO 'BEGIN INSERT INTO other VALUES (1), (1); EXCEPTION WHEN unique_violation THEN END'`},
		{"", drop + add + "EXPLAIN TABLE shown | EXPLAIN TABLE kept | EXPLAIN TABLE parts | EXPLAIN ANALYZE TABLE called | EXPLAIN UPDATE shown SET author = 1"},
		{"differs explain", "EXPLAIN ANALYZE UPDATE issues SET author = 1"},
		{code("EXPLAIN of a temporary view over your tables"), "CREATE TEMP VIEW mine AS TABLE issues | EXPLAIN TABLE mine"},
		{"differs statistics", "TABLE pg_stats"},
		{"differs statistics", "TABLE pg_stat_user_indexes"},
		{"differs statistics", "SELECT reltuples FROM pg_class WHERE relname = 'issues'"},
		{"differs size", "SELECT pg_total_relation_size('issues')"},
		{"differs size", "TABLE sizes"},
		{"differs size", "INSERT INTO measured VALUES (1)"}, // whose view another branch has built
		{"differs size", "DO $$BEGIN EXECUTE 'SELECT pg_table_size(''issues'')'; END$$"},
		{"differs ctid", "SELECT ctid FROM issues"},
		{"differs vacuum", "VACUUM issues"},
		{"differs privileges", "TABLE information_schema.role_table_grants"},
		{"unsupported 42501", "DO $$BEGIN PERFORM set_config(concat('log_', 'statement'), 'all', false); EXCEPTION WHEN others THEN END$$"},
		{code("CREATE ROLE, which manages roles,"), "CREATE USER app"},
		{code("creating extension hstore, or this version of it,"), "CREATE EXTENSION hstore"},
		{code("CREATE RULE"), "CREATE RULE r AS ON DELETE TO issues DO INSTEAD NOTHING"},
		{code("REINDEX SYSTEM"), "REINDEX SYSTEM"},
		{code("ALTER DATABASE"), "ALTER DATABASE postgres SET work_mem = '1MB'"},
	} {
		b := c.Fork(t, "main")
		conn, statements := cluster.SQL(t, b), strings.Split(test.statements, "| ")
		for i, sql := range statements {
			if _, err := conn.Exec(t.Context(), sql); i < len(statements)-1 || !strings.HasPrefix(test.want, "unsupported R") {
				assert.NoError(t, err, sql)
			}
		}
		assert.Equal(t, test.want, counted(t, c, b), test.statements)
		require.NoError(t, conn.Close(t.Context()))
	}

	b := c.Fork(t, "main")
	for tool, args := range map[string][]string{"pg_dump": {}, "psql": {"-X", "-c", `\d+ issues`, "-c", `\dt`, "-c", `\di`, "-c", `\l`}} {
		said, err := osexec.CommandContext(t.Context(), filepath.Join(os.Getenv("TINE_POSTGRES_BIN"), tool), append(args, "-d", b.DatabaseURL())...).CombinedOutput()
		require.NoError(t, err, "%s", said)
	}
	assert.Empty(t, counted(t, c, b), "looking at a schema is no difference")

	for _, login := range []struct {
		want   string
		change func(*pgx.ConnConfig)
	}{
		{"", func(config *pgx.ConnConfig) { config.Database = "absent_on_the_server_too" }},
		{"unsupported 3D000", func(config *pgx.ConnConfig) { config.Database = "template1" }},
	} {
		b = c.Fork(t, "main")
		config, err := pgx.ParseConfig(b.DatabaseURL())
		require.NoError(t, err)
		login.change(config)
		_, err = pgx.ConnectConfig(t.Context(), config)
		require.Error(t, err)
		assert.Equal(t, login.want, counted(t, c, b))
	}
}

// Each list of statements runs in a fork, and in a plain database with the same rows. The last gives a plan.
func TestExplainOnARowHostFollowsTheForksOwnSchema(t *testing.T) {
	t.Parallel()
	const setup = `CREATE SCHEMA planned; SET search_path = planned;
		CREATE TABLE issues (id int PRIMARY KEY, author int, subject text); CREATE INDEX by_author ON issues (author);
		INSERT INTO issues SELECT n, n % 1000, 's' || n FROM generate_series(1, 5000) n;
		CREATE TABLE parts (id int PRIMARY KEY, n int) PARTITION BY RANGE (id); CREATE TABLE low PARTITION OF parts DEFAULT;
		INSERT INTO parts SELECT n, n FROM generate_series(1, 5000) n`
	main := cluster.SQL(t, shared.Branch(t, "main"))
	exec(t, main, setup)
	config, err := pgx.ParseConfig(shared.Plan.DatabaseURL())
	require.NoError(t, err)
	server, err := pgx.ConnectConfig(t.Context(), config)
	require.NoError(t, err)
	defer server.Close(t.Context())
	exec(t, server, "CREATE DATABASE planned")
	config.Database = "planned"
	plain, err := pgx.ConnectConfig(t.Context(), config)
	require.NoError(t, err)
	defer plain.Close(t.Context())
	exec(t, plain, setup)
	const add, explain = "CREATE INDEX ON issues (subject) | ", "EXPLAIN (COSTS OFF) "
	own := cluster.SQL(t, fork(t, api.ForkRequest{Host: "host1"}))
	for _, statements := range []string{
		add + explain + "SELECT * FROM issues WHERE subject = 's7'",
		add + explain + "SELECT * FROM issues WHERE subject = $1 AND id > $2",
		"DROP INDEX by_author | " + explain + "SELECT * FROM issues WHERE author = 7",
		"ALTER INDEX by_author RENAME TO by_writer | ALTER TABLE issues RENAME author TO writer | " + explain + "SELECT max(writer) FROM issues",
		"ALTER TABLE issues ALTER author TYPE text | " + explain + "SELECT * FROM issues WHERE author > '7' ORDER BY author LIMIT 1",
		"CREATE INDEX ON low (n) | " + explain + "SELECT * FROM parts WHERE n = 1",
		"CREATE TYPE mood AS ENUM ('up', 'down') | CREATE TABLE made (id int PRIMARY KEY, m mood) | INSERT INTO made SELECT generate_series(1, 3000), 'up' | " +
			"CREATE INDEX ON made (m) | ANALYZE made | " + explain + "SELECT * FROM made WHERE m = 'down'",
		"ALTER TABLE issues ADD rank int | UPDATE issues SET rank = id WHERE id < 50 | CREATE INDEX ON issues (rank) WHERE rank > 0 | " +
			"EXPLAIN (ANALYZE, COSTS OFF, TIMING OFF, SUMMARY OFF, BUFFERS OFF) SELECT * FROM issues WHERE rank = 7",
		"DEALLOCATE ALL | PREPARE p (int) AS SELECT * FROM issues WHERE author = $1 | DROP INDEX by_author | " + explain + "EXECUTE p (7)",
		add + "CREATE FUNCTION said(wanted text) RETURNS SETOF text LANGUAGE plpgsql AS " +
			"$$BEGIN RETURN QUERY EXECUTE 'EXPLAIN (COSTS OFF) SELECT * FROM issues WHERE subject = $1' USING wanted; END$$ | SELECT said('s7')",
	} {
		plan := func(conn *pgx.Conn) []string {
			all := strings.Split("BEGIN | SET LOCAL search_path = planned | "+statements, " | ")
			last := len(all) - 1
			for _, sql := range append(all[:last:last], "ANALYZE issues, parts") {
				exec(t, conn, sql)
			}
			defer exec(t, conn, "ROLLBACK")
			args := []any{pgx.QueryExecModeDescribeExec}
			if strings.Contains(all[last], "$2") {
				args = append(args, "s7", 1)
			}
			result, _ := conn.Query(t.Context(), all[last], args...)
			lines, err := pgx.CollectRows(result, pgx.RowTo[string])
			require.NoError(t, err, statements)
			return lines
		}
		assert.Equal(t, plan(plain), plan(own), statements)
	}
}
