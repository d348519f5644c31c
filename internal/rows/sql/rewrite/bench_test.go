package rewrite

import (
	_ "embed"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rows/schema"
)

//go:embed testdata/orders.sql
var ordersSQL string

func ordersSchema(orders int) string {
	return strings.ReplaceAll(ordersSQL, ":orders", strconv.Itoa(orders))
}

var (
	benchOrders   = flag.Int("orders", 200_000, "orders in the benchmark's database, each with three items")
	benchSiblings = flag.Int("siblings", 20_000, "other branches, which each write the hottest order and 20 more")
)

// shapes are the statements of the standard rollout. Each takes the number of an order.
var shapes = []struct{ name, sql string }{
	{"nothing", `SELECT $1::int8`},
	{"key", `SELECT * FROM orders WHERE id = $1`},
	{"hottest key", `SELECT * FROM orders WHERE id = $1`},
	{"unique index", `SELECT * FROM customers WHERE email = $1`},
	{"index", `SELECT * FROM orders WHERE customer_id = $1 ORDER BY id`},
	{"join", `SELECT i.line, i.quantity, p.name, p.price, o.status, c.email FROM orders o JOIN customers c ON c.id = o.customer_id
		JOIN items i ON i.order_id = o.id JOIN products p ON p.id = i.product_id WHERE o.id = $1 ORDER BY i.line`},
	{"range", `SELECT * FROM orders WHERE id >= $1 AND id < 2000000000 ORDER BY id LIMIT 20`},
	{"text range", `SELECT * FROM customers WHERE email >= $1 ORDER BY email LIMIT 20`},
	{"join with limit", `SELECT * FROM orders o JOIN customers c ON c.id = o.customer_id WHERE o.id >= $1 ORDER BY o.id LIMIT 20`},
	{"scan", `SELECT count(*), sum(total) FROM orders WHERE total < $1::int8 + 1000`},
	{"update", `UPDATE orders SET status = 'paid', total = 5 WHERE id = $1`},
	{"insert", `INSERT INTO orders (customer_id, placed, status, total, note) VALUES ($1, '2024-01-01', 'new', 1, '') RETURNING id`},
	{"upsert", `INSERT INTO items VALUES ($1, 2, 1, 9) ON CONFLICT (order_id, line) DO UPDATE SET quantity = excluded.quantity`},
}

// BenchmarkStatements reports the CPU time of the server for each shape of
// statement. Every branch has written 100 rows, and main has rewritten a tenth of
// its orders since the forks, the hottest of them a hundred times.
func BenchmarkStatements(b *testing.B) {
	w := newWorld(b, ordersSchema(*benchOrders), Options{})
	plain := newDatabase(b, ordersSchema(*benchOrders))
	random := rand.New(rand.NewPCG(1, 2))
	zipf := rand.NewZipf(random, 1.1, 10, uint64(*benchOrders/5-1))
	pick := func() string { return fmt.Sprint(1 + zipf.Uint64()*7907%uint64(*benchOrders/5)) }

	depths := []*branch.View{w.root}
	for range 30 {
		view := w.fork(depths[len(depths)-1])
		w.last += branch.ID(*benchSiblings / 30)
		s := w.open(view)
		for range 25 {
			s.must(`UPDATE orders SET total = total + 1 WHERE id IN (1, $1, $2)`, pick(), pick())
			s.must(`UPDATE customers SET balance = balance + 1 WHERE id = $1`, pick())
			s.must(`UPDATE items SET quantity = quantity + 1 WHERE order_id = $1 AND line = 1`, pick())
		}
		depths = append(depths, view)
	}
	catalog, err := w.store.Catalog(b.Context(), w.root)
	require.NoError(b, err)
	w.main.script(fmt.Sprintf(`
		INSERT INTO %[1]s (tine_branch, c1, c2, c3, c4, c5, c6) SELECT branch, o.* FROM generate_series(2, %[2]d) branch, generate_series(0, 20) n, orders o
		WHERE branch %% (%[3]d / 30 + 1) <> 2 AND id = 1 + n * (1 + branch %% 997);
		INSERT INTO tine.fences SELECT int8range(n, n + 1) FROM generate_series(%[2]d + 10, %[2]d + 4000, 2) n;
		UPDATE orders SET note = 'later' WHERE id %% 10 = 1`, catalog.Table(schema.Name{Schema: "public", Name: "orders"}).Versions(), w.last, *benchSiblings))
	for range 100 {
		w.main.must(`UPDATE orders SET total = total + 1 WHERE id = 1`)
	}
	w.main.script(`VACUUM ANALYZE`)
	plain.script(`VACUUM ANALYZE`)
	for _, s := range []*session{plain, w.main} {
		s.script(`SET max_parallel_workers_per_gather = 0; SET jit = off`)
	}

	general := w.open(depths[2])
	general.scope.NoArgs = true
	sides := []struct {
		name string
		*session
	}{{"plain", plain}, {"main", w.main}, {"depth 1", w.open(depths[1])}, {"depth 2", w.open(depths[2])}, {"depth 30", w.open(depths[30])}, {"views at 2", general}}
	for _, shape := range shapes {
		sql, turn := shape.sql, 20
		if shape.name == "scan" {
			turn = 1
		}
		argument := map[string]func() string{
			"hottest key":  func() string { return "1" },
			"unique index": func() string { return pick() + "@example.com" },
		}[shape.name]
		if argument == nil {
			argument = pick
		}
		// The sides take turns, so that a busy machine slows them alike.
		b.Run(shape.name, func(b *testing.B) {
			spent := make([]int64, len(sides))
			for i, side := range sides {
				for range 8 {
					side.must(sql, argument())
				}
				spent[i] = -side.cpu()
			}
			for b.Loop() {
				for _, side := range sides {
					for range turn {
						side.must(sql, argument())
					}
				}
			}
			for i, side := range sides {
				b.ReportMetric(float64(spent[i]+side.cpu())/1000/float64(b.N*turn), strings.ReplaceAll(side.name, " ", "-")+"-µs")
			}
		})
	}
}

// cpu returns the nanoseconds for which the session's backend has run.
func (s *session) cpu() int64 {
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/schedstat", s.conn.PID()))
	require.NoError(s.t, err)
	nanoseconds, err := strconv.ParseInt(strings.Fields(string(text))[0], 10, 64)
	require.NoError(s.t, err)
	return nanoseconds
}

// BenchmarkTranslation times a text that misses the cache, once its views exist.
func BenchmarkTranslation(b *testing.B) {
	w := newWorld(b, ordersSchema(1000), Options{})
	s := w.open(w.fork(w.root))
	s.scope.Idle, s.scope.Watched = true, true
	serial := 0
	for _, shape := range shapes {
		b.Run(shape.name, func(b *testing.B) {
			translate := func() {
				serial++
				_, err := s.branch.Rewrite(b.Context(), fmt.Sprintf("%s /* %d */", shape.sql, serial), s.scope)
				require.NoError(b, err)
			}
			for translate(); b.Loop(); {
				translate()
			}
		})
	}
}
