package sqldoor

import (
	"context"
	"flag"
	"runtime"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"github.com/tinedb/tine/internal/branch"
)

// BenchmarkReadByKey includes the client, and with "plain" shows what that costs alone.
func BenchmarkReadByKey(b *testing.B) {
	door := startDoor(b, Config{})
	for name, url := range map[string]string{"plain": plain.URL(), "main": door.url(branch.Main), "fork": door.url(fork(b))} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			b.RunParallel(func(pb *testing.PB) {
				conn := must(pgx.Connect(b.Context(), url))
				defer conn.Close(b.Context())
				for pb.Next() {
					must(conn.Exec(context.Background(), "SELECT note FROM t WHERE id = $1", 1))
				}
			})
		})
	}
}

var idleClients = flag.Int("idle", 2000, "clients of BenchmarkIdleClients")

// BenchmarkIdleClients reports the memory of a client that has run a statement, with its socket's other end.
func BenchmarkIdleClients(b *testing.B) {
	door := startDoor(b, Config{})
	inUse := func() float64 {
		var m runtime.MemStats
		for range 4 { // each collection halves a stack at most
			runtime.GC()
		}
		runtime.ReadMemStats(&m)
		return float64(m.HeapAlloc + m.StackInuse)
	}
	before := inUse()
	for range *idleClients {
		conn := must(pgconn.Connect(b.Context(), door.url(fork(b))))
		must(conn.Prepare(b.Context(), "read", "SELECT note FROM t WHERE id = 1", nil))
		must(conn.ExecPrepared(b.Context(), "read", nil, nil, nil).Close())
		socket := must(conn.Hijack()).Conn
		b.Cleanup(func() { _ = socket.Close() })
	}
	b.ReportMetric((inUse()-before)/float64(*idleClients), "B/client")
}

// BenchmarkCrowd times a fork's write while many others listen, hold a lock, or sit in a transaction that has read.
func BenchmarkCrowd(b *testing.B) {
	door, began := startDoor(b, Config{}), time.Now()
	var crowd errgroup.Group
	crowd.SetLimit(200)
	for i := range *idleClients {
		url := door.url(fork(b))
		crowd.Go(func() error {
			conn := connect(b, url)
			_, err := conn.Exec(b.Context(), []string{"LISTEN jobs", "SELECT pg_advisory_lock(1)", "BEGIN; SELECT note FROM t WHERE id = 1"}[i%3])
			return err
		})
	}
	must(0, crowd.Wait())
	gathered, conn := time.Since(began), door.connect(b, fork(b))
	for b.Loop() {
		exec(b, conn, "UPDATE t SET note = 'x' WHERE id = 1")
	}
	b.ReportMetric(gathered.Seconds(), "s/crowd")
	b.ReportMetric(float64(door.backends(b)), "backends")
}
