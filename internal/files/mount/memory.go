package mount

import (
	"context"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/base/mishap"
	"github.com/tinedb/tine/internal/base/retry"
	filecache "github.com/tinedb/tine/internal/files/cache"
)

// memoryBudget is for the process's heap, journals and cached contents: a share of the memory of the machine, or of the container.
func memoryBudget() int64 {
	const share, least = 16, 4 * filecache.LeastBytes
	if given, _ := strconv.ParseInt(os.Getenv("TINE_MOUNT_MEMORY_BYTES"), 10, 64); given > 0 {
		return given
	}
	memory, _ := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)() // zero if neither is known
	return max(int64(memory/share), least)
}

// cacheBytes is the part of that for contents. A larger machine runs more rollouts, and a file that any of them has read costs the cluster nothing for the next.
func cacheBytes() uint64 { return uint64(min(memoryBudget()/4, 4<<30)) }

// keepToBudget has the collector work harder as the process nears its budget. What cannot be collected is mostly the
// files that mounts remember. So past three quarters of the budget, the mounts that remember most forget those that are not in use.
func (s *server) keepToBudget(ctx context.Context) {
	const every = 250 * time.Millisecond
	budget, heap := memoryBudget(), []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/gogc:percent"}}
	for pause, limit := every, int64(0); retry.Sleep(ctx, pause); {
		metrics.Read(heap)
		live, outside := int64(heap[0].Value.Uint64()), s.store.Bytes()+s.shared.Caches.ContentBytes()
		paceCollector(live, budget, int(heap[1].Value.Uint64()))
		if next := max(budget-outside, live+live/8); max(next-limit, limit-next) > budget/64 { // a change stops every goroutine
			limit = next
			debug.SetMemoryLimit(limit)
		}
		pause = every
		if excess := live + outside - budget*3/4; excess > 0 {
			began := time.Now()
			s.shed(excess + budget/8)
			pause = max(every, time.Since(began)) // in case all of it is in use
		}
	}
}

// paceCollector leaves the heap a sixteenth of the budget to grow by, within limits. A small heap is then not
// collected all the time, and a large one is not doubled. It leaves alone a collector that is off, or that the user has set.
func paceCollector(live, budget int64, percent int) {
	const least, most = 50, 400
	next := int(min(max(100*(budget/16)/max(live, 1), least), most))
	if far := max(next-percent, percent-next) > percent/4; far && percent > 0 && os.Getenv("GOGC") == "" {
		debug.SetGCPercent(next)
	}
}

// shed has mounts forget about so many bytes' worth of files.
func (s *server) shed(bytes int64) {
	const fileBytes, fewFiles, patience = 500, 1000, 2 * time.Second
	remembered := map[served]int{}
	for _, m := range s.lodgings.served() {
		if files := m.Remembered(); files > fewFiles {
			remembered[m] = files
		}
	}
	if len(remembered) == 0 {
		return
	}
	var shedding sync.WaitGroup
	for _, m := range slices.SortedFunc(maps.Keys(remembered), func(a, b served) int { return remembered[b] - remembered[a] }) {
		if bytes > 0 {
			shedding.Go(func() {
				if mishap.Run(m.Shed) == nil && m.Remembered() < remembered[m]/2 {
					fault.Point("mount.shed")
				}
			})
		}
		bytes -= int64(remembered[m]) * fileBytes
	}
	shed, done := context.WithTimeout(context.Background(), patience)
	go func() {
		defer done()
		shedding.Wait()
	}()
	<-shed.Done()
	runtime.GC() // to learn what is left
}

func (ls *lodgings) served() (mounts []served) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	for _, l := range ls.byKey {
		if l.mount != nil {
			mounts = append(mounts, l.mount)
		}
	}
	return mounts
}
