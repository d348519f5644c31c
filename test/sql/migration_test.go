package sql

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/client"
)

// forksAtOneNode opens two forks of main that share scratch databases and the outcomes of trials.
func forksAtOneNode(t *testing.T) (a, b *session) {
	first, second := shared.Fork(t, "main"), shared.Fork(t, "main")
	second.Doors = first.Doors
	open := func(fork client.Branch) *session { return connect(t, fork.DatabaseURL()) }
	return open(first), open(second)
}

func TestSiblingsShareOnlyEqualTrials(t *testing.T) {
	prepare(t, "CREATE TABLE pots (id int PRIMARY KEY); INSERT INTO pots VALUES (1)")
	a, b := forksAtOneNode(t)
	both := func(sql string) { a.must(sql); b.must(sql) }

	both("CREATE TABLE lids (id serial PRIMARY KEY, pot int)")
	a.must("INSERT INTO lids (pot) VALUES (7)")
	const key = "ALTER TABLE lids ADD FOREIGN KEY (pot) REFERENCES pots"
	b.must(key)
	assert.Equal(t, "error 23503 lids_pot_fkey [I]", a.outcome(key), "each has its own rows")
	assert.Equal(t, []string{"1"}, b.column("INSERT INTO lids (pot) VALUES (1) RETURNING id"), "and sequence")

	a.must("CREATE TABLE only_a (id int); CREATE TABLE pots_id_idx (id int)")
	assert.Equal(t, "error 42P01 [I]", b.outcome("CREATE TABLE copied (LIKE only_a)"))
	both("CREATE INDEX ON pots (id)")
	const names = "SELECT indexname FROM pg_indexes WHERE tablename = 'pots' AND indexname <> 'pots_pkey'"
	assert.Equal(t, []string{"pots_id_idx1"}, a.column(names))
	assert.Equal(t, []string{"pots_id_idx"}, b.column(names))

	for _, column := range []string{"called timestamptz DEFAULT now()", "parsed timestamptz DEFAULT 'now'"} {
		both("ALTER TABLE pots ADD " + column)
		require.NotEqual(t, a.column("SELECT pots::text FROM pots"), b.column("SELECT pots::text FROM pots"), column)
		both("ALTER TABLE pots DROP " + column[:6])
	}

	a.must("SET TimeZone = 'UTC'")
	b.must("SET TimeZone = 'Asia/Tokyo'")
	both("ALTER TABLE pots ADD fired timestamptz DEFAULT '2020-01-01 09:00'")
	const hour = "SELECT extract(hour FROM fired AT TIME ZONE 'UTC') FROM pots"
	assert.Equal(t, []string{"9", "0"}, append(a.column(hour), b.column(hour)...))
}

func TestAScratchDatabaseForgetsWhatWasUndone(t *testing.T) {
	plain := connect(t, prepare(t, ""))
	fork := connect(t, shared.Fork(t, "main").DatabaseURL())
	for _, sql := range []string{
		"CREATE TABLE kilns (id int PRIMARY KEY, code text UNIQUE)",
		"BEGIN", "ALTER TABLE kilns ADD heat int", "CREATE TABLE loads (kiln int REFERENCES kilns)", "CREATE INDEX ON kilns (heat)", "ROLLBACK",
		"ALTER TABLE kilns ADD heat text", "CREATE INDEX ON kilns (heat)",
		"CREATE TABLE loads (id int PRIMARY KEY, code text REFERENCES kilns (code))",
		"CREATE TABLE pots (load int REFERENCES loads)",
		"ALTER TABLE kilns DROP code", "ALTER TABLE kilns DROP CONSTRAINT kilns_code_key", "ALTER TABLE kilns RENAME code TO mark",
		"INSERT INTO kilns VALUES (1, 'a', '9')", "INSERT INTO loads VALUES (1, 'b')",
		"ALTER TABLE kilns ALTER heat TYPE int USING heat::int", "ALTER TABLE loads ALTER id TYPE bigint",
		"INSERT INTO loads VALUES (1, 'a')", "INSERT INTO pots VALUES (1)", "DELETE FROM loads", "TABLE kilns",
		`CREATE TABLE "tall vases" (id int)`, `/* " */ ALTER TABLE "tall vases" ADD height int`, `ALTER TABLE U&"p\006Fts" ADD glaze text`,
		`CREATE FUNCTION moves() RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RETURN length(set_config('DateStyle', 'ISO, DMY', true)); END $$`,
		"ALTER TABLE pots ADD moved int DEFAULT moves()", "ALTER TABLE pots ADD fired date DEFAULT '01/02/2020'", "TABLE pots",
		describeSQL,
	} {
		agree(t, plain, fork, sql)
	}
}

func TestASequenceIsReadByTheRepeatableReadTransactionThatMadeIt(t *testing.T) {
	plain := connect(t, prepare(t, ""))
	fork := connect(t, shared.Fork(t, "main").DatabaseURL())
	for _, sql := range []string{
		"BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT 1", "CREATE SEQUENCE firings START 7",
		"SELECT last_value, is_called FROM firings", "SELECT nextval('firings')", "SELECT last_value, is_called FROM firings", "COMMIT",
	} {
		agree(t, plain, fork, sql)
	}
}
