package cost

import (
	"cmp"
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/rows/ask"
	"github.com/tinedb/tine/test/cluster"
)

// patience bounds every wait. It is far above what a healthy run needs.
const patience = 5 * time.Minute

// serverSettings let pg_stat_statements count, and leave no plan to chance.
var serverSettings = []string{
	"shared_preload_libraries=pg_stat_statements", "pg_stat_statements.track_planning=on",
	"autovacuum=off",                // the judge vacuums, at the same points in every run
	"default_statistics_target=600", // ANALYZE then reads 180,000 rows, which in the quick form is all, and not a random sample
	"max_parallel_workers=0",        // plans stay parallel, but no race between workers decides what is read
	"fsync=off", "full_page_writes=off", "max_wal_size=256MB",
}

// A meter counts the buffers that a cluster's servers read, whoever asks them to. It is told nothing by Tine.
type meter struct {
	t       *testing.T
	servers []*pgx.Conn
	planned map[sending]bool // has been run often enough to have its lasting plan
}

type sending struct {
	conn      *pgx.Conn
	statement statement
}

func newMeter(t *testing.T, c *cluster.Cluster) *meter {
	m := &meter{t: t, planned: map[sending]bool{}}
	for _, server := range c.Plan.Databases() {
		conn := connect(t, server.URL(), "postgres", "public") // a database that Tine does not look at
		exec(t, conn, "CREATE EXTENSION pg_stat_statements")
		m.servers = append(m.servers, conn)
	}
	return m
}

// A charge is what one statement cost a server, with its planning and all that it called.
type charge struct {
	ID      int64
	Query   string
	Buffers int
}

type bill []charge

// common keeps the statements that another bill has too, each at the lower charge.
func (b bill) common(other bill) (both bill) {
	for _, c := range b {
		if i := slices.IndexFunc(other, func(o charge) bool { return o.ID == c.ID }); i >= 0 {
			c.Buffers = min(c.Buffers, other[i].Buffers)
			both = append(both, c)
		}
	}
	return both
}

func (b bill) total() (buffers int) {
	for _, c := range b {
		buffers += c.Buffers
	}
	return buffers
}

func (b bill) String() string {
	var lines strings.Builder
	for _, c := range b {
		fmt.Fprintf(&lines, "%8d  %s\n", c.Buffers, strings.Join(strings.Fields(c.Query), " "))
	}
	return lines.String()
}

// following matches what a row host's follower asks several times a second, and so perhaps within every run. Nothing else is left out by its text.
var following = regexp.MustCompile(`\btine\.(following|followers|await_wants|raise_floor)\b|^\s*WITH spans \(low, high\)`)

// during returns what was read in a connection's database, on each server, while work ran.
func (m *meter) during(conn *pgx.Conn, work func()) (b bill) {
	for _, server := range m.servers {
		exec(m.t, server, "SELECT pg_stat_statements_reset()")
	}
	work()
	for _, server := range m.servers {
		result, _ := server.Query(m.t.Context(), `
			SELECT queryid, min(query), sum(shared_blks_hit + shared_blks_read + local_blks_hit + local_blks_read + temp_blks_read)::int8
			FROM pg_stat_statements WHERE dbid = (SELECT oid FROM pg_database WHERE datname = $1) GROUP BY 1 ORDER BY 3 DESC`, conn.Config().Database)
		charges, err := pgx.CollectRows(result, pgx.RowToStructByPos[charge])
		require.NoError(m.t, err)
		b = append(b, slices.DeleteFunc(charges, func(c charge) bool { return c.Buffers == 0 || following.MatchString(c.Query) })...)
	}
	return b
}

// A reading is what a shape answered, and what each of its draws cost.
type reading struct {
	answers []string
	buffers int
	bill    bill
}

// measure returns what a shape costs a connection that has sent it before.
func (m *meter) measure(conn *pgx.Conn, s shape) reading {
	if s.is("kept") {
		return m.average(conn, s.draws)
	}
	return m.least(conn, s.draws[0])
}

// least charges a statement for what the servers do each time that it runs. Background work comes by the clock, and misses some run.
func (m *meter) least(conn *pgx.Conn, s statement) (r reading) {
	const (
		customPlans = 5      // after which PostgreSQL may keep one plan for a prepared statement, as the door's are
		costly      = 20_000 // buffers, beside which background work is nothing, and more runs would take too long
	)
	begin := "BEGIN ISOLATION LEVEL REPEATABLE READ" // in which the door gives no kept answer
	if s.writes() {
		begin = "BEGIN" // the level at which writes have their fast paths
	}
	send := func(statements string) (answers string) {
		exec(m.t, conn, begin)
		for each := range strings.SplitSeq(statements, ` \then `) {
			answers += answer(m.t, conn, statement(each))
		}
		exec(m.t, conn, "ROLLBACK")
		return answers
	}
	judged, primer, primed := strings.Cut(string(s), ` \after `)
	if primed {
		send(primer)
	}
	run := func() { r.answers = slices.Compact(append(r.answers, send(judged))) } // which leaves one, if the runs agree
	run()                                                                         // has the door translate it and make what that needs, and fills the server's caches of the catalogs
	r.bill = m.during(conn, run)
	if conn.Config().Database != plainDatabase && r.bill.total() < costly {
		if sent := (sending{conn, s}); !m.planned[sent] {
			m.planned[sent] = true
			for range customPlans - 2 {
				run()
			}
			r.bill = m.during(conn, run)
		}
		r.bill = r.bill.common(m.during(conn, run)).common(m.during(conn, run))
	}
	r.buffers = r.bill.total()
	return r
}

// average runs each draw once, outside a transaction. The door may then answer by itself, and fetches for that in the background.
func (m *meter) average(conn *pgx.Conn, draws []statement) (r reading) {
	run := func(draws []statement) {
		for _, draw := range draws {
			r.answers = append(r.answers, answer(m.t, conn, draw))
			m.awaitIdle()
		}
	}
	run(draws[:1])
	r.bill = m.during(conn, func() { run(draws[1:]) })
	r.buffers = r.bill.total() / len(draws[1:])
	return r
}

// awaitIdle returns once no server is in the middle of a statement, which would not be counted until it had ended.
// Tine's watchers never end theirs, but sleep in them.
func (m *meter) awaitIdle() {
	for _, server := range m.servers {
		require.Eventually(m.t, func() bool {
			idle, err := ask.One[bool](m.t.Context(), server, `
				SELECT NOT EXISTS (SELECT FROM pg_stat_activity WHERE state = 'active' AND backend_type = 'client backend' AND pid <> pg_backend_pid()
					AND coalesce(wait_event_type, '') NOT IN ('Lock', 'Timeout'))`)
			return err == nil && idle
		}, patience, time.Millisecond)
	}
}

var endsInOrder = regexp.MustCompile(`ORDER BY [^()]*$`)

// answer returns the tag and the rows of a statement that must succeed. They are sorted, unless it has given them an order.
func answer(t *testing.T, conn *pgx.Conn, s statement) string {
	sql, params := s.parts()
	result := conn.PgConn().ExecParams(t.Context(), sql, params, nil, nil, nil).Read()
	require.NoError(t, result.Err, "%s: %s", conn.Config().Database, s)
	var lines []string
	for _, row := range result.Rows {
		var line strings.Builder
		for _, value := range row {
			if value == nil {
				line.WriteString("NULL ")
			} else {
				fmt.Fprintf(&line, "%q ", value)
			}
		}
		lines = append(lines, line.String())
	}
	if !endsInOrder.MatchString(sql) {
		slices.Sort(lines)
	}
	return result.CommandTag.String() + "\n" + strings.Join(lines, "\n")
}

// connect reaches one schema until the test ends. An empty database is the URL's.
func connect(t *testing.T, address, database, schema string) *pgx.Conn {
	t.Helper()
	config, err := pgx.ParseConfig(address)
	require.NoError(t, err)
	config.Database = cmp.Or(database, config.Database)
	config.RuntimeParams["search_path"] = schema
	conn, err := pgx.ConnectConfig(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close(context.Background()) })
	return conn
}

func exec(t *testing.T, conn *pgx.Conn, sql string) {
	t.Helper()
	_, err := conn.Exec(t.Context(), sql)
	require.NoError(t, err, sql)
}
