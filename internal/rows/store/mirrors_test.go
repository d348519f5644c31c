package rowstore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAConcurrentIndexLeavesABusyHistoryToTheAudit(t *testing.T) {
	t.Parallel()
	w := newWorld(t, `CREATE TABLE item (id int PRIMARY KEY, v int); SET lock_timeout = '20s'`)
	history, writer := w.query(`SELECT 'tine_rows.h' || id FROM tine.tables`)[0], connect(t, w.address)
	mirrors := func() []string {
		return w.query(`SELECT indexrelid::text FROM pg_index WHERE indrelid = $1::regclass AND indexrelid::regclass::text ~ '_i\d+$'`, history)
	}
	for had, statement := range []string{`CREATE INDEX CONCURRENTLY by_v ON item (v)`, `DROP INDEX CONCURRENTLY by_v`} {
		// As a writer that began after the statement's last wait.
		_, err := writer.Exec(t.Context(), `BEGIN; LOCK `+history+` IN ROW EXCLUSIVE MODE`)
		require.NoError(t, err)
		w.sql(statement)
		require.Len(t, mirrors(), had)
		_, err = writer.Exec(t.Context(), `COMMIT`)
		require.NoError(t, err)
		_, err = w.Audit(t.Context())
		require.NoError(t, err)
		require.Len(t, mirrors(), 1-had)
	}
	require.Empty(t, w.query(`SELECT id::text FROM tine.late_mirrors`))
}

func TestALargeHistoryIsIndexedLater(t *testing.T) {
	t.Parallel()
	w := worldAt(t, newServer(t).URL(), `CREATE TABLE item (id int PRIMARY KEY, v int, note text, pad text);
		INSERT INTO item SELECT n, n, CASE n WHEN 1 THEN (SELECT string_agg(md5(g::text), '') FROM generate_series(1, 200) g) END, repeat('x', 1000) FROM generate_series(1, 9000) n`)
	w.sql(`UPDATE item SET note = ''`)
	// While any transaction on the server is older than that update, CREATE INDEX may take in the large note too. So the server is the test's own.
	require.Eventually(t, func() bool {
		return len(w.query(`SELECT '' FROM pg_stat_activity WHERE pid <> pg_backend_pid() AND coalesce(backend_xid, backend_xmin) IS NOT NULL`)) == 0
	}, 2*time.Minute, 10*time.Millisecond, "waiting for older snapshots to end")
	w.sql(`VACUUM item`)
	w.sql(`CREATE INDEX ON item (v); CREATE INDEX ON item (note)`) // the history has a note that is too large
	const mirrors = `SELECT indisvalid::text FROM pg_index WHERE indexrelid::regclass::text ~ '^tine_rows.h\d+_i\d+$'`
	require.Empty(t, w.query(mirrors))
	_, err := w.Audit(t.Context())
	require.NoError(t, err)
	require.Equal(t, []string{"true"}, w.query(mirrors))
	require.Empty(t, w.query(`SELECT id::text FROM tine.late_mirrors`))
}

func TestAMirrorThatOutlivesItsIndexRejectsNoRow(t *testing.T) {
	t.Parallel()
	w := newWorld(t, `CREATE TABLE item (id int PRIMARY KEY, note text); CREATE INDEX by_note ON item (note); SET lock_timeout = '20s'`)
	w.sql(`INSERT INTO item VALUES (1, '')`)
	writer := connect(t, w.address)
	_, err := writer.Exec(t.Context(), `BEGIN; LOCK `+w.query(`SELECT 'tine_rows.h' || id FROM tine.tables`)[0]+` IN ROW EXCLUSIVE MODE`)
	require.NoError(t, err)
	w.sql(`DROP INDEX CONCURRENTLY by_note`)
	w.sql(`UPDATE item SET note = (SELECT string_agg(md5(g::text), '') FROM generate_series(1, 200) g)`)
	w.sql(`DELETE FROM item`)
}
