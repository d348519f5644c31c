package attach_test

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/test/cluster"
)

var benchFiles = flag.Int("files", 500_000, "how many files BenchmarkTree attaches")

// BenchmarkTree attaches a real directory to three nodes, and writes 10,000 files back to it. It runs once.
func BenchmarkTree(b *testing.B) {
	root, ctx := b.TempDir(), b.Context()
	name := func(top string, i int) string {
		return fmt.Sprintf("%s/pkg%03d/sub%02d/file%02d.go", top, i/10_000, i/100%100, i%100)
	}
	for i := range *benchFiles {
		path := filepath.Join(root, name("old", i))
		if i%100 == 0 {
			require.NoError(b, os.MkdirAll(filepath.Dir(path), 0o755))
		}
		require.NoError(b, os.WriteFile(path, nil, 0o644))
		require.NoError(b, os.Truncate(path, 8000))
	}
	c := cluster.Start(b, cluster.Options{Flags: []string{"--node-flag=--files=" + root}})
	status := func() api.PlainStatus {
		status, err := c.Client.Status(ctx)
		require.NoError(b, err)
		return append(status.Plain, api.PlainStatus{})[0]
	}
	rate := func(unit string, count int64, done func() bool) {
		start := time.Now()
		for !done() {
			time.Sleep(100 * time.Millisecond)
		}
		b.ReportMetric(float64(count)/time.Since(start).Seconds(), unit)
	}
	rate("attached/s", int64(*benchFiles)-status().Adopted, func() bool { return status().Attached })
	rate("rescanned/s", int64(*benchFiles), func() bool { return c.Tine(b, "rescan") != "" })

	const written = 10_000
	main := c.Branch(b, "main")
	require.NoError(b, client.OpenFiles(main.Doors, main.Credentials).WriteFiles(ctx, func(yield func(client.File) bool) {
		for i := 0; i < written && yield(client.File{Path: name("new", i), Data: make([]byte, 8000)}); i++ {
		}
	}))
	rate("written/s", int64(status().Pending), func() bool { return status().Pending == 0 })
	require.FileExists(b, filepath.Join(root, name("new", written-1)))
}
