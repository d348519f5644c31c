package mount

import (
	"os"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/maypok86/otter/v2"

	"github.com/tinedb/tine/internal/branch"
)

const (
	chunkCacheBytes   = 256 << 20
	sharedListEntries = 500_000
)

// Host is what one process's mounts of one cluster share. A mount finds in the
// caches only what a door has shown to its own credentials: chunks by the
// extents of its files, and listings by the tree that its branch inherits.
type Host struct {
	noEpochs bool        // for tests of what must be done before Linux 6.16
	owner    *fuse.Owner // of every file, unless the process is root's
	chunks   *otter.Cache[chunk, []byte]
	listings *otter.Cache[inherited, []entry]

	guesses chan struct{} // bounds the fetches that nobody has asked for yet

	mu        sync.Mutex
	tenancies map[branch.ShardID][]*tenancy
}

// NewHost returns a Host with empty caches.
func NewHost() *Host {
	h := &Host{
		noEpochs: os.Getenv("TINE_MOUNT_NO_EPOCHS") != "",
		chunks: otter.Must(&otter.Options[chunk, []byte]{
			MaximumWeight: chunkCacheBytes,
			Weigher:       func(_ chunk, data []byte) uint32 { return uint32(cap(data) + 256) },
		}),
		listings: otter.Must(&otter.Options[inherited, []entry]{
			MaximumWeight: sharedListEntries,
			Weigher:       func(_ inherited, entries []entry) uint32 { return uint32(1 + len(entries)) },
		}),
		guesses:   make(chan struct{}, maxGuesses),
		tenancies: map[branch.ShardID][]*tenancy{},
	}
	if os.Geteuid() != 0 {
		h.owner = fuse.CurrentOwner()
	}
	return h
}
