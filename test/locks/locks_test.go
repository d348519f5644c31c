// Package locks_test compares how long a change of schema stops main's writers, with Tine and without.
package locks_test

import (
	"flag"
	"fmt"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/test/cluster"
)

var (
	timed      = flag.Bool("timed", false, "time a writer's longest wait, in place of counting the work under the lock")
	rows       = flag.Int("rows", 20_000, "rows of the larger table; the smaller has a tenth")
	statements = flag.Int("statements", 12, "tables that the longer transaction changes; the shorter changes a third")
	every      = flag.Bool("every", false, "try every kind of change, and each in long transactions and under autovacuum too")
)

var shared *cluster.Cluster

func TestMain(m *testing.M) {
	options := cluster.Options{Nodes: 1, Faults: true}
	for _, setting := range []string{
		"shared_preload_libraries=pg_stat_statements", "fsync=off", "full_page_writes=off", "timezone=UTC", "max_locks_per_transaction=1024", "autovacuum_naptime=1",
		"autovacuum_vacuum_threshold=2000000000", "autovacuum_vacuum_insert_threshold=-1", "autovacuum_analyze_threshold=2000000000", // see vacuum_test.go
	} {
		options.Flags = append(options.Flags, "--postgres-set", setting)
	}
	cluster.Main(m, options, &shared)
}

var (
	plainDatabase sync.Once
	sites         atomic.Int64
)

// A site is a schema of some like tables, in main or in a database without Tine.
type site struct {
	t      *testing.T
	url    string
	conn   *pgx.Conn
	schema string
	tables int
}

func newSite(t *testing.T, attached bool, tables, rows int) *site {
	plain, err := url.Parse(shared.Plan.DatabaseURL())
	require.NoError(t, err)
	plain.Path = "plain"
	plainDatabase.Do(func() {
		main := connect(t, shared.Plan.DatabaseURL())
		exec(t, main, "CREATE DATABASE plain")
		exec(t, main, "CREATE EXTENSION pg_stat_statements")
		exec(t, connect(t, plain.String()), "CREATE EXTENSION pg_stat_statements")
	})
	s := &site{t: t, url: plain.String(), schema: fmt.Sprint("s", sites.Add(1)), tables: tables}
	if attached {
		s.url = shared.Plan.DatabaseURL()
	}
	s.conn = connect(t, s.url)
	exec(t, s.conn, "CREATE SCHEMA "+s.schema+"; SET search_path = "+s.schema+"; "+parents)
	for n := range tables {
		exec(t, s.conn, strings.NewReplacer("@", fmt.Sprint("t", n), "#", strconv.Itoa(rows)).Replace(create))
	}
	exec(t, s.conn, "VACUUM ANALYZE t0")
	return s
}

func (s *site) first() string { return s.schema + ".t0" }

// script makes a change to each table.
func (s *site) script(k kind) string {
	script := "SET search_path = " + s.schema
	for n := range s.tables {
		script += "; " + strings.ReplaceAll(k.sql, "@", fmt.Sprint("t", n))
	}
	return script
}

func (s *site) digest(b client.Branch) string {
	return one[string](s.t, cluster.SQL(s.t, b), `SELECT count(*) || ' ' || sum(hashtext(t::text)) FROM `+s.first()+` t`)
}

// A way is how a change comes to a site. It returns what is to be measured.
type way func(*site, kind) func() error

func run(s *site, k kind) func() error {
	return func() error {
		_, err := s.conn.Exec(s.t.Context(), s.script(k))
		return err
	}
}

func merged(s *site, k kind) func() error {
	fork := shared.Fork(s.t, "main")
	exec(s.t, cluster.SQL(s.t, fork), s.script(k))
	return func() error {
		reply, err := shared.Client.Merge(s.t.Context(), api.MergeRequest{Branch: fork.Name, LockLimitMiB: 1 << 20})
		if err == nil && !reply.Landed {
			err = fmt.Errorf("refused: %v", reply.Conflicts)
		}
		return err
	}
}

var ways = []struct {
	name string
	way  way
}{{"run", run}, {"merged", merged}}

// compare measures a change without Tine and with it, beside a fork that must go on reading what it did.
func compare(t *testing.T, k kind, w way, tables, rows int, before func(*site)) (plain, attached held) {
	s := newSite(t, false, tables, rows)
	before(s)
	plain = measure(t, s.url, s.first(), run(s, k))
	exec(t, s.conn, "DROP SCHEMA "+s.schema+" CASCADE")

	s = newSite(t, true, tables, rows)
	bystander := shared.Fork(t, "main")
	was, change := s.digest(bystander), w(s, k)
	before(s)
	attached = measure(t, s.url, s.first(), change)
	assert.Equal(t, was, s.digest(bystander))
	t.Logf("%3d tables of %7d rows: plain %v; with Tine %v", tables, rows, plain, attached)
	if *timed && !k.rewrites {
		assert.LessOrEqual(t, attached.wait, max(2*plain.wait, plain.wait+500*time.Millisecond))
	}
	return plain, attached
}

func eachChange(t *testing.T, test func(*testing.T, kind, way)) {
	for _, k := range kinds {
		for _, w := range ways {
			if (k.quick || *every) && (!k.whole || w.name == "run") {
				t.Run(k.name+"/"+w.name, func(t *testing.T) { test(t, k, w.way) })
			}
		}
	}
}

func calm(*site) {}

// grows requires that the work under Tine's lock has grown by no more than a factor of what PostgreSQL's has, and some slack.
func grows(t *testing.T, what string, plain, attached [2]int64, factor, slack int64) {
	t.Helper()
	assert.LessOrEqual(t, attached[1]-attached[0], factor*max(plain[1]-plain[0], 0)+slack, "%s: plain %v, with Tine %v", what, plain, attached)
}

// Ten times the rows add no work under the lock, beyond PostgreSQL's own and the history of the rows that it writes.
func TestALargerTable(t *testing.T) {
	eachChange(t, func(t *testing.T, k kind, w way) {
		plainSmall, small := compare(t, k, w, 1, *rows/10, calm)
		plain, large := compare(t, k, w, 1, *rows, calm)
		if *timed {
			return
		}
		assert.LessOrEqual(t, large.tables, int64(2))
		grows(t, "WAL", [2]int64{plainSmall.wal, plain.wal}, [2]int64{small.wal, large.wal}, 4, 1<<20)
		if !k.copies || strings.HasSuffix(t.Name(), "merged") { // on main, the copy is part of the statement that waits
			grows(t, "buffers", [2]int64{plainSmall.buffers, plain.buffers}, [2]int64{small.buffers, large.buffers}, 6, int64(*rows)/2)
		}
	})
}

// Three times the statements are three times the work, and not nine.
func TestALongerTransaction(t *testing.T) {
	migration := kind{name: "mixed", sql: `ALTER TABLE @ ALTER made TYPE timestamptz; ALTER TABLE @ DROP note; DROP INDEX @_made_idx;
		CREATE VIEW v@ AS TABLE @; DROP VIEW v@; ALTER TABLE @ ALTER state TYPE varchar(30)`}
	longer := func(t *testing.T, k kind, w way) {
		_, short := compare(t, k, w, *statements/3, 10, calm)
		_, long := compare(t, k, w, *statements, 10, calm)
		assert.LessOrEqual(t, long.tables, int64(*statements+1))
		assert.LessOrEqual(t, long.buffers, 4*short.buffers)
		assert.LessOrEqual(t, long.wal, 4*short.wal)
	}
	if *every {
		eachChange(t, longer)
		return
	}
	for _, w := range ways {
		t.Run(w.name, func(t *testing.T) { longer(t, migration, w.way) })
	}
}
