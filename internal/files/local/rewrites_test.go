package local

import (
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	filewire "github.com/tinedb/tine/internal/files/wire"
)

type idleKernel struct{ Kernel }

func (idleKernel) Away(slow func()) { slow() }

func TestAFileIsAwaitedBeforeItsOpenHasReturned(t *testing.T) {
	tree, n := &Tree{Locker: new(sync.Mutex), kernel: idleKernel{}}, &Node{Links: 1, File: &filewire.File{Inode: 1 << 62}} // which this process has not got open
	tree.Lock()
	defer tree.Unlock()
	tree.rewrites.begin(n, uint32(os.Getpid()))
	tree.rewrites.open[n].began = time.Now().Add(time.Hour) // however slow the test is
	require.True(t, tree.rewriting(settleStep))
	n.File.Size = 1
	require.False(t, tree.rewriting(settleStep))
}
