package realdb_test

import (
	"fmt"
	"net/url"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// inside runs a statement where the door does not read it.
func inside(statement string) string {
	return `DO $do$ BEGIN EXECUTE $x$` + statement + `$x$; END $do$`
}

func TestNoCatalogShowsASibling(t *testing.T) {
	server(t).awaitNone(stored) // an earlier test's may be half dropped, which PostgreSQL reports before it checks any right
	sibling := withDatabase(t)
	once(t, sibling, "postgres", `CREATE DATABASE zebra`)
	theirs := open(t, sibling, "zebra")
	login := theirs.must(`SELECT session_user`)
	theirs.must(inside(`ALTER ROLE CURRENT_USER SET application_name = 'zebra'`))
	theirs.must(`SET application_name = 'zebra'; BEGIN; CREATE TABLE zebra (); SELECT pg_advisory_lock(987654321)`)

	b := withDatabase(t)
	s := open(t, b, "test")
	relations := strings.Fields(s.must(`SELECT oid::regclass FROM pg_class WHERE relkind IN ('r', 'v')`))
	require.Greater(t, len(relations), 200)
	for _, relation := range relations {
		// The second form keeps the name from the door.
		for _, form := range []string{`TABLE %s`, `SELECT query_to_xml('SELECT r::text FROM %s r', false, false, '')`} {
			shown, err := s.run(fmt.Sprintf(form, relation))
			assert.Contains(t, []string{"", "42501"}, codeOf(err), relation)
			for _, secret := range []string{"zebra", "987654321", login, "tine_real_"} {
				assert.False(t, strings.Contains(shown, secret), "%s shows %s", relation, secret)
			}
		}
	}
	pid := fmt.Sprint(theirs.PgConn().PID())
	s.expect(
		`SELECT count(*), min(datname) FROM pg_stat_activity`, "1 test",
		`SELECT count(*) FROM pg_locks WHERE pid <> pg_backend_pid()`, "0",
		`SELECT count(*) FROM pg_stat_get_activity(`+pid+`)`, "0",
		`SELECT pg_stat_get_backend_activity(1)`, "42501",
		`SELECT pg_cancel_backend(`+pid+`), pg_terminate_backend(`+pid+`), pg_try_advisory_lock(987654321)`, "f f t",
		`SELECT tine_pg_terminate_backend(`+pid+`)`, "42501",
		`SELECT pg_logical_emit_message(false, 'a', 'b')`, "42501",
		`SHOW application_name`, "",
		`CREATE DATABASE stolen TEMPLATE zebra`, "3D000",
	)
	require.Equal(t, "3D000", loginCode(t, b, "zebra"))
	for name := range strings.FieldsSeq(server(t).must(stored)) {
		require.Equal(t, "3D000", loginCode(t, b, name))
		s.expect(`CREATE DATABASE stolen TEMPLATE `+name, "3D000", inside(`ALTER DATABASE `+name+` CONNECTION LIMIT 0`), "42501")
	}
	_, _ = s.run(inside(`DROP OWNED BY CURRENT_USER`))
	theirs.must(`COMMIT`)
	once(t, sibling, "zebra", `TABLE zebra; CREATE SCHEMA still; SET session_replication_role = replica`)
}

func TestASessionHasNoRightBeyondItsDatabase(t *testing.T) {
	b := withDatabase(t)
	s := open(t, b, "test")
	for _, statement := range []string{
		`CREATE ROLE mine`, `ALTER ROLE CURRENT_USER LOGIN`, `GRANT pg_read_server_files TO CURRENT_USER`, `SET ROLE postgres`, `SET SESSION AUTHORIZATION postgres`,
		`COPY (SELECT 1) TO PROGRAM 'true'`, `SELECT pg_read_file('PG_VERSION')`, `SET temp_file_limit = -1`, `DROP VIEW pg_catalog.tn_database CASCADE`,
		`CREATE FUNCTION peek(int) RETURNS text LANGUAGE internal AS 'pg_stat_get_backend_activity'`,
	} {
		s.expect(inside(statement), "42501")
	}
	s.expect(`BEGIN; CREATE TABLE t (); PREPARE TRANSACTION 'mine'`, "0A000", `ROLLBACK`, "")

	// A role may change its own password and defaults. Neither is used again.
	login := s.must(inside(`SET ROLE NONE; ALTER ROLE SESSION_USER PASSWORD 'known'; ALTER ROLE SESSION_USER SET work_mem = '1GB'`) + `; SELECT session_user`)
	direct, err := url.Parse(shared.Plan.Databases()[1].URL())
	require.NoError(t, err)
	direct.User = url.UserPassword(login, "known")
	_, err = pgx.Connect(t.Context(), direct.String())
	require.ErrorContains(t, err, "not permitted to log in")
	require.NotEqual(t, "1GB", once(t, b, "test", `SHOW work_mem`))
	require.NoError(t, s.Close(t.Context()))
	server(t).awaitNone(logins)
}

func TestDropOwnedTouchesNoSiblingsDatabase(t *testing.T) {
	withDatabase(t)
	config, err := pgx.ParseConfig(urlOf(withDatabase(t), "test"))
	require.NoError(t, err)
	config.OnNotice = func(_ *pgconn.PgConn, notice *pgconn.Notice) { assert.NotContains(t, notice.Message, "tine_real_") }
	conn, err := pgx.ConnectConfig(t.Context(), config)
	require.NoError(t, err)
	defer conn.Close(t.Context())
	session{conn, t}.expect(`BEGIN; CREATE TABLE mine (); `+inside(`DROP OWNED BY CURRENT_USER`)+`; SELECT to_regclass('mine') IS NULL`, "t")
	server(t).expect(fmt.Sprintf(`SELECT count(*) FROM pg_database d, pg_stat_activity a WHERE a.pid = %d AND d.xmax = a.backend_xid`, conn.PgConn().PID()), "0")
}
