package local

import (
	"bytes"
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/tinedb/tine/internal/base/fault"
)

// A file that has been made or emptied, and is not closed yet, is truly part written. But to whoever forks at that instant
// it looks torn. So a batch that others will read waits a little for such files to be closed, and lets no more begin.
// No promise rests on this. The kernel is told not to report closes, which would cost every reader a request, so /proc is asked.

var rewritePatience = fault.Wait("REWRITE", 500*time.Millisecond)

const (
	// longestLook bounds a look at /proc, and what it counts for, so that a pause of the whole process does not use patience up.
	longestLook = 100 * time.Millisecond
	settleStep  = time.Millisecond
	quietStep   = 25 * time.Millisecond
)

type rewrites struct {
	open     map[*Node]*rewrite
	settling bool
}

type rewrite struct {
	thread uint32
	began  time.Time
	waited time.Duration
}

// opening reports whether the call that made or emptied n may have yet to give its thread a descriptor, so that /proc shows none.
func (w *rewrite) opening(n *Node) bool {
	if n.File.Size > 0 || time.Since(w.began) > rewritePatience {
		return false
	}
	_, err := os.Stat(fmt.Sprint("/proc/", w.thread))
	return err == nil
}

func (r *rewrites) begin(n *Node, thread uint32) {
	if r.open == nil || len(r.open) >= 2*maxWeight {
		r.open = map[*Node]*rewrite{}
	}
	r.open[n] = &rewrite{thread: thread, began: time.Now()}
}

// rewriting reports whether any file is still worth waiting for, given how much longer the caller will wait before it asks again.
func (t *Tree) rewriting(step time.Duration) bool {
	asked, inodes := maps.Clone(t.rewrites.open), map[uint32][]uint64{}
	for _, w := range asked {
		inodes[w.thread] = nil
	}
	began, unread := time.Now(), map[uint32]bool{}
	if len(inodes) > 0 {
		t.unlocked(func() {
			for thread := range inodes {
				inodes[thread], unread[thread] = openInodes(thread, began.Add(longestLook))
			}
		})
	}
	step += min(time.Since(began), longestLook)
	for n, w := range asked {
		closed := !unread[w.thread] && !slices.Contains(inodes[w.thread], n.File.Inode) && !w.opening(n)
		w.waited += step
		if t.rewrites.open[n] == w && (closed || n.Links == 0 || w.waited > rewritePatience) {
			delete(t.rewrites.open, n)
		}
	}
	return len(t.rewrites.open) > 0
}

// openInodes returns those that a thread has open, as far as this process may know, and whether time ran out first.
func openInodes(thread uint32, deadline time.Time) (inodes []uint64, more bool) {
	dir := fmt.Sprintf("/proc/%d/fdinfo/", thread)
	if time.Now().After(deadline) {
		return nil, true
	}
	descriptors, _ := os.ReadDir(dir)
	for _, descriptor := range descriptors {
		if time.Now().After(deadline) {
			return inodes, true
		}
		info, _ := os.ReadFile(dir + descriptor.Name())
		_, rest, _ := bytes.Cut(info, []byte("\nino:\t"))
		digits, _, _ := bytes.Cut(rest, []byte("\n"))
		if inode, err := strconv.ParseUint(string(digits), 10, 64); err == nil {
			inodes = append(inodes, inode)
		}
	}
	return inodes, false
}

// settle returns at an instant when no file is being rewritten, or patience has run out.
func (t *Tree) settle() {
	t.rewrites.settling = true
	for t.rewriting(settleStep) {
		t.unlocked(func() { time.Sleep(settleStep) })
	}
	t.rewrites.settling = false
	t.changed.Broadcast()
}

// sealWhenQuiet is the timer's seal, which holds nobody up. It takes the lock itself.
func (t *Tree) sealWhenQuiet() {
	t.Lock()
	defer t.Unlock()
	sealed := t.sealed
	for waited := time.Duration(0); waited < sealAfter && t.sealed == sealed && t.rewriting(quietStep); waited += quietStep {
		t.unlocked(func() { time.Sleep(quietStep) })
	}
	if t.sealed == sealed {
		t.seal()
	}
}
