package router

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tinedb/tine/internal/branch"
	rowstore "github.com/tinedb/tine/internal/rows/store"
)

// FenceAfter is rows.Store.FenceAfter on the branch's home.
func (r *Router) FenceAfter(ctx context.Context, host branch.HostID, ids []branch.ID, wait time.Duration, work func(context.Context) error) error {
	s, err := r.server(ctx, host)
	if err != nil {
		return err
	}
	return s.while(ctx, func(ctx context.Context) error { return s.FenceAfter(ctx, ids, wait, work) })
}

// stragglerWait is how long the others that share a transaction wait for work that is slow, as with a mount that does not answer.
const stragglerWait = time.Second

var errStraggled = branch.ErrBusy.Withf("the branch's writers were let go before it was ready to move; try again")

// A holding is one call of FenceAmong.
type holding struct {
	ids    []branch.ID
	held   chan bool
	worked chan bool
	fenced bool // if the transaction has committed
}

// FenceAmong is FenceAfter for brief work. If nobody is writing the branches, it shares a transaction with other calls.
func (r *Router) FenceAmong(ctx context.Context, host branch.HostID, ids []branch.ID, wait time.Duration, work func(context.Context) error) error {
	s, err := r.server(ctx, host)
	if err != nil {
		return err
	}
	return s.while(ctx, func(ctx context.Context) error {
		h, ended := &holding{ids: ids, held: make(chan bool, 2), worked: make(chan bool, 1)}, make(chan error, 1)
		go func() {
			ended <- rowstore.Classify("holding a branch's writers", s.batches.holds.Do(ctx, h))
			h.held <- false
		}()
		defer close(h.worked)
		if !<-h.held {
			return s.FenceAfter(ctx, ids, wait, work)
		}
		if err := work(ctx); err != nil {
			return err
		}
		h.worked <- true
		if err := <-ended; err != nil || h.fenced {
			return err
		}
		return errStraggled
	})
}

func (s *server) holdAll(ctx context.Context, all []*holding) error {
	var ids []branch.ID
	for _, h := range all {
		ids = append(ids, h.ids...)
	}
	return s.FenceIdleAfter(ctx, ids, func(held []branch.ID) (fenced []branch.ID) {
		ready, working := make(chan *holding, len(all)), 0 // nil for work that has failed
		for _, h := range all {
			idle := !slices.ContainsFunc(h.ids, func(id branch.ID) bool { return !slices.Contains(held, id) })
			h.held <- idle
			if idle {
				working++
				go func() {
					if <-h.worked {
						ready <- h
					} else {
						ready <- nil
					}
				}()
			}
		}
		var overdue <-chan time.Time
		for range working {
			select {
			case h := <-ready:
				if h != nil {
					h.fenced, fenced, overdue = true, append(fenced, h.ids...), time.After(stragglerWait)
				}
			case <-overdue:
				return fenced
			}
		}
		return fenced
	})
}

// Witness runs work, and returns once no server that lacks what that has committed on a row host can pass for the host.
func (r *Router) Witness(ctx context.Context, host branch.HostID, work func() error) error {
	s, err := r.server(ctx, host)
	if err != nil {
		return err
	}
	on := s.Timeline()
	if err := work(); err != nil {
		return err
	}
	return s.while(ctx, func(ctx context.Context) error { return s.Witness(ctx, cmp.Or(on, s.Timeline())) })
}

// AwaitFenced is rows.Store.AwaitFenced on the branch's home.
func (r *Router) AwaitFenced(ctx context.Context, host branch.HostID, id branch.ID) (fenced bool, _ error) {
	err := r.on(ctx, host, func(ctx context.Context, s *server) (err error) {
		fenced, err = s.AwaitFenced(ctx, id)
		return err
	})
	return fenced, err
}
