package sqldoor

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

func TestNoWayToDefineASettingReachesAnotherSessionOfMain(t *testing.T) {
	const put = "CREATE FUNCTION ways.put(key text) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN PERFORM set_config('by.' || key, 'x', true); RETURN 1; END $$;"
	direct := connect(t, behind.URL())
	for name, way := range map[string]struct {
		setup, use string
		args       []any
	}{
		"parameter": {"", "SELECT set_config($1, $2, true)", []any{"by.way", "x"}},
		"operator":  {put + "CREATE OPERATOR ways.<== (FUNCTION = ways.put, RIGHTARG = text)", "SELECT OPERATOR(ways.<==) 'way'", nil},
		"cast": {put + `CREATE TYPE ways.e AS ENUM ('way'); CREATE FUNCTION ways.f(ways.e) RETURNS int LANGUAGE sql AS $$ SELECT ways.put($1::text) $$;
			CREATE CAST (ways.e AS int) WITH FUNCTION ways.f`, "SELECT 'way'::ways.e::int", nil},
		"domain":  {put + "CREATE DOMAIN ways.d text CHECK (ways.put(VALUE) = 1); CREATE TYPE ways.c AS (d ways.d)", "SELECT '(way)'::ways.c", nil},
		"execute": {"CREATE FUNCTION ways.run(text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE $1; END $$", "SELECT ways.run($1)", []any{"SET LOCAL by.way = 1"}},
		"xml":     {"", "SELECT query_to_xml($1, true, true, '')", []any{"SELECT set_config('by.way', 'x', true)"}},
		"block":   {"", "DO $$ BEGIN EXECUTE reverse('1 = yaw.yb LACOL TES'); END $$", nil},
	} {
		t.Run(name, func(t *testing.T) {
			exec(t, direct, "CREATE SCHEMA ways;"+way.setup)
			defer exec(t, direct, "DROP SCHEMA ways CASCADE")
			door := startDoor(t, Config{})
			one, other := door.connect(t, branch.Main), door.connect(t, branch.Main)
			exec(t, one, way.use, way.args...)
			require.Nil(t, value[*string](t, other, "SELECT current_setting('by.way', true)"))
		})
	}
}

func TestASessionOfMainNeverFindsASettingThatCameAfterItsLogin(t *testing.T) {
	const read = "SELECT current_setting('by.later', true)"
	door, direct := startDoor(t, Config{}), connect(t, behind.URL())
	old, holder := door.connect(t, branch.Main), door.connect(t, branch.Main)
	exec(t, direct, "ALTER DATABASE app SET by.later = 1")
	defer exec(t, direct, "ALTER DATABASE app RESET by.later")
	require.Equal(t, "1", value[string](t, door.connect(t, branch.Main), read))
	require.Nil(t, value[*string](t, old, read))

	exec(t, holder, "BEGIN; SELECT") // on the only connection that lacks it
	require.Equal(t, "4MB", value[string](t, old, "SELECT current_setting('work_mem')"))
	refused(t, old, sqlstate.AdminShutdown, read)
}

func TestOnlyAStatementThatReachesALaterSettingEndsItsSession(t *testing.T) {
	direct := connect(t, behind.URL())
	exec(t, direct, `CREATE SCHEMA late; CREATE FUNCTION late.get() RETURNS text LANGUAGE sql AS $$ SELECT current_setting('by.late', true) $$;
		CREATE FUNCTION late.unrelated() RETURNS text LANGUAGE sql AS $$ SELECT current_setting('by.other', true) $$;
		CREATE VIEW late.got AS SELECT late.get(); CREATE TABLE late.filled (n int, s text DEFAULT late.get())`)
	defer exec(t, direct, "DROP SCHEMA late CASCADE")
	for _, read := range []string{"TABLE late.got", "INSERT INTO late.filled VALUES (1)", "DO $$ BEGIN PERFORM late.get(); END $$", "CREATE TABLE late.copied AS TABLE late.got"} {
		t.Run(read, func(t *testing.T) {
			door := startDoor(t, Config{})
			old, holder := door.connect(t, branch.Main), door.connect(t, branch.Main)
			exec(t, holder, "BEGIN; SELECT") // on the only connection that lacks it
			exec(t, direct, "ALTER DATABASE app SET by.late = 1")
			defer exec(t, direct, "ALTER DATABASE app RESET by.late")
			exec(t, old, "SELECT late.unrelated(), count(*) FROM late.filled")
			exec(t, old, "CREATE OR REPLACE VIEW late.again AS SELECT current_setting('by.late', true)")
			refused(t, old, sqlstate.AdminShutdown, read)
		})
	}
}

func TestAFunctionThatTheDoorHasNotReadLeavesNoSettingToAnotherSession(t *testing.T) {
	door, direct := startDoor(t, Config{}), connect(t, behind.URL())
	exec(t, direct, "CREATE FUNCTION replaced(key text) RETURNS text LANGUAGE sql AS 'SELECT key'")
	defer exec(t, direct, "DROP FUNCTION replaced")
	one, other := door.connect(t, branch.Main), door.connect(t, branch.Main)
	exec(t, one, "SELECT replaced('')")
	exec(t, direct, "CREATE OR REPLACE FUNCTION replaced(key text) RETURNS text LANGUAGE sql AS $$ SELECT set_config('by.' || key, 'x', true) $$")
	exec(t, one, "SELECT replaced('unread')")
	require.Nil(t, value[*string](t, other, "SELECT current_setting('by.unread', true)"))
}

// noted is a trigger function that defines the setting by.NAME for its session.
const noted = `CREATE FUNCTION ways.noted() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM set_config('by.' || NEW.name, 'x', false); RETURN NEW; END $$;`

// writesOfLogin are the ways to insert the name "way" into ways.login without naming that.
var writesOfLogin = map[string]struct{ setup, use string }{
	"view":   {"CREATE VIEW ways.middle AS TABLE ways.login; CREATE VIEW ways.front AS TABLE ways.middle", "INSERT INTO ways.front VALUES ('way')"},
	"rule":   {"CREATE TABLE ways.front (name text); CREATE RULE too AS ON INSERT TO ways.front DO ALSO INSERT INTO ways.login VALUES (NEW.name)", "INSERT INTO ways.front VALUES ('way')"},
	"atomic": {"CREATE FUNCTION ways.put() RETURNS void BEGIN ATOMIC WITH w AS (INSERT INTO ways.login VALUES ('way')) SELECT NULL::void; END", "SELECT ways.put()"},
}

func TestAnIndirectWriteLeavesNoSettingToAnotherSessionOfMain(t *testing.T) {
	direct := connect(t, behind.URL())
	for name, way := range writesOfLogin {
		t.Run(name, func(t *testing.T) {
			exec(t, direct, "CREATE SCHEMA ways; CREATE TABLE ways.login (name text);"+noted+
				"CREATE TRIGGER noted BEFORE INSERT ON ways.login FOR EACH ROW EXECUTE FUNCTION ways.noted();"+way.setup)
			defer exec(t, direct, "DROP SCHEMA ways CASCADE")
			door := startDoor(t, Config{})
			one, other := door.connect(t, branch.Main), door.connect(t, branch.Main)
			exec(t, one, way.use)
			require.Nil(t, value[*string](t, other, "SELECT current_setting('by.way', true)"))
		})
	}
}

func TestAnIndirectReadOfALaterSettingEndsItsSession(t *testing.T) {
	const read = "current_setting('by.late', true)"
	direct, ways := connect(t, behind.URL()), maps.Clone(writesOfLogin)
	ways["argument"] = struct{ setup, use string }{"CREATE FUNCTION ways.given(s text DEFAULT " + read + ") RETURNS text RETURN s", "SELECT ways.given()"}
	for name, way := range ways {
		t.Run(name, func(t *testing.T) {
			exec(t, direct, "CREATE SCHEMA ways; CREATE TABLE ways.login (name text, s text DEFAULT "+read+");"+
				"CREATE VIEW ways.shown AS TABLE ways.login; CREATE FUNCTION ways.counted() RETURNS int8 RETURN (SELECT count(*) FROM ways.login)")
			defer exec(t, direct, "DROP SCHEMA ways CASCADE")
			door := startDoor(t, Config{})
			old, holder := door.connect(t, branch.Main), door.connect(t, branch.Main)
			exec(t, holder, "BEGIN; SELECT") // on the only connection that lacks it
			exec(t, direct, "ALTER DATABASE app SET by.late = 1")
			defer exec(t, direct, "ALTER DATABASE app RESET by.late")
			exec(t, old, "SELECT ways.counted(), count(*) FROM ways.shown")
			exec(t, direct, way.setup) // after the door has read main's code
			refused(t, old, sqlstate.AdminShutdown, way.use)
		})
	}
}

func TestAnOpenTransactionIsJudgedByCodeThatIsNewerThanItself(t *testing.T) {
	direct := connect(t, behind.URL())
	for _, level := range []string{"READ COMMITTED", "REPEATABLE READ"} {
		t.Run(level, func(t *testing.T) {
			exec(t, direct, "CREATE SCHEMA ways")
			defer exec(t, direct, "DROP SCHEMA ways CASCADE")
			door := startDoor(t, Config{})
			old, holder := door.connect(t, branch.Main), door.connect(t, branch.Main)
			exec(t, holder, "BEGIN; SELECT") // on the only connection that lacks it
			exec(t, direct, "ALTER DATABASE app SET by.late = 1")
			defer exec(t, direct, "ALTER DATABASE app RESET by.late")
			exec(t, old, "BEGIN ISOLATION LEVEL "+level+"; SELECT")
			exec(t, direct, "CREATE VIEW ways.plain AS SELECT 1; CREATE VIEW ways.shown AS SELECT current_setting('by.late', true)")
			exec(t, old, "TABLE ways.plain")
			refused(t, old, sqlstate.AdminShutdown, "TABLE ways.shown")
		})
	}
}

func TestAnOpenTransactionIsJudgedByItsOwnCode(t *testing.T) {
	direct := connect(t, behind.URL())
	exec(t, direct, `CREATE SCHEMA ways; CREATE FUNCTION ways.get() RETURNS text RETURN current_setting('by.late', true);
		CREATE FUNCTION ways.plain() RETURNS text RETURN ''; CREATE VIEW ways.above AS SELECT ways.plain(); CREATE TABLE ways.t ()`)
	defer exec(t, direct, "DROP SCHEMA ways CASCADE")
	for declared, read := range map[string]string{
		"CREATE VIEW ways.shown AS SELECT current_setting('by.late', true)":                          "TABLE ways.shown",
		"CREATE VIEW ways.shown AS SELECT ways.get()":                                                "TABLE ways.shown",
		"CREATE OR REPLACE FUNCTION ways.plain() RETURNS text LANGUAGE sql AS $$SELECT ways.get()$$": "TABLE ways.above",
	} {
		t.Run(declared, func(t *testing.T) {
			door := startDoor(t, Config{})
			old, holder := door.connect(t, branch.Main), door.connect(t, branch.Main)
			exec(t, holder, "BEGIN; SELECT") // on the only connection that lacks it
			exec(t, direct, "ALTER DATABASE app SET by.late = 1")
			defer exec(t, direct, "ALTER DATABASE app RESET by.late")
			for _, harmless := range []string{"BEGIN", declared, "ROLLBACK", "BEGIN", "CREATE VIEW ways.other AS SELECT current_setting('by.other', true)", "TABLE ways.other",
				"CREATE TRIGGER g BEFORE UPDATE ON ways.t FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()", "TABLE ways.above", declared} {
				exec(t, old, harmless)
			}
			refused(t, old, sqlstate.AdminShutdown, read)
		})
	}
}

func TestCodeThatTheDoorHasNotReadLeavesNoSettingToAnotherSession(t *testing.T) {
	const put, insert = "set_config('by.' || lower('WAY'), 'x', true)", "INSERT INTO ways.login VALUES ('way')"
	const trigger = "CREATE TRIGGER noted BEFORE INSERT ON ways.login FOR EACH ROW EXECUTE FUNCTION ways.noted()"
	direct := connect(t, behind.URL())
	for name, way := range map[string]struct{ setup, use, then string }{
		"trigger": {trigger, insert, ""},
		"dropped": {trigger, insert, "DROP TRIGGER noted ON ways.login"},
		"default": {"ALTER TABLE ways.login ALTER s SET DEFAULT " + put, insert, ""},
		"view":    {"CREATE VIEW ways.front AS SELECT " + put, "TABLE ways.front", ""},
	} {
		t.Run(name, func(t *testing.T) {
			exec(t, direct, "CREATE SCHEMA ways; CREATE TABLE ways.login (name text, s text);"+noted)
			defer exec(t, direct, "DROP SCHEMA ways CASCADE")
			door := startDoor(t, Config{})
			one, other := door.connect(t, branch.Main), door.connect(t, branch.Main)
			exec(t, one, "TABLE ways.login")
			exec(t, direct, way.setup)
			exec(t, one, way.use)
			exec(t, direct, way.then)
			require.Nil(t, value[*string](t, other, "SELECT current_setting('by.way', true)"))
			const process = "SELECT pg_backend_pid()"
			require.Equal(t, value[int](t, other, process), value[int](t, door.connect(t, branch.Main), process), "connections are shared again")
		})
	}
}

func TestSessionsOfMainShareAConnectionUnderADefaultRole(t *testing.T) {
	direct, door := connect(t, behind.URL()), startDoor(t, Config{})
	exec(t, door.connect(t, branch.Main), "SELECT") // the node has its own connections by now
	exec(t, direct, "ALTER DATABASE app SET role = pg_monitor")
	defer exec(t, direct, "ALTER DATABASE app RESET role")
	one, other := door.connect(t, branch.Main), door.connect(t, branch.Main)
	for range 2 {
		exec(t, one, "SELECT")
		exec(t, other, "SELECT")
	}
	require.Equal(t, "pg_monitor", value[string](t, other, "SELECT current_user::text"))
}

func TestSharingAConnectionFailsNoSerializableMigration(t *testing.T) {
	const serializable = "SET default_transaction_isolation = serializable;"
	direct, migration := connect(t, behind.URL()), connect(t, behind.URL())
	exec(t, direct, "CREATE SCHEMA ways; CREATE TABLE ways.counter AS SELECT 0 AS n;"+serializable)
	defer exec(t, direct, "DROP SCHEMA ways CASCADE")
	door := startDoor(t, Config{})
	one, other := door.connect(t, branch.Main), door.connect(t, branch.Main)
	exec(t, one, serializable)
	exec(t, migration, "BEGIN ISOLATION LEVEL SERIALIZABLE; TABLE ways.counter")
	exec(t, direct, "UPDATE ways.counter SET n = 1")
	exec(t, migration, "CREATE FUNCTION ways.added() RETURNS int RETURN 1")
	exec(t, one, "SELECT")
	exec(t, other, "SELECT")
	exec(t, migration, "COMMIT")
	require.Equal(t, "serializable", value[string](t, one, "SHOW transaction_isolation"))
}
