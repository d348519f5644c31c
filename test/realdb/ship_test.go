package realdb_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/test/cluster"
)

const (
	furniture = `CREATE EXTENSION citext; CREATE TYPE mood AS ENUM ('b', 'a'); CREATE SCHEMA "Odd one";
		CREATE TABLE "Odd one".t (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, name citext UNIQUE, m mood, twice int GENERATED ALWAYS AS (id * 2) STORED, image oid);
		INSERT INTO "Odd one".t (name, m, image) VALUES (E'\\.\n\\.', 'a', lo_from_bytea(0, 'picture')), (repeat('é', 3000), 'b', NULL);
		CREATE UNLOGGED TABLE loose AS SELECT 0.1::float8 + 0.2 AS f; CREATE MATERIALIZED VIEW later AS TABLE loose WITH NO DATA;
		ALTER TABLE loose ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; CREATE POLICY own ON loose TO CURRENT_USER USING (true); GRANT SELECT ON loose TO reader`
	inventory = `SELECT id, md5(name), m, twice, lo_get(image) FROM "Odd one".t ORDER BY m; TABLE loose;
		SELECT has_table_privilege('reader', 'loose', 'SELECT'), 'A'::citext = 'a', last_value, pg_encoding_to_char(encoding), datcollate
		FROM "Odd one".t_id_seq, pg_database WHERE datname = 'test'`
)

func TestARealDatabaseGoesWhereItsBranchesDo(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{Nodes: 1, Faults: true, Flags: []string{"--row-hosts=3", "--postgres-set", "fsync=off"}})
	connect(t, c.Plan.DatabaseURL()).must(`CREATE ROLE reader`)
	host := func(b client.Branch) string { return c.Branch(t, b.Name).Host }
	parent := forkIn(t, c, api.ForkRequest{Host: "host1"})
	once(t, parent, "postgres", `CREATE DATABASE test ENCODING 'LATIN1' LOCALE 'C' TEMPLATE template0`)
	s := connect(t, urlOf(parent, "test")+"&client_encoding=UTF8")
	s.must(furniture)
	want := s.must(inventory)

	chosen := forkIn(t, c, api.ForkRequest{From: parent.Name, Host: "host2"})
	require.Equal(t, want, once(t, chosen, "test", inventory))

	snapshot := forkIn(t, c, api.ForkRequest{From: parent.Name, Snapshot: true})
	require.Equal(t, "host1", host(snapshot))
	spread := map[string]client.Branch{}
	for range 20 { // a slow machine may need more than the first fork's wait
		forks, err := c.Client.Branches(t.Context(), api.ForkRequest{From: snapshot.Name, Count: 70})
		require.NoError(t, err)
		var spare []string
		for _, b := range forks {
			if _, has := spread[b.Host]; has {
				spare = append(spare, b.Name)
			} else {
				spread[b.Host] = b
			}
		}
		require.NoError(t, c.Client.Discard(t.Context(), api.DiscardRequest{Branches: spare}))
		if len(spread) == 3 {
			break
		}
		connect(t, c.Plan.Databases()[3].URL()).awaitNone(`SELECT 1 WHERE NOT EXISTS (` + stored + `)`)
	}
	require.Len(t, spread, 3)
	require.Equal(t, want, once(t, spread["host3"], "test", inventory))

	s.must(`CREATE TABLE "Odd one".gone (n serial); CREATE SEQUENCE "Odd one".drawn START 5; DROP TABLE "Odd one".gone; SELECT nextval('"Odd one".drawn')`)
	s.must(`SET search_path = "Odd one"; DELETE FROM t; DROP SCHEMA public CASCADE; PREPARE p AS SELECT count(*) FROM t`)
	require.Contains(t, c.Tine(t, "host", "drain", "host1"), " 0 left")
	c.Tine(t, "host", "remove", "host1")
	s.expect(`EXECUTE p; SELECT to_regnamespace('public') IS NULL`, "0 t")
	s.expect(`SELECT currval('drawn'), lastval()`, "5 5")
	require.Equal(t, want, once(t, spread["host1"], "test", inventory))

	for _, name := range []string{"host2", "host3"} { // one of which is not the snapshot's
		b := forkIn(t, c, api.ForkRequest{Host: name})
		_, err := c.Client.Reset(t.Context(), api.ResetRequest{Branch: b.Name, To: snapshot.Name})
		require.NoError(t, err)
		require.Equal(t, want, once(t, b, "test", inventory))
	}

	once(t, chosen, "test", `REFRESH MATERIALIZED VIEW later`)
	_, err := c.Client.Fork(t.Context(), api.ForkRequest{From: chosen.Name, Host: "host3"})
	require.ErrorContains(t, err, "a materialized view with rows")

	all, err := c.Client.ListAll(t.Context(), nil)
	require.NoError(t, err)
	for _, b := range all {
		if b.Name != "main" {
			c.Tine(t, "discard", b.Name)
		}
	}
	for _, server := range c.Plan.Databases()[2:] {
		connect(t, server.URL()).awaitNone(`SELECT datname FROM pg_database WHERE datname ~ '^tine_real_\d+_(\d|ship)'`)
	}
}

// A superuser's dump would read past any privilege, and would run with its rights whatever the branch had put in a sequence's place.
func TestADumpHasOnlyItsBranchsRights(t *testing.T) {
	b := withDatabase(t)
	once(t, b, "test", `CREATE TABLE t AS SELECT 1 AS n; ALTER TABLE t ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY`)
	copied := forkIn(t, shared, api.ForkRequest{From: b.Name, Host: "host2"})
	require.Equal(t, "1", once(t, copied, "test", `ALTER TABLE t NO FORCE ROW LEVEL SECURITY; TABLE t`))

	once(t, b, "test", `REVOKE ALL ON t FROM CURRENT_USER`)
	_, err := shared.Client.Fork(t.Context(), api.ForkRequest{From: b.Name, Host: "host2"})
	require.ErrorContains(t, err, "permission denied for table t")
}

func TestOnlyTheOIDsOfLargeObjectsSurviveADump(t *testing.T) {
	b := withDatabase(t)
	once(t, b, "test", `CREATE DOMAIN blob AS oid; CREATE TYPE pair AS (o oid, n int); CREATE TABLE t (o oid, d blob, a blob[], p pair, r regclass);
		INSERT INTO t SELECT o, o, array_fill(o, '{2}', '{5}'), NULL, 't' FROM lo_from_bytea(0, 'picture') o; INSERT INTO t (o) VALUES (0);
		ALTER TABLE t ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; CREATE POLICY others ON t USING (r IS NOT NULL) WITH CHECK (true)`)
	copied := forkIn(t, shared, api.ForkRequest{From: b.Name, Host: "host2"})
	require.Equal(t, "picture|t", once(t, copied, "test", `SELECT concat(encode(lo_get(a[6]), 'escape'), '|', r = tableoid) FROM t`))

	for column, value := range map[string]string{"o": "%s", "a": "ARRAY[%s]", "p": "ROW(%s, NULL)"} {
		stale := forkIn(t, shared, api.ForkRequest{From: b.Name, Host: "host1"})
		once(t, stale, "test", fmt.Sprintf("INSERT INTO t (%s) VALUES ("+value+")", column, "'t'::regclass::oid"))
		_, err := shared.Client.Fork(t.Context(), api.ForkRequest{From: stale.Name, Host: "host2"})
		require.ErrorContains(t, err, "public.t."+column+" is a column of OIDs")
	}
}

func TestADumpKeepsOperatorsAndTheOrderOfTriggers(t *testing.T) {
	b := withDatabase(t)
	once(t, b, "test", `CREATE SCHEMA "Odd one"; CREATE EXTENSION citext; CREATE EXTENSION hstore SCHEMA "Odd one"; SET search_path = public, "Odd one";
		CREATE TABLE users (id int PRIMARY KEY, name citext UNIQUE DEFERRABLE, h hstore, kind varchar CHECK (kind IN ('a', 'b')), CHECK (h IS DISTINCT FROM ''));
		CREATE TABLE parts (id int PRIMARY KEY) PARTITION BY HASH (id);
		CREATE TABLE p1 PARTITION OF parts FOR VALUES WITH (MODULUS 2, REMAINDER 1); CREATE TABLE p0 PARTITION OF parts FOR VALUES WITH (MODULUS 2, REMAINDER 0);
		CREATE TABLE posts (z int REFERENCES users ON DELETE CASCADE, a int REFERENCES users, y int REFERENCES parts ON DELETE CASCADE, b int REFERENCES parts) PARTITION BY LIST (z);
		CREATE TABLE rest PARTITION OF posts DEFAULT;
		CREATE TRIGGER "Later" BEFORE UPDATE ON posts FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger();
		CREATE VIEW same AS SELECT nullif(name, 'ANN') IS NULL AS n, CASE name WHEN 'ANN' THEN true END AS c, (name, name) < ('B', 'B') AS r, name IN ('ANN', 'x') AS i FROM users GROUP BY name, id;
		INSERT INTO users VALUES (1, 'ann'); INSERT INTO parts VALUES (1); INSERT INTO posts VALUES (1, 1, 1, 1)`)
	const ask = `TABLE same; BEGIN; DELETE FROM users RETURNING id; ROLLBACK; BEGIN; DELETE FROM parts RETURNING id; ROLLBACK`
	require.Equal(t, "t t t t 1 1", once(t, b, "test", ask))
	require.Equal(t, "t t t t 1 1", once(t, forkIn(t, shared, api.ForkRequest{From: b.Name, Host: "host2"}), "test", ask))
}

func TestADumpThatWouldDifferIsRefused(t *testing.T) {
	const indexed = `CREATE FUNCTION key(n int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN
			IF current_setting('tine.database', true) IS NULL THEN %s; END IF; RETURN n; END $$;
		CREATE TABLE t WITH (autovacuum_enabled = false) AS SELECT 1 AS n; CREATE INDEX ON t (key(n))`
	for reason, contents := range map[string]string{
		"permission denied for table pg_database": fmt.Sprintf(indexed, `PERFORM FROM pg_catalog.pg_database`), // it is loaded behind the walls
		"columns would be in another order":       `CREATE TABLE p (a int); CREATE TABLE c (b int) INHERITS (p); ALTER TABLE p ADD z int`,
		"a column of OIDs":                        `CREATE TABLE t (o oid); INSERT INTO t VALUES ('t'::regclass)`,
		"a sequence that its role may not read":   `CREATE SEQUENCE s; REVOKE SELECT ON s FROM CURRENT_USER`,
		"an object that session_user owns":        inside(`SET ROLE NONE; CREATE TABLE public.t ()`),
		"lose what has been added to it":          `CREATE EXTENSION fuzzystrmatch; CREATE VIEW v AS SELECT; ALTER EXTENSION fuzzystrmatch ADD VIEW v`,
		"an invalid index":                        `CREATE TABLE t AS VALUES (1), (1)`,
		"would use another operator": `CREATE EXTENSION citext; CREATE TABLE t (a citext); CREATE SCHEMA other;
			CREATE FUNCTION same(citext, citext) RETURNS bool LANGUAGE sql IMMUTABLE RETURN true; CREATE OPERATOR other.= (LEFTARG = citext, RIGHTARG = citext, FUNCTION = same);
			CREATE VIEW v AS SELECT a OPERATOR(other.=) a AS o, a = a AS e, a IS DISTINCT FROM a AS d FROM t`,
		"rows would differ": `CREATE TABLE log (n int); CREATE FUNCTION logs(n int) RETURNS bool LANGUAGE sql AS 'INSERT INTO public.log VALUES (n) RETURNING true';
			CREATE TABLE t (n int CHECK (logs(n))); INSERT INTO t VALUES (1)`,
	} {
		b := withDatabase(t)
		once(t, b, "test", contents)
		if reason == "an invalid index" {
			open(t, b, "test").expect(`CREATE UNIQUE INDEX CONCURRENTLY ON t (column1)`, "23505")
		}
		_, err := shared.Client.Fork(t.Context(), api.ForkRequest{From: b.Name, Host: "host2"})
		require.ErrorContains(t, err, reason)
	}
}

func TestAShippedDatabaseNamesTheSameConstraint(t *testing.T) {
	b := withDatabase(t)
	const fake = "\n--\n-- Name: t m; Type: CONSTRAINT; Schema: elsewhere; Owner: -\n--\n"
	once(t, b, "test", `CREATE TABLE t (a int, b int, c int4range, d int, "it's" int);
		CREATE UNIQUE INDEX z ON t (a); ALTER TABLE t ADD CONSTRAINT y UNIQUE (b); ALTER TABLE t ADD CONSTRAINT x EXCLUDE USING gist (c WITH &&);
		ALTER TABLE t ADD CONSTRAINT w PRIMARY KEY (d); CREATE UNIQUE INDEX "v'" ON t ("it's"); ALTER TABLE t CLUSTER ON y;
		COMMENT ON CONSTRAINT y ON t IS 'it''s "y'; COMMENT ON INDEX z IS 'z'; COMMENT ON TABLE t IS '`+fake+`'; CREATE VIEW grouped AS SELECT a FROM t GROUP BY d;
		CREATE TABLE p (a int, b int, CONSTRAINT q UNIQUE (a)) PARTITION BY LIST (a); CREATE TABLE leaf PARTITION OF p DEFAULT; ALTER TABLE leaf ADD CONSTRAINT k UNIQUE (b);
		INSERT INTO t VALUES (1, 1, '[1,1]', 1, 1); INSERT INTO p VALUES (1, 1)`)
	s := open(t, forkIn(t, shared, api.ForkRequest{From: b.Name, Host: "host2"}), "test")
	for insert, want := range map[string]string{
		`t VALUES (1, 1, '[1,1]', 1, 1)`: "z", `t VALUES (2, 1, '[1,1]', 1, 1)`: "y", `t VALUES (2, 2, '[1,1]', 1, 1)`: "x", `t VALUES (2, 2, '[2,2]', 1, 1)`: "w", `p VALUES (1, 1)`: "leaf_a_key",
	} {
		_, err := s.run(`INSERT INTO ` + insert)
		require.ErrorContains(t, err, `constraint "`+want+`"`)
	}
	require.Equal(t, "z "+fake, s.must(`SELECT obj_description('z'::regclass), obj_description('t'::regclass)`))
}
