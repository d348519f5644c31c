package sqldoor

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/branch"
)

func counted(name string) (total float64) {
	for _, family := range must(prometheus.DefaultGatherer.Gather()) {
		if family.GetName() == "tine_sql_"+name+"_total" {
			return family.Metric[0].Counter.GetValue()
		}
	}
	panic(name)
}

func TestSharedCommitsKeepTheirPlans(t *testing.T) {
	door := startDoor(t, Config{})
	shared, discards := counted("shared_writes"), counted("plan_discards")
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	var running sync.WaitGroup
	for range 12 {
		conn := door.connect(t, fork(t))
		running.Go(func() {
			for ; counted("shared_writes") < shared+100 && ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
				_, err := conn.Exec(t.Context(), `UPDATE t SET note = $1 WHERE id = 1`, "new")
				assert.NoError(t, err)
			}
		})
	}
	running.Wait()
	require.NoError(t, ctx.Err(), "too few commits were shared")
	require.Equal(t, discards, counted("plan_discards"))
}

// byTurns has two clients run a transaction each, three times.
func byTurns(t *testing.T, a, b *pgx.Conn, statements ...string) {
	for _, conn := range []*pgx.Conn{a, b, a, b, a, b} {
		exec(t, conn, "BEGIN")
		for _, sql := range statements {
			exec(t, conn, sql)
		}
		exec(t, conn, "COMMIT")
	}
}

func TestOnlyCodeSoilsABranchsBackend(t *testing.T) {
	door := startDoor(t, Config{})
	a, b := door.connect(t, fork(t)), door.connect(t, fork(t))
	wipes := counted("wipes")
	byTurns(t, a, b, `SELECT * FROM t WHERE id = 1 FOR UPDATE`, `UPDATE t SET note = upper(note) WHERE id = 1`, `INSERT INTO tags (of) VALUES (1)`)
	require.Equal(t, wipes, counted("wipes"))
	byTurns(t, a, b, `UPDATE t SET note = random() WHERE id = 1`)
	require.Greater(t, counted("wipes"), wipes)
}

func TestMainsClientsSharePlansUnlessOneCouldDiffer(t *testing.T) {
	door := startDoor(t, Config{})
	a, b, direct := door.connect(t, branch.Main), door.connect(t, branch.Main), connect(t, behind.URL())
	discardsWith := func(function string) float64 {
		exec(t, direct, `CREATE FUNCTION planned() RETURNS timestamptz `+function+`; CREATE VIEW planned AS SELECT planned()`)
		defer exec(t, direct, `DROP FUNCTION planned CASCADE`)
		byTurns(t, a, b, `TABLE planned`)
		before := counted("plan_discards")
		byTurns(t, a, b, `TABLE planned`, `UPDATE t SET note = note WHERE id = 1 AND now() IS NOT NULL`)
		require.NotEqual(t, value[time.Time](t, a, `TABLE planned`), value[time.Time](t, b, `TABLE planned`))
		return counted("plan_discards") - before
	}
	require.Zero(t, discardsWith(`LANGUAGE plpgsql AS 'BEGIN RETURN now(); END'`))
	for _, now := range []string{`'now'`, `E'\tnow'`, `U&'\006eow'`, "'n' -- continued\n'ow'"} {
		require.Positive(t, discardsWith(`LANGUAGE plpgsql AS $$ BEGIN RETURN `+now+`::timestamptz; END $$`), now)
	}
	require.Positive(t, discardsWith(`LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN now(); END'`))
}

func TestMainsPlainTransactionsNeedNoWipe(t *testing.T) {
	config, _, store := startServer(t)
	admin := connect(t, config.URL())
	exec(t, admin, `CREATE TABLE notes (id int PRIMARY KEY, at timestamptz); INSERT INTO notes VALUES (1);
		CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.at := now(); RETURN NEW; END';
		CREATE TRIGGER touch BEFORE UPDATE ON notes FOR EACH ROW EXECUTE FUNCTION touch()`)
	door := startDoor(t, Config{Rows: store})
	a, b := door.connect(t, branch.Main), door.connect(t, branch.Main)
	const write = `UPDATE notes SET id = 1`
	byTurns(t, a, b, write)
	wipes := counted("wipes")
	byTurns(t, a, b, write)
	byTurns(t, a, b, `TABLE notes`)
	require.Equal(t, value[int](t, a, `SELECT pg_backend_pid()`), value[int](t, b, `SELECT pg_backend_pid()`), "they must share a backend")
	require.Equal(t, wipes, counted("wipes"))

	// The first time, the door has yet to read the code that leaves each of these.
	for _, c := range []struct{ litter, search string }{
		{`CREATE TEMP TABLE IF NOT EXISTS scrap ()`, `SELECT to_regclass('pg_temp.scrap') IS NOT NULL`},
		{`LISTEN news`, `SELECT EXISTS (SELECT FROM pg_listening_channels())`},
		{`SET work_mem = '7MB'`, `SELECT current_setting('work_mem') = '7MB'`},
	} {
		exec(t, admin, `CREATE OR REPLACE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN `+c.litter+`; RETURN NEW; END$$`)
		for range 3 {
			exec(t, a, write)
			require.False(t, value[bool](t, b, c.search), c.litter)
		}
		exec(t, admin, `CREATE OR REPLACE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'`)
		a, b = door.connect(t, branch.Main), door.connect(t, branch.Main)
		byTurns(t, a, b, write)
	}
}
