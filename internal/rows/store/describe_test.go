package rowstore

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAHashPartitionsConstraintNamesNoTable(t *testing.T) {
	t.Parallel()
	w := newWorld(t, `CREATE DOMAIN code AS varchar(9)`)
	for _, key := range []string{`id`, `"A b"`, `day`, `(id + 1)`, `lower("A b")`, `"A b", id`, `u, day, id`} {
		w.sql(`DROP TABLE IF EXISTS t; CREATE TABLE t (id int8, "A b" code, day date, u uuid) PARTITION BY HASH (` + key + `);
			CREATE TABLE t0 PARTITION OF t FOR VALUES WITH (MODULUS 3, REMAINDER 0);
			CREATE TABLE t1 PARTITION OF t FOR VALUES WITH (MODULUS 3, REMAINDER 1);
			CREATE TABLE t2 PARTITION OF t FOR VALUES WITH (MODULUS 3, REMAINDER 2) PARTITION BY HASH (u);
			CREATE TABLE t20 PARTITION OF t2 FOR VALUES WITH (MODULUS 2, REMAINDER 0);
			CREATE TABLE t21 PARTITION OF t2 FOR VALUES WITH (MODULUS 2, REMAINDER 1);
			INSERT INTO t SELECT nullif(n % 97, 0) - 50, nullif(n % 89, 0), date '2000-01-01' + nullif(n % 83, 0), md5(nullif(n % 79, 0)::text)::uuid FROM generate_series(1, 2000) n`)
		for _, p := range w.table(w.fork(main), "t").Partitions {
			require.NotContains(t, p.Constraint, "satisfies_hash_partition", key)
			require.Equal(t, []string{"0"}, w.query(fmt.Sprintf(
				`SELECT count(*)::text FROM t WHERE (%s) IS DISTINCT FROM (tableoid IN (SELECT relid FROM pg_partition_tree(%d::oid)))`, p.Constraint, p.OID)), key)
		}
	}
}

func TestOnlyABrokenCheckOfARowTypeIsRefused(t *testing.T) {
	t.Parallel()
	w := newWorld(t, `CREATE TABLE shape (a int, gone int, b text); ALTER TABLE shape DROP gone;
		CREATE TABLE t (x int, y text, CHECK ((x + 1, lower(y))::shape IS NOT NULL AND (x, (x, 'a')::shape) IS NOT NULL))`)
	require.Empty(t, w.table(w.fork(main), "t").Refused)
	w.sql(`ALTER TABLE shape ADD c bool`)
	require.Empty(t, w.table(w.fork(main), "t").Refused)
	_, err := w.conn.Exec(t.Context(), `ALTER TABLE shape ALTER b TYPE varchar`)
	if err != nil && w.query(`SHOW server_version_num`)[0] < "18" {
		require.ErrorContains(t, err, "constraint t_check on table t uses its row type", "an earlier PostgreSQL lets no check break")
		return
	}
	require.NoError(t, err)
	require.Contains(t, w.table(w.fork(main), "t").Refused, "check constraint")
	w.sql(`ALTER TABLE shape ALTER b TYPE text`)
	require.Empty(t, w.table(w.fork(main), "t").Refused)
}
