package sql

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var interleavings = flag.Int("interleavings", 6, "the number of seeds of TestInterleavedSessions")

// TestInterleavedSessions has three connections, new and old, mix reads, writes, LOCK, TRUNCATE and DDL at each isolation level.
// A fork must give PostgreSQL's rows and errors, and make the same statements wait. One statement runs at a time, until it has
// ended or is seen to wait, so nothing depends on timing. interleaving.next keeps clear of the differences that the manual lists.
func TestInterleavedSessions(t *testing.T) {
	for seed := range *interleavings {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			plain := prepare(t, `CREATE TABLE a (id int PRIMARY KEY, n int); CREATE TABLE b (LIKE a INCLUDING ALL); CREATE TABLE big (LIKE a INCLUDING ALL);
				INSERT INTO a SELECT generate_series(1, 3), 0; INSERT INTO b TABLE a; INSERT INTO big SELECT generate_series(1, 21000), 0;
				CREATE TABLE spare (LIKE a INCLUDING ALL); INSERT INTO spare TABLE big; ANALYZE big, spare`)
			fork := shared.Fork(t, "main")
			w := &interleaving{t: t, random: rand.New(rand.NewPCG(uint64(seed), 7))}
			for i := range 3 {
				c := &twins{name: i, ends: [2]end{{url: plain}, {url: fork.Via(i * (seed % 2)).DatabaseURL()}}}
				c.reconnect(t)
				w.clients = append(w.clients, c)
			}
			w.observers = [2]*session{connect(t, plain), connect(t, fork.DatabaseURL())}
			for range 120 {
				w.step()
			}
			for range 2 {
				for _, c := range w.clients {
					if c != w.waiter {
						w.run(c, "COMMIT")
					}
				}
			}
			w.crossSerially()
			w.changeFromOldSnapshot()
			agreeOnEverything(t, plain, fork.DatabaseURL())
		})
	}
}

// twins are a connection to PostgreSQL and one to the fork, with what their open transaction has done.
type twins struct {
	name int
	ends [2]end
	next []string // statements that must follow at once

	level            string // empty outside a block
	locked           string // the table of its last LOCK
	queried, writing bool
	overtaken        bool // another has changed the schema since its snapshot
}

type end struct {
	*session
	url, pid string
	answer   chan string
}

func (c *twins) reconnect(t *testing.T) {
	for i := range c.ends {
		e := &c.ends[i]
		if e.session != nil {
			e.close()
		}
		e.session, e.answer = connect(t, e.url), make(chan string, 1)
		e.pid, e.extended = fmt.Sprint(e.PID()), c.name == 1
	}
}

type interleaving struct {
	t         *testing.T
	random    *rand.Rand
	clients   []*twins
	observers [2]*session
	waiter    *twins // there is at most one, so PostgreSQL finds no deadlock
	awaited   string
	log       []string
}

func (w *interleaving) oneOf(choices ...string) string { return choices[w.random.IntN(len(choices))] }

func (w *interleaving) another(c *twins, is func(*twins) bool) bool {
	return slices.ContainsFunc(w.clients, func(other *twins) bool { return other != c && is(other) })
}

func (w *interleaving) step() {
	c := w.clients[w.random.IntN(len(w.clients))]
	if c == w.waiter {
		return
	}
	if c.level == "" && w.random.IntN(3) == 0 {
		w.log = append(w.log, fmt.Sprint(c.name, " reconnects"))
		c.reconnect(w.t)
	}
	names := strings.NewReplacer("$t", w.oneOf("a", "a", "b", "big"), "$u", w.oneOf("a", "b"), "$k", w.oneOf("1", "2", "4"), "$n", fmt.Sprint(len(w.log)))
	for _, sql := range w.next(c) {
		c.next = append(c.next, names.Replace(sql))
	}
	w.proceed(c)
}

func (w *interleaving) proceed(c *twins) {
	for len(c.next) > 0 && c != w.waiter {
		sql := c.next[0]
		c.next = c.next[1:]
		w.run(c, sql)
	}
}

// next chooses a client's statements. In a fork a schema change waits for all writers and for no reader, and ends
// the writes of earlier snapshots. Serializable transactions fail each other at other statements than on PostgreSQL.
func (w *interleaving) next(c *twins) []string {
	ending := []string{w.oneOf("COMMIT", "COMMIT", "ROLLBACK")}
	alone := !w.another(c, func(other *twins) bool { return other.writing })
	lock := "LOCK $t IN " + w.oneOf("ACCESS SHARE", "ROW SHARE", "ROW EXCLUSIVE", "SHARE UPDATE EXCLUSIVE", "SHARE", "SHARE ROW EXCLUSIVE", "EXCLUSIVE", "ACCESS EXCLUSIVE") + " MODE"
	unread := !w.another(c, func(other *twins) bool { return other.queried })
	locker := slices.IndexFunc(w.clients, func(other *twins) bool { return other.locked != "" })
	switch roll := w.random.IntN(100); {
	case w.waiter != nil && alone && c.writing && roll < 50 && !changesSchema(w.awaited) && !w.waiter.keepsSnapshot():
		return []string{"CREATE TABLE made$n (id int)", "COMMIT"}
	case w.waiter != nil, c.overtaken, c.ends[0].TxStatus() == 'E', c.level != "" && roll < 18:
		return ending
	case c.level == "" && alone && unread && locker >= 0:
		return []string{"ALTER TABLE " + w.clients[locker].locked + " ADD c$n int"}
	case c.level == "" && roll < 45:
		level := w.oneOf("READ COMMITTED", "READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE")
		if level == "SERIALIZABLE" && w.another(c, func(other *twins) bool { return other.level == level }) {
			level = "REPEATABLE READ"
		}
		return []string{"BEGIN ISOLATION LEVEL " + level, w.oneOf("SET LOCAL TIME ZONE 3", "SAVEPOINT s"), lock}[:1+w.random.IntN(3)]
	case roll < 35:
		return []string{lock + w.oneOf("", "", " NOWAIT")}
	case roll < 60 && alone && !c.keepsSnapshot():
		change := w.oneOf("TRUNCATE $t", "CREATE TABLE made$n (id int)")
		if unread {
			change = w.oneOf(change, "ALTER TABLE $t ADD c$n int DEFAULT $n", "ALTER TABLE $u ALTER n TYPE bigint USING n + 1000")
		}
		return append([]string{change}, ending...)
	case roll < 80:
		return []string{w.oneOf("SELECT * FROM $t WHERE id = $k", "SELECT count(*), sum(n), current_setting('TimeZone') ~ '3' FROM $t", "TABLE $u",
			"SELECT id FROM $u WHERE NOT EXISTS (SELECT FROM $t)", "SELECT * FROM $t WHERE id = NULL", "SELECT (SELECT max(id) FROM $t) FROM $u WHERE n < 0")}
	}
	return []string{w.oneOf("UPDATE $t SET n = n + 1 WHERE id = $k RETURNING n", "DELETE FROM $t WHERE id = $k", "INSERT INTO $t VALUES (-$n, 0)",
		"INSERT INTO $t AS t VALUES ($k, $n) ON CONFLICT (id) DO UPDATE SET n = t.n + 1 RETURNING n", "SELECT n FROM $t WHERE id = $k FOR SHARE")}
}

// crossSerially has two serializable transactions each write what the other has read. PostgreSQL may fail the second at any statement, so only its commit is compared.
func (w *interleaving) crossSerially() {
	first, second := w.clients[0], w.clients[1+w.random.IntN(2)]
	for _, write := range []string{w.oneOf("DELETE FROM spare WHERE id = 1", "UPDATE spare SET n = 1", "INSERT INTO spare VALUES (0, 0)"), "TRUNCATE spare"} {
		w.run(second, "BEGIN ISOLATION LEVEL SERIALIZABLE")
		w.run(second, "TABLE a")
		w.run(first, "BEGIN ISOLATION LEVEL SERIALIZABLE")
		w.run(first, fmt.Sprintf("INSERT INTO a SELECT -%d, count(*) FROM spare", len(w.log)))
		w.run(first, "COMMIT")
		for _, e := range second.ends {
			require.Contains(w.t, e.outcome(write)+e.outcome("COMMIT"), "error 40001", write)
		}
	}
}

// changeFromOldSnapshot changes the schema after another has. A fork may refuse that with 40001, but must answer.
func (w *interleaving) changeFromOldSnapshot() {
	first, second := w.clients[0], w.clients[1+w.random.IntN(2)]
	w.run(second, "BEGIN ISOLATION LEVEL "+w.oneOf("REPEATABLE READ", "SERIALIZABLE"))
	w.run(second, "TABLE a")
	w.run(first, w.oneOf("CREATE TABLE earlier (id int)", "ALTER TABLE b ADD earlier int"))
	change := w.oneOf("CREATE TABLE later (id int)", "ALTER TABLE a ADD later int")
	require.Contains(w.t, []string{second.ends[0].outcome(change), "error 40001 [E]"}, second.ends[1].outcome(change), change)
	for _, e := range second.ends {
		e.must("ROLLBACK")
	}
}

func (c *twins) keepsSnapshot() bool { return c.level != "" && c.level != "READ COMMITTED" }

func changesSchema(sql string) bool {
	return slices.Contains([]string{"CREATE", "ALTER", "TRUNCATE"}, strings.Fields(sql)[0])
}

func (w *interleaving) run(c *twins, sql string) {
	w.log = append(w.log, fmt.Sprint(c.name, ": ", sql))
	for _, e := range c.ends {
		go func() { e.answer <- e.outcome(sql) }()
	}
	waiter := w.waiter
	if !w.settle(c, sql) {
		require.Nil(w.t, waiter, "a second waiter:\n%s", strings.Join(w.log, "\n"))
		w.waiter, w.awaited = c, sql
	} else if waiter != nil && w.settle(waiter, w.awaited) {
		w.waiter = nil
		w.proceed(waiter)
	}
}

// settle reports whether a statement has ended, which it must have at both ends or at neither.
func (w *interleaving) settle(c *twins, sql string) bool {
	const waits = "waits"
	want := ""
	for i, e := range c.ends {
		got := ""
		for got == "" {
			select {
			case got = <-e.answer:
			case <-time.After(5 * time.Millisecond):
				// A fork's statement may wait for a moment for Tine itself. It waits for a lock that only a door knows of by sleeping.
				blocked := []string{"cardinality(pg_blocking_pids(pid)) > 0", "cardinality(pg_blocking_pids(pid)) > 0 OR wait_event = 'PgSleep'"}[i]
				if (i == 0 || want == waits) && w.observers[i].column("SELECT 1 FROM pg_stat_activity WHERE pid = "+e.pid+" AND ("+blocked+")") != nil {
					got = waits
				}
			}
		}
		if i == 1 && got != want {
			w.t.Fatalf("%s\n%d: %s\nPostgreSQL: %s\nTine: %s", strings.Join(w.log[max(len(w.log)-25, 0):], "\n"), c.name, sql, want, got)
		}
		want = got
	}
	if want == waits {
		w.log = append(w.log, fmt.Sprint(c.name, " waits"))
		return false
	}
	w.note(c, sql)
	return true
}

// note follows a statement that has ended.
func (w *interleaving) note(c *twins, sql string) {
	switch command := strings.Fields(sql)[0]; command {
	case "BEGIN":
		c.level = strings.TrimPrefix(sql, "BEGIN ISOLATION LEVEL ")
	case "SET", "SAVEPOINT":
	case "LOCK":
		c.locked = strings.Fields(sql)[1]
		c.writing = c.writing || !strings.Contains(sql, "IN ACCESS SHARE") && !strings.Contains(sql, "IN ROW SHARE")
	default:
		c.queried, c.writing = true, c.writing || command != "TABLE" && (command != "SELECT" || strings.HasSuffix(sql, "FOR SHARE"))
	}
	for _, other := range w.clients {
		other.overtaken = other.overtaken || other != c && changesSchema(sql) && other.keepsSnapshot() && other.queried
	}
	if c.ends[0].TxStatus() == 'I' {
		c.level, c.locked, c.queried, c.writing, c.overtaken = "", "", false, false, false
	}
}
