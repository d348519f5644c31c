package blob

import (
	"context"
	"sync"
	"time"

	"github.com/tinedb/tine/internal/branch"
)

// packer is a trial, for its costs alone: small contents of all branches share a blob, which leaves after packFor.
// A pack counts as an upload of main's, so reclaim leaves it for an hour, and no shard vouches for it.
type packer struct {
	mu   sync.Mutex
	open *pack
}

const packFor = 25 * time.Millisecond

type pack struct {
	contents []byte
	done     chan struct{}
	id       ID
	err      error
}

func (s *Store) pack(ctx context.Context, contents []byte) ([]Extent, error) {
	s.packer.mu.Lock()
	p := s.packer.open
	if p == nil || len(p.contents)+len(contents) > MaxSize {
		p = &pack{done: make(chan struct{})}
		s.packer.open = p
		time.AfterFunc(packFor, func() {
			s.packer.mu.Lock()
			s.packer.open = nil
			s.packer.mu.Unlock()
			p.id, p.err = s.writeOne(context.WithoutCancel(ctx), branch.Main, p.contents)
			close(p.done)
		})
	}
	offset := len(p.contents)
	p.contents = append(p.contents, contents...)
	s.packer.mu.Unlock()
	<-p.done
	return []Extent{{Blob: p.id, Offset: int64(offset), Length: int64(len(contents))}}, p.err
}
