package sql

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/url"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/node"
	"github.com/tinedb/tine/internal/rows/schema"
	"github.com/tinedb/tine/test/cluster"
	"github.com/tinedb/tine/test/grammar"
)

const draftedMetric, replayedMetric = "tine_sql_drafted_total", "tine_sql_replayed_total"

// drafter is a cluster whose doors draft all that they can.
type drafter struct {
	*cluster.Cluster
	setup string
	twins int
}

func startDrafter(t *testing.T, nodes int, keepFor string, flags ...string) *drafter {
	share(t)
	tables, err := os.ReadFile("testdata/random/drafts.sql")
	require.NoError(t, err)
	c := &drafter{setup: string(tables), Cluster: cluster.Start(t, cluster.Options{
		Nodes: nodes, Faults: true, Flags: append(flags, "--postgres-set", "fsync=off"),
		Env: []string{
			"TINE_PLANTED_BUGS=every-shortcut," + os.Getenv("TINE_PLANTED_BUGS"), "TINE_LOW_THRESHOLDS=1",
			"TINE_WAIT_draft=" + keepFor, "TINE_WAIT_asking=2s", "TINE_WAIT_undrafted=0s",
		},
	})}
	connect(t, c.Plan.DatabaseURL()).must(c.setup)
	return c
}

func TestOpenDraftsTakeOnlyTheBackendsThatAPoolHas(t *testing.T) {
	const room, forks = 3, 8 // in a pool of one
	c := startDrafter(t, 1, "20ms", "--node-flag=--pool-size=1")
	var open []*session
	for range forks {
		s := c.drafting(t, c.Fork(t, "main"), "UPDATE people SET age = 50 WHERE id = 1")
		s.must("COMMIT")
		open = append(open, s)
	}
	server := connect(t, c.Plan.DatabaseURL())
	holding := func() int {
		return len(server.column("SELECT pid FROM pg_stat_activity WHERE usename ^@ 'tine_branch' AND backend_xid IS NOT NULL"))
	}
	for i, s := range open {
		s.must("BEGIN")
		s.must(fmt.Sprint("UPDATE people SET age = ", i, " WHERE id = 1"))
		require.Eventually(t, func() bool { return holding() == min(i+1, room) }, *patience, 5*time.Millisecond)
	}
	time.Sleep(100 * time.Millisecond)
	require.Equal(t, room, holding())
	for i, s := range slices.Backward(open) {
		s.must("COMMIT")
		require.Equal(t, []string{strconv.Itoa(i)}, s.column("SELECT max(age) FROM people WHERE id = 1"))
	}
}

func TestDrafts(t *testing.T) {
	c := startDrafter(t, 3, "1h")
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run("random/"+strconv.Itoa(seed), func(t *testing.T) { c.play(t, seed) })
	}
	t.Run("keys", c.keys)
	t.Run("read only", c.readOnly)
	t.Run("clock", c.clock)
	t.Run("another session waits", func(t *testing.T) { c.anotherWaits(t, 0) })
	t.Run("another door waits", func(t *testing.T) { c.anotherWaits(t, 1) })
	t.Run("a pipeline that has failed", c.failedPipeline)
	t.Run("a merge", c.merge)
	t.Run("a reset", c.reset)
	t.Run("a silent door", c.silentDoor)
}

// play has two forks and their plain twins run the same transactions, in each way that a client can send values.
func (c *drafter) play(t *testing.T, seed int) {
	g, before := grammar.Read(t, "testdata/random/drafts.txt"), c.Counted(t, draftedMetric)
	var running sync.WaitGroup
	for i, style := range []string{"SET timezone = UTC", []string{"SET timezone = 'Asia/Kolkata'", "SET datestyle = 'ISO, DMY'", "SET datestyle = German"}[seed%3]} {
		twin, err := url.Parse(c.Plan.DatabaseURL())
		require.NoError(t, err)
		c.twins++
		twin.Path = fmt.Sprint("twin", c.twins)
		connect(t, c.Plan.DatabaseURL()).must("CREATE DATABASE " + twin.Path)
		fork := c.Fork(t, "main")
		plain, tine := connect(t, twin.String()), connect(t, fork.DatabaseURL())
		plain.must(c.setup + style)
		tine.must(style)
		running.Go(func() {
			random := rand.New(rand.NewPCG(uint64(seed), uint64(i)))
			sender := sender{oracle: connect(t, twin.String()), prepared: map[string]*pgconn.StatementDescription{}}
			for round := 0; round < *statements*2 && !t.Failed(); round++ {
				if round == *statements*3/2 {
					c.forgetCuts(t, style)
				}
				for sql := range strings.SplitSeq(g.Expand(random, "{transaction}"), "; ") {
					sender.agree(t, plain, tine, sql, round%3)
				}
			}
			child := connect(t, c.Fork(t, fork.Name).DatabaseURL()) // which has only what PostgreSQL has stored
			child.must(style)
			for _, table := range []string{"people", "orders", "lines"} {
				agree(t, plain, child, "TABLE "+table)
			}
		})
	}
	running.Wait()
	t.Log(c.Counted(t, draftedMetric)-before, "drafted;", c.Counted(t, replayedMetric), "replayed so far")
	assert.Greater(t, c.Counted(t, draftedMetric)-before, *statements/4)
	assert.Positive(t, c.Counted(t, replayedMetric))
	assert.NotContains(t, c.Logs(), "otherwise than the door had")
}

// forgetCuts has each door start its copies again, by discarding the fork that keeps their last cut.
func (c *drafter) forgetCuts(t *testing.T, style string) {
	for range 2 {
		fork := c.Fork(t, "main")
		for door := range c.Plan.Nodes {
			s := connect(t, fork.Via(door).DatabaseURL())
			s.must(style)
			for range 4 {
				s.must("SELECT p.id FROM people p JOIN orders o ON o.person = p.id JOIN lines l ON l.order_id = o.id WHERE p.id = 1")
			}
		}
		c.Tine(t, "discard", fork.Name)
	}
}

// A sender fills in a statement's values.
type sender struct {
	oracle   *session // gives their types and binary forms
	prepared map[string]*pgconn.StatementDescription
}

var marked, numeral = regexp.MustCompile(`«[^»]*»`), regexp.MustCompile(`^-?\d+(\.\d+)?$`)

// agree sends the values as literals, or as parameters in text, or with results too in binary.
func (s *sender) agree(t *testing.T, plain, tine *session, marks string, way int) {
	var values [][]byte
	sql := marked.ReplaceAllStringFunc(marks, func(mark string) string {
		switch value := strings.Trim(mark, "«»"); {
		case way == 0 && (value == "NULL" || numeral.MatchString(value)):
			return value
		case way == 0:
			return schema.Literal(value)
		case value == "NULL":
			values = append(values, nil)
		default:
			values = append(values, []byte(value))
		}
		return "$" + strconv.Itoa(len(values))
	})
	if len(values) == 0 {
		plain.extended, tine.extended = way == 2, way == 2
		agree(t, plain, tine, sql)
		return
	}
	if s.prepared[sql] == nil {
		described, err := s.oracle.Prepare(t.Context(), "", sql, nil)
		require.NoError(t, err, sql)
		s.prepared[sql] = described
	}
	formats, results := make([]int16, len(values)), []int16{int16(way - 1)}
	for i, value := range values {
		if way == 2 {
			if cast := s.oracle.ExecParams(t.Context(), "SELECT $1", [][]byte{value}, s.prepared[sql].ParamOIDs[i:i+1], nil, results).Read(); cast.Err == nil {
				values[i], formats[i] = cast.Rows[0][0], 1
			}
		}
	}
	outcome := func(on *session) string {
		lines, tag, err := spell(on.ExecParams(t.Context(), sql, values, nil, formats, results))
		if refusal, ok := err.(*pgconn.PgError); ok { //nolint:errorlint // the driver does not wrap it
			return fmt.Sprintf("error %s %s [%c]", refusal.Code, refusal.ConstraintName, on.TxStatus())
		}
		return fmt.Sprintf("%s\n%s %v [%c]", strings.Join(lines, "\n"), tag, err, on.TxStatus())
	}
	same(t, tine, fmt.Sprint(marks, " in way ", way), outcome(plain), outcome(tine))
}

// drafting returns a session that has an open draft of one write.
func (c *drafter) drafting(t *testing.T, b client.Branch, write string) *session {
	t.Helper()
	s := connect(t, b.Via(0).DatabaseURL())
	require.Eventually(t, func() bool {
		before := c.Counted(t, draftedMetric)
		s.must("BEGIN")
		s.must(write)
		if c.Counted(t, draftedMetric) > before {
			return true
		}
		s.must("ROLLBACK")
		s.must("SELECT * FROM people WHERE id = 1")
		return false
	}, *patience, time.Millisecond)
	return s
}

// keys draws in drafts that are stored, run again and rolled back, and in other ways between them.
func (c *drafter) keys(t *testing.T) {
	const insert = "INSERT INTO tickets (person) VALUES (1) RETURNING id"
	fork := c.Fork(t, "main")
	s := c.drafting(t, fork, insert)
	s.must("ROLLBACK")
	last, kept, before := 0, []string{}, c.Counted(t, draftedMetric)
	draw := func(sql string) string {
		key := s.column(sql)[0]
		n, _ := strconv.Atoi(key)
		require.Greater(t, n, last)
		last = n
		return key
	}
	for round := range 24 {
		s.must("BEGIN")
		key := draw(insert)
		switch round % 6 {
		case 1:
			require.Equal(t, []string{key}, s.column("SELECT lastval()"))
			s.must("COMMIT")
			kept = append(kept, key)
			s.must("BEGIN")
			s.must("COMMIT") // so that the next is drafted again
		case 2:
			s.must("ROLLBACK")
		case 3:
			s.must("COMMIT")
			kept = append(kept, key)
			key = draw("SELECT nextval('tickets_id_seq')")
		default:
			s.must("COMMIT")
			kept = append(kept, key)
		}
		require.Equal(t, []string{key + key + key}, s.column("SELECT concat(lastval(), currval('tickets_id_seq'), last_value) FROM tickets_id_seq"), round)
	}
	require.Greater(t, c.Counted(t, draftedMetric), before+12)
	require.Equal(t, kept, connect(t, c.Fork(t, fork.Name).DatabaseURL()).column("SELECT id FROM tickets ORDER BY id"))
	s.must("SELECT setval('tickets_id_seq', 5000)")
	require.Equal(t, []string{"5001"}, s.column(insert))
	require.Equal(t, []string{"5002"}, s.column(insert))
}

// readOnly has a session write only where it has asked to.
func (c *drafter) readOnly(t *testing.T) {
	const write = "UPDATE people SET age = 97 WHERE id = 1"
	s := c.drafting(t, c.Fork(t, "main"), write)
	s.must("COMMIT")
	s.must("SET default_transaction_read_only = on")
	for _, sql := range []string{"BEGIN READ WRITE", write, "COMMIT", "BEGIN", "SET TRANSACTION READ WRITE", write, "COMMIT"} {
		s.must(sql)
	}
	require.Equal(t, "error 25006 [I]", s.outcome(write))
}

// clock checks that a transaction dates from its BEGIN, although the server has heard nothing of that.
func (c *drafter) clock(t *testing.T) {
	s := c.drafting(t, c.Fork(t, "main"), "UPDATE people SET age = 99 WHERE id = 1")
	s.must("COMMIT")
	earlier := s.column("SELECT clock_timestamp()")[0]
	s.must("BEGIN")
	s.must("UPDATE people SET age = 98 WHERE id = 1")
	time.Sleep(300 * time.Millisecond)
	require.Equal(t, []string{"t"}, s.column(fmt.Sprintf("SELECT now() BETWEEN '%s' AND clock_timestamp() - interval '0.3 s'", earlier)))
}

// anotherWaits has a second session want a row that a draft has written.
func (c *drafter) anotherWaits(t *testing.T, door int) {
	fork := c.Fork(t, "main")
	first, second := c.drafting(t, fork, "UPDATE people SET age = 50 WHERE id = 1"), connect(t, fork.Via(door).DatabaseURL())
	require.Equal(t, []string{"1"}, second.column("SELECT age FROM people WHERE id = 1"))
	require.Contains(t, second.outcome("SELECT FROM people WHERE id = 1 FOR UPDATE NOWAIT"), "error 55P03")
	second.must("UPDATE people SET age = 7 WHERE id = 2")
	added := second.Exec(t.Context(), "UPDATE people SET age = age + 1 WHERE id = 1")
	first.must("COMMIT")
	require.NoError(t, added.Close())
	require.Equal(t, []string{"51"}, first.column("SELECT age FROM people WHERE id = 1"))
}

// failedPipeline has a message fail that needs no replay. The COMMIT behind it is skipped, so the block must not end.
func (c *drafter) failedPipeline(t *testing.T) {
	s := c.drafting(t, c.Fork(t, "main"), "UPDATE people SET age = 50 WHERE id = 1")
	wire := s.Frontend()
	for _, message := range []pgproto3.FrontendMessage{
		&pgproto3.Execute{Portal: "missing"}, &pgproto3.Parse{Query: "COMMIT"}, &pgproto3.Bind{}, &pgproto3.Execute{}, &pgproto3.Sync{},
	} {
		wire.Send(message)
	}
	require.NoError(t, wire.Flush())
	for _, want := range []pgproto3.BackendMessage{new(pgproto3.ErrorResponse), new(pgproto3.ReadyForQuery)} {
		got, err := s.ReceiveMessage(t.Context())
		require.NoError(t, err)
		require.IsType(t, want, got)
	}
	require.Equal(t, "error 25P02 [E]", s.outcome("UPDATE people SET age = 51 WHERE id = 1"))
	s.must("ROLLBACK")
	require.Equal(t, []string{"1"}, s.column("SELECT age FROM people WHERE id = 1"))
}

// merge brings the branch a row that its draft has taken to be absent.
func (c *drafter) merge(t *testing.T) {
	fork := c.Fork(t, "main")
	child := c.Fork(t, fork.Name)
	connect(t, child.DatabaseURL()).must("UPDATE people SET mail = 'same' WHERE id = 2")
	s := c.drafting(t, fork, "UPDATE people SET mail = 'same' WHERE id = 1")
	c.Merge(t, child.Name)
	require.Equal(t, "error 40001 [I]", s.outcome("COMMIT"))
	require.Equal(t, []string{"2"}, s.column("SELECT id FROM people WHERE mail = 'same'"))
}

func (c *drafter) reset(t *testing.T) {
	fork := c.Fork(t, "main")
	before := c.Snapshot(t, fork.Name)
	s := c.drafting(t, fork, "UPDATE people SET age = 50 WHERE id = 1")
	c.Tine(t, "reset", fork.Name, "--to", before.Name)
	require.Equal(t, "error 40001 [I]", s.outcome("COMMIT"))
	require.Equal(t, []string{"1"}, s.column("SELECT age FROM people WHERE id = 1"))
}

// silentDoor has another door pass a draft over, and rely on a lock that the draft should have held.
func (c *drafter) silentDoor(t *testing.T) {
	for _, next := range []string{"COMMIT", "SELECT max(age) FROM people"} {
		fork := c.Fork(t, "main")
		first, second := c.drafting(t, fork, "UPDATE people SET age = 50 WHERE id = 1"), connect(t, fork.Via(1).DatabaseURL())
		at := slices.IndexFunc(c.Plan.Nodes, func(n node.Addresses) bool { return n.SQL == fork.Doors.SQL[0] })
		resume := c.Pause(t, fmt.Sprint("node", at+1))
		ctx, cancel := context.WithTimeout(t.Context(), *patience)
		require.NoError(t, second.Exec(ctx, "BEGIN; SELECT FROM people WHERE id = 1 FOR UPDATE; UPDATE people SET age = 9 WHERE id = 2; COMMIT").Close())
		cancel()
		resume()
		require.Contains(t, first.outcome(next), "error 40001", next)
		first.outcome("ROLLBACK")
		require.Equal(t, []string{"1", "9"}, first.column("SELECT age FROM people WHERE id < 3 ORDER BY id"))
	}
}
