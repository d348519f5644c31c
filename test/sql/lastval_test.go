package sql

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
)

func TestWritesToMainLeaveLastvalAlone(t *testing.T) {
	prepare(t, "CREATE TABLE tickets (id int GENERATED ALWAYS AS IDENTITY (START 700001) PRIMARY KEY, n int); CREATE TABLE notes (n int); GRANT USAGE ON tickets_id_seq TO pg_monitor")
	shared.Fork(t, "main")
	out := succeed(t, shared.Plan.DatabaseURL(), "psql", "-XAtqc", `
		INSERT INTO notes VALUES (0);
		INSERT INTO tickets (n) VALUES (1), (2);
		SELECT lastval();
		INSERT INTO notes VALUES (lastval()), (lastval());
		UPDATE tickets SET n = 3;
		DELETE FROM tickets;
		SELECT lastval(), count(*) FROM notes WHERE n = 700002;
		TRUNCATE notes;
		SET LOCAL ROLE pg_monitor;
		SELECT lastval()`)
	require.Equal(t, "700002\n700002|2\n700002\n", out)
}

func TestMainHasNoLastvalOfTines(t *testing.T) {
	prepare(t, "CREATE TABLE notes (n int PRIMARY KEY); CREATE SEQUENCE tickets START 700001")
	shared.Fork(t, "main")
	main := connect(t, shared.Plan.DatabaseURL())
	main.must(`INSERT INTO notes VALUES (1); UPDATE notes SET n = 2; CREATE TABLE later (n int); ALTER TABLE notes ADD more text`)
	require.Contains(t, main.outcome(`SELECT lastval()`), "55000")
	main.must(`SELECT nextval('tickets'); CREATE VIEW seen AS TABLE later; ALTER TABLE notes ALTER n TYPE text; DROP TABLE notes`)
	require.Equal(t, []string{"700001"}, main.column(`SELECT lastval()`))
}

func TestLastvalFollowsTheSessionOfAFork(t *testing.T) {
	prepare(t, `CREATE SEQUENCE tickets; CREATE TABLE notes (n int PRIMARY KEY, ticket int8); INSERT INTO notes VALUES (1);
		CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.ticket := nextval('tickets'); RETURN NEW; END $$;
		CREATE TRIGGER stamp BEFORE UPDATE ON notes FOR EACH ROW EXECUTE FUNCTION stamp();
		CREATE VIEW mine AS SELECT currval('tickets') AS current, lastval() AS last`)
	fork := shared.Fork(t, "main")
	s, other := connect(t, fork.DatabaseURL()), connect(t, fork.DatabaseURL())
	// requireLast reads once the other session has drawn on the backend that s gave up, and again while it holds that.
	requireLast := func(want string) {
		t.Helper()
		other.must(`SELECT nextval('tickets')`)
		require.Equal(t, []string{want + " " + want}, s.column(`SELECT current || ' ' || last FROM mine`))
		other.must(`BEGIN; SELECT nextval('tickets')`)
		require.Equal(t, []string{want}, s.column(`SELECT lastval()`))
		other.must(`COMMIT`)
	}
	s.must(`DELETE FROM notes WHERE n = 0`)
	require.Contains(t, s.outcome(`SELECT lastval()`), "55000")
	s.must(`SELECT nextval('tickets')`)
	requireLast("1")
	s.must(`UPDATE notes SET n = 2`)
	requireLast("4")
	require.Contains(t, s.outcome(`SELECT 1 / (nextval('tickets') - 7)`), "22012")
	requireLast("7")
	s.must(`BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT nextval('tickets') FROM notes; COMMIT`)
	require.Equal(t, []string{"10"}, s.column(`SELECT lastval()`))
	s.must(`CREATE TABLE own (n int); SELECT setval('tickets', 50)`)
	require.Equal(t, []string{"50"}, s.column(`SELECT lastval()`))
	requireLast("50")
}

func TestASequenceMovesOnlyWithItsBranch(t *testing.T) {
	prepare(t, `CREATE TABLE tickets (id serial PRIMARY KEY); INSERT INTO tickets DEFAULT VALUES; CREATE SEQUENCE unused START 5`)
	parent, sibling := shared.Fork(t, "main"), shared.Fork(t, "main")
	requireAt := func(b client.Branch, sequence, want string) {
		t.Helper()
		require.Equal(t, []string{want}, connect(t, b.DatabaseURL()).column(`SELECT concat_ws(' ', s.last_value, is_called, listed.last_value) FROM `+
			sequence+` s, pg_sequences listed WHERE sequencename = '`+sequence+`'`))
	}
	change(t, sibling, `INSERT INTO tickets SELECT FROM generate_series(1, 3); SELECT nextval('unused')`)
	connect(t, shared.Plan.DatabaseURL()).must(`INSERT INTO tickets DEFAULT VALUES`)
	requireAt(parent, "tickets_id_seq", "1 t 1")
	requireAt(parent, "unused", "5 f")
	requireAt(sibling, "tickets_id_seq", "4 t 4")

	change(t, parent, `CREATE SEQUENCE own; BEGIN; INSERT INTO tickets DEFAULT VALUES; COMMIT`)
	change(t, parent, `BEGIN; INSERT INTO tickets DEFAULT VALUES; ROLLBACK`)
	child := shared.Fork(t, parent.Name)
	change(t, parent, `DO $$ BEGIN PERFORM nextval('tickets_id_seq'); RAISE 'undone'; EXCEPTION WHEN raise_exception THEN END $$`)
	requireAt(parent, "tickets_id_seq", "8 t 8")
	requireAt(child, "tickets_id_seq", "7 t 7")

	change(t, child, `INSERT INTO tickets DEFAULT VALUES; SELECT nextval('own')`)
	requireAt(parent, "tickets_id_seq", "8 t 8")
	requireAt(parent, "own", "1 f")
	_, err := shared.Client.Merge(t.Context(), api.MergeRequest{Branch: child.Name})
	require.NoError(t, err)
	requireAt(parent, "tickets_id_seq", "9 t 9")
	requireAt(parent, "own", "1 t 1")
	requireAt(sibling, "tickets_id_seq", "4 t 4")
}
