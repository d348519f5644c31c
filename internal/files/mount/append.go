package mount

import (
	"os"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// The kernel may cut one write into several requests, and does not say which is the
// last. If a commit fell between two pieces of an append, another mount's could
// land there too. So a draft is held back while its last piece may have a sequel.

const (
	// maxPiece is the most that one request writes. It fits in a request's pages
	// however it is aligned, and no program picks it, so a piece of that size has a sequel.
	maxPiece = maxTransfer - 4096
	// sequelWait is how long a draft is held for a sequel that may not exist.
	sequelWait = 5 * time.Second
	// maxWriteCall is the most that Linux writes in one call.
	maxWriteCall = 2 << 30
)

// mayHaveSequel reports whether the kernel cuts a write where this piece ends. A descriptor
// that got O_APPEND from fcntl uses the page cache, which also cuts after a partial page.
func mayHaveSequel(in *fuse.WriteIn) bool {
	page, cached := uint64(os.Getpagesize()), in.WriteFlags&fuse.WRITE_LOCKOWNER == 0
	return in.Size == maxPiece || cached && in.Offset%page != 0 && (in.Offset+uint64(in.Size))%page == 0
}

// held reports whether the draft may end in the middle of an append.
func (d *draft) held() bool {
	return d.unfinished && d.bytes <= maxWriteCall+maxDraftBytes && time.Since(time.Unix(0, d.changed)) < sequelWait
}

// awaitSequel returns once n's draft can be committed. It takes no new write from then on.
func (m *fileSystem) awaitSequel(n *node) {
	for d := n.draft; d != nil && n.draft == d; {
		d.due = true
		if !d.held() {
			return
		}
		m.Unlocked(func() { time.Sleep(time.Millisecond) })
	}
}

// noteIdle notes that a thread is in some other call, and so not in a write.
func (n *node) noteIdle(thread uint32) {
	if n.draft != nil && n.draft.author == thread && thread != 0 {
		n.draft.unfinished = false
	}
}
