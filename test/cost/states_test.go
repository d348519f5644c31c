package cost

import (
	_ "embed"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/test/cluster"
)

// A state is something that has happened since a fork was made.
type state struct {
	name     string
	rowHosts int
	// catalogs adds the queries of the catalogs, and tables in proportion to the rows for them to pass over.
	catalogs bool
	// write, if anybody does, takes the writes from orders 1 to first-1 on to last. What the fork sees of them, plain PostgreSQL gets too.
	write func(s *shop, first, last int)
}

const (
	update   = `UPDATE orders SET total = id % 89 WHERE id BETWEEN :first AND :last`
	remove   = `DELETE FROM items WHERE order_id BETWEEN :first AND :last; DELETE FROM orders WHERE id BETWEEN :first AND :last`
	backfill = `UPDATE orders SET channel = 1 WHERE id BETWEEN :first AND :last`

	siblings = 3
	depth    = 30
)

var states = []state{
	{name: "deep", write: func(s *shop, _, last int) {
		branch := s.cluster.Branch(s.t, "main")
		for level := range depth {
			branch = s.cluster.Fork(s.t, branch.Name)
			conn := s.open(branch)
			s.exec(update, 1+last*level/depth, last*(level+1)/depth, conn)
			require.NoError(s.t, conn.Close(s.t.Context()))
		}
		s.fork = s.open(branch)
		s.exec(update, 1, last, s.plain)
		s.awaitShortcuts()
	}},
	{name: "row-host", rowHosts: 1, write: func(s *shop, first, last int) { s.exec(update, first, last, s.main) }},
	{name: "fork-backfilled", catalogs: true, write: func(s *shop, first, last int) {
		s.exec(`ALTER TABLE orders ADD IF NOT EXISTS channel int`, 0, 0, s.fork, s.plain)
		s.exec(backfill, first, last, s.fork, s.plain)
	}},
	{name: "fork-drained", write: func(s *shop, first, last int) { s.exec(remove, first, last, s.fork, s.plain) }},
	{name: "siblings-backfilled", write: func(s *shop, first, last int) {
		for range siblings {
			s.exec(update, first, last, s.open(s.cluster.Fork(s.t, "main")))
		}
	}},
	{name: "main-updated", write: func(s *shop, first, last int) { s.exec(update, first, last, s.main) }},
	{name: "main-deleted", write: func(s *shop, first, last int) { s.exec(remove, first, last, s.main) }},
	{name: "main-appended", write: func(s *shop, first, last int) { s.exec(placeSQL, s.rows+first, s.rows+last, s.main) }},
	{name: "fresh", catalogs: true},
}

var (
	//go:embed testdata/shop.sql
	shopSQL string
	//go:embed testdata/place.sql
	placeSQL string
)

const plainDatabase = "plain"

// A shop is one schema of one size, which is the same in main and in a plain database on main's server.
type shop struct {
	t       *testing.T
	cluster *cluster.Cluster
	schema  string
	rows    int
	written int

	main, plain, fork *pgx.Conn
	stale             map[*pgx.Conn]bool // has been written through since the last vacuum
}

func newShop(t *testing.T, c *cluster.Cluster, schema string, rows int) *shop {
	s := &shop{t: t, cluster: c, schema: schema, rows: rows, stale: map[*pgx.Conn]bool{}}
	s.main, s.plain = connect(t, c.Plan.DatabaseURL(), "", schema), connect(t, c.Plan.DatabaseURL(), plainDatabase, schema)
	s.exec("CREATE SCHEMA "+schema+";"+strings.Replace(shopSQL, ":place", placeSQL, 1), 1, rows, s.main, s.plain)
	return s
}

// addTables gives the catalogs that many more.
func (s *shop) addTables(count int) {
	for n := range count {
		s.exec(`CREATE TABLE t:first (id serial PRIMARY KEY, a int NOT NULL UNIQUE, b text NOT NULL, c date NOT NULL, d text)`, n, n, s.main, s.plain)
	}
}

func (s *shop) open(b client.Branch) *pgx.Conn { return connect(s.t, b.DatabaseURL(), "", s.schema) }

// exec runs SQL that may name :first and :last.
func (s *shop) exec(sql string, first, last int, conns ...*pgx.Conn) {
	s.t.Helper()
	for _, conn := range conns {
		exec(s.t, conn, strings.NewReplacer(":first", fmt.Sprint(first), ":last", fmt.Sprint(last)).Replace(sql))
		s.stale[conn] = true
	}
}

// awaitMirrors returns once the history has main's indexes. Where a load has left it large, the audit builds them.
func (s *shop) awaitMirrors() {
	require.Eventually(s.t, func() bool {
		late, err := ask.One[bool](s.t.Context(), s.main, `SELECT EXISTS (TABLE tine.late_mirrors)`)
		return err == nil && !late
	}, patience, 10*time.Millisecond)
}

// awaitShortcuts reads in a deep fork until it has both of its shortcuts. They are built once, in the background, when reads have
// paid for them, and would otherwise be charged to whichever shape was running then.
func (s *shop) awaitShortcuts() {
	count := func() int {
		n, err := ask.One[int](s.t.Context(), s.main, `SELECT count(*) FROM tine_run.shortcuts`)
		require.NoError(s.t, err)
		return n
	}
	for wanted, deadline := count()+2, time.Now().Add(patience); count() < wanted; {
		require.True(s.t, time.Now().Before(deadline), "no shortcuts were built")
		exec(s.t, s.fork, `SELECT sum(random()) FROM (SELECT FROM orders ORDER BY id LIMIT 4000) page`)
	}
	for range 2 { // a session takes one with each statement
		exec(s.t, s.fork, `SELECT`)
	}
}

// settle lets reclaim and the row hosts catch up, does what autovacuum would in time, and keeps reclaim still until release is called.
func (s *shop) settle() (release func()) {
	// A host answers a new fork only once it has all that main had. What it pulled after reclaim's last round would stay in its history.
	if len(s.cluster.Plan.Hosts) > 0 {
		exec(s.t, s.open(s.cluster.Fork(s.t, "main")), "SELECT FROM products, tags, customers, orders, items LIMIT 1")
	}
	release = s.cluster.FinishReclaim(s.t)
	if len(s.cluster.Plan.Hosts) > 0 {
		releaseMain, releaseHost := release, s.cluster.FinishHostsPruning(s.t)
		release = func() {
			releaseMain()
			releaseHost()
		}
	}
	s.vacuumOwn()
	for _, server := range s.cluster.Plan.Databases() {
		vacuum(s.t, connect(s.t, server.URL(), "", s.schema), "^tine")
	}
	return release
}

// vacuumOwn vacuums the shop's tables and the catalogs, in each database in which they have been written.
func (s *shop) vacuumOwn() {
	for _, conn := range []*pgx.Conn{s.main, s.plain} {
		if s.stale[conn] {
			vacuum(s.t, conn, "^("+s.schema+"|pg_catalog)$")
		}
	}
	clear(s.stale)
}

// vacuum takes the schemas that match. It leaves empty tables alone, as autovacuum does. The planner treats an analyzed one differently.
//
// An index-only scan costs far less once pages are marked all-visible. An older snapshot puts that off, and so does a commit that
// has not been flushed, as a row host's pull may be. So it goes on until only the few pages that background work writes are left.
func vacuum(t *testing.T, conn *pgx.Conn, schemas string) {
	deadline := time.Now().Add(patience)
	for due := "pg_relation_size(oid) > 0"; ; due = "relallvisible < relpages - 3" {
		tables, err := ask.All[string](t.Context(), conn,
			`SELECT oid::regclass::text FROM pg_class WHERE relkind = 'r' AND relnamespace::regnamespace::text ~ $1 AND `+due, schemas)
		require.NoError(t, err)
		if len(tables) == 0 {
			return
		}
		require.True(t, time.Now().Before(deadline), "gave up vacuuming %s", tables)
		exec(t, conn, "VACUUM (ANALYZE, INDEX_CLEANUP ON) "+strings.Join(tables, ", "))
	}
}
