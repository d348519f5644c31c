package operate_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/base/codec"
	"github.com/tinedb/tine/internal/door/relay"
	"github.com/tinedb/tine/internal/door/sql/handover"
	"github.com/tinedb/tine/internal/node"
	"github.com/tinedb/tine/internal/standin/postgres"
	"github.com/tinedb/tine/internal/standin/postgres/postgrestest"
	"github.com/tinedb/tine/test/cluster"
)

// relayed returns a branch whose SQL goes by a relay, and first to some node.
func (s *site) relayed(b client.Branch, first int) client.Branch {
	var doors api.Doors
	for _, a := range slices.Concat(s.addresses[first:3], s.addresses[:first]) {
		doors.SQL, doors.File, doors.TLS = append(doors.SQL, a.SQL), append(doors.File, a.File), true
	}
	route, _, err := relay.RoutesTo(doors)
	require.NoError(s.t, err)
	address, err := relay.New(s.t.Context()).Open(route)
	require.NoError(s.t, err)
	b.Doors.SQL, b.Doors.TLS = []string{address}, false
	return b
}

func (s *site) fork() client.Branch {
	forks, err := s.Branches(s.t.Context(), api.ForkRequest{})
	require.NoError(s.t, err)
	return forks[0]
}

func (s *site) addHost() {
	config, err := postgrestest.Config(s.path("stores", "host"))
	require.NoError(s.t, err)
	server, err := postgres.Start(s.t.Context(), config)
	require.NoError(s.t, err)
	s.t.Cleanup(server.Crash)
	s.tine("host", "add", "--no-standby", "host", config.URL())
}

// nextRelease has the same formats, and other definitions of nearly all of Tine's functions, which each server must then be given.
func (s *site) nextRelease() string {
	program, err := os.ReadFile(s.bin)
	require.NoError(s.t, err)
	require.Greater(s.t, bytes.Count(program, []byte("\nEND $$;")), 100)
	syscall.ForkLock.RLock() // or another test's child could have it open for writing when it is run
	defer syscall.ForkLock.RUnlock()
	require.NoError(s.t, os.WriteFile(s.path("next"), bytes.ReplaceAll(program, []byte("\nEND $$;"), []byte("\nend $$;")), 0o700))
	return s.path("next")
}

func one(t testing.TB, conn *pgx.Conn, sql string, args ...any) (value string) {
	t.Helper()
	require.NoError(t, conn.QueryRow(t.Context(), sql, args...).Scan(&value), sql)
	return value
}

func run(t testing.TB, conn *pgx.Conn, sql string) {
	t.Helper()
	_, err := conn.Exec(t.Context(), sql)
	require.NoError(t, err, sql)
}

// scribble numbers the rows of a table with no key, in which a loss or a repeat would show, until it is told to stop. It tolerates no error.
func scribble(t *testing.T, b client.Branch, stop *atomic.Bool) {
	ctx, conn, sent := t.Context(), cluster.SQL(t, b), 0
	for turn := 0; !stop.Load(); turn++ {
		var batch pgx.Batch
		for range 1 + turn%3 {
			sent++
			batch.Queue(`INSERT INTO diary SELECT $1::int WHERE length($2::text) >= 0`, sent, strings.Repeat("x", turn%5*50_000))
		}
		if !assert.NoError(t, conn.SendBatch(ctx, &batch).Close()) {
			return
		}
		if turn%7 == 0 {
			_ = conn.Close(ctx)
			var err error
			if conn, err = pgx.Connect(ctx, b.DatabaseURL()); !assert.NoError(t, err) {
				return
			}
		}
		time.Sleep(time.Duration(turn%2) * 20 * time.Millisecond)
	}
	var counts string
	assert.NoError(t, conn.QueryRow(ctx, `SELECT count(*) || ' ' || count(DISTINCT n) FROM diary`).Scan(&counts))
	assert.Equal(t, fmt.Sprint(sent, sent), counts)
	assert.NoError(t, conn.Close(ctx))
}

func TestNoRelayedSessionNoticesARollingUpgradeOrARemoval(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	s.createNotes()
	run(t, cluster.SQL(t, s.branch("main")), `CREATE TABLE diary (n int); CREATE TYPE mood AS ENUM ('calm')`)
	branches := []client.Branch{s.fork()}
	s.addHost()
	branches = append(branches, s.fork(), s.fork(), s.fork(), s.fork())

	var stop atomic.Bool
	var writing sync.WaitGroup
	defer writing.Wait()
	defer stop.Store(true)
	for i, b := range branches[:3] {
		b = s.relayed(b, i)
		writing.Go(func() { scribble(t, b, &stop) })
	}
	tester := s.fork()
	branches = append(branches, tester)
	run(t, cluster.SQL(t, s.relayed(tester, 2)), `CREATE DATABASE tests`) // a real one
	tester.Doors.Database = "tests"
	inReal, busyInReal := cluster.SQL(t, s.relayed(tester, 0)), s.relayed(tester, 1)
	run(t, inReal, `CREATE TABLE diary (n int); CREATE TYPE mood AS ENUM ('calm'); CREATE EXTENSION hstore`)
	writing.Go(func() { scribble(t, busyInReal, &stop) })
	const state = `SELECT concat_ws(' ', current_setting('TimeZone'), current_setting('app.who'), current_setting('application_name'), $1::mood)`
	idle, onMain := cluster.SQL(t, s.relayed(branches[3], 0)), cluster.SQL(t, s.relayed(s.branch("main"), 0))
	for _, conn := range []*pgx.Conn{idle, onMain, inReal} {
		run(t, conn, `SET TimeZone = 'Asia/Tokyo'; SET app.who = 'é'; SET application_name = 'kept'`)
		require.Equal(t, "Asia/Tokyo é kept calm", one(t, conn, state, "calm"))
	}
	drawn := one(t, idle, `INSERT INTO notes DEFAULT VALUES RETURNING id || ' ' || pg_backend_pid()`)
	check := func() {
		for _, conn := range []*pgx.Conn{idle, onMain, inReal} {
			require.Equal(t, "Asia/Tokyo é kept calm", one(t, conn, state, "calm"), "by the statement that it had prepared")
		}
		require.Equal(t, drawn, one(t, idle, `SELECT currval('notes_id_seq') || ' ' || pg_backend_pid()`))
	}

	s.bin = s.nextRelease()
	for i := range 3 {
		holder := cluster.SQL(t, s.relayed(branches[4], i))
		run(t, holder, `BEGIN; INSERT INTO diary VALUES (1)`)
		require.NoError(t, syscall.Kill(s.running[i].PID(), syscall.SIGTERM))
		require.Eventually(t, func() bool { return strings.Count(s.logs(), "handing SQL sessions over") > i }, patience, 20*time.Millisecond)
		run(t, holder, `SELECT pg_sleep(0.5); COMMIT`)
		require.NoError(t, s.running[i].Wait())
		require.Equal(t, fmt.Sprint(i+1), one(t, holder, `SELECT count(*)::text FROM diary`))
		check()
		s.start(i)
		s.tine("cluster", "wait")
	}
	s.start(3)
	s.tine("cluster", "wait", "--nodes", "4")
	s.tine("cluster", "drain", name(1))
	s.tine("cluster", "remove", name(0))
	require.NoError(t, s.running[0].Wait())
	check()
	stop.Store(true)
	writing.Wait()
	for _, b := range branches {
		used, err := s.Usage(t.Context(), api.UsageRequest{Branch: b.Name})
		require.NoError(t, err)
		require.True(t, used.Clean, "%+v", used)
	}

	// The client's key still cancels, and RESET still goes back to its login's values.
	sleeping, woken := context.WithCancel(t.Context())
	go func() {
		for ; sleeping.Err() == nil; time.Sleep(50 * time.Millisecond) {
			_ = idle.PgConn().CancelRequest(sleeping)
		}
	}()
	_, err := idle.Exec(t.Context(), `SELECT pg_sleep(100)`)
	woken()
	require.ErrorContains(t, err, "57014")
	run(t, onMain, `RESET application_name`)
	require.Empty(t, one(t, onMain, `SHOW application_name`))
}

func TestASessionThatKeepsSomethingOnTheServerHoldsUpNoStop(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	b := s.relayed(s.fork(), 0)
	var tied []*pgx.Conn
	for _, sql := range []string{`CREATE TEMP TABLE scratch (n int)`, `LISTEN news`, `SELECT pg_advisory_lock(7)`, `PREPARE p AS SELECT 1`} {
		tied = append(tied, cluster.SQL(t, b))
		run(t, tied[len(tied)-1], sql)
	}
	s.tine("cluster", "drain", name(0))
	require.Equal(t, "0", one(t, tied[0], `SELECT count(*)::text FROM scratch`), "a drain ends none")
	run(t, tied[1], `UNLISTEN news`)
	s.stop(0)
	require.NotContains(t, s.logs(), "cannot be handed over")
	require.NoError(t, tied[1].Ping(t.Context()))
	for _, conn := range slices.Delete(tied, 1, 2) {
		require.Error(t, conn.Ping(t.Context()), "it must not go on without what it had")
	}
}

// greet opens a connection as a relay does.
func greet(ctx context.Context, a node.Addresses) (net.Conn, error) {
	raw, err := new(net.Dialer).DialContext(ctx, "tcp", a.SQL)
	if err != nil {
		return nil, err
	}
	conn := raw
	for _, request := range []string{"\x00\x00\x00\x08\x04\xd2\x16\x2f", handover.RelayHello} {
		_, _ = conn.Write([]byte(request))
		if _, err := conn.Read(make([]byte, 1)); err != nil {
			return nil, err
		}
		if conn == raw {
			conn = tls.Client(raw, &tls.Config{ServerName: "127.0.0.1"})
		}
	}
	return conn, nil
}

func TestATicketOpensOnlyItsOwnSession(t *testing.T) {
	t.Parallel()
	s, ctx := startSite(t), t.Context()
	b, other := s.fork(), s.fork()
	b.Doors.TLS, b.Doors.SQL = false, b.Doors.SQL[:1]
	config, err := pgconn.ParseConfig(b.DatabaseURL())
	require.NoError(t, err)
	var conn net.Conn
	config.RuntimeParams["application_name"] = "honest"
	config.DialFunc = func(ctx context.Context, _, _ string) (_ net.Conn, err error) {
		conn, err = greet(ctx, s.addresses[0])
		return conn, err
	}
	_, err = pgconn.ConnectConfig(ctx, config)
	require.NoError(t, err)
	require.NoError(t, syscall.Kill(s.running[0].PID(), syscall.SIGTERM))
	_, err = conn.Read(make([]byte, 1))
	require.NoError(t, err)
	require.NoError(t, conn.(*tls.Conn).CloseWrite())
	last, _ := io.ReadAll(conn)
	var parting handover.Parting
	require.NoError(t, codec.Unmarshal(last, &parting))

	opens := func(ticket []byte) bool {
		conn, err := greet(ctx, s.addresses[1])
		require.NoError(t, err)
		defer conn.Close()
		_, _ = conn.Write(slices.Concat(ticket, []byte("X\x00\x00\x00\x04")))
		said, _ := io.ReadAll(conn)
		return bytes.HasSuffix(said, []byte("Z\x00\x00\x00\x05I"))
	}
	require.True(t, opens(parting.Ticket))
	for was, now := range map[string]string{"honest": "forged", b.Credentials.User: other.Credentials.User} {
		require.Contains(t, string(parting.Ticket), was)
		require.False(t, opens(bytes.ReplaceAll(parting.Ticket, []byte(was), []byte(now))), now)
	}
	require.NoError(t, s.Discard(ctx, api.DiscardRequest{Branches: []string{b.Name}}))
	require.False(t, opens(parting.Ticket))
}
