package locks_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/test/cluster"
)

func (s *site) open(b client.Branch) *pgx.Conn {
	conn := cluster.SQL(s.t, b)
	exec(s.t, conn, "SET search_path = "+s.schema)
	return conn
}

// outcome returns a statement's rows with their types' modifiers, or its error.
func outcome(t *testing.T, conn *pgx.Conn, sql string) string {
	results, err := conn.PgConn().Exec(t.Context(), sql).ReadAll()
	if err != nil {
		return err.Error()
	}
	var said []string
	for _, field := range results[0].FieldDescriptions {
		said = append(said, fmt.Sprint(field.DataTypeOID, "/", field.TypeModifier))
	}
	return fmt.Sprintf("%s %s %s", said, results[0].Rows, results[0].CommandTag)
}

func (s *site) land(request api.MergeRequest) api.MergeReply {
	s.t.Helper()
	reply, err := shared.Client.Merge(s.t.Context(), request)
	require.NoError(s.t, err)
	require.Empty(s.t, reply.Conflicts)
	return reply
}

const narrowTable = `CREATE TABLE w (k varchar(4) PRIMARY KEY, code varchar(4) UNIQUE, n numeric(3,1), at timestamp(0), bits varbit(2));
	INSERT INTO w SELECT 'k' || g, 'c' || g, g, '2020-01-01', '01' FROM generate_series(1, 9) g; CREATE TABLE log AS SELECT code, n FROM w`

var probes = []string{
	`SELECT * FROM w ORDER BY k`, `SELECT * FROM w WHERE code = 'c1'`, `SELECT * FROM w WHERE k = 'k2'`, `SELECT code, n FROM log ORDER BY 1, 2`,
	`SELECT w.code, log.n FROM w JOIN log USING (code) ORDER BY 1 LIMIT 2`,
	`INSERT INTO w (k) VALUES ('too long')`, `INSERT INTO w (k, code) VALUES ('a', 'too long')`, `INSERT INTO w (k, n) VALUES ('b', 1000)`,
	`UPDATE w SET code = code || 'long' WHERE k = 'k3'`, `UPDATE w SET n = n * 100 WHERE k > 'k'`, `UPDATE w SET bits = bits || bits WHERE k = 'k4'`,
	`UPDATE w SET at = '2021-01-01 00:00:00.7' WHERE k = 'k5' RETURNING at`, `INSERT INTO log VALUES ('too long')`, `INSERT INTO log SELECT repeat('x', g) FROM generate_series(1, 9) g`,
	`INSERT INTO w (k, code) VALUES ('k6', 'longer') ON CONFLICT (k) DO UPDATE SET code = excluded.code`, `SELECT * FROM w ORDER BY k`,
}

// A fork is held to the types of its cut, whether its views were made before main widened them or after.
func TestForksAcrossAWidening(t *testing.T) {
	const widen = `ALTER TABLE w ALTER k TYPE varchar(20), ALTER code TYPE varchar, ALTER n TYPE numeric(9,1); ALTER TABLE w ALTER at TYPE timestamp(3), ALTER bits TYPE varbit(8);
		ALTER TABLE log ALTER code TYPE varchar(9), ALTER n TYPE numeric;
		UPDATE w SET code = 'much longer', n = 12345 WHERE k = 'k1'; UPDATE w SET code = code || '!' WHERE k = 'k1'; INSERT INTO w VALUES ('a long key'); INSERT INTO log VALUES ('long code', 1.234)`
	s, narrow, wide := newSite(t, true, 1, 1), newSite(t, false, 1, 1), newSite(t, false, 1, 1)
	for _, each := range []*site{s, narrow, wide} {
		exec(t, each.conn, narrowTable)
	}
	early, writer, taker := shared.Fork(t, "main"), shared.Fork(t, "main"), shared.Fork(t, "main")
	for _, probe := range probes {
		outcome(t, s.open(shared.Fork(t, "main")), probe)
	}
	exec(t, s.open(writer), `UPDATE w SET code = 'own' WHERE k = 'k9'`)
	exec(t, s.conn, `COMMENT ON TABLE w IS 'so that no view is shared'; COMMENT ON TABLE log IS 'either'`)
	late := shared.Fork(t, "main")
	sides := one[string](t, s.conn, `SELECT string_agg(id::text, ' ' ORDER BY id) FROM tine.tables WHERE relation IN ('w'::regclass, 'log'::regclass)`)
	exec(t, s.conn, widen)
	exec(t, wide.conn, widen)
	require.Equal(t, sides, one[string](t, s.conn, `SELECT string_agg(id::text, ' ' ORDER BY id) FROM tine.tables WHERE relation IN ('w'::regclass, 'log'::regclass)`))

	forks := []*pgx.Conn{s.open(early), s.open(late)}
	fresh := s.open(shared.Fork(t, "main"))
	for _, probe := range probes {
		want := outcome(t, narrow.conn, probe)
		for _, fork := range forks {
			require.Equal(t, want, outcome(t, fork, probe), probe)
		}
		require.Equal(t, outcome(t, wide.conn, probe), outcome(t, fresh, probe), probe)
	}

	s.land(api.MergeRequest{Branch: writer.Name})
	s.land(api.MergeRequest{Branch: "main", Into: taker.Name})
	for _, probe := range probes {
		require.Equal(t, outcome(t, s.conn, probe), outcome(t, s.open(taker), probe), probe)
	}
	require.Equal(t, "own", one[string](t, s.conn, `SELECT code FROM w WHERE k = 'k9'`))
}

// behindAWriter runs a change up to its lock. The writer that is in its way then writes and commits.
func (s *site) behindAWriter(write string, change func() error) error {
	writer := connect(s.t, s.url)
	exec(s.t, writer, "SET search_path = "+s.schema+"; BEGIN; LOCK t0 IN ROW EXCLUSIVE MODE")
	ended := make(chan error, 1)
	reached, watcher := false, connect(s.t, s.url)
	go func() { ended <- change() }()
	for !reached && len(ended) == 0 {
		reached = one[int](s.t, watcher, queued, s.first()) > 0
	}
	require.True(s.t, reached)
	exec(s.t, writer, write+"; COMMIT")
	return <-ended
}

// The copy that a merge makes ahead of its lock must have what main wrote after it, for the forks that were cut in between.
func TestWritesOvertakeACopy(t *testing.T) {
	for _, sql := range []string{`ALTER TABLE @ ALTER code TYPE text`, `ALTER TABLE @ RENAME note TO state2; ALTER TABLE @ ADD extra int, ALTER parent TYPE bigint`} {
		s := newSite(t, true, 1, 20_000)
		early := shared.Fork(t, "main")
		was, change := s.digest(early), merged(s, kind{sql: sql})
		reached, release := shared.Stall(t, "merge.copied")
		ended := make(chan error, 1)
		go func() { ended <- change() }()
		require.Eventually(t, reached, patience, time.Millisecond)
		exec(t, s.conn, `UPDATE t0 SET code = 'moved' WHERE id = 1; UPDATE t0 SET code = 'c1' WHERE id = 2; DELETE FROM t0 WHERE id = 3; UPDATE t0 SET id = -4 WHERE id = 4; INSERT INTO t0 (id) VALUES (0)`)
		between := shared.Fork(t, "main")
		then := s.digest(between)
		exec(t, s.conn, `UPDATE t0 SET done = 9 WHERE id IN (1, 5)`)
		release()
		require.NoError(t, <-ended)

		exec(t, s.conn, `DELETE FROM t0 WHERE id % 2 = 0`)
		require.Equal(t, was, s.digest(early))
		require.Equal(t, then, s.digest(between))
		require.True(t, one[bool](t, s.conn, `SELECT tine.twin(id) IS NOT NULL FROM tine.tables WHERE name = $1 AND retired IS NOT NULL ORDER BY id LIMIT 1`, s.first()))
		require.Equal(t, 2, one[int](t, s.open(between), `SELECT id FROM t0 WHERE code = 'c1'`))
	}
}

// A backfill is judged before its lock. What main writes after that is a conflict all the same, or is joined.
func TestWritesOvertakeABackfill(t *testing.T) {
	s := newSite(t, true, 1, 100)
	fork := shared.Fork(t, "main")
	exec(t, s.open(fork), `ALTER TABLE t0 ADD severity int; UPDATE t0 SET severity = 3 WHERE id <= 50`)
	var reply api.MergeReply
	merge := func(request api.MergeRequest) func() error {
		return func() (err error) {
			reply, err = shared.Client.Merge(t.Context(), request)
			return err
		}
	}
	require.NoError(t, s.behindAWriter(`UPDATE t0 SET done = 1 WHERE id IN (7, 70)`, merge(api.MergeRequest{Branch: fork.Name})))
	require.Len(t, reply.Conflicts, 1)
	require.Equal(t, `{"id":7}`, reply.Conflicts[0].Key)

	require.NoError(t, s.behindAWriter(`UPDATE t0 SET done = 2 WHERE id IN (7, 8, 71)`, merge(api.MergeRequest{Branch: fork.Name, Combine: true})))
	require.True(t, reply.Landed)
	require.Equal(t, "7:2:3 8:2:3 70:1: 71:2:", one[string](t, s.conn, `SELECT string_agg(concat(id, ':', done, ':', severity), ' ' ORDER BY id) FROM t0 WHERE done > 0`))
	require.Equal(t, 50, one[int](t, s.conn, `SELECT count(severity) FROM t0`))
}

// An open migration holds up only those who have written its table.
func TestAMigrationHoldsUpOnlyItsTable(t *testing.T) {
	s := newSite(t, true, 2, 10)
	other, same, discarded := shared.Fork(t, "main"), shared.Fork(t, "main"), shared.Fork(t, "main")
	exec(t, s.open(other), `UPDATE t1 SET done = 1 WHERE id = 1`)
	exec(t, s.open(same), `UPDATE t0 SET done = 2 WHERE id = 1`)
	exec(t, s.open(discarded), `UPDATE t1 SET note = 'discarded'`)
	migration := connect(t, s.url)
	exec(t, migration, "BEGIN; ALTER TABLE "+s.first()+" ADD channel int")

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	reply, err := shared.Client.Merge(ctx, api.MergeRequest{Branch: other.Name})
	require.NoError(t, err)
	require.True(t, reply.Landed)
	status, err := shared.Client.Status(ctx)
	require.NoError(t, err)
	require.Empty(t, status.Stores[0].Error)
	if versions := one[string](t, s.conn, `SELECT 'tine_rows.v' || id FROM tine.tables WHERE relation = 't1'::regclass`); discarded.Host == "" {
		left := func() bool {
			return one[bool](t, s.conn, `SELECT EXISTS (SELECT FROM `+versions+` WHERE c8 = 'discarded')`)
		}
		require.True(t, left())
		require.NoError(t, shared.Client.Discard(ctx, api.DiscardRequest{Branches: []string{discarded.Name}}))
		require.Eventually(t, func() bool { return !left() }, time.Minute, 20*time.Millisecond)
	}

	ended := make(chan api.MergeReply, 1)
	go func() {
		reply, _ := shared.Client.Merge(t.Context(), api.MergeRequest{Branch: same.Name})
		ended <- reply
	}()
	require.Eventually(t, func() bool {
		return one[bool](t, s.conn, `SELECT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'relation' AND query ~ 'tine.written|COPY|INSERT')`)
	}, time.Minute, time.Millisecond)
	exec(t, migration, "COMMIT")
	require.True(t, (<-ended).Landed)
	require.Equal(t, "2 1", one[string](t, s.conn, `SELECT concat(t0.done, ' ', t1.done) FROM t0, t1 WHERE t0.id = 1 AND t1.id = 1`))
}
