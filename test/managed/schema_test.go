package managed_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
)

// area is one test's own schema on main. Statements find it first in their search_path.
type area struct {
	*testing.T
	name string
	main client.Branch
}

func newArea(t *testing.T, setup string) area {
	a := area{t, unique("area"), shared.Branch(t, "main")}
	a.sql(a.main, "CREATE SCHEMA "+a.name+"; "+setup)
	return a
}

func (a area) within(statements string) string {
	return "SET search_path = " + a.name + "; " + statements
}

func (a area) sql(b client.Branch, statements string) string {
	a.Helper()
	return sql(a.T, b, a.within(statements))
}

// direct runs statements on main's server, as an application does.
func (a area) direct(statements string) (string, error) {
	return query(a.Context(), shared.Plan.DatabaseURL(), a.within(statements))
}

func (a area) mustLand(b client.Branch) api.MergeReply {
	a.Helper()
	reply := shared.Merge(a.T, b.Name)
	require.Empty(a, reply.Conflicts)
	require.True(a, reply.Landed)
	return reply
}

func TestTheLoginIsNoSuperuser(t *testing.T) {
	rights, err := query(t.Context(), shared.Plan.DatabaseURL(), "SHOW is_superuser; SHOW max_prepared_transactions")
	require.NoError(t, err)
	require.Equal(t, "off 0", rights)
	_, err = query(t.Context(), shared.Plan.DatabaseURL(), "UPDATE pg_class SET relname = relname WHERE false")
	require.ErrorContains(t, err, "permission denied")
}

// Each of these has Tine write the catalogs where it is a superuser.
func TestMainChangesItsSchemaUnderAFork(t *testing.T) {
	const (
		parted = `CREATE TABLE t (id int PRIMARY KEY, v text) PARTITION BY RANGE (id); CREATE TABLE low PARTITION OF t FOR VALUES FROM (0) TO (10);
			CREATE TABLE high (id int PRIMARY KEY, v text); INSERT INTO t VALUES (1, 'a'); INSERT INTO high VALUES (11, 'b'), (12, 'c')`
		plain = `CREATE TABLE t (id int PRIMARY KEY, v text); INSERT INTO t VALUES (1, 'a')`
		moody = `CREATE TYPE mood AS ENUM ('sad', 'ok'); CREATE TABLE t (id int PRIMARY KEY, v mood); INSERT INTO t VALUES (1, 'sad')`
	)
	for name, c := range map[string]struct{ setup, change string }{
		"drop a column":       {plain, `ALTER TABLE t DROP v`},
		"convert a column":    {plain, `ALTER TABLE t ALTER v TYPE int USING 7`},
		"replace a table":     {plain, `DROP TABLE t; CREATE TABLE t AS SELECT 5`},
		"silence triggers":    {plain, `ALTER TABLE t DISABLE TRIGGER USER; UPDATE t SET v = 'b'`},
		"truncate much":       {plain + `; INSERT INTO t SELECT n, repeat('x', 1000) FROM generate_series(2, 2500) n`, `TRUNCATE t`},
		"attach a partition":  {parted, `ALTER TABLE t ATTACH PARTITION high FOR VALUES FROM (10) TO (20)`},
		"attach and write":    {parted, `ALTER TABLE t ATTACH PARTITION high FOR VALUES FROM (10) TO (20); UPDATE t SET v = 'z'; DELETE FROM t WHERE id = 12`},
		"drop a partition":    {parted, `DROP TABLE low`},
		"rename a label":      {moody, `ALTER TYPE mood RENAME VALUE 'sad' TO 'blue'`},
		"drop a type":         {moody, `ALTER TABLE t ALTER v TYPE text; DROP TYPE mood`},
		"cascade from a type": {moody, `DROP TYPE mood CASCADE`},
		"tighten a domain": {`CREATE DOMAIN n AS int; CREATE TABLE t (id int PRIMARY KEY, v n); INSERT INTO t VALUES (1, -1)`,
			`UPDATE t SET v = 1; ALTER DOMAIN n ADD CHECK (VALUE > 0)`},
		"change a composite": {`CREATE TYPE pair AS (a int, b int); CREATE TABLE t (id int PRIMARY KEY, v pair); INSERT INTO t VALUES (1, (2, 3))`,
			`ALTER TYPE pair DROP ATTRIBUTE a`},
		"drop a collation": {`CREATE COLLATION bytes (locale = 'C'); CREATE TABLE t (id int PRIMARY KEY, v text COLLATE bytes); INSERT INTO t VALUES (1, 'a')`,
			`ALTER TABLE t ALTER v TYPE text; DROP COLLATION bytes`},
		"default without a key": {`CREATE TABLE t (v int); INSERT INTO t VALUES (1)`,
			`INSERT INTO t VALUES (2); ALTER TABLE t ADD w text DEFAULT 'it''s'; DELETE FROM t WHERE v = 2`},
	} {
		t.Run(name, func(t *testing.T) {
			const all = `SELECT t::text FROM t ORDER BY 1`
			a := newArea(t, c.setup)
			was, earlier := a.sql(a.main, all), shared.Fork(t, "main")
			_, err := a.direct(c.change)
			require.NoError(t, err)
			require.Equal(t, a.sql(a.main, all), a.sql(shared.Fork(t, "main"), all))
			require.Equal(t, was, a.sql(earlier, all))
			require.Equal(t, "0", a.sql(a.main, `SELECT count(*) FROM pg_type WHERE typname IN ('mood', 'n', 'pair') AND typnamespace::regnamespace::text ^@ 'tine'`))
		})
	}
}

func TestALargeTableIsWidenedAndConvertedUnderForks(t *testing.T) {
	a := newArea(t, `CREATE TABLE orders (code varchar(9) PRIMARY KEY, state varchar(4), pad text); CREATE INDEX ON orders (state);
		INSERT INTO orders SELECT g, 'open', repeat('x', 1000) FROM generate_series(1, 3000) g`)
	const digest = `SELECT sum(hashtext(o::text)) FROM orders o`
	narrow, winner, was := shared.Fork(t, "main"), shared.Fork(t, "main"), a.sql(a.main, digest)
	a.sql(winner, `UPDATE orders SET state = 'won' WHERE code = '2'`)
	a.sql(a.main, `ALTER TABLE orders ALTER code TYPE varchar(20), ALTER state TYPE varchar(20); UPDATE orders SET code = 'a much longer one', state = 'shipped' WHERE code = '1'`)
	wide, then := shared.Fork(t, "main"), a.sql(a.main, digest)
	a.sql(wide, `UPDATE orders SET state = state WHERE state = 'shipped'`)
	a.sql(a.main, `ALTER TABLE orders ALTER state TYPE text; DELETE FROM orders WHERE code > '5'`)
	a.mustLand(winner)

	require.Equal(t, was, a.sql(narrow, digest))
	require.Equal(t, then, a.sql(wide, digest))
	require.Equal(t, a.sql(a.main, digest), a.sql(shared.Fork(t, "main"), digest))
	require.Equal(t, "won", a.sql(a.main, `SELECT state FROM orders WHERE code = '2'`))
	_, err := query(t.Context(), narrow.FailoverDatabaseURL(), a.within(`UPDATE orders SET state = 'shipped' WHERE code = '3'`))
	require.ErrorContains(t, err, "too long")
}

func TestAMigrationMergesAndReverts(t *testing.T) {
	a := newArea(t, `CREATE TABLE t (id serial PRIMARY KEY, v text, touched int DEFAULT 0);
		CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.touched := NEW.touched + 1; RETURN NEW; END';
		CREATE TRIGGER touch BEFORE INSERT OR UPDATE ON t FOR EACH ROW EXECUTE FUNCTION touch(); INSERT INTO t (v) VALUES ('a')`)
	fork := shared.Fork(t, "main")
	a.sql(fork, `CREATE TYPE mood AS ENUM ('sad', 'ok'); CREATE DOMAIN positive AS int CHECK (VALUE > 0);
		CREATE TABLE u (id serial PRIMARY KEY, t int REFERENCES t, n positive); ALTER TABLE t ADD mood mood; CREATE INDEX ON t (v)`)
	a.sql(fork, `UPDATE t SET mood = 'ok'; INSERT INTO u (t, n) VALUES (1, 5)`)
	reply, err := shared.Client.Merge(t.Context(), api.MergeRequest{Branch: fork.Name, KeepSeconds: new(3600.0)})
	require.NoError(t, err)
	require.Empty(t, reply.Conflicts)
	require.Equal(t, "(1,a,2,ok) (1,1,5)", a.sql(a.main, `SELECT t::text FROM t; SELECT u::text FROM u`))
	reply, err = shared.Client.Revert(t.Context(), api.RevertRequest{Merge: reply.ID})
	require.NoError(t, err)
	require.Empty(t, reply.Conflicts)
	require.Equal(t, "(1,a,1)", a.sql(a.main, `SELECT t::text FROM t`))
}

// Without a superuser a merge can adopt a plain index, but no proof.
func TestALargeTableIsIndexedAhead(t *testing.T) {
	a := newArea(t, `CREATE TABLE t (id int PRIMARY KEY, n int, pad text); INSERT INTO t SELECT g, g, repeat('x', 1000) FROM generate_series(1, 5000) g`)
	fork := shared.Fork(t, "main")
	request := api.MergeRequest{Branch: fork.Name, LockLimitMiB: 1}
	a.sql(fork, `CREATE INDEX by_n ON t (n); ALTER TABLE t ADD kind int NOT NULL DEFAULT 7`)
	reply, err := shared.Client.Merge(t.Context(), request)
	require.NoError(t, err)
	require.True(t, reply.Landed)
	require.Equal(t, "t", a.sql(a.main, `SELECT indisvalid FROM pg_index WHERE indexrelid = 'by_n'::regclass`))
	a.sql(fork, `ALTER TABLE t ADD CHECK (n > 0)`)
	_, err = shared.Client.Merge(t.Context(), request)
	require.ErrorContains(t, err, "--lock-limit")
	a.mustLand(fork)
}

// No rollback would take back the setval.
func TestAMergeRunsNoneOfItsSourcesCode(t *testing.T) {
	a := newArea(t, `CREATE TABLE t (id int PRIMARY KEY); CREATE SEQUENCE s; INSERT INTO t VALUES (1)`)
	fork := shared.Fork(t, "main")
	a.sql(fork, `CREATE FUNCTION good(int) RETURNS bool LANGUAGE sql AS $$SELECT setval('`+a.name+`.s', 99) > 0$$`)
	a.sql(fork, `CREATE TABLE u (id int PRIMARY KEY CHECK (good(id))); INSERT INTO u VALUES (1)`)
	reply := shared.Merge(t, fork.Name)
	require.False(t, reply.Landed)
	require.Len(t, reply.Conflicts, 1)
	require.Contains(t, reply.Conflicts[0].Detail, "a managed main cannot confine")
	require.Equal(t, "1 0", a.sql(a.main, `SELECT last_value FROM s; SELECT count(*) FROM pg_proc WHERE proname = 'good'`))

	// A function that nothing in the merge can call lands, beside changes to tables.
	a.sql(fork, `ALTER TABLE u DROP CONSTRAINT u_id_check; CREATE VIEW v AS SELECT good(1);
		ALTER TABLE t ADD note varchar(9) NOT NULL DEFAULT 'x', ADD u int REFERENCES u; CREATE INDEX ON t (lower(note))`)
	a.mustLand(fork)
	require.Equal(t, "1 1", a.sql(a.main, `TABLE u; SELECT setval('s', 1)`)) // the fork's own setval has landed

	// Main's own index would call the function that the source has replaced, as the table is rewritten.
	a.sql(a.main, `CREATE FUNCTION same(int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN $1; END'; CREATE TABLE w (id int PRIMARY KEY, n int); INSERT INTO w VALUES (1, 1)`)
	fork = shared.Fork(t, "main")
	a.sql(fork, `CREATE OR REPLACE FUNCTION same(int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$BEGIN PERFORM `+a.name+`.good(1); RETURN $1; END$$; ALTER TABLE w ALTER n TYPE int8`)
	a.sql(a.main, `CREATE INDEX ON w (same(id))`)
	require.False(t, shared.Merge(t, fork.Name).Landed)
	require.Equal(t, "1", a.sql(a.main, `SELECT last_value FROM s`))
}

func TestMainsOwnCodeStopsNoMerge(t *testing.T) {
	a := newArea(t, `CREATE FUNCTION small(int) RETURNS bool LANGUAGE sql IMMUTABLE RETURN $1 < 9; CREATE DOMAIN positive AS int CHECK (VALUE > 0);
		CREATE TABLE t (id positive PRIMARY KEY, n int CHECK (small(n)))`)
	fork := shared.Fork(t, "main")
	a.sql(fork, `ALTER TABLE t ADD m positive, ADD note text CHECK (note <> ''); INSERT INTO t VALUES (1, 2, 3, 'x')`)
	a.mustLand(fork)
	require.Equal(t, "(1,2,3,x)", a.sql(a.main, `SELECT t::text FROM t`))
	a.sql(fork, `ALTER TABLE t ADD CHECK (small(n + 1))`)
	require.False(t, shared.Merge(t, fork.Name).Landed, "the source chose that call")
}

func TestMainRefusesWhatTineCouldNotFollow(t *testing.T) {
	a := newArea(t, `CREATE TABLE t (id int PRIMARY KEY)`)
	stranger, engineer := unique("stranger"), unique("engineer")
	asSuperuser := func(statements string) error {
		_, err := query(t.Context(), shared.Plan.Databases()[0].SuperuserURL(), a.within(statements))
		return err
	}
	require.NoError(t, asSuperuser(strings.NewReplacer("stranger", stranger, "engineer", engineer).Replace(
		`CREATE ROLE stranger; CREATE ROLE engineer; GRANT engineer TO admin; GRANT ALL ON SCHEMA `+a.name+` TO stranger, engineer;
		SET ROLE engineer; CREATE FUNCTION twice(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 2 * $1'`)))
	for statements, refusal := range map[string]string{
		`SET ROLE ` + stranger + `; CREATE TABLE u (id int)`:                "GRANT " + stranger + " TO admin",
		`ALTER TABLE t ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY`: "ALTER ROLE admin BYPASSRLS",
		`CREATE PUBLICATION everything FOR ALL TABLES`:                      "a publication of all tables",
		`CREATE INDEX ON t (twice(id))`:                                     "unless it has a SET clause",
		`CREATE SCHEMA tine_mine`:                                           "is reserved",
		`DROP EXTENSION tsm_system_time`:                                    "other objects depend on it",
	} {
		require.ErrorContains(t, asSuperuser(statements), refusal)
	}
	a.sql(a.main, `ALTER FUNCTION twice SET search_path = ''; CREATE INDEX ON t (twice(id)); SET ROLE `+engineer+`; CREATE TABLE u (id int PRIMARY KEY)`)
	fork := shared.Fork(t, "main")
	a.sql(fork, `INSERT INTO t VALUES (1); INSERT INTO u VALUES (2)`)
	a.mustLand(fork)
}

func TestForksNeedARowHost(t *testing.T) {
	shared.Tine(t, "host", "drain", "host1")
	defer shared.Tine(t, "host", "resume", "host1")
	for _, request := range []api.ForkRequest{{}, {Snapshot: true, AtHome: true}} {
		_, err := shared.Client.Branches(t.Context(), request)
		require.ErrorContains(t, err, "its forks run on row hosts, and none is active")
	}
}
