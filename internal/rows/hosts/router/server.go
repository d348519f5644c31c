package router

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/maypok86/otter/v2"

	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/manifest"
	"github.com/tinedb/tine/internal/rows/hosts/follow"
	"github.com/tinedb/tine/internal/rows/realdb"
	rowstore "github.com/tinedb/tine/internal/rows/store"
)

// server is one database server, as this node sees it.
type server struct {
	*rowstore.Store
	machines []string         // the addresses in its URL
	opened   chan struct{}    // closed once follower is set
	follower *follow.Follower // nil on main's server
	real     *realdb.Server
	held     held
	mirrors  *otter.Cache[branch.ID, *mirror]
	batches  batches
	asked    chan struct{} // has a probe begin, if none is under way
	spared   atomic.Bool   // see standBy

	mu     sync.Mutex
	status follow.Status
	heard  time.Time       // when a probe was last answered
	up     context.Context // ends when a probe fails, with the reason
	down   context.CancelCauseFunc
}

func (r *Router) newServer(store *rowstore.Store) *server {
	s := &server{Store: store, real: realdb.New(store), opened: make(chan struct{}), mirrors: otter.Must(&otter.Options[branch.ID, *mirror]{MaximumSize: 20_000})}
	s.asked = make(chan struct{})
	r.prepareBatches(s)
	s.up, s.down = context.WithCancelCause(context.Background())
	return s
}

func (r *Router) record(id branch.HostID) (host manifest.Host) {
	r.manifest.Read(func(s *manifest.State) { host = s.Host(id) })
	return host
}

// severed reports whether a row host has been given up. No live branch depends on it, and nothing is owed to it.
func (r *Router) severed(id branch.HostID) (severed bool) {
	r.manifest.Read(func(s *manifest.State) { severed = s.Severed(id) })
	return severed
}

// server waits for this node to connect to a host that has just been added.
func (r *Router) server(ctx context.Context, id branch.HostID) (*server, error) {
	for id != branch.MainHost {
		if r.severed(id) {
			return nil, branch.ErrDiscarded
		}
		if s := r.lookup(id); s != nil {
			select {
			case <-s.opened:
				return s, nil
			default:
			}
			if _, err := s.health(); err != nil {
				return nil, err
			}
		}
		if !retry.Sleep(ctx, 10*time.Millisecond) {
			return nil, branch.ErrUnavailable.Withf("this node has yet to connect to row host %q", r.record(id).Name)
		}
	}
	return r.main, nil
}

func (r *Router) lookup(id branch.HostID) *server {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.servers[id]
}

// on does background work on a server, unless it has been severed.
func (r *Router) on(ctx context.Context, id branch.HostID, work func(context.Context, *server) error) error {
	s, err := r.server(ctx, id)
	if err == nil {
		err = s.while(ctx, func(ctx context.Context) error { return work(ctx, s) })
	}
	if r.severed(id) {
		return nil
	}
	return err
}

// while runs work only for as long as the server answers, so that one silent host holds up nothing else.
func (s *server) while(ctx context.Context, work func(context.Context) error) error {
	s.mu.Lock()
	up := s.up
	s.mu.Unlock()
	if up.Err() != nil {
		return context.Cause(up)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(up, cancel)()
	err := work(ctx)
	if err != nil && up.Err() != nil {
		return context.Cause(up)
	}
	return err
}

func (s *server) health() (follow.Status, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.status, context.Cause(s.up)
}

func (s *server) heardWithin(age time.Duration) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Since(s.heard) < age
}

func (s *server) hear() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.heard = time.Now()
}

func (s *server) note(name string, status follow.Status, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.status = status
	if err == nil && status.Timeline != 0 {
		s.heard = time.Now()
	}
	switch {
	case errors.Is(err, context.Canceled):
		s.down(branch.ErrUnavailable.Withf("this node has let go of row host %q", name))
	case err != nil && s.up.Err() == nil:
		slog.Warn("a row host does not answer", "host", name, "error", err)
		s.down(branch.ErrUnavailable.Withf("row host %q does not answer: %v", name, err))
	case err == nil && s.up.Err() != nil:
		slog.Info("a row host answers again", "host", name)
		s.up, s.down = context.WithCancelCause(context.Background())
	}
}
