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
	misleads := code("EXPLAIN of table t, which main lacks or has with other indexes,")
	const drop, add = "DROP INDEX by_author | ", "CREATE INDEX ON issues (subject) | "

	for _, test := range []struct{ want, statements string }{
		{"", `SELECT version(), current_user | SET jit = off | SELECT * FROM pg_stat_activity | SELECT * FROM pg_locks WHERE NOT granted | ANALYZE issues
			| SELECT * FROM information_schema.columns | SELECT * FROM information_schema.tables | SELECT * FROM information_schema.sequences | TABLE pg_indexes | TABLE pg_statistic_ext
			| SELECT reltuples FROM pg_class JOIN pg_index ON indexrelid = oid | SELECT has_table_privilege('issues', 'SELECT') | EXPLAIN SELECT 1
			| DELETE FROM issues WHERE ctid IN (SELECT ctid FROM issues LIMIT 1) | CREATE TEMP TABLE mine (n int) | EXPLAIN TABLE mine
			| DO 'BEGIN INSERT INTO other VALUES (1), (1); EXCEPTION WHEN unique_violation THEN END'`},
		{"differs explain", "EXPLAIN TABLE shown | EXPLAIN TABLE kept | EXPLAIN ANALYZE UPDATE issues SET author = 1 | EXPLAIN TABLE parts"},
		{"differs explain", drop + "ALTER TABLE other ADD n int | EXPLAIN TABLE other | PREPARE p AS TABLE other | EXPLAIN EXECUTE p"},
		{misleads, drop + "EXPLAIN SELECT * FROM issues WHERE author = 7"},
		{misleads, add + "EXPLAIN (ANALYZE, FORMAT JSON) TABLE issues"},
		{misleads, add + "EXPLAIN (FORMAT YAML) DELETE FROM issues"},
		{misleads, add + "EXPLAIN TABLE shown"},
		{misleads, add + "EXPLAIN UPDATE shown SET author = 1"},
		{misleads, add + "EXPLAIN SELECT * FROM listed()"},
		{misleads, add + "EXPLAIN TABLE called"},
		{misleads, "PREPARE p (int) AS SELECT * FROM issues WHERE author = $1 | " + drop + "EXPLAIN EXECUTE p (7)"},
		{misleads, drop + "CREATE TEMP VIEW mine AS TABLE issues | EXPLAIN TABLE mine"},
		{misleads, drop + "DO $$BEGIN EXECUTE 'EXPLAIN TABLE issues'; END$$"},
		{misleads, "BEGIN | " + drop + "EXPLAIN TABLE issues"},
		{misleads, "ALTER INDEX by_author RENAME TO by_writer | EXPLAIN TABLE issues"},
		{misleads, "ALTER TABLE later ALTER n TYPE text | EXPLAIN TABLE later"},
		{misleads, "CREATE INDEX ON low (n) | EXPLAIN TABLE parts"},
		{misleads, "CREATE INDEX ON kept (id) | EXPLAIN TABLE kept"},
		{misleads, "CREATE TABLE made (id int PRIMARY KEY) | EXPLAIN TABLE made"},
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
	conn := cluster.SQL(t, b)
	exec(t, conn, "EXPLAIN TABLE later")
	exec(t, main, "CREATE INDEX ON later (n)")
	_, err := conn.Exec(t.Context(), "EXPLAIN TABLE later")
	assert.ErrorContains(t, err, "other indexes", "the plan could name an index that the fork never had")

	b = c.Fork(t, "main")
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

func TestExplainIsRefusedOnARowHost(t *testing.T) {
	t.Parallel()
	exec(t, cluster.SQL(t, shared.Branch(t, "main")), "CREATE TABLE explained (id int PRIMARY KEY)")
	b := fork(t, api.ForkRequest{Host: "host1"})
	_, err := cluster.SQL(t, b).Exec(t.Context(), "EXPLAIN SELECT * FROM explained WHERE id = 1")
	assert.ErrorContains(t, err, "EXPLAIN on a row host")
}
