package rowstore

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// ordinary returns the setup of a database in which the session has taken a role that owns a table and some functions.
// The function humble fails for a superuser.
func ordinary(role string) string {
	return fmt.Sprintf(`CREATE ROLE %[1]s; GRANT CREATE ON SCHEMA public TO %[1]s; SET ROLE %[1]s;
		CREATE FUNCTION humble(n numeric) RETURNS int IMMUTABLE STRICT LANGUAGE plpgsql AS $$ BEGIN
			ASSERT NOT (SELECT rolsuper FROM pg_roles WHERE rolname = current_user), 'run by a superuser'; RETURN n; END $$;
		CREATE FUNCTION ignores(int) RETURNS int IMMUTABLE LANGUAGE sql RETURN 1;
		CREATE TABLE item (id int PRIMARY KEY, n int); INSERT INTO item VALUES (1, 1);`, role)
}

func (w *world) denied(statement string) {
	w.Helper()
	_, err := w.conn.Exec(w.Context(), statement)
	require.Equal(w, sqlstate.Denied, sqlstate.Of(err), "%s: %v", statement, err)
	require.ErrorContains(w, err, "public.", statement)
}

func TestMainRefusesWhatThePlannerWouldRunAsTine(t *testing.T) {
	t.Parallel()
	w := newWorld(t, ordinary("planner")+`
		CREATE FUNCTION defaulted(a int, b int DEFAULT humble(1)) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN a; END';
		CREATE FUNCTION same(int, int) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1 = $2; END';
		CREATE OPERATOR === (FUNCTION = same, LEFTARG = int, RIGHTARG = int, RESTRICT = eqsel);
		CREATE FUNCTION tenant() RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN 1; END';
		CREATE DOMAIN mine AS int CHECK (VALUE = tenant())`)
	w.sql(`CREATE FUNCTION pg_temp.fleeting(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN 1; END'`)
	for _, argument := range []string{"1", "coalesce(1, id)", "CASE WHEN true THEN 1 ELSE id END", "coalesce(id + NULL, 1)", "ignores(id)", "(false AND id = 1)::int", "(ROW(id, 1)::item).n"} {
		w.denied(`CREATE INDEX ON item ((id + humble(` + argument + `)))`)
	}
	for _, statement := range []string{
		`CREATE INDEX ON item (n) WHERE n > humble(1)`,
		`CREATE INDEX CONCURRENTLY ON item ((id + humble(1)))`,
		`CREATE INDEX ON item (defaulted(id))`,
		`CREATE INDEX ON item (n) WHERE n === 1`,
		`CREATE INDEX ON item (pg_temp.fleeting(id))`,
		`ALTER TABLE item ADD EXCLUDE ((id + humble(1)) WITH =)`,
		`CREATE STATISTICS skew ON (id + humble(1)) FROM item`,
		`CREATE TABLE parted (id int) PARTITION BY LIST ((id + humble(1)))`,
		`CREATE MATERIALIZED VIEW kept AS TABLE item; CREATE INDEX ON kept ((id + humble(1)))`,
		`CREATE DOMAIN large AS int CHECK (VALUE > humble(1))`,
		`ALTER FUNCTION tenant IMMUTABLE`,
	} {
		w.denied(statement)
	}
	require.Equal(t, []string{"item_pkey"}, w.query(`SELECT indexrelid::regclass::text FROM pg_index WHERE indrelid = 'item'::regclass`))

	for _, key := range []string{"humble(id)", "humble(humble(id) + 1.5 * 2)", "humble(coalesce(n, 0))", "humble(CASE WHEN n > 0 THEN 1 END)", "(id === 1)", "ignores(id)"} {
		w.sql(`CREATE INDEX CONCURRENTLY ON item (` + key + `)`)
	}
	w.sql(`ALTER TABLE item ADD CHECK (n >= humble(1)); CREATE TEMP TABLE mine (id int); CREATE INDEX ON mine ((id + humble(1)))`)
	w.sql(`SET ROLE postgres; CREATE FUNCTION trusted() RETURNS int IMMUTABLE LANGUAGE sql RETURN 1; CREATE INDEX ON item ((id + trusted()))`)
	w.denied(`ALTER FUNCTION trusted OWNER TO planner`)
}

func TestASuperusersFunctionHidesNoOrdinaryRolesFromMain(t *testing.T) {
	t.Parallel()
	w := newWorld(t, ordinary("callee")+`SET ROLE postgres; CREATE ROLE founder SUPERUSER;
		CREATE FUNCTION inlined(int) RETURNS int IMMUTABLE LANGUAGE sql RETURN $1 + humble(1);
		CREATE FUNCTION "Run"(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN public.HUMBLE ($1); END';
		CREATE FUNCTION outermost(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT public."Run"($1)';
		CREATE FUNCTION one() RETURNS int IMMUTABLE LANGUAGE sql RETURN 1;
		CREATE FUNCTION two() RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 2 * public.one()';
		CREATE FUNCTION three() RETURNS int IMMUTABLE LANGUAGE sql RETURN 3; ALTER FUNCTION three OWNER TO founder;
		CREATE FUNCTION tidy(int) RETURNS int IMMUTABLE LANGUAGE sql RETURN abs($1);
		CREATE INDEX ON item (inlined(id)); CREATE INDEX ON item ((id + two())); CREATE INDEX ON item (humble(tidy(id)))`)
	for _, statement := range []string{
		`CREATE INDEX ON item ((id + outermost(1)))`,
		`CREATE INDEX ON item ((id + three()))`, // REASSIGN OWNED could give it away
		`ALTER FUNCTION one OWNER TO callee`,
		`CREATE OR REPLACE FUNCTION tidy(int) RETURNS int IMMUTABLE LANGUAGE sql RETURN 1`,
	} {
		w.denied(statement)
	}
	w.sql(`CREATE INDEX ON item (outermost(id))`)
	w.fork(main)
	w.sql(`SET ROLE callee; TRUNCATE item`)
}

func TestAnUpgradeWaitsUntilThePlannerWouldRunNothingAsTine(t *testing.T) {
	t.Parallel()
	w := newWorld(t, ordinary("upgrader")+`RESET ROLE`)
	w.sql(`SET tine.installing = on; CREATE INDEX sly ON item ((id + humble(1))); UPDATE tine.state SET format = 4`)
	require.ErrorContains(t, w.Install(t.Context()), "index public.sly may call public.humble(numeric) with constant arguments")
}

func TestThePlannerStaysOutOfAnOrdinaryRolesFunctions(t *testing.T) {
	t.Parallel()
	const wrapper = `CREATE OR REPLACE FUNCTION wrapper(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 + public.humble(1)';`
	w := newWorld(t, ordinary("wrapper")+wrapper+`CREATE INDEX ON item (wrapper(id)); ALTER TABLE item ADD CHECK (n >= humble(1))`)
	const definition = `SELECT pg_get_functiondef('wrapper'::regproc)`
	for i, change := range []string{``, wrapper, `ALTER FUNCTION wrapper RESET ALL`} {
		w.sql(change)
		a := w.fork(main)
		w.sql(`RESET ROLE`)
		w.put(a, "item", fmt.Sprint(i+2, ", 2"))
		w.merge(a, main)
		w.sql(`SET ROLE wrapper; SET constraint_exclusion = on; TRUNCATE item; RESET constraint_exclusion`)
	}
	require.NotContains(t, w.query(definition)[0], "SET")
	require.NoError(t, w.Uninstall(t.Context()))
	require.Equal(t, []string{"true"}, w.query(`SELECT (proconfig IS NULL)::text FROM pg_proc WHERE proname = 'wrapper'`))
}

func TestATableThatThePlannerWouldRunAsTineIsNotAttached(t *testing.T) {
	t.Parallel()
	address := newDatabase(t)
	w := &world{TB: t, conn: connect(t, address)}
	w.sql(ordinary("attacher") + `CREATE INDEX sly ON item ((id + humble(1)))`)
	require.ErrorContains(t, open(t, address).Install(t.Context()), "index public.sly may call public.humble(numeric) with constant arguments")
	require.Empty(t, w.query(`SELECT nspname::text FROM pg_namespace WHERE nspname ^@ 'tine'`))
}

func TestAMergeKeepsUpAnUnfinishedIndexAsItsOwner(t *testing.T) {
	t.Parallel()
	w := newWorld(t, ordinary("builder")+`RESET ROLE`)
	a := w.fork(main)
	w.put(a, "item", "2, 2")
	// As a concurrent build leaves it, when it is cancelled while it validates.
	w.sql(`BEGIN; SET LOCAL tine.installing = on; CREATE INDEX sly ON item (humble(id));
		UPDATE pg_index SET indisvalid = false WHERE indexrelid = 'sly'::regclass; COMMIT`)
	w.merge(a, main)
}

func TestAMergeRunsNoCodeThatIsAddedWhileItWaits(t *testing.T) {
	t.Parallel()
	w := newWorld(t, ordinary("racer")+`CREATE SEQUENCE calls;
		CREATE FUNCTION counted(int) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
			PERFORM nextval('public.calls') FROM pg_roles WHERE rolname = current_user AND rolsuper; RETURN true; END $$; RESET ROLE`)
	a := w.fork(main)
	w.put(a, "item", "2, 2")
	plan := w.plan(a, main)
	w.sql(`BEGIN; SET LOCAL ROLE racer; CREATE INDEX ON item (counted(id))`)
	staged := make(chan error)
	go func() {
		_, err := w.Stage(t.Context(), plan)
		staged <- err
	}()
	for len(w.query(`SELECT mode FROM pg_locks WHERE NOT granted AND pg_backend_pid() = ANY (pg_blocking_pids(pid))`)) == 0 {
		time.Sleep(5 * time.Millisecond)
	}
	w.sql(`COMMIT`)
	require.NoError(t, <-staged)
	require.NoError(t, w.Commit(t.Context(), plan.ID))
	require.Equal(t, []string{"false"}, w.query(`SELECT is_called::text FROM calls`))
}

func TestMainRefusesAColumnThatWouldVanishWithASession(t *testing.T) {
	t.Parallel()
	w := newWorld(t, `CREATE TABLE item (id int PRIMARY KEY)`)
	w.sql(`CREATE TYPE pg_temp.mood AS ENUM ('low'); CREATE TEMP TABLE staged (m pg_temp.mood); CREATE COLLATION pg_temp.plain FROM "C";
		CREATE FUNCTION pg_temp.twice(int) RETURNS int IMMUTABLE LANGUAGE sql RETURN 2 * $1`)
	for _, statement := range []string{
		`ALTER TABLE item ADD m pg_temp.mood`, `ALTER TABLE item ADD m pg_temp.mood[]`, `ALTER TABLE item ADD s staged`, `CREATE TABLE kept AS TABLE staged`,
		`ALTER TABLE item ADD c text COLLATE pg_temp.plain`, `ALTER TABLE item ADD g int GENERATED ALWAYS AS (pg_temp.twice(id)) STORED`,
		`CREATE DOMAIN lasting AS pg_temp.mood`, `CREATE TYPE pair AS (m pg_temp.mood)`,
	} {
		_, err := w.conn.Exec(t.Context(), statement)
		require.ErrorContains(t, err, "cannot depend on the temporary", statement)
	}
	w.sql(`ALTER TABLE item ADD n int DEFAULT pg_temp.twice(1); ALTER TABLE item ALTER n DROP DEFAULT; CREATE TABLE kept AS SELECT m::text FROM staged`)
}
