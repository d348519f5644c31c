package postgres_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tinedb/tine/internal/standin/postgres"
	"github.com/tinedb/tine/internal/standin/postgres/postgrestest"
)

// trio runs three keepers, on a network that can cut one off.
type trio struct {
	t       *testing.T
	configs [3]postgres.Config
	stops   [3]func()
	cutOff  atomic.Value // an address
}

type cuttableConn struct {
	net.Conn
	cut func() bool
}

func (c cuttableConn) Write(p []byte) (int, error) {
	if c.cut() {
		return 0, net.ErrClosed
	}
	return c.Conn.Write(p)
}

func startTrio(t *testing.T) *trio {
	c, dir := &trio{t: t}, t.TempDir()
	log, err := os.Create(filepath.Join(dir, "log"))
	require.NoError(t, err)
	var peers []string
	for i := range c.configs {
		c.configs[i], err = postgrestest.Config(filepath.Join(dir, strconv.Itoa(i)))
		require.NoError(t, err)
	}
	// The keepers sort their peers, so the order of the list must be another to show that it counts.
	slices.SortFunc(c.configs[:], func(a, b postgres.Config) int { return strings.Compare(b.Listen, a.Listen) })
	for _, config := range c.configs {
		peers = append(peers, config.Listen)
	}
	for i := range c.configs {
		config := &c.configs[i]
		config.Peers, config.Password, config.Log = peers, "it's secret", log
		config.Dial = func(ctx context.Context, network, to string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, network, to)
			return cuttableConn{conn, func() bool { return c.cutOff.Load() == to || c.cutOff.Load() == config.Listen }}, err
		}
		c.start(i)
	}
	t.Cleanup(func() {
		for _, stop := range c.stops {
			stop()
		}
		if said, _ := os.ReadFile(log.Name()); t.Failed() {
			t.Logf("%s", said)
		}
	})
	return c
}

func (c *trio) start(i int) {
	// A child that another keeper of this process is starting has a copy of the last listener, until it executes its program.
	require.Eventually(c.t, func() bool {
		conn, err := net.Dial("tcp", c.configs[i].Listen)
		if err == nil {
			_ = conn.Close()
		}
		return errors.Is(err, syscall.ECONNREFUSED)
	}, time.Minute, time.Millisecond)
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		if err := postgres.Keep(ctx, c.configs[i]); err != nil {
			c.t.Error(err)
		}
	})
	c.stops[i] = func() { cancel(); running.Wait() }
}

// await returns the primary, once it has that many synchronous standbys.
func (c *trio) await(standbys int) (primary int, conn *pgx.Conn) {
	c.t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		for i, config := range c.configs {
			config.Peers = nil
			conn, err := pgx.Connect(c.t.Context(), config.URL())
			if err != nil {
				continue
			}
			var n int
			err = conn.QueryRow(c.t.Context(), "SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'quorum'").Scan(&n)
			if err == nil && n >= standbys && c.cutOff.Load() != config.Listen {
				return i, conn
			}
			_ = conn.Close(c.t.Context())
		}
	}
	c.t.Fatalf("no primary with %d standbys", standbys)
	return 0, nil
}

// write inserts rising numbers through the three-host URL, and counts those acknowledged.
func (c *trio) write(acknowledged *atomic.Int64) {
	for ctx := c.t.Context(); ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		conn, err := pgx.Connect(ctx, c.configs[0].URL())
		for err == nil {
			// A retry may find its row, so it must write something to have a commit to wait for.
			if _, err = conn.Exec(ctx, "INSERT INTO t VALUES ($1) ON CONFLICT (n) DO UPDATE SET n = t.n", acknowledged.Load()+1); err == nil {
				acknowledged.Add(1)
				time.Sleep(5 * time.Millisecond)
			} else {
				_ = conn.Close(ctx)
			}
		}
	}
}

func TestFailoverKeepsEveryAcknowledgedCommit(t *testing.T) {
	t.Parallel()
	c := startTrio(t)
	ctx := t.Context()
	primary, conn := c.await(2)
	require.Zero(t, primary, "the server that is listed first founds the database")
	_, err := conn.Exec(ctx, "CREATE TABLE t (n int8 PRIMARY KEY); COMMIT; BEGIN; CREATE TABLE staged (); PREPARE TRANSACTION 'x'")
	require.NoError(t, err)
	var acknowledged atomic.Int64
	go c.write(&acknowledged)
	progress := func() {
		t.Helper()
		goal := acknowledged.Load() + 20
		require.Eventually(t, func() bool { return acknowledged.Load() >= goal }, 2*time.Minute, 10*time.Millisecond)
	}
	// after runs a fault, and checks the database once it takes writes again.
	after := func(name string, standbys int, fault func()) {
		t.Helper()
		fault()
		began := time.Now()
		progress()
		t.Logf("%s: writes go on after %.1f s", name, time.Since(began).Seconds())
		primary, conn = c.await(standbys)
		want := acknowledged.Load()
		var found int64
		require.NoError(t, conn.QueryRow(ctx, "SELECT count(*) FROM t WHERE n <= $1", want).Scan(&found))
		require.Equal(t, want, found, name)
	}
	wipe := func(i int) {
		c.stops[i]()
		require.NoError(t, os.RemoveAll(c.configs[i].Dir))
	}

	after("the primary's server dies", 2, func() {
		text, err := os.ReadFile(filepath.Join(c.configs[primary].Dir, "data", "postmaster.pid"))
		require.NoError(t, err)
		pid, err := strconv.Atoi(strings.Fields(string(text))[0])
		require.NoError(t, err)
		require.NoError(t, syscall.Kill(pid, syscall.SIGKILL))
	})

	deposed := conn
	after("the primary is cut off", 1, func() { c.cutOff.Store(c.configs[primary].Listen) })
	require.Error(t, deposed.Ping(ctx), "a deposed primary must not answer")
	after("it returns with commits of its own", 2, func() { c.cutOff.Store("") })

	lost, behind := primary, (primary+1)%3
	after("the primary's disk is lost while a standby is behind", 1, func() {
		c.stops[behind]()
		progress()
		wipe(lost)
		c.start(behind)
	})
	require.NotEqual(t, behind, primary)
	after("it returns empty", 2, func() { c.start(lost) })

	old := filepath.Join(t.TempDir(), "old")
	after("a standby returns with an old disk", 2, func() {
		c.stops[lost]()
		require.NoError(t, exec.Command("cp", "-a", c.configs[lost].Dir, old).Run())
		c.start(lost)
		c.await(2)
		progress()
		wipe(lost)
		require.NoError(t, os.Rename(old, c.configs[lost].Dir))
		c.start(lost)
	})

	after("everything restarts", 2, func() {
		for _, stop := range c.stops {
			stop()
		}
		for i := range c.stops {
			c.start(i)
		}
	})
	_, err = conn.Exec(ctx, "COMMIT PREPARED 'x'")
	require.NoError(t, err)
}

// A primary whose disk is full dies as it begins a segment of its log, so the standbys have part of a record. The one that
// is not promoted asks for the rest, from a place that the new primary's log has not reached.
func TestFailoverAfterATornRecord(t *testing.T) {
	t.Parallel()
	c, ctx := startTrio(t), t.Context()
	primary, conn := c.await(2)
	_, writer := c.await(2)
	_, err := conn.Exec(ctx, "CREATE TABLE t AS SELECT 7 AS n")
	require.NoError(t, err)
	var next string
	require.NoError(t, conn.QueryRow(ctx, "SELECT pg_walfile_name(pg_current_wal_lsn() + (1 << 24))").Scan(&next))
	// A lease keeps the primary from opening that segment, while it sends all before it.
	segment, err := os.OpenFile(filepath.Join(c.configs[primary].Dir, "data", "pg_wal", next), os.O_CREATE|os.O_RDONLY, 0o600)
	require.NoError(t, err)
	defer segment.Close()
	require.NoError(t, segment.Chmod(0o666))
	_, err = unix.FcntlInt(segment.Fd(), unix.F_SETLEASE, unix.F_RDLCK)
	require.NoError(t, err)
	go func() { _, _ = writer.Exec(ctx, "SELECT pg_logical_emit_message(true, 'torn', repeat('x', 40 << 20))") }()
	for range 100 {
		var torn bool
		require.NoError(t, conn.QueryRow(ctx, "SELECT bool_and((flush_lsn - '0/0') % (1 << 24) = 0) FROM pg_stat_replication").Scan(&torn))
		if torn {
			break
		}
		time.Sleep(50 * time.Millisecond)
	}
	c.stops[primary]()

	_, conn = c.await(1)
	var n int
	require.NoError(t, conn.QueryRow(ctx, "SELECT n FROM t").Scan(&n))
	require.Equal(t, 7, n)
}

func TestInterruptedCommitIsNotReadBeforeAStandbyConfirmsIt(t *testing.T) {
	t.Parallel()
	c, ctx := startTrio(t), t.Context()
	primary, reader := c.await(2)
	_, writer := c.await(2)
	_, err := writer.Exec(ctx, "CREATE TABLE t (n int)")
	require.NoError(t, err)
	c.cutOff.Store(c.configs[primary].Listen)
	writer.PgConn().Exec(ctx, "INSERT INTO t VALUES (1)")
	var read int
	for deadline := time.Now().Add(time.Minute); err == nil && read == 0; { // until the primary's lease ends
		require.True(t, time.Now().Before(deadline))
		err = reader.QueryRow(ctx, `SELECT count(*) FROM t, (SELECT count(pg_cancel_backend(pid)) FROM pg_stat_activity WHERE wait_event = 'SyncRep') s`).Scan(&read)
	}
	require.Zero(t, read)

	// With a standby at hand, a doubt only costs a commit.
	_, reader = c.await(1)
	_, err = reader.Exec(ctx, "DO $$ BEGIN RAISE WARNING 'canceling wait for synchronous replication'; END $$")
	require.NoError(t, err)
}

var (
	seed   = flag.Uint64("seed", 1, "of the random faults")
	rounds = flag.Int("rounds", 1, "bursts of random faults")
)

// Faults come in bursts, so that they also hit elections, promotions and rebuilds.
func TestBurstsOfFaults(t *testing.T) {
	t.Parallel()
	c, random := startTrio(t), rand.New(rand.NewPCG(*seed, 0))
	_, conn := c.await(2)
	_, err := conn.Exec(t.Context(), "CREATE TABLE t (n int8 PRIMARY KEY)")
	require.NoError(t, err)
	var acknowledged atomic.Int64
	go c.write(&acknowledged)
	for range *rounds {
		for step := range 5 {
			switch i := random.IntN(3); {
			case random.IntN(3) == 0:
				c.cutOff.Store(c.configs[i].Listen)
			case step == 0: // one disk at a time
				c.stops[i]()
				require.NoError(t, os.RemoveAll(c.configs[i].Dir))
				c.start(i)
			default:
				c.stops[i]()
				c.start(i)
			}
			time.Sleep(time.Duration(random.Float64() * random.Float64() * float64(7*time.Second)))
		}
		c.cutOff.Store("")
		goal := acknowledged.Load() + 20
		require.Eventually(t, func() bool { return acknowledged.Load() >= goal }, 2*time.Minute, 10*time.Millisecond)
		_, conn = c.await(2)
		var found int64
		require.NoError(t, conn.QueryRow(t.Context(), "SELECT count(*) FROM t WHERE n <= $1", goal).Scan(&found))
		require.Equal(t, goal, found)
		require.NoError(t, conn.Close(t.Context()))
	}
}

func TestKeeperNeedsThreePeers(t *testing.T) {
	config, err := postgrestest.Config(t.TempDir())
	require.NoError(t, err)
	config.Peers = []string{config.Listen, config.Listen, "127.0.0.1:1"}
	require.ErrorContains(t, postgres.Keep(t.Context(), config), fmt.Sprintf("3 different addresses, one of them this server's own (%s)", config.Listen))
}
