package rowstore

import (
	"net/url"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/standin/postgres/postgrestest"
)

var dumpKey = regexp.MustCompile(`(?m)^\\(un)?restrict .*$`)

// tool runs one of the server's own programs.
func (w *world) tool(name string, args ...string) string {
	w.Helper()
	bin := w.query(`SELECT setting FROM pg_config WHERE name = 'BINDIR'`)[0]
	out, err := exec.CommandContext(w.Context(), filepath.Join(bin, name), args...).CombinedOutput()
	require.NoError(w, err, string(out))
	return dumpKey.ReplaceAllString(string(out), "")
}

func TestTheOwnersDumpIsAsWithoutTine(t *testing.T) {
	t.Parallel()
	address := newDatabase(t)
	plain := &world{TB: t, conn: connect(t, address)}
	plain.sql(`CREATE ROLE dumper LOGIN PASSWORD 'dumper'; CREATE ROLE tine_branch_dumped;
		ALTER DATABASE ` + plain.conn.Config().Database + ` OWNER TO dumper; SET ROLE dumper;` + awkwardSchema(t) + `; RESET ROLE`)
	dumps := func() (all []string) {
		for _, part := range []string{"--clean", "--schema=public", "--table=orders", "--table=events_late"} {
			all = append(all, plain.tool("pg_dump", part, address+"&user=dumper&password=dumper"))
		}
		return all
	}
	want := dumps()

	w := worldAt(t, address, "")
	a := w.fork(main)
	w.alter(a, `CREATE TYPE own AS ENUM ('x')`, `CREATE TABLE own_rows (id serial, x own)`)
	w.put(a, "log", "1, '{}'")
	w.sql(`SET ROLE dumper; ALTER TABLE log DISABLE TRIGGER ALL; RESET ROLE; GRANT USAGE ON SCHEMA "Odd ""one" TO tine_branch_dumped`)
	require.Equal(t, want, dumps())
	require.NoError(t, w.Uninstall(t.Context()))
	require.Empty(t, w.query(`SELECT initprivs::text FROM pg_init_privs WHERE objoid >= 16384`))
}

func TestLogicalStreamsCarryNothingOfTines(t *testing.T) {
	t.Parallel()
	w := worldAt(t, postgrestest.StartWith(t, map[string]string{"wal_level": "logical"}), `
		CREATE TABLE t (id int PRIMARY KEY, v text); CREATE PUBLICATION early FOR ALL TABLES; COMMIT;
		SELECT pg_create_logical_replication_slot('published', 'pgoutput'), pg_create_logical_replication_slot('whole', 'test_decoding')`)
	a := w.fork(main)
	w.sql(`CREATE PUBLICATION late FOR ALL TABLES; ALTER PUBLICATION late RENAME TO later`)
	w.sql(`CREATE SCHEMA s CREATE TABLE u (id int PRIMARY KEY, v text); INSERT INTO s.u VALUES (1, 'of main')`)
	w.put(a, "t", "1, 'unmerged'", "1, 'unmerged again'")
	w.discard(a)
	w.reclaim()
	require.Equal(t, []string{"early s.u", "early public.t", "later s.u", "later public.t"},
		w.query(`SELECT format('%s %s.%s', pubname, schemaname, tablename) FROM pg_publication_tables ORDER BY pubname, tablename DESC`))

	published := strings.Join(w.query(`SELECT encode(data, 'escape') FROM pg_logical_slot_peek_binary_changes(
		'published', NULL, NULL, 'proto_version', '1', 'publication_names', 'early')`), "")
	require.Contains(t, published, "of main")
	require.NotContains(t, published, "tine")
	whole := strings.Join(w.query(`SELECT data FROM pg_logical_slot_peek_changes('whole', NULL, NULL)`), "")
	require.Contains(t, whole, "of main")
	require.NotContains(t, whole, "unmerged")

	require.NoError(t, w.Uninstall(t.Context()))
	require.Equal(t, []string{"early", "later"}, w.query(`SELECT pubname::text FROM pg_publication WHERE puballtables ORDER BY 1`))
	require.Empty(t, w.query(`SELECT pnnspid::text FROM pg_publication_namespace`))
}

func TestRepackEndsWhileAForkLives(t *testing.T) {
	t.Setenv("TINE_POSTGRES_BIN", "/usr/lib/postgresql/15/bin") // which scripts/with gives pg_repack
	w := worldAt(t, postgrestest.Start(t), `CREATE EXTENSION pg_repack;
		CREATE TABLE t (id int PRIMARY KEY, gone int, v text); INSERT INTO t VALUES (1, 0, 'a'), (2, 0, 'b')`)
	before := w.fork(main)
	w.sql(`UPDATE t SET v = 'c' WHERE id = 2; ALTER TABLE t DROP gone`)
	versions := w.versions()
	server, err := url.Parse(w.address)
	require.NoError(t, err)
	t.Setenv("PGPASSWORD", w.conn.Config().Password)
	w.tool("pg_repack", "--host", server.Hostname(), "--port", server.Port(), "--username", server.User.Username(), "--table", "t", w.conn.Config().Database)
	require.Equal(t, versions, w.versions(), "pg_repack's own tables have no history")
	w.sql(`UPDATE t SET v = 'd'`)
	require.Equal(t, "(1,0,a) (2,0,b)", w.rows(before, "t"))
}

func TestAttachingAPartitionIsNoEventForIt(t *testing.T) {
	t.Parallel()
	w := newWorld(t, `CREATE TABLE t (id int, n int) PARTITION BY RANGE (id);
		CREATE TABLE part (id int, n int); INSERT INTO part VALUES (1, -1); ALTER TABLE part ADD CHECK (n > 0) NOT VALID;
		CREATE FUNCTION object() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'fired'; END $$;
		CREATE TRIGGER object BEFORE UPDATE ON part FOR EACH ROW EXECUTE FUNCTION object(); ALTER TABLE part ENABLE ALWAYS TRIGGER object`)
	before := w.fork(main)
	w.sql(`ALTER TABLE t ATTACH PARTITION part FOR VALUES FROM (0) TO (10)`)
	require.Empty(t, w.rows(before, "t"))
	require.Equal(t, "(1,-1)", w.rows(w.fork(main), "t"))
	_, err := w.conn.Exec(t.Context(), `UPDATE t SET n = 1`)
	require.ErrorContains(t, err, "fired")
}

func TestMirroredIndexesRejectNoWrite(t *testing.T) {
	t.Parallel()
	const long = `(SELECT string_agg(md5(n::text), '') FROM generate_series(1, 200) n)`
	w := newWorld(t, `CREATE TABLE t (id int PRIMARY KEY, v text, n int);
		CREATE FUNCTION short(text) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN length($1) < 100; END';
		CREATE UNIQUE INDEX ON t (v) WHERE length(v) < 100; CREATE UNIQUE INDEX ON t (n, v) WHERE short(v); CREATE INDEX ON t ((1 / coalesce(n, 0)))`)
	a := w.fork(main)
	w.sql(`INSERT INTO t VALUES (1, ` + long + `, 1); COMMIT; UPDATE t SET n = 2; COMMIT; DELETE FROM t`)
	w.put(a, "t", "2, "+long+", 1")
}

func TestASearchByKeyCanUseNoMirroredIndex(t *testing.T) {
	t.Parallel()
	w := newWorld(t, `CREATE TABLE t (a int, b int, n int, PRIMARY KEY (a, b)); CREATE INDEX ON t (n); CREATE INDEX ON t (b, n)`)
	a := w.fork(main)
	w.alter(a, `CREATE TABLE own (a int, b int, n int, PRIMARY KEY (a, b))`, `CREATE INDEX ON own (n)`, `CREATE INDEX ON own (b, n)`)
	for _, name := range []string{"t", "own"} {
		table := w.table(a, name)
		plan := func(where string) string {
			return strings.Join(w.query(`EXPLAIN SELECT * FROM `+table.Versions()+` WHERE tine_branch = 2 AND `+where), "\n")
		}
		// With the key's own index gone, no other will do.
		w.sql(`BEGIN; SET LOCAL tine.installing = on; SET LOCAL enable_seqscan = off; DROP INDEX ` + table.Versions() + `_key`)
		require.Contains(t, plan(table.Columns[0].Field+` = 1 AND `+table.Columns[1].Field+` = 1`), "Seq Scan")
		require.Contains(t, plan(table.Columns[2].Field+` = 1`), "Index")
		w.sql(`ROLLBACK`)
	}
}

func TestColumnsMayBeNamedAsWordsOfPLpgSQL(t *testing.T) {
	t.Parallel()
	w := newWorld(t, `CREATE TABLE keyed (loop int PRIMARY KEY, by int, begin int); CREATE TABLE bare (execute int, strict int);
		INSERT INTO keyed VALUES (1, 2, 3); INSERT INTO bare VALUES (4, 5)`)
	before := w.fork(main)
	w.sql(`UPDATE keyed SET loop = 6, by = 7; INSERT INTO keyed VALUES (8, 8, 8); DELETE FROM keyed; UPDATE bare SET strict = 9`)
	require.Equal(t, "(1,2,3) (4,5)", w.rows(before, "keyed")+" "+w.rows(before, "bare"))
}
