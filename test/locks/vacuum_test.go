package locks_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// vacuumed has autovacuum start on a table, so slowly that it stands for a large one's. The server's own thresholds keep it from all others.
func (s *site) vacuumed(table string) {
	exec(s.t, s.conn, "ALTER TABLE "+table+" SET (autovacuum_vacuum_insert_threshold = 1, autovacuum_vacuum_threshold = 1, "+
		"autovacuum_vacuum_scale_factor = 0, autovacuum_vacuum_cost_limit = 1, autovacuum_vacuum_cost_delay = 100); SELECT pg_stat_force_next_flush()")
	require.Eventually(s.t, func() bool {
		return one[bool](s.t, s.conn, `SELECT EXISTS (SELECT FROM pg_stat_progress_vacuum WHERE relid = $1::text::regclass)`, table)
	}, patience, 10*time.Millisecond)
}

// churn rewrites the first table's rows, and returns the table that keeps the old ones for forks.
func (s *site) churn() (history string) {
	exec(s.t, s.conn, "UPDATE "+s.first()+" SET done = done + 1")
	if !one[bool](s.t, s.conn, `SELECT to_regclass('tine.tables') IS NOT NULL`) {
		return s.first()
	}
	return fmt.Sprint("tine_rows.h", one[int64](s.t, s.conn, `SELECT id FROM tine.tables WHERE relation = $1::text::regclass`, s.first()))
}

// A change that needs the history must have ended its vacuum before it asks for the writers' lock. Otherwise they wait for that too.
func TestAutovacuumGivesWay(t *testing.T) {
	underVacuum := func(t *testing.T, k kind, w way) {
		_, attached := compare(t, k, w, 1, *rows/10, func(s *site) { s.vacuumed(s.churn()) })
		assert.False(t, attached.vacuumed)
	}
	if *every {
		eachChange(t, underVacuum)
		return
	}
	for _, w := range ways {
		t.Run(w.name, func(t *testing.T) { underVacuum(t, kinds[0], w.way) })
	}
}
