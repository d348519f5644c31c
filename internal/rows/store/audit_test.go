package rowstore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/branch"
)

// unseen runs DDL that Tine's event triggers take for its own, and so do not follow.
func (w *world) unseen(ddl string) {
	w.Helper()
	w.sql(`SET tine.installing = on; ` + ddl + `; RESET tine.installing`)
}

func (w *world) audit() []string {
	w.Helper()
	mended, err := w.Audit(w.Context())
	require.NoError(w, err)
	return mended
}

const audited = `
	DROP SCHEMA IF EXISTS s CASCADE;
	CREATE SCHEMA s;
	CREATE TABLE s.t (id int PRIMARY KEY, n int) PARTITION BY RANGE (id);
	CREATE TABLE s.low PARTITION OF s.t FOR VALUES FROM (0) TO (10);
	CREATE TABLE s.other (id int PRIMARY KEY);
	INSERT INTO s.t VALUES (1, 1); INSERT INTO s.other VALUES (7)`

func TestTheAuditAdoptsWhatWasMissed(t *testing.T) {
	t.Parallel()
	w := newWorld(t, awkwardSchema(t)+`; CREATE MATERIALIZED VIEW filled AS SELECT 1 AS n; CREATE MATERIALIZED VIEW unfilled AS SELECT 1 AS n WITH NO DATA`)
	require.Empty(t, w.audit())
	for ddl, table := range map[string]string{
		`CREATE TABLE s.new AS TABLE s.t`:                   "s.new",
		`ALTER TABLE s.t RENAME n TO m`:                     "s.t",
		`ALTER TABLE s.t RENAME TO u`:                       "s.u",
		`ALTER TABLE s.t DROP CONSTRAINT t_pkey`:            "s.t",
		`CREATE FUNCTION s.f() RETURNS int RETURN 1`:        "s.t",
		`CREATE MATERIALIZED VIEW s.m AS SELECT * FROM s.t`: "s.t",
	} {
		w.sql(audited)
		before := w.fork(main)
		w.unseen(ddl)
		require.NotEmpty(t, w.audit(), ddl)
		require.Empty(t, w.audit(), ddl)
		after := w.fork(main)
		w.sql(`DELETE FROM ` + table)
		require.Equal(t, "(1,1)", w.rows(before, "s.t"), ddl)
		require.Equal(t, "(1,1)", w.rows(after, table), ddl)
	}
}

func TestTheAuditRefusesAHistoryWithAGap(t *testing.T) {
	t.Parallel()
	w := newWorld(t, "")
	for ddl, want := range map[string]string{
		`ALTER TABLE s.low DISABLE TRIGGER ALL; UPDATE s.t SET n = 2; ALTER TABLE s.low ENABLE TRIGGER ALL`: "(1,2)",
		`DROP TRIGGER tine_truncate ON s.low; TRUNCATE s.t`:                                                 "",
		`CREATE TABLE s.high PARTITION OF s.t DEFAULT; INSERT INTO s.t VALUES (11, 1)`:                      "(1,1) (11,1)",
		`ALTER TABLE s.t DETACH PARTITION s.low`:                                                            "",
		`ALTER TABLE s.t DROP n CASCADE`:                                                                    "(1)",
		`DROP TABLE s.t CASCADE; CREATE TABLE s.t (n int)`:                                                  "",
	} {
		w.sql(audited)
		before := w.fork(main)
		w.unseen(ddl)
		require.NotEmpty(t, w.audit(), ddl)
		require.Empty(t, w.audit(), ddl)
		_, err := w.conn.Exec(t.Context(), `TABLE `+w.table(before, "s.t").Live())
		require.ErrorContains(t, err, "has lost the rows of table s.t", ddl)
		require.Equal(t, "(7)", w.rows(before, "s.other"), ddl)

		after := w.fork(main)
		w.sql(`DELETE FROM s.t`)
		require.Equal(t, want, w.rows(after, "s.t"), ddl)
		for _, fork := range []*branch.View{before, after} {
			w.discard(fork)
		}
		w.reclaim()
	}
}

func TestARenameReachesEveryDescriptionThatSpellsIt(t *testing.T) {
	t.Parallel()
	w := newWorld(t, `
		CREATE TYPE mood AS ENUM ('low', 'high'); CREATE DOMAIN feeling AS mood DEFAULT 'low'; CREATE TYPE pair AS (a int, b feeling);
		CREATE FUNCTION twice(n int) RETURNS int IMMUTABLE RETURN n * 2;
		CREATE OPERATOR !!! (function = twice, rightarg = int);
		CREATE SEQUENCE numbers;
		CREATE TABLE parent (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, f feeling, p pair[], n int DEFAULT nextval('numbers'));
		CREATE TABLE heir (more int) INHERITS (parent);
		CREATE TABLE child (id serial, parent int REFERENCES parent, CHECK (!!! id > 0)) PARTITION BY RANGE (id);
		CREATE TABLE piece PARTITION OF child DEFAULT; CREATE INDEX ON piece (twice(id));
		CREATE POLICY own ON child USING (parent IN (SELECT id FROM parent));
		CREATE VIEW seen AS SELECT (p[1]).a, twice(n), (SELECT max(id) FROM piece) FROM parent WHERE f::mood = 'high';
		CREATE FUNCTION parents() RETURNS SETOF parent BEGIN ATOMIC SELECT * FROM parent; END;
		CREATE VIEW called AS SELECT n FROM parents();
		CREATE MATERIALIZED VIEW kept AS SELECT * FROM called;
		CREATE SCHEMA elsewhere`)
	w.fork(main)
	for _, ddl := range []string{
		`ALTER TYPE mood RENAME TO temper`, `ALTER TYPE temper RENAME VALUE 'high' TO 'up'`, `ALTER DOMAIN feeling RENAME TO sense`,
		`ALTER TYPE pair RENAME ATTRIBUTE a TO first`, `ALTER TYPE pair SET SCHEMA elsewhere`, `ALTER FUNCTION twice RENAME TO double`,
		`ALTER SEQUENCE numbers RENAME TO figures`, `ALTER SEQUENCE parent_id_seq RENAME TO ids`, `ALTER TABLE child_id_seq RENAME TO child_ids`,
		`ALTER TABLE parent RENAME id TO key`, `ALTER TABLE parent RENAME n TO m`, `ALTER TABLE parent RENAME TO mother`, `ALTER TABLE mother SET SCHEMA elsewhere`,
		`ALTER TABLE piece RENAME TO part`, `ALTER TABLE child RENAME id TO key`, `ALTER VIEW called RENAME n TO number`, `ALTER VIEW called RENAME TO summoned`,
		`ALTER SCHEMA elsewhere RENAME TO away`, `DROP TABLE part CASCADE`, `DROP FUNCTION double CASCADE`,
	} {
		w.sql(ddl)
		require.Empty(t, w.audit(), ddl)
	}
}

func TestASchemaThatAnEarlierReleaseTookForItsOwnIsTheUsers(t *testing.T) {
	t.Parallel()
	w := newWorld(t, `CREATE TABLE t ()`)
	for _, ddl := range []string{`CREATE SCHEMA tine_scores`, `CREATE SCHEMA "tine_A b"`, `ALTER SCHEMA public RENAME TO tine_x`, `CREATE TABLE tine.scores ()`, `ALTER TABLE t SET SCHEMA tine`} {
		_, err := w.conn.Exec(t.Context(), ddl)
		require.ErrorContains(t, err, "42939", ddl)
	}
	w.unseen(`CREATE SCHEMA tine_scores; CREATE TABLE tine_scores.result AS SELECT 'winner' AS name;
		SELECT tine.conceal_objects('{pg_namespace, pg_class}'::regclass[]::oid[], ARRAY['tine_scores'::regnamespace::oid, 'tine_scores.result'::regclass::oid]);
		UPDATE tine.state SET revision = ''`)
	require.NotContains(t, w.tool("pg_dump", w.address), "winner")
	require.NoError(t, w.Install(t.Context()))
	require.Contains(t, w.tool("pg_dump", w.address), "winner")
	require.NoError(t, w.Uninstall(t.Context()))
	require.Equal(t, []string{"winner"}, w.query(`TABLE tine_scores.result`))
}

func TestWritesOfTruncateTriggersAreRecordedOnce(t *testing.T) {
	t.Parallel()
	for _, key := range []string{"PRIMARY KEY", ""} {
		w := newWorld(t, `CREATE TABLE t (id int `+key+`); INSERT INTO t VALUES (1), (2);
			CREATE FUNCTION meddle() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN DELETE FROM t WHERE id = 1; INSERT INTO t VALUES (3); RETURN NULL; END';
			CREATE TRIGGER z BEFORE TRUNCATE ON t EXECUTE FUNCTION meddle();
			CREATE TRIGGER a AFTER TRUNCATE ON t EXECUTE FUNCTION meddle()`)
		before := w.fork(main)
		w.sql(`TRUNCATE t; INSERT INTO t VALUES (2)`)
		after := w.fork(main)
		w.sql(`DELETE FROM t`)
		require.Equal(t, "(1) (2)", w.rows(before, "t"), key)
		require.Equal(t, "(2) (3)", w.rows(after, "t"), key)
	}
}

func TestAnOldSnapshotAltersMainUnlessItMissedDDL(t *testing.T) {
	t.Parallel()
	w := newWorld(t, `CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE u (id int PRIMARY KEY)`)
	w.fork(main)
	old := w.begin(`SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SELECT`)
	open := w.begin(`ALTER TABLE u ADD pending int`)
	_, err := old.Exec(t.Context(), `ALTER TABLE t ADD a int; ALTER TABLE t RENAME a TO b`)
	require.NoError(t, err)
	w.end(open)
	_, err = old.Exec(t.Context(), `DROP TABLE IF EXISTS scratch; CREATE TEMP TABLE scratch (); ALTER TABLE scratch ADD n int; DROP TABLE scratch`)
	require.NoError(t, err)
	_, err = old.Exec(t.Context(), `ALTER TABLE u RENAME pending TO done`)
	require.ErrorContains(t, err, "40001")
}

func TestTheAuditLeavesAnUnfinishedDetachAlone(t *testing.T) {
	t.Parallel()
	w := newWorld(t, `CREATE TABLE t (id int PRIMARY KEY)`)
	w.unseen(`UPDATE tine.state SET ready = false; DROP TRIGGER tine_history ON t`)
	require.Empty(t, w.audit())
}

func TestAnAttachedPartitionsFunctionsRunAsItsOwnerOnTheCallersPath(t *testing.T) {
	t.Parallel()
	w := newWorld(t, `CREATE ROLE joiner; CREATE SCHEMA joiner AUTHORIZATION joiner`)
	w.sql(`SET ROLE joiner;
		CREATE FUNCTION me() RETURNS text IMMUTABLE RETURN concat(current_user, current_setting('tine.installing', true));
		CREATE FUNCTION checked(n int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN ASSERT me() IN ('joiner', 'joineroff'), me(); RETURN n; END $$;
		CREATE TABLE t (id int GENERATED ALWAYS AS IDENTITY) PARTITION BY RANGE (id);
		CREATE TABLE more (id int NOT NULL) PARTITION BY RANGE (id);
		CREATE TABLE low PARTITION OF more FOR VALUES FROM (0) TO (10); CREATE TABLE high PARTITION OF more DEFAULT;
		CREATE INDEX ON more (checked(id)); INSERT INTO more VALUES (1), (11)`)
	before := w.fork(main)
	w.sql(`ALTER TABLE t ATTACH PARTITION more DEFAULT; RESET ROLE`)
	require.Empty(t, w.rows(before, "joiner.t"))
	require.Equal(t, "(1) (11)", w.rows(w.fork(main), "joiner.t"))
}

func TestAnIndexIsBuiltWhileOtherDDLWaitsForItsTable(t *testing.T) {
	t.Parallel()
	w := newWorld(t, `CREATE TABLE t (id int PRIMARY KEY, n int)`)
	builder := w.begin(`LOCK t IN SHARE MODE`)
	altered := w.background(`ALTER TABLE t ADD more int`)
	_, err := builder.Exec(t.Context(), `CREATE INDEX ON t (n); COMMIT`)
	require.NoError(t, err)
	require.NoError(t, <-altered)
	require.Len(t, w.query(`SELECT relname::text FROM pg_class WHERE relname ~ '^[hv]1_i'`), 2)
}

func TestAPartitionedTableKeepsItsHistoryOnceItLeavesAYoungerParent(t *testing.T) {
	t.Parallel()
	w := newWorld(t, `
		CREATE TABLE t (id int PRIMARY KEY, n int) PARTITION BY RANGE (id); CREATE TABLE leaf PARTITION OF t DEFAULT; INSERT INTO t VALUES (1, 1);
		CREATE TABLE top (LIKE t INCLUDING ALL) PARTITION BY RANGE (id); ALTER TABLE top ATTACH PARTITION t DEFAULT`)
	attached := w.fork(main)
	w.sql(`ALTER TABLE top DETACH PARTITION t`)
	detached := w.fork(main)
	w.sql(`UPDATE t SET n = 2`)
	require.Equal(t, "(1,1)", w.rows(attached, "top"))
	require.Equal(t, "(1,1)", w.rows(detached, "t"))
	require.Empty(t, w.audit())
}
