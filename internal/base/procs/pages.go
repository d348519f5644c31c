package procs

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"runtime/debug"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

const (
	hugePage = 2 << 20
	// largeRun is more than a thread's stack, and less than the heap or a memtable.
	largeRun   = 12 << 20
	pagesEvery = 2 * time.Second
	// To collapse a program's pages takes about a tenth of this. One that has worked less has little to gain.
	leastWork = time.Second
	// Huge pages make idle memory resident, for which a memory limit under this has no room.
	roomyLimit = 1 << 30
)

// keepPagesHuge asks for huge pages under the program's large memory, until ctx ends. A server that
// is woken for a few microseconds at a time finds the TLB cold, and in a virtual machine each miss
// walks two page tables. Many kernels give huge pages only to those who ask, and Go does not.
// All of it is advice, which a kernel is free to refuse.
func keepPagesHuge(ctx context.Context) {
	var advised map[uintptr]bool
	for ticker := time.Tick(pagesEvery); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker:
		}
		if debug.SetMemoryLimit(-1) < roomyLimit {
			return
		}
		advised = advise(advised, worked())
	}
}

// advise asks for the pages that are new since its last call, and returns all that have been asked for.
func advise(advised map[uintptr]bool, worked time.Duration) map[uintptr]bool {
	if worked < leastWork {
		return nil
	}
	mappings, _ := os.ReadFile("/proc/self/maps")
	present := map[uintptr]bool{}
	for _, run := range largeRuns(mappings) {
		for page := (run.start + hugePage - 1) / hugePage * hugePage; page+hugePage <= run.end; page += hugePage {
			present[page] = true
			if !advised[page] {
				_, _, _ = unix.Syscall(unix.SYS_MADVISE, page, hugePage, unix.MADV_HUGEPAGE)
				_, _, _ = unix.Syscall(unix.SYS_MADVISE, page, hugePage, unix.MADV_COLLAPSE)
			}
		}
	}
	return present
}

type addresses struct{ start, end uintptr }

// largeRuns finds, in the text of /proc/PID/maps, the long unbroken runs of code or of private, nameless data.
func largeRuns(mappings []byte) (runs []addresses) {
	var run addresses
	end := func() {
		if run.end-run.start >= largeRun {
			runs = append(runs, run)
		}
	}
	for line := range bytes.Lines(mappings) {
		fields := strings.Fields(string(line))
		if len(fields) < 5 || fields[1] != "r-xp" && (fields[1] != "rw-p" || fields[4] != "0") {
			continue
		}
		var next addresses
		if _, err := fmt.Sscanf(fields[0], "%x-%x", &next.start, &next.end); err != nil {
			continue
		}
		if next.start != run.end {
			end()
			run.start = next.start
		}
		run.end = next.end
	}
	end()
	return runs
}
