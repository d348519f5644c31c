package branching_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/sqlstate"
	"github.com/tinedb/tine/test/cluster"
)

// A door repeats answers that it has kept. These tests hold each to what PostgreSQL says at that moment.

// In these statements, @ is the test's schema and each $n a small number.
const shopTables = `CREATE SCHEMA @;
	CREATE TABLE @.people (id int PRIMARY KEY, mail text UNIQUE, tag uuid, score int);
	CREATE INDEX ON @.people (tag);
	CREATE TABLE @.orders (id bigint PRIMARY KEY, person int, total int);
	CREATE INDEX ON @.orders (person);
	CREATE TABLE @.lines (o bigint REFERENCES @.orders ON DELETE CASCADE, n smallint, amount int, PRIMARY KEY (o, n));
	CREATE TABLE @.bells (id int PRIMARY KEY);
	CREATE FUNCTION @.bump(int) RETURNS int LANGUAGE sql AS 'UPDATE @.people SET score = score + 1 WHERE id = $1 RETURNING id';
	CREATE FUNCTION @.sly(int) RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN @.bump($1); END';
	CREATE FUNCTION @.ring() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM @.bump(NEW.id); RETURN NULL; END';
	CREATE TRIGGER ring BEFORE INSERT ON @.bells FOR EACH ROW EXECUTE FUNCTION @.ring();
	CREATE TABLE @.chimes (id int PRIMARY KEY, rung int DEFAULT @.bump(2));
	INSERT INTO @.people SELECT n, n, md5(n::text)::uuid, 0 FROM generate_series(0, 5) n;
	INSERT INTO @.orders SELECT n, n / 2, n FROM generate_series(2, 5) n WHERE n <> 3;
	INSERT INTO @.lines SELECT id, n, n FROM @.orders, generate_series(0, 1) n`

var shopReads = []string{
	`SELECT * FROM @.people WHERE id = $1`,
	`SELECT id, score FROM @.people WHERE mail = '$1'`,
	`SELECT id FROM @.people WHERE tag = 'C4CA4238-A0B9-2382-0DCC-509A6F75849B' ORDER BY id`,
	`SELECT total FROM @.orders WHERE $1 = id AND total < 50`,
	`SELECT * FROM @.orders WHERE person = $1 ORDER BY id`,
	`SELECT total FROM @.orders WHERE id >= $1 ORDER BY id LIMIT 2`,
	`SELECT id FROM @.orders ORDER BY id LIMIT 8`,
	`SELECT total FROM @.orders WHERE $1 > id ORDER BY id DESC LIMIT 2 OFFSET 1`,
	`SELECT total AS id FROM @.orders o WHERE o.id >= $1 ORDER BY id, o.id LIMIT 2`,
	`SELECT id FROM @.orders ORDER BY person DESC, id LIMIT 2`,
	`SELECT id FROM @.orders WHERE id = $1 OR person = 1 ORDER BY 1`,
	`SELECT amount FROM @.lines WHERE o = $1 AND n = 1`,
	`SELECT count(*), sum(amount) FROM @.lines WHERE o = $1`,
	`SELECT l.amount, p.score FROM @.orders o JOIN @.people p ON p.id = o.person JOIN @.lines l ON l.o = o.id WHERE o.id = $1 ORDER BY l.n`,
	`SELECT o.total, p.mail FROM @.orders o LEFT JOIN @.people p ON p.id = o.person AND p.score < 50 WHERE o.id = $1`,
	`SELECT o.id FROM @.orders o LEFT JOIN @.lines l ON l.o = o.id WHERE o.person = $1 AND l.o IS NULL ORDER BY o.id`,
	`SELECT o.id, p.score FROM @.orders o JOIN @.people p ON p.id = o.id WHERE o.person = $1 ORDER BY o.id`,
}

// The door hears of each row that these write.
var plainWrites = []string{
	`UPDATE @.people SET score = $2 * 13 WHERE id = $1`,
	`UPDATE @.people SET mail = '$2' WHERE id = $1`,
	`UPDATE @.people SET tag = md5('$2')::uuid WHERE id = $1 RETURNING score`,
	`DELETE FROM @.people WHERE id = $1`,
	`INSERT INTO @.people VALUES ($1, '$2', NULL, 0) ON CONFLICT DO NOTHING`,
	`INSERT INTO @.orders VALUES ($1, nullif($2, 7), 1)`,
	`UPDATE @.orders SET total = total + 17 WHERE id IN ($1, $2)`,
	`UPDATE @.orders SET person = nullif($2, 7) WHERE id = $1`,
	`UPDATE @.orders SET id = $2 WHERE id = $1`,
	`INSERT INTO @.lines VALUES ($1, 1, $2)`,
	`DELETE FROM @.lines WHERE o = $1 AND n IN (0, 1)`,
}

var slyWrites = []string{
	`DELETE FROM @.orders WHERE id = $1`,
	`UPDATE @.orders SET total = $2 WHERE person = $1`,
	`INSERT INTO @.people VALUES ($1, NULL, NULL, $2) ON CONFLICT (id) DO UPDATE SET score = excluded.score`,
	`INSERT INTO @.bells VALUES ($1)`,
	`INSERT INTO @.chimes VALUES ($1) ON CONFLICT DO NOTHING`,
	`UPDATE @.lines SET amount = @.bump($2) WHERE o = $1 AND n = 0`,
	`SELECT @.sly($1)`,
	`WITH gone AS (DELETE FROM @.lines WHERE o = $1) SELECT 1`,
	`DO 'BEGIN UPDATE @.people SET score = 5; END'`,
}

// shop is one branch, with two connections to its own node, and one to another.
type shop struct {
	client.Branch
	conns [3]*pgx.Conn
}

// A trade is what a model test does.
type trade struct {
	tables                  string
	reads, plainWrites, sly []string
	values                  []int    // of the parameters
	styles                  []string // of which each branch's second connection takes one
}

var smallShop = trade{shopTables, shopReads, plainWrites, slyWrites, []int{0, 1, 2, 3, 4, 5, 6, 7}, []string{""}}

type shopping struct {
	*testing.T
	random *rand.Rand
	schema string
	trade
	shops []*shop // main first
}

func (m *shopping) open(b client.Branch) {
	via := byAddress(b)
	m.shops = append(m.shops, &shop{b, [3]*pgx.Conn{cluster.SQL(m, via[0]), cluster.SQL(m, via[0]), cluster.SQL(m, via[1])}})
	m.exec(m.shops[len(m.shops)-1].conns[1], m.styles[len(m.shops)%len(m.styles)])
}

// byAddress returns a branch by way of each node in turn.
func byAddress(b client.Branch) (via []client.Branch) {
	for _, node := range shared.Plan.Nodes {
		via = append(via, b.Via(slices.Index(b.Doors.SQL, node.SQL)))
	}
	return via
}

var quotedParam = regexp.MustCompile(`'\$\d'`)

// pick returns a statement with its values, which are in the text or else parameters.
func (m *shopping) pick(from []string) (sql string, args []any) {
	sql = strings.ReplaceAll(from[m.random.IntN(len(from))], "@", m.schema)
	literal := m.random.IntN(3) == 0 || quotedParam.MatchString(sql)
	for n := 1; strings.Contains(sql, fmt.Sprint("$", n)); n++ {
		value := m.values[m.random.IntN(len(m.values))]
		if literal {
			sql = strings.ReplaceAll(sql, fmt.Sprint("$", n), strconv.Itoa(value))
		} else {
			args = append(args, value)
		}
	}
	if literal {
		args = []any{pgx.QueryExecModeSimpleProtocol}
	}
	return sql, args
}

func (m *shopping) query(conn *pgx.Conn, sql string, args []any) [][]any {
	rows, _ := conn.Query(m.Context(), sql, args...)
	all, err := pgx.CollectRows(rows, func(row pgx.CollectableRow) (values []any, _ error) {
		for i, value := range row.RawValues() {
			values = append(values, row.FieldDescriptions()[i].Name, value == nil, string(value))
		}
		return values, nil
	})
	require.NoError(m, err, sql)
	return all
}

// read compares an answer with that of the same query in a form that is never kept.
func (m *shopping) read(s *shop, conn *pgx.Conn) {
	sql, args := m.pick(m.reads)
	if m.random.IntN(3) > 0 { // as only such an answer is composed from rows
		args = append([]any{pgx.QueryResultFormats{pgx.TextFormatCode}}, args...)
	}
	got, want := m.query(conn, sql, args), m.query(conn, "WITH asked AS (SELECT) "+sql, args)
	require.Equal(m, want, got, "%s: %s %v", s.Name, sql, args)
}

func (m *shopping) write(conn *pgx.Conn, from []string) {
	sql, args := m.pick(from)
	if _, err := conn.Exec(m.Context(), sql, args...); err != nil {
		var refusal *pgconn.PgError
		require.ErrorAs(m, err, &refusal)
		require.Contains(m, []string{"23", "25"}, refusal.Code[:2], "%s: %v", sql, err)
	}
}

func (m *shopping) exec(conn *pgx.Conn, sql string) {
	_, err := conn.Exec(m.Context(), strings.ReplaceAll(sql, "@", m.schema))
	require.NoError(m, err, sql)
}

// transact reads from inside and outside a transaction, before and after it writes.
func (m *shopping) transact(s *shop) {
	m.exec(s.conns[0], []string{"BEGIN", "BEGIN ISOLATION LEVEL REPEATABLE READ"}[m.random.IntN(2)])
	for i := range 24 {
		if i == 6 {
			m.write(s.conns[1], m.plainWrites)
		}
		if i == 18 {
			m.exec(s.conns[0], "SAVEPOINT s")
			sql, args := m.pick(m.plainWrites)
			if _, err := s.conns[0].Exec(m.Context(), sql, args...); err != nil {
				m.exec(s.conns[0], "ROLLBACK TO s")
			}
		}
		m.read(s, s.conns[i%2])
	}
	m.exec(s.conns[0], []string{"COMMIT", "ROLLBACK"}[m.random.IntN(2)])
}

func (m *shopping) step() {
	at := 1 + m.random.IntN(len(m.shops)-1)
	s := m.shops[at]
	switch n := m.random.IntN(100); {
	case n < 14:
		m.write(m.shops[0].conns[0], m.plainWrites)
	case n < 22:
		m.open(shared.Fork(m, branch.MainName))
	case n < 26:
		forks, err := shared.Client.Branches(m.Context(), api.ForkRequest{From: s.Name, Count: 2})
		require.NoError(m, err)
		for _, fork := range forks {
			m.open(fork)
		}
	case n < 28:
		m.write(s.conns[2], m.plainWrites)
	case n < 31:
		_, err := shared.Client.Merge(m.Context(), api.MergeRequest{Branch: s.Name})
		require.NoError(m, err)
	case n < 38:
		m.write(s.conns[0], m.sly)
	case n < 44:
		m.transact(s)
	default:
		m.write(s.conns[m.random.IntN(2)], m.plainWrites)
	}
	for len(m.shops) > 6 {
		m.discard(1 + m.random.IntN(2))
	}
	for range 60 {
		s := m.shops[1+m.random.IntN(len(m.shops)-1)]
		m.read(s, s.conns[m.random.IntN(9)/4])
	}
}

func (m *shopping) discard(at int) {
	s := m.shops[at]
	m.shops = slices.Delete(m.shops, at, at+1)
	require.NoError(m, shared.Client.Discard(m.Context(), api.DiscardRequest{Branches: []string{s.Name}}))
	for _, conn := range s.conns {
		sql, args := m.pick(m.reads)
		_, err := conn.Exec(m.Context(), sql, args...)
		require.Error(m, err, "a discarded branch has answered")
	}
}

func TestKeptAnswersMatchPostgreSQL(t *testing.T) {
	before, fetched := recalled(t), shared.Counted(t, "tine_sql_rows_fetches_total")
	for seed, trade := range []trade{smallShop, smallShop, depot} {
		m := &shopping{T: t, trade: trade, random: rand.New(rand.NewPCG(uint64(seed), 0)), schema: fmt.Sprint("shop", areas.Add(1))}
		m.open(shared.Branch(t, branch.MainName))
		m.exec(m.shops[0].conns[0], m.tables)
		m.open(shared.Fork(t, branch.MainName))
		for range 120 {
			m.step()
		}
		for len(m.shops) > 1 {
			m.discard(1)
		}
	}
	require.Greater(t, recalled(t)-before, 500, "too few answers were kept for the test to mean anything")
	require.Greater(t, shared.Counted(t, "tine_sql_rows_fetches_total")-fetched, 100, "too few were composed")
}

// recalled counts the reads that the nodes have answered by themselves.
func recalled(t *testing.T) int { return shared.Counted(t, "tine_sql_recalled_total") }

// warm reads a row until the door has kept the answer.
func warm(t *testing.T, conn *pgx.Conn, sql, want string) {
	require.Eventually(t, func() bool {
		before := recalled(t)
		var got string
		return assert.NoError(t, conn.QueryRow(context.Background(), sql).Scan(&got)) && assert.Equal(t, want, got) && recalled(t) > before
	}, 30*time.Second, time.Millisecond)
}

func TestKeptAnswerEndsWithAnyWrite(t *testing.T) {
	const change = "UPDATE %s SET v = 'new' WHERE k = 'k'"
	for name, write := range map[string]func(s *site, elsewhere client.Branch){
		"another node": func(s *site, elsewhere client.Branch) { open(s.t, s.area, elsewhere).exec(change) },
		"a merge": func(s *site, _ client.Branch) {
			child := s.fork()
			child.exec(change)
			child.mustLand(s)
		},
		"a new schema": func(s *site, _ client.Branch) {
			open(s.t, s.area, s.Branch).exec("ALTER TABLE %s ALTER v TYPE text USING 'new'")
		},
		"a session that is gone": func(s *site, _ client.Branch) {
			other := open(s.t, s.area, s.Branch)
			other.exec("WITH changed AS (" + change + ") SELECT")
			require.NoError(s.t, other.sql.Close(s.t.Context()))
		},
		"a copy": func(s *site, _ client.Branch) {
			s.exec("TRUNCATE %s")
			_, err := s.sql.CopyFrom(s.t.Context(), pgx.Identifier{s.area}, []string{"k", "v"}, pgx.CopyFromRows([][]any{{"k", "new"}}))
			require.NoError(s.t, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			main := newSite(t)
			main.put(place{branch.Rows, "k"}, "old")
			via, sibling := byAddress(shared.Fork(t, branch.MainName)), byAddress(shared.Fork(t, branch.MainName))
			s, sql := open(t, main.area, via[0]), "SELECT v FROM "+main.area+" WHERE k = 'k'"
			warm(t, s.sql, sql, "old")
			write(s, via[1])
			for range 100 {
				var got string
				require.NoError(t, s.sql.QueryRow(t.Context(), sql).Scan(&got))
				require.Equal(t, "new", got)
			}
			warm(t, cluster.SQL(t, sibling[0]), sql, "old")
		})
	}
}

// Each write changes the answer without touching a row that was in it, or by way of another table.
func TestKeptAnswerEndsWithADistantWrite(t *testing.T) {
	m := &shopping{T: t, schema: fmt.Sprint("shop", areas.Add(1))}
	m.exec(cluster.SQL(t, shared.Branch(t, branch.MainName)), shopTables)
	for _, c := range []struct {
		query, first, write string
		rows                int
	}{
		{"SELECT total FROM @.orders ORDER BY id LIMIT 9", "2", "INSERT INTO @.orders VALUES (99, 1, 1)", 4},
		{"SELECT amount FROM @.lines WHERE o = 4 AND n = 1", "1", "DELETE FROM @.orders WHERE id = 4", 0},
	} {
		conn, query := cluster.SQL(t, shared.Fork(t, branch.MainName)), strings.ReplaceAll(c.query, "@", m.schema)
		warm(t, conn, query, c.first)
		m.exec(conn, c.write)
		require.Len(t, m.query(conn, query, nil), c.rows, c.write)
	}
}

// Each fork prints as the server did at its instant, whichever has asked first.
func TestKeptAnswersAcrossAReload(t *testing.T) {
	main := newSite(t)
	main.exec("ALTER TABLE %s ADD raw bytea DEFAULT 'a'")
	main.put(place{branch.Rows, "k"}, "")
	sql := "SELECT raw FROM " + main.area + " WHERE k = 'k'"
	printed := func(conn *pgx.Conn, sql string) string {
		results, err := conn.PgConn().Exec(t.Context(), sql).ReadAll()
		require.NoError(t, err)
		return string(results[0].Rows[0][0])
	}
	admin, err := pgx.Connect(t.Context(), shared.Plan.DatabaseURL())
	require.NoError(t, err)
	defer admin.Close(t.Context())
	forks := map[*pgx.Conn]string{cluster.SQL(t, byAddress(shared.Fork(t, branch.MainName))[0]): `\x61`}
	for _, step := range [][2]string{{"SET bytea_output = escape", "a"}, {"RESET bytea_output", `\x61`}} {
		require.NoError(t, admin.PgConn().Exec(t.Context(), "ALTER SYSTEM "+step[0]).Close())
		printed(admin, "SELECT pg_reload_conf()")
		require.Eventually(t, func() bool { return printed(admin, sql) == step[1] }, 30*time.Second, time.Millisecond)
		for conn, want := range forks {
			require.Equal(t, want, printed(conn, "WITH asked AS (SELECT) "+sql), "during %s", step[0])
			require.Equal(t, want, printed(conn, sql), "during %s", step[0])
		}
		// Only a new fork needs this wait. The server signals its processes one by one, and takes a new connection only once it has signalled all.
		later, err := pgx.Connect(t.Context(), shared.Plan.DatabaseURL())
		require.NoError(t, err)
		require.NoError(t, later.Close(t.Context()))
		forks[cluster.SQL(t, byAddress(shared.Fork(t, branch.MainName))[0])] = step[1]
		for conn, want := range forks {
			require.Eventually(t, func() bool {
				before := recalled(t)
				return assert.Equal(t, want, printed(conn, sql), "after %s", step[0]) && recalled(t) > before
			}, 30*time.Second, time.Millisecond)
			require.Equal(t, want, printed(conn, "WITH asked AS (SELECT) "+sql))
		}
	}
}

func TestPausedNodeForgetsItsAnswers(t *testing.T) {
	main := newSite(t)
	main.put(place{branch.Rows, "k"}, "old")
	sql := "SELECT v FROM " + main.area + " WHERE k = 'k'"
	for i, node := range []string{"node1", "node2", "node3"} {
		via := byAddress(shared.Fork(t, branch.MainName))
		reader := cluster.SQL(t, via[i])
		writer := open(t, main.area, via[(i+1)%3])
		warm(t, reader, sql, "old")
		resume := shared.Pause(t, node)
		writer.exec("UPDATE %s SET v = 'new' WHERE k = 'k'")
		answer := reader.PgConn().Exec(t.Context(), sql) // which is waiting when the node wakes
		resume()
		results, err := answer.ReadAll()
		require.NoError(t, err)
		require.Equal(t, "new", string(results[0].Rows[0][0]))
	}
}

// No reader on any node may see less than a write that has been acknowledged, or that another reader has seen.
func TestKeptAnswersRaceWrites(t *testing.T) {
	main := newSite(t)
	main.put(place{branch.Rows, "k"}, "")
	via, sibling := byAddress(shared.Fork(t, branch.MainName)), byAddress(shared.Fork(t, branch.MainName))
	var known, reads atomic.Int64
	var done atomic.Bool
	var readers sync.WaitGroup
	for i, b := range []client.Branch{via[0], via[0], via[0], via[1], sibling[0]} {
		conn := cluster.SQL(t, b)
		readers.Go(func() {
			for !done.Load() {
				least, got := known.Load(), int64(0)
				assert.NoError(t, conn.QueryRow(t.Context(), "SELECT length(v) FROM "+main.area+" WHERE k = $1", "k").Scan(&got))
				reads.Add(1)
				if i == 4 {
					assert.Zero(t, got, "a sibling's write")
				} else if assert.GreaterOrEqual(t, got, least) {
					known.CompareAndSwap(least, got)
				}
			}
		})
	}
	writers := []*site{open(t, main.area, via[0]), open(t, main.area, via[2])}
	for n := int64(1); n <= 120 && !t.Failed(); n++ {
		writers[n/110].exec("UPDATE %s SET v = $1 WHERE k = 'k'", strings.Repeat("v", int(n)))
		known.Store(n)
		for until := reads.Load() + 20; reads.Load() < until; {
			runtime.Gosched()
		}
	}
	done.Store(true)
	readers.Wait()
}

func TestAStatementThatTheDoorDescribesInABlockKeepsItsTable(t *testing.T) {
	main := newSite(t)
	via := byAddress(shared.Fork(t, branch.MainName))[0]
	s, other := open(t, main.area, via), open(t, main.area, via)
	write, read := "UPDATE "+main.area+" SET v = $1 WHERE k = 'k'", "SELECT v FROM "+main.area+" WHERE k = $1"
	_, err := other.sql.Exec(t.Context(), write, "claimed")
	require.NoError(t, err)
	_, err = other.sql.Exec(t.Context(), read, "k")
	require.NoError(t, err)

	s.exec("BEGIN -- %s")
	described, err := s.sql.Prepare(t.Context(), "write", write)
	require.NoError(t, err)
	require.Len(t, described.ParamOIDs, 1)
	for _, c := range []struct{ sql, code string }{
		{"BEGIN; LOCK " + main.area + " IN SHARE MODE NOWAIT", "55P03"},
		{"ROLLBACK", ""},
	} {
		require.Equal(t, c.code, sqlstate.Of(other.sql.PgConn().Exec(t.Context(), c.sql).Close()), c.sql)
	}
	require.Equal(t, "25001", sqlstate.Of(s.sql.PgConn().Exec(t.Context(), "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ").Close()))
	s.exec("ROLLBACK -- %s")
	other.exec("BEGIN; LOCK %s IN SHARE MODE NOWAIT; COMMIT")
}
