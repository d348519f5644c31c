package rowstore

import (
	"testing"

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
