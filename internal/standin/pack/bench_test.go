package pack_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/blob/blobtest"
	"github.com/tinedb/tine/internal/standin/pack"
)

var disks = map[string]func(*testing.B, string) blob.Driver{
	"files": func(b *testing.B, dir string) blob.Driver {
		driver, err := blob.OpenDir(dir)
		require.NoError(b, err)
		return driver
	},
	"pack": func(b *testing.B, dir string) blob.Driver {
		disk, err := pack.Open(dir)
		require.NoError(b, err)
		return disk
	},
}

func BenchmarkLife(b *testing.B) {
	for name, open := range disks {
		for _, writers := range []int{1, 64} {
			b.Run(fmt.Sprintf("%s/writers=%d", name, writers), func(b *testing.B) {
				driver := open(b, b.TempDir())
				defer driver.Close()
				blobtest.BenchmarkLife(b, driver, writers, 0)
			})
		}
	}
}
