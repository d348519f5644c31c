package sql

import (
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestALoginIsARole(t *testing.T) {
	prepare(t, "")
	fork := shared.Fork(t, "main").DatabaseURL()
	connect(t, fork).must("CREATE DATABASE wiki")
	other, err := url.Parse(fork)
	require.NoError(t, err)
	other.Path = "wiki"
	for _, address := range []string{shared.Branch(t, "main").DatabaseURL(), fork, other.String()} {
		parsed, err := url.Parse(address)
		require.NoError(t, err)
		s, login := connect(t, address), parsed.User.Username()
		assert.Equal(t, []string{"t"}, s.column("SELECT rolcanlogin AND (rolsuper OR rolcreatedb) FROM pg_roles WHERE rolname = '"+login+"'"), address)
		assert.Equal(t, []string{login}, s.column("SELECT usename FROM pg_user WHERE usename = '"+login+"'"), address)
		s.must(strings.ReplaceAll("CREATE SCHEMA wiki AUTHORIZATION @; CREATE TABLE wiki.pages (id int); GRANT ALL ON wiki.pages TO @; ALTER TABLE wiki.pages OWNER TO @", "@", login))
	}
}

// Each of these changes on main once left its description as it was, so that later forks read an earlier copy of the catalogs.
func TestCatalogsFollowWhatChangesNoAnswer(t *testing.T) {
	plain := connect(t, prepare(t, `
		CREATE TABLE shelves (id int PRIMARY KEY, code text NOT NULL UNIQUE);
		CREATE UNLOGGED SEQUENCE tickets;
		CREATE VIEW codes AS SELECT DISTINCT code FROM shelves;
		CREATE RULE adds AS ON INSERT TO codes DO INSTEAD INSERT INTO shelves VALUES (1, new.code)`))
	main := connect(t, shared.Plan.DatabaseURL())
	const look = `
		SELECT relname, relreplident, relpersistence, indisclustered, indisreplident, attname, nullif(attstattarget, -1), attstorage, 'n_distinct=4' = ANY (attoptions) IS TRUE,
			pg_relation_is_updatable(c.oid, false), CASE WHEN relkind IN ('r', 'v') THEN pg_column_is_updatable(c.oid, attnum, false) END
		FROM pg_class c LEFT JOIN pg_index ON indexrelid = c.oid JOIN pg_attribute ON attrelid = c.oid AND attnum > 0 AND relkind <> 'i'
		WHERE relnamespace = 'public'::regnamespace ORDER BY 1, attnum`
	const indexes = `SELECT indexrelid::regclass::text, indisclustered, indisreplident FROM pg_index WHERE indrelid = 'shelves'::regclass ORDER BY 1`
	for _, changes := range []string{
		"ALTER TABLE shelves CLUSTER ON shelves_pkey, REPLICA IDENTITY FULL",
		"ALTER TABLE shelves CLUSTER ON shelves_code_key, REPLICA IDENTITY USING INDEX shelves_code_key",
		"ALTER TABLE shelves ALTER code SET STATISTICS 7, ALTER code SET STORAGE MAIN, ALTER id SET (n_distinct = 4)",
		"CREATE RULE removes AS ON DELETE TO codes DO INSTEAD NOTHING",
	} {
		plain.must(changes)
		main.must(changes)
		fork := connect(t, shared.Fork(t, "main").DatabaseURL())
		for range 2 { // from main's catalogs, and then from the description
			agree(t, plain, fork, look)
			agree(t, plain, fork, indexes)
			fork.must("COMMENT ON TABLE shelves IS 'changed'")
		}
	}
}

func TestTemporaryObjectsInTheCatalogs(t *testing.T) {
	plain := connect(t, prepare(t, "CREATE TABLE shelves (id int PRIMARY KEY)"))
	fork := connect(t, shared.Fork(t, "main").DatabaseURL())
	for _, sql := range []string{
		"CREATE TEMP TABLE parents (id int PRIMARY KEY)",
		"CREATE TEMP TABLE children (id int CONSTRAINT kin REFERENCES parents INITIALLY DEFERRED)",
		"ALTER TABLE children ALTER CONSTRAINT kin NOT DEFERRABLE",
		"SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname = 'kin'",
		"CREATE TEMP VIEW stocked AS TABLE shelves",
		"PREPARE named AS SELECT 'shelves'::regclass",
		"EXECUTE named",
		"SELECT mode FROM pg_locks WHERE locktype = 'advisory' AND pid = pg_backend_pid()",
	} {
		agree(t, plain, fork, sql)
	}
	for _, sql := range []string{"SELECT pg_get_viewdef('stocked')", "SELECT mode FROM pg_locks WHERE relation = 'shelves'::regclass"} {
		same(t, fork, sql, "error 0A000 [I]", fork.outcome(sql))
	}
}

func TestAForkMayAssumeOnlyItsOwnRole(t *testing.T) {
	prepare(t, "CREATE TABLE notes (n int)")
	fork := shared.Fork(t, "main")
	s := connect(t, fork.DatabaseURL())
	own := s.column(`SELECT current_user`)
	for _, role := range []string{fork.Credentials.User, own[0]} {
		s.must(`SET ROLE "` + role + `"; SET SESSION AUTHORIZATION ` + role)
		s.must(`BEGIN; SET LOCAL ROLE ` + role + `; INSERT INTO notes VALUES (1); COMMIT`)
		require.Equal(t, own, s.column(`SELECT current_user`))
	}
	s.must(`SET ROLE NONE`)
	require.Equal(t, []string{"2"}, s.column(`SELECT count(*) FROM notes`))
	for _, other := range []string{`SET ROLE postgres`, `SET ROLE tine1`, `SET SESSION AUTHORIZATION pg_monitor`} {
		require.Contains(t, s.outcome(other), "42501")
	}
}
