package rowstore

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/standin/postgres/postgrestest"
)

func bigShop(rows int) string {
	return fmt.Sprintf(`
		CREATE TABLE customers AS SELECT id, id || '@x' AS email FROM generate_series(1, %[1]d) id;
		CREATE TABLE orders AS SELECT id, id AS customer, 1 AS qty FROM generate_series(1, %[1]d) id;
		ALTER TABLE customers ADD PRIMARY KEY (id), ADD UNIQUE (email);
		ALTER TABLE orders ADD PRIMARY KEY (id), ADD FOREIGN KEY (customer) REFERENCES customers;
		CREATE INDEX ON orders (customer);
		ANALYZE`, rows)
}

// serverCPU returns the processor time of the server's sessions in this database.
func (w *world) serverCPU() (total time.Duration) {
	for _, pid := range w.query(`SELECT pid::text FROM pg_stat_activity WHERE datname = current_database() AND backend_type = 'client backend'`) {
		if stat, err := os.ReadFile("/proc/" + pid + "/schedstat"); err == nil {
			spent, _ := strconv.ParseInt(strings.Fields(string(stat))[0], 10, 64)
			total += time.Duration(spent)
		}
	}
	return total
}

// BenchmarkMerge stages and commits branches that updated customers, and added and deleted orders.
func BenchmarkMerge(b *testing.B) {
	for _, c := range []struct{ rows, written int }{{100_000, 150}, {1_000_000, 150}, {1_000_000, 30_000}} {
		w := newWorld(b, bigShop(c.rows))
		next := 1
		b.Run(fmt.Sprintf("rows=%d/written=%d", c.rows, c.written), func(b *testing.B) {
			w.TB = b
			var waits []time.Duration
			var cpu time.Duration
			for range b.N {
				a := w.fork(main)
				w.sql(fmt.Sprintf(`
					INSERT INTO %[1]s (tine_branch, c1, c2) SELECT %[3]d, id, id || '@y' FROM generate_series(%[4]d, %[5]d) id;
					INSERT INTO %[2]s (tine_branch, c1, c2, c3) SELECT %[3]d, -id, id, 2 FROM generate_series(%[4]d, %[5]d) id;
					INSERT INTO %[2]s (tine_branch, tine_deleted, c1) SELECT %[3]d, true, id FROM generate_series(%[4]d, %[5]d) id`,
					w.table(a, "customers").Versions(), w.table(a, "orders").Versions(), a.Branch, next, next+c.written/3-1))
				next += c.written / 3
				plan := w.plan(a, main)
				spent, began := w.serverCPU(), time.Now()
				require.Equal(b, c.written, w.run(plan).Changes)
				waits, cpu = append(waits, time.Since(began)), cpu+w.serverCPU()-spent
			}
			slices.Sort(waits)
			b.ReportMetric(float64(waits[b.N/2].Nanoseconds()), "ns/op")
			b.ReportMetric(float64(cpu.Microseconds())/float64(b.N), "server-µs/op")
		})
	}
}

// BenchmarkHistory measures what the history trigger adds to a single-row update of main.
func BenchmarkHistory(b *testing.B) {
	w := newWorld(b, bigShop(100_000))
	plain := &world{TB: b, conn: connect(b, newDatabase(b))}
	plain.sql(bigShop(100_000))
	var cpu [2]time.Duration
	for i := 0; b.Loop(); i++ {
		for side, db := range []*world{plain, w} {
			spent := db.serverCPU()
			for j := range 1000 {
				db.sql(`UPDATE orders SET qty = qty + 1 WHERE id = $1`, (i*1000+j)*7919%20_000+1)
			}
			cpu[side] += db.serverCPU() - spent
		}
	}
	b.ReportMetric(float64(cpu[0].Microseconds())/float64(b.N)/1000, "plain-server-µs/update")
	b.ReportMetric(float64(cpu[1].Microseconds())/float64(b.N)/1000, "tine-server-µs/update")
}

// BenchmarkPgbench runs pgbench on a server that waits for its disk: before, during and after Install.
func BenchmarkPgbench(b *testing.B) {
	address := postgrestest.StartWith(b, map[string]string{"fsync": "on", "shared_buffers": "1GB"})
	w := &world{TB: b, Store: open(b, address), conn: connect(b, address)}
	program := w.query(`SELECT setting || '/pgbench' FROM pg_config WHERE name = 'BINDIR'`)[0]
	require.NoError(b, exec.Command(program, "-i", "-s", "20", address).Run())
	// run returns the transactions a second, and the longest in milliseconds.
	run := func(meanwhile func()) (rate, longest float64) {
		const seconds = 5
		pgbench := exec.Command(program, "-n", "-c", "8", "-M", "prepared", "-T", fmt.Sprint(seconds), "-l", address)
		pgbench.Dir = b.TempDir()
		require.NoError(b, pgbench.Start())
		time.Sleep(time.Second)
		meanwhile()
		require.NoError(b, pgbench.Wait())
		log, err := os.ReadFile(filepath.Join(pgbench.Dir, fmt.Sprint("pgbench_log.", pgbench.Process.Pid)))
		require.NoError(b, err)
		for line := range strings.Lines(string(log)) {
			micros, _ := strconv.ParseFloat(strings.Fields(line)[2], 64)
			rate, longest = rate+1.0/seconds, max(longest, micros/1000)
		}
		return rate, longest
	}
	for b.Loop() {
		plainRate, plainLongest := run(func() {})
		_, installLongest := run(func() { require.NoError(b, w.Install(b.Context())) })
		tineRate, _ := run(func() {})
		require.NoError(b, w.Uninstall(b.Context()))
		b.Logf("plain %.0f tps, longest %.0f ms; during Install longest %.0f ms; with history %.0f tps", plainRate, plainLongest, installLongest, tineRate)
	}
}

// BenchmarkPrune times a round of reclaim after 4,000 updates of main and 20 forks
// and discards, while 1,000 cuts live, one of them older than all of the history.
func BenchmarkPrune(b *testing.B) {
	for _, kept := range []int{20_000, 200_000} {
		w := newWorld(b, bigShop(kept))
		w.fork(main)
		w.sql(`UPDATE orders SET qty = 2`)
		random := rand.NewZipf(rand.New(rand.NewPCG(1, 1)), 1.1, 1, uint64(kept-1))
		round := func() {
			for range 20 {
				w.fork(main)
				if len(w.live) > 1000 {
					w.discard(w.live[1])
				}
				ids := make([]uint64, 200)
				for i := range ids {
					ids[i] = random.Uint64() + 1
				}
				w.sql(`UPDATE orders SET qty = qty + 1 WHERE id = ANY ($1)`, ids)
			}
		}
		for range 55 {
			round()
		}
		w.reclaim()
		b.Run(fmt.Sprint("kept=", kept), func(b *testing.B) {
			w.TB = b
			var cpu time.Duration
			for b.Loop() {
				b.StopTimer()
				round()
				spent := w.serverCPU()
				b.StartTimer()
				w.reclaim()
				cpu += w.serverCPU() - spent
			}
			b.ReportMetric(float64(cpu.Microseconds())/float64(b.N), "server-µs/op")
			b.ReportMetric(float64(w.versions()), "versions")
		})
	}
}
