package sharedfs

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/tinedb/tine/internal/files/mount/kernel"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// The kernel may cut one write into several requests, and does not say which is the
// last. If a commit fell between two pieces of an append, another mount's could
// land there too. So a draft is held back until the call that last appended to it is known to have ended.
//
// A call keeps the inode locked, so it has ended once another thread writes, or its own does anything else.
// Failing that, /proc counts the writes that each thread has finished. For a thread with no number there, see append_lock.go.

const (
	// minCutPiece is the least that direct I/O sends of a longer write: one byte from each of a request's pages.
	minCutPiece = kernel.MaxTransfer / 4096
	// sequelWait is how long a draft is held for a call that sends nothing more, unless its thread is seen to be stalled.
	sequelWait = 5 * time.Second
	// sleepWait is how long it is held for a thread that cannot be interrupted, if /proc does not say in which call.
	sleepWait = 5 * time.Minute
	// blindWait stands in for it if /proc cannot tell. A sequel comes within microseconds of running again.
	blindWait = 250 * time.Millisecond
	// lookPause is between looks at a call. A fifth of each wait must be spent looking, so that a pause of this process does not use it up.
	lookPause = time.Millisecond
	// maxWriteCall is the most that Linux writes in one call.
	maxWriteCall = 2 << 30
)

// writeCall identifies one system call that appends.
type writeCall struct {
	thread uint32
	number int64 // how many writes the thread had finished before, or unnumbered
}

// unnumbered is for a thread that this process may not look at, or that works for io_uring.
const unnumbered = -1

// currentWrite may wait for the thread's process to exec, which closes files. That cannot happen while the thread waits for this mount.
func currentWrite(thread uint32) writeCall {
	counters, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/io", thread))
	_, rest, _ := bytes.Cut(counters, []byte("syscw: "))
	digits, _, _ := bytes.Cut(rest, []byte("\n"))
	number, err := strconv.ParseInt(string(digits), 10, 64)
	if err != nil {
		number = unnumbered
	}
	return writeCall{thread, number}
}

// numbered reports whether the end of the call will show in /proc.
func (c writeCall) numbered() bool { return c.number != unnumbered && !c.ringed() }

// ringed reports whether the thread works for io_uring.
func (c writeCall) ringed() bool {
	name, _ := os.ReadFile(fmt.Sprintf("/proc/%d/comm", c.thread))
	return bytes.HasPrefix(name, []byte("iou-"))
}

// stalled reports whether the thread, which has sent nothing for so long, is asleep in a write.
func (c writeCall) stalled(quiet time.Duration) bool {
	ringed := c.ringed()
	if number, known := kernel.CallOf(c.thread); known && !ringed {
		return slices.Contains([]int{unix.SYS_WRITE, unix.SYS_WRITEV, unix.SYS_PWRITE64, unix.SYS_PWRITEV, unix.SYS_PWRITEV2}, number)
	}
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", c.thread))
	return quiet < sleepWait && (bytes.Contains(status, []byte("\nState:\tD")) || ringed && bytes.Contains(status, []byte("\nState:\tR")))
}

// mayHaveSequel reports whether the kernel can have cut a write where this piece ends.
// The page cache cuts wherever the caller's memory has to be paged in.
func mayHaveSequel(in *fuse.WriteIn) bool {
	cached := in.WriteFlags&fuse.WRITE_LOCKOWNER == 0
	return cached || in.Size >= minCutPiece
}

// looksCut reports whether a piece ends where the kernel commonly cuts.
func looksCut(in *fuse.WriteIn) bool {
	cached := in.WriteFlags&fuse.WRITE_LOCKOWNER == 0
	return in.Size == kernel.MaxPiece || cached && (in.Offset+uint64(in.Size))%uint64(os.Getpagesize()) == 0
}

// beginAppend notes the end of the draft's last call, unless this piece continues it.
// It returns the piece's own call if that may have a sequel.
func (n *node) beginAppend(in *fuse.WriteIn) *writeCall {
	waiting := n.draft != nil && n.draft.unfinished != nil
	if !waiting && !mayHaveSequel(in) {
		return nil
	}
	call := currentWrite(in.Pid)
	if waiting && *n.draft.unfinished != call {
		n.draft.unfinished = nil
	}
	if !mayHaveSequel(in) {
		return nil
	}
	return &call
}

// held reports whether the draft may end in the middle of an append.
func (d *draft) held() bool {
	return d.unfinished != nil && d.bytes <= maxWriteCall+maxDraftBytes
}

func (d *draft) quiet() time.Duration { return time.Since(time.Unix(0, d.changed)) }

// awaitSequel returns once n's draft can be committed. It takes no new write from then on.
func (m *FS) awaitSequel(n *node) {
	var looked, idle time.Duration // in all but stalls, and since the last sign of the call
	for d, pause := n.draft, time.Duration(0); d != nil && n.draft == d; pause = lookPause {
		d.due = true
		if !d.held() {
			return
		}
		call, changed, quiet := d.unfinished, d.changed, d.quiet()
		var ended, numbered, stalled bool
		m.Unlocked(func() {
			time.Sleep(pause)
			ended = currentWrite(call.thread) != *call
			numbered = ended || call.numbered()
			stalled = !ended && call.stalled(quiet)
		})
		idle += pause
		if !stalled || d.changed != changed {
			looked += pause
		}
		if stalled || d.changed != changed {
			idle = 0
		}
		wait := sequelWait
		if !numbered {
			wait = blindWait
		}
		// Calls that have no numbers may follow each other without end, and look like one.
		endless := !numbered && (looked > sequelWait && !d.cut || looked > 2*sequelWait)
		givenUp := d.quiet() > wait && idle > wait/5 || endless
		if ended && d.unfinished == call || givenUp {
			d.unfinished = nil
		}
	}
}

// writeAround writes a mapping's pages without committing n's draft, whose last append cannot end before they are written.
// What falls in the draft replaces its bytes, and the rest is committed ahead of it.
func (m *FS) writeAround(request uint64, n *node, parts []filewire.Write) error {
	d := n.draft
	_, origin := d.kept(n.file)
	var ahead []filewire.Write
	for _, part := range parts {
		within := part.Between(origin, origin+d.end)
		for run := range within.Runs() {
			run.Offset -= origin
			m.addWrite(n, run, false)
			d.edit.Append = true
		}
		if below := tighten(part.Between(0, origin)); below.Data != nil {
			ahead = append(ahead, below)
		}
	}
	if len(ahead) == 0 {
		return nil
	}
	err := m.amendBase(request, n, filewire.Edit{Writes: ahead}, func() error {
		for _, part := range ahead {
			if err := n.writeScratch(part); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil && !n.removed && !errors.Is(err, errSteppedOver) {
		m.losses.note(n.path, err)
	}
	return err
}

// noteIdle notes that a thread is in some other call, and so not in a write.
func (n *node) noteIdle(thread uint32) {
	if n.draft != nil && n.draft.author == thread && thread != 0 {
		n.draft.unfinished = nil
	}
}
