package follow

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/standin/postgres/postgrestest"
)

var (
	benchRows  = flag.Int("rows", 200_000, "in the benchmarks' table")
	benchFsync = flag.String("fsync", "on", "of the benchmarks' servers")
)

const mainRate = 2000 // rows a second

func benchWorld(b *testing.B, idleTables int) *world {
	settings := map[string]string{"fsync": *benchFsync, "shared_buffers": "1GB"}
	setup := fmt.Sprintf(`
		CREATE TABLE items (id int8 PRIMARY KEY, owner int, n int, made timestamptz DEFAULT now(), note text);
		INSERT INTO items SELECT n, n %% 1000, 0, now(), repeat(md5(n::text), 4) FROM generate_series(1, %d) n;
		CREATE INDEX ON items (owner);`, *benchRows)
	for i := range idleTables {
		setup += fmt.Sprintf(`CREATE TABLE idle%d (id serial PRIMARY KEY);`, i)
	}
	return worldAt(b, postgrestest.StartWith(b, settings), postgrestest.StartWith(b, settings), setup)
}

// update changes one row in each transaction, at mainRate, until stop says how many.
func (w *world) update() (stop func() int) {
	const writers = 8
	ctx, cancel := context.WithCancel(w.Context())
	var group sync.WaitGroup
	var counts [writers]int
	for i := range writers {
		conn, random := dial(w, w.mainURL), rand.New(rand.NewPCG(1, uint64(i)))
		group.Go(func() {
			for due := time.Now(); retry.Sleep(ctx, time.Until(due)) && ctx.Err() == nil; due = due.Add(writers * time.Second / mainRate) {
				if _, err := conn.Exec(w.Context(), `UPDATE items SET n = n + 1 WHERE id = $1`, 1+random.IntN(*benchRows)); err == nil {
					counts[i]++
				}
			}
		})
	}
	return func() (sum int) {
		cancel()
		group.Wait()
		for _, count := range counts {
			sum += count
		}
		return sum
	}
}

// busy returns the CPU time so far of a server's processes that meet a condition.
func (w *world) busy(server *pgx.Conn, condition string) (sum time.Duration) {
	for _, pid := range ask[[]int](w, server, `SELECT ARRAY(SELECT pid FROM pg_stat_activity WHERE `+condition+`)`) {
		var spent time.Duration
		stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/schedstat", pid))
		_, _ = fmt.Sscan(string(stat), &spent)
		sum += spent
	}
	return sum
}

// timeForks reports how long after a cut the host has it, with main busy and 20 cuts a second, and the cores that following takes.
func timeForks(b *testing.B, w *world, followers string, reach func()) {
	stop := w.update()
	time.Sleep(time.Second)
	start, main, host := time.Now(), w.busy(w.onMain, followers), w.busy(w.onHost, followers)
	var cuts, waits []time.Duration
	for b.Loop() {
		time.Sleep(rand.N(100 * time.Millisecond))
		asked := time.Now()
		w.fork()
		cut := time.Now()
		reach()
		cuts, waits = append(cuts, cut.Sub(asked)), append(waits, time.Since(cut))
	}
	elapsed := time.Since(start)
	b.ReportMetric(float64(w.busy(w.onMain, followers)-main)/float64(elapsed), "main-cores")
	b.ReportMetric(float64(w.busy(w.onHost, followers)-host)/float64(elapsed), "host-cores")
	b.ReportMetric(float64(stop())/(elapsed.Seconds()+1), "rows/s")
	slices.Sort(cuts)
	slices.Sort(waits)
	b.ReportMetric(cuts[len(cuts)/2].Seconds()*1e3, "cut-p50-ms")
	b.ReportMetric(waits[len(waits)/2].Seconds()*1e3, "wait-p50-ms")
	b.ReportMetric(waits[len(waits)*99/100].Seconds()*1e3, "wait-p99-ms")
	b.ReportMetric(0, "ns/op")
}

const followers = `application_name = 'tine follower'`

func BenchmarkReach(b *testing.B) {
	for _, idle := range []int{0, 100, 1000} {
		b.Run(fmt.Sprint(1+idle, " tables"), func(b *testing.B) {
			w := benchWorld(b, idle)
			w.join()
			w.reach(w.fork().Cut.Rows)
			timeForks(b, w, followers, func() { w.reach(w.forks[len(w.forks)-1].Cut.Rows) })
		})
	}
}

func ownTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkCatchUp times a host that has missed an update of one row in twenty.
func BenchmarkCatchUp(b *testing.B) {
	w := benchWorld(b, 0)
	w.join()
	w.reach(w.fork().Cut.Rows)
	var node, main, host time.Duration
	var rows float64
	for b.Loop() {
		b.StopTimer()
		w.unwatched(func() {
			w.sql(`UPDATE items SET n = n + 1 WHERE random() < 0.05`)
			rows += float64(*benchRows) * 0.05
			node -= ownTime()
			b.StartTimer()
		})
		w.reach(w.fork().Cut.Rows)
		node, main, host = node+ownTime(), main+w.busy(w.onMain, followers), host+w.busy(w.onHost, followers)
	}
	b.ReportMetric(rows/b.Elapsed().Seconds(), "rows/s")
	for name, spent := range map[string]time.Duration{"node": node, "main": main, "host": host} {
		b.ReportMetric(float64(spent.Microseconds())/rows, name+"-µs/row")
	}
}

// BenchmarkCopy times a new host, indexes included, while main is busy. Run it with -benchtime 1x.
func BenchmarkCopy(b *testing.B) {
	w := benchWorld(b, 0)
	defer w.update()()
	for b.Loop() {
		w.join()
		w.reach(w.fork().Cut.Rows)
	}
	b.ReportMetric(float64(*benchRows)/b.Elapsed().Seconds(), "rows/s")
	b.ReportMetric(ask[float64](w, w.onMain, `SELECT pg_total_relation_size('items') / 1e6`)/b.Elapsed().Seconds(), "MB/s")
}

// BenchmarkSeed adds a second host, from the first and from main in turn.
func BenchmarkSeed(b *testing.B) {
	w := benchWorld(b, 0)
	w.join()
	w.reach(w.fork().Cut.Rows)
	w.sql(`UPDATE items SET n = 1 WHERE id % 5 = 0`)
	w.reach(w.fork().Cut.Rows)
	for i := range 6 {
		b.Run([]string{"from a host", "from main"}[i%2], func(b *testing.B) {
			first := *w
			first.TB = b
			other := first.second(postgrestest.StartWith(b, map[string]string{"fsync": *benchFsync, "shared_buffers": "1GB"}))
			other.donors = other.donors[:1-i%2]
			before := w.busy(w.onMain, followers)
			for b.Loop() {
				other.join()
				other.reach(other.fork().Cut.Rows)
			}
			b.ReportMetric((w.busy(w.onMain, followers) - before).Seconds(), "main-cpu-s")
			b.ReportMetric(other.busy(other.onHost, followers).Seconds(), "host-cpu-s")
			b.ReportMetric(ask[float64](w, w.onMain, `SELECT pg_total_relation_size('items') / 1e6`)/b.Elapsed().Seconds(), "MB/s")
			other.Close()
			if err := Dismiss(b.Context(), w.main, other.host.Host()); err != nil {
				b.Fatal(err)
			}
		})
	}
}
