package follow

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheUpgradeToFormat5MendsWhatAHostCopiedWrongly(t *testing.T) {
	t.Parallel()
	step, err := os.ReadFile("../../store/sql/upgrade/5/hosts.sql")
	require.NoError(t, err)
	w := newWorld(t, `
		CREATE TABLE log (n int) PARTITION BY LIST (n); CREATE TABLE one PARTITION OF log FOR VALUES IN (1); CREATE TABLE rest PARTITION OF log DEFAULT;
		CREATE TABLE note (id int PRIMARY KEY, language regconfig);
		INSERT INTO log VALUES (1), (2); INSERT INTO note VALUES (1, 'english'), (2, 'german')`)
	w.check()
	w.sql(`DELETE FROM log WHERE n = 2; DELETE FROM note WHERE id = 2`)
	w.check()
	w.unwatched(func() {
		_, err := w.onHost.Exec(t.Context(), `SET tine.installing = on; ALTER TABLE tine.copies DROP refused;
			INSERT INTO tine_main.t1 TABLE tine_main.t1; UPDATE tine_main.t2 SET c2 = 0;`+string(step))
		require.NoError(t, err)
	})
	w.sql(`INSERT INTO log VALUES (3)`)
	w.reach(w.fork().Cut.Rows)
	w.check()
}
