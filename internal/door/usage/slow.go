package usage

import (
	"log/slog"
	"sync"
	"time"

	"github.com/tinedb/tine/internal/branch"
)

// maxLines bounds the slow requests that are logged in a second, since under overload all are slow.
// Each is of another branch, so that one branch cannot crowd out the rest.
const maxLines = 10

// spell is what is known of a request that has ended.
type spell struct {
	subject              Subject
	took, queued, locked time.Duration
}

type ration struct {
	mu       sync.Mutex
	since    instant
	logged   map[branch.ID]bool
	unlogged int
}

// take reports whether a line may be logged, and how many were not since the last.
func (r *ration) take(handle branch.ID, at instant) (unlogged int, ok bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.logged == nil || at-r.since >= time.Second {
		r.since, r.logged = at, map[branch.ID]bool{}
	}
	if len(r.logged) == maxLines || r.logged[handle] {
		r.unlogged++
		return 0, false
	}
	r.logged[handle] = true
	unlogged, r.unlogged = r.unlogged, 0
	return unlogged, true
}

func (a *Account) logSlow(door Door, s spell) {
	unlogged, ok := a.ledger.log.take(a.handle, now())
	if !ok {
		return
	}
	what, _ := s.subject.Describe()
	seconds := func(d time.Duration) float64 { return float64(d.Milliseconds()) / 1000 }
	slog.Info("slow request", "branch", a.ledger.NameOf(a.handle), "door", door.String(), "what", what,
		"seconds", seconds(s.took), "queued_seconds", seconds(s.queued), "lock_seconds", seconds(s.locked), "unlogged", unlogged)
}
