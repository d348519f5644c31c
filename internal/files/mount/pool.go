package mount

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/files/local"
	"github.com/tinedb/tine/internal/files/mount/leftover"
	"github.com/tinedb/tine/internal/files/mount/localfs"
)

const (
	// A spare lasts for spareLife at most, and for idleSpareLife once the process has no other mount.
	spareLife     = 15 * time.Minute
	idleSpareLife = time.Minute
	// readySoon is how long after a mount has ended a caller waits for it, since each command of an agent's may follow hard on the last.
	readySoon = 100 * time.Millisecond
	// offerLife is how long a spare is kept for the caller who has been offered it.
	offerLife = 5 * time.Second
)

// errCold tells a caller to make a mount of its own, and not use the spare that it was offered.
var errCold = errors.New("no warm mount")

// spare is a local mount that has given its branch up, and is kept for what the kernel knows of its files. See localfs/spare.go.
type spare struct {
	*lodging
	look    look
	parent  uint64 // of its last branch
	device  uint64
	files   int      // that it remembers
	anchor  *os.File // keeps the file system alive
	left    time.Time
	checked chan struct{} // closed once it is ready, or will not be soon
	cancel  func()        // ends the checks

	ready     bool // nothing of its last user can reach it
	offeredTo uint64
	offered   time.Time
}

// look is what a file system shows and allows, which was settled when it was made.
type look struct {
	others, owned bool
	owner         User
	group         int
}

func (r *handed) look() look {
	l := look{others: r.letsOthersIn(), owned: r.Owner != nil, group: r.Group}
	if l.owned {
		l.owner = *r.Owner
	}
	return l
}

// pool is a process's spares, the newest last.
type pool struct {
	mu     sync.Mutex
	spares []*spare
}

// keep makes a spare of a mount that has just given its branch up, if its user turns out to have gone for good.
func (s *server) keep(l *lodging, anchor *os.File) {
	last, m := s.lodgings.termsOf(l)
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	sp := &spare{lodging: l, look: last.look(), parent: last.Parent, device: last.Device, files: m.Remembered(), left: time.Now(), checked: make(chan struct{}), cancel: cancel}
	s.pool.change(func() { s.pool.spares = append(s.pool.spares, sp) })
	checked := sync.OnceFunc(func() { close(sp.checked) })
	defer checked()

	err := errors.New("it has been used since it gave its branch up")
	if m.Vacate(anchor) {
		s.lodgings.retire(l)
		err = awaitLeftovers(ctx, &last, checked)
	}
	s.pool.change(func() {
		if err == nil && ctx.Err() == nil {
			sp.anchor, sp.ready = anchor, true
		} else {
			s.pool.remove(sp)
		}
		err = errors.Join(err, ctx.Err())
	})
	if err != nil {
		slog.Info("a mount is not kept for another branch", "branch", last.Branch, "reason", err)
		m.Lost()
		_ = anchor.Close()
		fault.Point("mount.spoilt")
		return
	}
	fault.Point("mount.spared")
}

// awaitLeftovers returns once nothing can be left of a mount whose top the kernel has forgotten. It calls slow if that has to wait.
func awaitLeftovers(ctx context.Context, last *terms, slow func()) error {
	var containers []leftover.Container
	if !last.Confined {
		var err error
		if containers, err = leftover.Search(last.Device, last.Tick); err != nil {
			return err
		}
	}
	if err := leftover.CheckUnmounted(last.Device); err != nil || len(containers) == 0 {
		return err
	}
	fault.Point("mount.outlived")
	for pause := time.Millisecond; len(containers) > 0; pause = min(2*pause, tenantPoll) {
		if pause > readySoon/4 {
			slow()
		}
		if !retry.Sleep(ctx, pause) {
			return ctx.Err()
		}
		containers = leftover.Running(containers)
	}
	return leftover.CheckUnmounted(last.Device)
}

func (p *pool) change(work func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	work()
}

// remove is called with the lock.
func (p *pool) remove(sp *spare) {
	p.spares = slices.DeleteFunc(p.spares, func(other *spare) bool { return other == sp })
}

// offer sets a spare aside for a caller, and returns it, or nil.
func (p *pool) offer(r *handed) *spare {
	var best *spare
	rank := func(sp *spare) (rank int) { // a sibling's files are likeliest to be the same
		if sp.parent == r.Parent {
			rank += 2
		}
		if sp.ready {
			rank++
		}
		return rank
	}
	p.change(func() {
		for _, sp := range p.spares {
			free := sp.look == r.look() && time.Since(sp.offered) > offerLife
			if free && (sp.ready || sp.comesSoon()) && (best == nil || rank(sp) >= rank(best)) {
				best = sp
			}
		}
		if best != nil {
			best.offeredTo, best.offered = r.Key, time.Now()
		}
	})
	if best == nil {
		return nil
	}
	select {
	case <-best.checked:
	case <-time.After(readySoon - time.Since(best.left)):
	}
	p.mu.Lock()
	if best.ready {
		p.mu.Unlock()
		return best
	}
	best.offered = time.Time{}
	p.mu.Unlock()
	return p.offer(r) // in which it no longer comes soon
}

func (sp *spare) comesSoon() bool {
	select {
	case <-sp.checked:
		return false
	default:
		return time.Since(sp.left) < readySoon
	}
}

// take returns the spare that a caller has been offered, or nil if it has gone.
func (p *pool) take(r *handed) *spare {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, sp := range p.spares {
		if sp.ready && sp.offeredTo == r.Key && sp.device == r.Device {
			p.remove(sp)
			return sp
		}
	}
	return nil
}

// reopen serves a caller's branch with the spare that it has been offered.
func (s *server) reopen(ctx context.Context, r *handed, pid int) error {
	sp := s.pool.take(r)
	if sp == nil {
		return errCold
	}
	m := sp.mount.(*localfs.FS)
	if err := m.Reopen(ctx, s.setupOf(r)); err != nil {
		s.pool.change(func() { sp.offered, s.pool.spares = time.Time{}, append(s.pool.spares, sp) })
		if errors.Is(err, local.ErrSnapshot) {
			return errCold
		}
		return err
	}
	defer sp.anchor.Close() // the caller has its own
	fault.Point("mount.reopened")
	r.Top = m.Top()
	s.lodgings.relet(sp.lodging, r, pid)
	return nil
}

// drop ends the spares that are done with, the oldest first.
func (p *pool) drop(done func(*spare) bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.spares = slices.DeleteFunc(p.spares, func(sp *spare) bool {
		if !done(sp) {
			return false
		}
		sp.cancel()
		if sp.ready {
			sp.ready = false
			go sp.anchor.Close() // the kernel may take a while to free its files
		}
		return true
	})
}

// expireSpares lets the process end some time after its last mount that is in use.
func (s *server) expireSpares(ctx context.Context) {
	defer s.pool.drop(func(*spare) bool { return true })
	for busy := time.Now(); retry.Sleep(ctx, tenantPoll); {
		now := time.Now()
		s.pool.change(func() {
			if s.serving.Load() > int64(len(s.pool.spares)) {
				busy = now
			}
		})
		s.pool.drop(func(sp *spare) bool {
			age := now.Sub(sp.left)
			return age > spareLife || min(age, now.Sub(busy)) > fault.Wait("SPARE", idleSpareLife)
		})
	}
}
