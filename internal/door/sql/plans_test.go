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
