package blobs

import (
	"sync"
	"time"

	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/blob/drivers"
)

// recent remembers deleted blobs for as long as a put, or the same delete on
// another server, can still be on its way. A delete that takes longer leaves a note.
type recent struct {
	mu         sync.Mutex
	young, old map[blob.ID]struct{}
	turned     time.Time
}

func (r *recent) add(ids []blob.ID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if time.Since(r.turned) > drivers.CallTimeout {
		r.young, r.old, r.turned = map[blob.ID]struct{}{}, r.young, time.Now()
	}
	for _, id := range ids {
		r.young[id] = struct{}{}
	}
}

func (r *recent) has(id blob.ID) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	_, young := r.young[id]
	_, old := r.old[id]
	return young || old
}
