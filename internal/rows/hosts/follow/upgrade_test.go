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

func TestTheUpgradeToFormat6VetsWhatAHostHasCopied(t *testing.T) {
	t.Parallel()
	step, err := os.ReadFile("../../store/sql/upgrade/6/hosts_regclass.sql")
	require.NoError(t, err)
	w := newWorld(t, `CREATE TYPE pair AS (a int); CREATE TABLE registry (id int PRIMARY KEY, named regclass)`)
	w.check()
	onHost := func(statements string) {
		w.unwatched(func() {
			_, err := w.onHost.Exec(t.Context(), `SET tine.installing = on;`+statements)
			require.NoError(t, err)
		})
	}
	refused := func() bool {
		w.reach(w.fork().Cut.Rows)
		return ask[bool](w, w.onHost, `SELECT bool_or(refused IS NOT NULL) FROM tine.copies`)
	}
	vetting := ask[string](w, w.onHost, `SELECT pg_get_functiondef('tine.names_alike'::regproc)`)
	onHost(`CREATE OR REPLACE FUNCTION tine.names_alike(relations oid[]) RETURNS bool LANGUAGE sql RETURN true`)
	w.sql(`INSERT INTO registry VALUES (1, 'pair')`)
	require.False(t, refused())
	onHost(vetting + ";" + string(step))
	require.True(t, refused())
}
