package filecache

import (
	"sync"

	"github.com/maypok86/otter/v2"

	"github.com/tinedb/tine/internal/blob"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

const (
	sharedListEntries = 500_000
	sharedRuns        = 1 << 18
	sharedLineages    = 1 << 20 // counted in their directories
)

// Host is what one process's caches share. Each finds here only
// what a door has shown to its own credentials: chunks by the extents of its
// files, and listings by the tree that its branch inherits.
type Host struct {
	chunks   shelves
	listings *otter.Cache[inherited, *Listing]
	lineages *otter.Cache[filewire.Base, *lineage]
	runs     *otter.Cache[blob.Extent, []filewire.Range] // of patched holes
	main     history

	fetching flights[chunk]
	listing  flights[inherited]
	guesses  chan struct{} // bounds the fetches that nobody has asked for yet

	mu        sync.Mutex
	tenancies map[shard][]*tenancy
}

// LeastBytes is the room for contents that suits a process which cannot tell what its machine can spare.
const LeastBytes = 256 << 20

// NewHost returns a Host with empty caches, and that much room for contents.
func NewHost(bytes uint64) *Host {
	inline := func(upkeep func()) { upkeep() } // waking a goroutine costs more
	return &Host{
		chunks: newShelves(bytes),
		listings: otter.Must(&otter.Options[inherited, *Listing]{
			MaximumWeight: sharedListEntries, Executor: inline,
			Weigher: func(_ inherited, l *Listing) uint32 { return uint32(1 + len(l.Entries)) },
		}),
		lineages: otter.Must(&otter.Options[filewire.Base, *lineage]{
			MaximumWeight: sharedLineages, Executor: inline,
			Weigher: func(_ filewire.Base, l *lineage) uint32 { return uint32(32 + len(l.diverged)) },
		}),
		runs: otter.Must(&otter.Options[blob.Extent, []filewire.Range]{
			MaximumWeight: sharedRuns, Executor: inline,
			Weigher: func(_ blob.Extent, runs []filewire.Range) uint32 { return uint32(16 + len(runs)) },
		}),
		guesses:   make(chan struct{}, maxGuesses),
		tenancies: map[shard][]*tenancy{},
	}
}

// ContentBytes is the memory that cached contents take, which is outside Go's heap.
func (h *Host) ContentBytes() int64 { return h.chunks.fetched.bytes() + h.chunks.written.bytes() }
