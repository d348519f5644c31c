package checkout

import (
	"cmp"
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	filewire "github.com/tinedb/tine/internal/files/wire"
)

// A pack is at most filewire.MaxWrite bytes in maxPieces pieces, and packsAtOnce are on their way.
const maxPieces, packsAtOnce = 2000, 4

// uploads are files' bytes that the branch has stored and does not show yet, by path.
// Nobody sees them until a commit points into them, so their size does not bound the commit's.
type uploads map[string][]filewire.Write

// upload stores the bytes of some files, and notes what it read in Local.
func (c *Checkout) upload(ctx context.Context, paths []string, done uploads) error {
	group, running := errgroup.WithContext(ctx)
	group.SetLimit(packsAtOnce)
	p := &packer{ctx: running, session: c.session, group: group, done: done}
	for _, path := range paths {
		if !p.begin(path) {
			continue
		}
		now := c.Local[path]
		read, _, err := c.readLocal(path, p)
		if err != nil {
			return cmp.Or(group.Wait(), err)
		}
		now.Content, now.Sure = read, now.Sure && read == now.Content
		c.Local[path] = now
	}
	p.send()
	return group.Wait()
}

// packer cuts files into pieces, and sends many files' pieces in one call.
type packer struct {
	ctx     context.Context
	session filewire.Session
	group   *errgroup.Group

	at     piece // where the next byte belongs
	apart  bool  // and it does not follow the last
	pieces []piece
	data   [][]byte // of each of those
	size   int

	mu   sync.Mutex
	done uploads
}

type piece struct {
	path   string
	offset int64
}

// begin makes later writes those of a file, unless it has been sent.
func (p *packer) begin(path string) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if _, sent := p.done[path]; sent {
		return false
	}
	p.at, p.apart, p.done[path] = piece{path: path}, true, nil
	return true
}

func (p *packer) Write(data []byte) (int, error) {
	if p.size+len(data) > filewire.MaxWrite || len(p.pieces) == maxPieces {
		p.send()
	}
	if len(p.pieces) == 0 || p.apart {
		p.pieces, p.data = append(p.pieces, p.at), append(p.data, nil)
		p.apart = false
	}
	last := len(p.data) - 1
	p.data[last] = append(p.data[last], data...)
	p.size, p.at.offset = p.size+len(data), p.at.offset+int64(len(data))
	return len(data), p.ctx.Err()
}

// Skip implements filewire.Skipper. A long hole's last byte is sent, so that the file reaches that far.
func (p *packer) Skip(n int64) error {
	if n > filewire.MaxWrite {
		p.at.offset, p.apart, n = p.at.offset+n-1, true, 1
	}
	if n == 0 {
		return nil
	}
	_, err := p.Write(make([]byte, n))
	return err
}

func (p *packer) send() {
	pieces, data := p.pieces, p.data
	if len(pieces) == 0 {
		return
	}
	p.pieces, p.data, p.size = nil, nil, 0
	p.group.Go(func() error {
		stored, err := filewire.Call(p.ctx, p.session, filewire.PackCall, data)
		if err != nil {
			return fmt.Errorf("sending %q: %w", pieces[0].path, err)
		}
		p.mu.Lock()
		defer p.mu.Unlock()
		for i, at := range pieces {
			p.done[at.path] = append(p.done[at.path], filewire.Write{Offset: at.offset, Stored: (*stored)[i]})
		}
		return nil
	})
}
