package relay

import (
	"bytes"
	"encoding/binary"
	"io"
	"net"
	"sync"
	"time"
)

// maxCancel is the length of a cancel request with the longest key that the protocol allows.
const maxCancel = 12 + 256

var cancelCode = []byte{0x04, 0xd2, 0x16, 0x2e}

// isCancel reports whether the bytes that greet has read begin a request to cancel a statement.
func isCancel(read []byte) bool { return bytes.HasSuffix(read, cancelCode) }

// cancel passes such a request to each door that has a client of this relay's. Only the one that knows its key acts.
// The client takes the end of its connection to mean that this is done, so cancel waits for them.
func (r *Relay) cancel(client net.Conn, read []byte, doors []*door) {
	request, err := io.ReadAll(io.LimitReader(io.MultiReader(bytes.NewReader(read), client), int64(min(binary.BigEndian.Uint32(read), maxCancel))))
	if err != nil {
		return
	}
	var sent sync.WaitGroup
	for _, d := range doors {
		if !d.inUse() {
			continue
		}
		sent.Go(func() {
			conn, err := d.dial(r.ctx)
			if err != nil {
				return // its clients are about to be cut off
			}
			defer conn.Close()
			_ = conn.SetDeadline(time.Now().Add(probeTimeout))
			if _, err := conn.Write(request); err == nil {
				_, _ = io.Copy(io.Discard, conn)
			}
		})
	}
	sent.Wait()
}

func (d *door) inUse() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(d.conns) > 0
}
