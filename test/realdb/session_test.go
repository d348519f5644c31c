package realdb_test

import (
	"context"
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/base/retry"
)

func TestAMigrationThatAForkRefusesRuns(t *testing.T) {
	connect(t, shared.Plan.DatabaseURL()).must(`CREATE ROLE "Readers"; CREATE ROLE auditors`)
	b := withDatabase(t)
	open(t, b, "test").expect(
		`CREATE EXTENSION pg_trgm; CREATE EXTENSION citext; CREATE EXTENSION "uuid-ossp"; CREATE EXTENSION btree_gist;
		 CREATE TABLE people (id serial PRIMARY KEY, name text, by name DEFAULT session_user); CREATE INDEX ON people USING gin (name gin_trgm_ops);
		 CREATE AGGREGATE total (int) (sfunc = int4pl, stype = int); CREATE TYPE span AS RANGE (subtype = float8); CREATE STATISTICS both_ ON id, name FROM people;
		 INSERT INTO people (name) VALUES ('lovelace'); SELECT name FROM people WHERE name % 'lovelase'`, "lovelace",
		`CREATE INDEX CONCURRENTLY ON people (name)`, "",
		`GRANT SELECT ON people TO `+b.Credentials.User+`, "Readers"; SELECT has_table_privilege('Readers', 'people', 'SELECT')`, "t",
		`CREATE POLICY seen ON people TO auditors USING (true); ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO auditors`, "",
		`GRANT ALL ON DATABASE test TO auditors; ALTER TABLE people OWNER TO `+b.Credentials.User, "",
		`GRANT SELECT ON people TO nobody`, "42704",
		`CREATE EXTENSION dblink`, "42501",
		`SELECT lo_from_bytea(7, 'a'); SELECT lo_get(7)`, `7 \x61`,
		`SET session_replication_role = replica; SET work_mem = '1GB'; SET synchronous_commit = off; SHOW work_mem; SHOW synchronous_commit`, "64MB on",
		`DISCARD ALL`, "",
		`SELECT current_database(), current_catalog, table_catalog FROM information_schema.tables WHERE table_name = 'people'`, "test test test",
		`SELECT tableowner = current_user FROM pg_tables WHERE tablename = 'people'; SET ROLE NONE; SELECT current_user <> session_user`, "t t",
		`CREATE FUNCTION here() RETURNS name LANGUAGE sql AS 'SELECT current_catalog'`, "0A000",
		`DO $$ BEGIN PERFORM CURRENT_CATALOG; END $$`, "0A000",
		`SELECT query_to_xml('SELECT Current_Catalog', false, false, '')`, "0A000",
		`SELECT query_to_xml('/* who */ VALUES(current_catalog)', false, false, '')`, "0A000",
		`SELECT query_to_xml(format(E'SELECT %L,\ncurrent_catalog', 1), false, false, '')`, "0A000",
		`CREATE FUNCTION here() RETURNS name LANGUAGE sql AS E'SELECT\ncurrent_catalog'`, "0A000",
		`SELECT 'Update the current_catalog page', 'TABLE "current_catalog"'`, `Update the current_catalog page TABLE "current_catalog"`,
		`SELECT query_to_xml('SELECT ' || $$1, $$||'CURRENT_CATALOG', false, false, '')`, "0A000",
		`SELECT 'see ' || 'CURRENT_CATALOG', 'SELECT', 'current_catalog'`, "see CURRENT_CATALOG SELECT current_catalog",
		`SELECT 'current_catalog', 'see CURRENT_CATALOG'`, "current_catalog see CURRENT_CATALOG",
		`CREATE FUNCTION here() RETURNS name RETURN CURRENT_CATALOG; SELECT here()`, "test",
		`SELEC 1`, "42601",
		`BEGIN; DELETE FROM people; CREATE ROLE mine`, "0A000",
		`COMMIT; SELECT count(*) FROM people`, "1",
		`VACUUM ANALYZE`, "",
		`DROP SCHEMA public CASCADE; CREATE SCHEMA public`, "",
	)
}

func TestADumpHoldsOnlyWhatWasMade(t *testing.T) {
	admin := server(t)
	admin.awaitNone(stored) // or one could go in the middle of a dump
	b := withDatabase(t)
	once(t, b, "test", `CREATE EXTENSION pg_trgm; CREATE TABLE people AS SELECT 'ada' AS name`)
	once(t, b, "test", `CREATE DATABASE restored`)
	programs := admin.must(`SELECT setting FROM pg_config WHERE name = 'BINDIR'`)
	run := func(script string, values ...string) string {
		arguments := append([]string{"-c", `set -eo pipefail; PATH=$0:$PATH; ` + script, programs}, values...)
		said, err := exec.CommandContext(t.Context(), "bash", arguments...).CombinedOutput()
		require.NoError(t, err, "%s", said[max(0, len(said)-1000):])
		return string(said)
	}
	dump := run(`pg_dump -Fc "$1" | pg_restore --exit-on-error -d "$2"; pg_dump --no-owner "$1"`, urlOf(b, "test"), urlOf(b, "restored"))
	require.NotRegexp(t, `tine_|GRANT|REVOKE`, dump)
	require.Equal(t, "ada", once(t, b, "restored", `TABLE people`))
	// pg_upgrade reads each database in the same way.
	require.Contains(t, run(`PGPASSWORD=$2 pg_dumpall --schema-only -d "$1"`, admin.Config().ConnString(), admin.Config().Password), "CREATE TABLE public.people")
}

func TestDatabasesAreMadeAndListedFromInside(t *testing.T) {
	b := withDatabase(t)
	s, first := open(t, b, "test"), b.Doors.Database
	count := func() (n int) {
		require.NoError(t, s.QueryRow(t.Context(), `SELECT count(*) FROM pg_catalog.pg_database WHERE pg_database.datname = $1`, "Odd one").Scan(&n))
		return n
	}
	extended := func(statement string) string {
		result := s.PgConn().ExecParams(t.Context(), statement, nil, nil, nil, nil).Read()
		return result.CommandTag.String() + codeOf(result.Err)
	}
	require.Zero(t, count())
	require.Equal(t, "CREATE DATABASE", extended(`CREATE DATABASE "Odd one" TEMPLATE template0 ENCODING 'LATIN1' LOCALE 'C' LOCALE_PROVIDER libc`))
	require.Equal(t, "42P04", extended(`CREATE DATABASE "Odd one"`))
	require.Equal(t, 1, count())
	require.Equal(t, "LATIN1 Odd one", once(t, b, "Odd one", `CREATE TABLE kept AS SELECT 7; SHOW server_encoding; SELECT current_database()`))
	s.expect(
		`CREATE DATABASE clone TEMPLATE "Odd one"`, "",
		`CREATE DATABASE forked TEMPLATE `+first, "",
		`DROP DATABASE "Odd one"`, "",
		`DROP DATABASE test`, "55006",
		`CREATE DATABASE x TABLESPACE pg_global`, "0A000",
		`SELECT 1; CREATE DATABASE x`, "25001",
		`BEGIN`, "", `CREATE DATABASE x`, "25001", `ROLLBACK`, "",
		listed, first+" clone forked postgres test",
	)
	require.Equal(t, s.must(listed), once(t, b, first, listed))
	require.Equal(t, "7", once(t, b, "clone", `TABLE kept`))

	admin := open(t, b.Via(1), "postgres")
	admin.expect(`SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = 'test'`, "t", `DROP DATABASE test`, "")
	s.expect(`SELECT 1`, "57P01")
	clone := open(t, b, "clone")
	admin.must(`DROP DATABASE clone (FORCE)`)
	clone.expect(`SELECT 1`, "57P01")
}

func TestEachDatabaseIsShownWithItsOwnLocaleAndSize(t *testing.T) {
	b := withDatabase(t)
	first := open(t, b, b.Doors.Database)
	first.must(`CREATE DATABASE "it's" TEMPLATE template0 ENCODING 'LATIN1' LOCALE 'C' LOCALE_PROVIDER libc`)
	const locales = `SELECT string_agg(concat_ws(':', datname, pg_encoding_to_char(encoding), datcollate, datctype, datlocprovider), ' ' ORDER BY datname) FROM pg_database`
	const grown = `SELECT pg_database_size(oid) - pg_database_size('test') BETWEEN 4e6 AND 8e6 AND pg_database_size(datname) > pg_database_size('test')
		FROM pg_database WHERE datname = 'it''s'`
	once(t, b, "it's", `CREATE TABLE large AS SELECT repeat('x', 1000) FROM generate_series(1, 5000)`)
	want := once(t, b, "it's", locales)
	require.Contains(t, want, "it's:LATIN1:C:C:c postgres:UTF8:")
	require.Equal(t, want, once(t, b, "test", locales))
	first.must(`CREATE FUNCTION locales() RETURNS text LANGUAGE sql AS $$` + locales + `$$; CREATE VIEW grown AS ` + grown)
	child := forkIn(t, shared, api.ForkRequest{From: b.Name})
	for _, s := range []session{first, open(t, child, b.Doors.Database)} {
		s.expect(locales, want, `SELECT locales()`, want, grown, "t", `TABLE grown`, "t")
	}
	first.expect(`SET tine.real_databases = '{}'`, "42501")
}

func TestATransactionSeesTheLocksOfLaterSessions(t *testing.T) {
	b := withDatabase(t)
	holder := open(t, b, "test")
	holder.must(`BEGIN; SELECT pg_advisory_xact_lock(1, 2); TABLE pg_locks`)
	waiter := open(t, b, "test")
	blockers := fmt.Sprintf(`SELECT unnest(pg_blocking_pids(%d))`, waiter.PgConn().PID())
	waiting := waiter.PgConn().Exec(t.Context(), `SELECT pg_advisory_lock(1, 2)`)
	server(t).awaitNone(`SELECT 1 WHERE NOT EXISTS (` + blockers + `)`)
	open(t, withDatabase(t), "test").expect(blockers, "")
	holder.expect(`SELECT count(*) FROM pg_locks WHERE NOT granted`, "1", blockers, fmt.Sprint(holder.PgConn().PID()), `COMMIT`, "")
	require.NoError(t, waiting.Close())
}

func TestTheProtocolPassesThrough(t *testing.T) {
	b := withDatabase(t)
	s, other := open(t, b, "test"), open(t, b.Via(1), "test")
	long := strings.Repeat("x", 1<<20)
	s.must(`CREATE TABLE texts (body text); LISTEN news`)
	copied, err := s.CopyFrom(t.Context(), pgx.Identifier{"texts"}, []string{"body"}, pgx.CopyFromSlice(20, func(int) ([]any, error) { return []any{long}, nil }))
	require.NoError(t, err)
	require.EqualValues(t, 20, copied)
	require.Len(t, s.must(`SELECT body FROM texts WHERE body = '`+long+`' LIMIT 1`), len(long))

	other.must(`NOTIFY news, 'read'`)
	heard, err := s.WaitForNotification(t.Context())
	require.NoError(t, err)
	require.Equal(t, other.PgConn().PID(), heard.PID)

	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	go func() {
		for retry.Sleep(ctx, 50*time.Millisecond) {
			_ = s.PgConn().CancelRequest(ctx)
		}
	}()
	s.expect(`SELECT pg_sleep(600)`, "57014")
}

func TestAWordIsRenamedOnlyWhereItNamesACatalogOrTheRole(t *testing.T) {
	b := withDatabase(t)
	open(t, b, "test").expect(
		`CREATE FUNCTION f() RETURNS int LANGUAGE sql SET role TO '`+b.Credentials.User+`' RETURN 1; SELECT f()`, "1",
		`ALTER FUNCTION f SET role = `+b.Credentials.User+`; SELECT f()`, "1",
		`SELECT to_json(pg_database) ->> 'datname' FROM pg_roles r, pg_database WHERE r.oid = datdba AND pg_database.datname = 'test'`, "test",
		`SELECT DISTINCT pg_database FROM pg_database, (SELECT 7 AS pg_database) own`, "7",
		`WITH pg_database AS (SELECT pg_database.datname FROM pg_database WHERE datname = 'test') SELECT pg_database.datname FROM pg_database`, "test",
		`WITH a AS (TABLE pg_database), pg_database AS (SELECT 7 n), z AS (TABLE pg_database) SELECT n FROM a, z WHERE datname = 'test'`, "7",
		`WITH RECURSIVE a AS (TABLE pg_database), pg_database AS (SELECT 7) TABLE a`, "7",
		`SELECT (WITH pg_database AS (SELECT 7) TABLE pg_database) FROM pg_database WHERE datname = 'test'`, "7")
}

func TestADatabasesRightsGoByItsOwnName(t *testing.T) {
	open(t, withDatabase(t), "test").expect(
		`SELECT has_database_privilege(current_database(), 'CREATE')`, "t",
		`SELECT has_database_privilege(current_user, 'postgres', 'CONNECT')`, "t",
		`SELECT bool_and(has_database_privilege(oid, 'TEMP') AND has_database_privilege(datdba, datname, 'CONNECT')) FROM pg_database WHERE NOT datistemplate`, "t",
		`SELECT has_database_privilege('pg_monitor', 'test', 'CREATE')`, "f",
		`SELECT has_database_privilege(7::oid, 'CONNECT') IS NULL`, "t",
		`SELECT has_database_privilege('absent', 'CONNECT')`, "3D000")
}
