package realdb_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/test/cluster"
)

func checkpoint(t *testing.T, b client.Branch) client.Branch {
	t.Helper()
	return forkIn(t, shared, api.ForkRequest{From: b.Name, Snapshot: true})
}

// Each statement is followed by a checkpoint in the branch, and must give what it does on the server itself.
func TestASessionNoticesNoCheckpoint(t *testing.T) {
	b := withDatabase(t)
	connect(t, shared.Plan.DatabaseURL()).must(`CREATE DATABASE unforked TEMPLATE template0`)
	config, err := pgx.ParseConfig(shared.Plan.DatabaseURL())
	require.NoError(t, err)
	config.Database = "unforked"
	conn, err := pgx.ConnectConfig(t.Context(), config)
	require.NoError(t, err)
	defer conn.Close(t.Context())
	plain, forked := session{conn, t}, open(t, b.Via(1), "test")
	const settings = `SELECT current_setting(name, true) FROM unnest('{search_path, timezone, lock_timeout, default_transaction_read_only, session_replication_role,
		pg_trgm.similarity_threshold, app.set, app.local, app.computed, app.in_body, app.in_block, app.never}'::text[]) name`
	for _, step := range []string{
		`CREATE SCHEMA other; CREATE TABLE other.t (id serial, "é" text); CREATE SEQUENCE unused; CREATE EXTENSION pg_trgm;
			CREATE FUNCTION other.f() RETURNS void LANGUAGE plpgsql AS $$ BEGIN SET app.in_body = 'it''s'; END $$`,
		`SET search_path = other, public; SET TIME ZONE 'Asia/Tokyo'; SET lock_timeout = '7s'; SET session_replication_role = replica; SET pg_trgm.similarity_threshold = 0.7;
			SET app.set = 1; SET LOCAL app.local = 2; SELECT set_config('app.' || 'computed', 'é', false), f(); DO $$ BEGIN SET app.in_block = 3; END $$;
			INSERT INTO t DEFAULT VALUES; PREPARE "A" (int) AS SELECT id + $1 FROM t; PREPARE stale AS TABLE t;
			SELECT pg_advisory_lock(-5), pg_advisory_lock(-5), pg_advisory_lock_shared(-1, 2); LISTEN "News"`,
		settings + `; SELECT currval('t_id_seq'), lastval(); EXECUTE "A" (10); EXECUTE stale; SELECT pg_listening_channels()`,
		`ALTER TABLE t ADD later int; SELECT pg_advisory_unlock(-5), pg_advisory_unlock(-5), pg_advisory_unlock(-5), pg_advisory_unlock_shared(-1, 2); UNLISTEN *`,
		`EXECUTE stale`,
		`SELECT currval('unused')`,
		`DEALLOCATE stale; SELECT lastval(), nextval('t_id_seq'), currval('t_id_seq'); SET default_transaction_read_only = on; RESET app.set`,
		settings + `; SELECT name, from_sql FROM pg_prepared_statements`,
		`DISCARD ALL`,
		settings + `; SELECT name FROM pg_prepared_statements`,
		`SELECT lastval()`,
	} {
		want, err := plain.run(step)
		if err != nil {
			want = codeOf(err)
		}
		forked.expect(step, want)
		checkpoint(t, b)
	}

	raw, ctx := forked.PgConn(), t.Context()
	for _, name := range []string{"named", "altered", ""} {
		_, err := raw.Prepare(ctx, name, `SELECT $1::int + id`+map[string]string{"altered": ", *"}[name]+` FROM other.t`, nil)
		require.NoError(t, err)
	}
	checkpoint(t, b)
	once(t, b, "test", `ALTER TABLE other.t DROP later`) // while the session is away
	for _, name := range []string{"", "named"} {
		result := raw.ExecPrepared(ctx, name, [][]byte{[]byte("41")}, nil, nil).Read()
		require.NoError(t, result.Err)
		require.Equal(t, "42", string(result.Rows[0][0]))
	}
	var stale *pgconn.PgError
	require.ErrorAs(t, raw.ExecPrepared(ctx, "altered", [][]byte{nil}, nil, nil).Read().Err, &stale)
	require.Equal(t, "0A000 RevalidateCachedQuery", stale.Code+" "+stale.Routine)
}

func TestNoNotificationOrLockIsLostToACheckpoint(t *testing.T) {
	b := withDatabase(t)
	listener, holder, busy := open(t, b, "test"), open(t, b.Via(1), "test"), open(t, b.Via(2), "test")
	listener.must(`LISTEN news`)
	holder.must(`SELECT pg_advisory_lock(7)`)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var sender sync.WaitGroup
	sender.Go(func() {
		for n := 0; ctx.Err() == nil; n++ {
			busy.expect(fmt.Sprintf(`NOTIFY news, '%d'; SELECT pg_try_advisory_lock(7)`, n), "f")
		}
		busy.must(`NOTIFY news, 'end'`)
	})
	sender.Go(func() {
		for n := 0; ; n++ {
			news, err := listener.WaitForNotification(t.Context())
			if !assert.NoError(t, err) || news.Payload == "end" || !assert.Equal(t, fmt.Sprint(n), news.Payload) {
				return
			}
		}
	})
	for range 4 {
		checkpoint(t, b)
	}
	stop()
	sender.Wait()
}

func TestACheckpointCopiesNothing(t *testing.T) {
	admin := server(t)
	admin.awaitNone(stored)
	b := withDatabase(t)
	s := open(t, b.Via(1), "test")
	s.must(`CREATE TABLE kept AS SELECT 7`)
	before := admin.must(stored)
	for range 3 {
		checkpoint(t, b)
	}
	require.Equal(t, before, admin.must(stored))

	// A session that is away is still the database's.
	once(t, b, "test", `DELETE FROM kept`)
	open(t, b, "postgres").expect(`SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = 'test' AND query LIKE 'CREATE%'`, "t")
	s.expect(`TABLE kept`, "57P01")
	s = open(t, b.Via(1), "test")
	checkpoint(t, b)
	once(t, b, "test", `TABLE kept`)
	open(t, b, "postgres").expect(`DROP DATABASE test (FORCE)`, "", `CREATE DATABASE test`, "")
	s.expect(`SELECT 1`, "57P01")
}

func TestASessionThatCannotLeaveIsLeftAlone(t *testing.T) {
	for obstacle, c := range map[string]struct{ make, use string }{
		"an open transaction": {`BEGIN; UPDATE kept SET n = 7; CREATE TABLE t ()`, `TABLE kept; COMMIT`},
		"a temporary table":   {`CREATE TEMP TABLE t AS SELECT 7`, `TABLE t`},
		"a held cursor":       {`DECLARE c CURSOR WITH HOLD FOR SELECT 7`, `FETCH c`},
		"a computed name":     {`DO $$ BEGIN EXECUTE format('SET app.%s = 7', 'x'); END $$`, `SELECT current_setting('app.' || 'x')`},
	} {
		t.Run(obstacle, func(t *testing.T) {
			b := withDatabase(t)
			s, other := open(t, b.Via(1), "test"), open(t, b, "test")
			other.must(`CREATE TABLE kept AS SELECT 1 AS n; SELECT pg_advisory_lock(1)`)
			s.must(c.make)
			fork := forkIn(t, shared, api.ForkRequest{From: b.Name})
			s.expect(c.use, "7")
			other.expect(`SELECT pg_advisory_unlock(1); DELETE FROM kept`, "t")
			require.Equal(t, "1 t", once(t, fork, "test", `SELECT n, to_regclass('t') IS NULL FROM kept`))
		})
	}
}

// A session whose backend stays has been dumped around, which would hide any fault in carrying it.
func TestASessionMovesOnlyIfItsStateIsExact(t *testing.T) {
	const literal = `SELECT extract(epoch FROM '2020-01-01 09:00'::timestamptz)::int`
	for name, c := range map[string]struct {
		before    []string // "P " prepares p as a driver does, and "|" takes a checkpoint
		moves     bool
		use, want string
	}{
		"a zone set first":          {[]string{`SET TIME ZONE 'Asia/Tokyo'`, "P " + literal, `SET lock_timeout = 9; SELECT now() AT TIME ZONE 'UTC'`}, true, `EXECUTE p`, "1577836800"},
		"a zone set later":          {[]string{`SET TIME ZONE 'Asia/Tokyo'`, "P " + literal, `SELECT set_config('time' || 'zone', 'UTC', false)`}, false, `EXECUTE p`, "1577836800"},
		"a zone set after a move":   {[]string{`SET TIME ZONE 'Asia/Tokyo'`, "P " + literal, "|", `RESET ALL`}, false, `EXECUTE p`, "1577836800"},
		"a zone that was local":     {[]string{`SET LOCAL TIME ZONE 'Asia/Tokyo'; PREPARE p AS ` + literal}, false, `EXECUTE p`, "1577836800"},
		"a zone and no literal":     {[]string{`P SELECT 7`, `SET TIME ZONE 'Asia/Tokyo'`}, true, `EXECUTE p`, "7"},
		"backslashes":               {[]string{`P SELECT length('a\tb')`, `SET standard_conforming_strings = off`}, false, `EXECUTE p`, "4"},
		"an unreported setting":     {[]string{`SET array_nulls = off`, `P SELECT ('{NULL}'::text[])[1] IS NULL`, `RESET ALL`}, false, `EXECUTE p`, "f"},
		"the clock":                 {[]string{`PREPARE p AS SELECT 'now'::timestamptz = (SELECT prepare_time FROM pg_prepared_statements)`}, false, `EXECUTE p`, "t"},
		"an insertion":              {[]string{`P INSERT INTO t VALUES (7)`, `PREPARE "q r" (int) AS DELETE FROM t WHERE n = $1`}, true, `EXECUTE p; EXECUTE "q r" (1); TABLE t`, "7"},
		"a table that is away":      {[]string{`P INSERT INTO t VALUES (7)`, `DROP TABLE t`}, false, `CREATE TABLE t (n int); EXECUTE p; TABLE t`, "7"},
		"a PREPARE's that is away":  {[]string{`PREPARE p AS INSERT INTO t VALUES (7)`, `DROP TABLE t`}, false, `CREATE TABLE t (n int); EXECUTE p; TABLE t`, "7"},
		"a prepared EXECUTE":        {[]string{`PREPARE q AS SELECT 7`, `P EXECUTE q`}, true, `EXECUTE p`, "7"},
		"a FETCH with no cursor":    {[]string{`BEGIN; DECLARE c CURSOR FOR SELECT 1`, `P FETCH c`, `COMMIT`}, true, `BEGIN; DECLARE c CURSOR FOR SELECT 7; EXECUTE p; COMMIT`, "7"},
		"a stale result":            {[]string{`P TABLE t`, `ALTER TABLE t ADD m int`}, true, `EXECUTE p`, "0A000"},
		"an encoding":               {[]string{`SET app.x = 'é'; SET client_encoding = LATIN1`}, true, `SELECT ascii(current_setting('app.x'))`, "233"},
		"a renamed sequence":        {[]string{`SELECT nextval('a')`, "|", `ALTER SEQUENCE a RENAME TO c; RESET ALL`}, true, `SELECT currval('c'), lastval()`, "1 1"},
		"a sequence made again":     {[]string{`SELECT nextval('a')`, "|", `DROP SEQUENCE a; CREATE SEQUENCE a`}, true, `SELECT currval('a')`, "55000"},
		"a dropped last sequence":   {[]string{`SELECT setval('b', 5), nextval('a')`}, true, `DROP SEQUENCE a; SELECT lastval()`, "55000"},
		"a last sequence set later": {[]string{`SELECT setval('b', 5), nextval('a')`}, true, `SELECT setval('a', 9), setval('b', 8), lastval()`, "9 8 9"},
		"a last sequence in doubt":  {[]string{`SELECT nextval('b'), nextval('a')`}, true, `SELECT setval('b', 8), lastval()`, "0A000"},
		"a discard in a function":   {[]string{`CREATE PROCEDURE f() LANGUAGE sql AS 'DISCARD SEQUENCES'; SELECT nextval('a')`}, false, `CALL f(); SELECT lastval()`, "55000"},
	} {
		t.Run(name, func(t *testing.T) {
			b := withDatabase(t)
			s := open(t, b, "test")
			s.must(`CREATE TABLE t (n int); CREATE SEQUENCE a; CREATE SEQUENCE b`)
			for _, step := range c.before {
				if text, is := strings.CutPrefix(step, "P "); is {
					_, err := s.PgConn().Prepare(t.Context(), "p", text, nil)
					require.NoError(t, err)
				} else if step == "|" {
					checkpoint(t, b)
				} else {
					s.must(step)
				}
			}
			pid := s.must(`SELECT pg_backend_pid()`)
			checkpoint(t, b)
			require.Equal(t, c.moves, s.must(`SELECT pg_backend_pid()`) != pid)
			s.expect(c.use, c.want)
		})
	}
}

func TestAnUncommittedChangeOfATableRefusesAFork(t *testing.T) {
	b := withDatabase(t)
	s := open(t, b.Via(1), "test")
	s.must(`CREATE TABLE kept AS SELECT 7`)
	s.must(`BEGIN; ALTER TABLE kept ADD later int DEFAULT 8`)
	_, err := shared.Client.Fork(t.Context(), api.ForkRequest{From: b.Name})
	require.ErrorContains(t, err, "a transaction that stays open")
	s.must(`COMMIT`)
	require.Equal(t, "7 8", once(t, forkIn(t, shared, api.ForkRequest{From: b.Name}), "test", `TABLE kept`))
}

func TestAForkerThatDiesLeavesNoSessionDeceived(t *testing.T) {
	c, b := shared, withDatabase(t)
	b.Doors.SQL = []string{c.Plan.Nodes[0].SQL, c.Plan.Nodes[1].SQL, c.Plan.Nodes[2].SQL}
	tied, loose := open(t, b.Via(1), "test"), open(t, b.Via(2), "test")
	tied.must(`SELECT pg_advisory_lock(1)`)
	loose.must(`CREATE TABLE kept AS SELECT 7; SET app.x = 8`)
	c.Arm(t, "real.vacated", "kill")
	snapshot := c.Command(t, "snapshot", "retried", "--from", b.Name)
	snapshot.Env = append(snapshot.Env, "TINE_URL=http://"+c.Plan.Nodes[0].Control)
	require.NoError(t, snapshot.Run())
	c.Tine(t, "discard", "retried")
	loose.expect(`SELECT *, current_setting('app.x'), pg_try_advisory_lock(1) FROM kept`, "7 8 t")
	tied.expect(`SELECT 1`, "57P01")
}

// The server has room for about thirty more sessions.
func TestIdleSessionsMakeRoom(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{Nodes: 1, Faults: true, Flags: []string{"--row-hosts=0", "--postgres-set", "fsync=off", "--postgres-set", "max_connections=60"}})
	var sessions []session
	for range 3 {
		b := forkIn(t, c, api.ForkRequest{})
		once(t, b, "postgres", `CREATE DATABASE test`)
		for range 21 {
			s := open(t, b, "test")
			s.must(fmt.Sprint(`SET app.n = `, len(sessions)))
			sessions = append(sessions, s)
		}
	}
	for n, s := range sessions {
		s.expect(`SELECT current_setting('app.n'), to_regproc('tine_resume') IS NOT NULL`, fmt.Sprint(n, " t"))
	}
}

// PostgreSQL itself crashes on the first Describe of each of these statements.
func TestAFetchIsDescribedByTheCursorThatIsThereNow(t *testing.T) {
	s := open(t, withDatabase(t), "test")
	s.must(`BEGIN; DECLARE c CURSOR FOR SELECT 1 AS earlier`)
	for _, p := range [][2]string{{"f", `FETCH c`}, {"e", `EXECUTE f`}, {"", `FETCH c`}} {
		described, err := s.PgConn().Prepare(t.Context(), p[0], p[1], nil)
		require.NoError(t, err)
		require.Len(t, described.Fields, 1)
	}
	exchange := s.exchange
	describe := func(name string) *pgproto3.Describe { return &pgproto3.Describe{ObjectType: 'S', Name: name} }
	closeOther := &pgproto3.Close{ObjectType: 'S', Name: "other"}
	require.Equal(t, "12C", exchange(&pgproto3.Parse{Name: "other", Query: `COMMIT`}, &pgproto3.Bind{PreparedStatement: "other"}, &pgproto3.Execute{}))
	require.Equal(t, "tn3tntn3", exchange(describe(""), closeOther, describe("f"), describe("e"), closeOther))
	require.Equal(t, "2nE", exchange(&pgproto3.Bind{PreparedStatement: "e"}, &pgproto3.Describe{ObjectType: 'P'}, &pgproto3.Execute{}, describe("f")))
	s.must(`BEGIN; DECLARE c CURSOR FOR SELECT 1 AS later`)
	require.Equal(t, "3tTlater", exchange(closeOther, describe("f")))
	s.must(`COMMIT; DEALLOCATE f`)
	require.Equal(t, "E", exchange(describe("f")))
}
