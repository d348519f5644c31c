package router

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tinedb/tine/internal/base/mishap"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/manifest"
	rowstore "github.com/tinedb/tine/internal/rows/store"
)

// present lists the servers that have not been severed.
func (r *Router) present() []branch.HostID {
	ids := []branch.HostID{branch.MainHost}
	r.manifest.Read(func(s *manifest.State) {
		for _, host := range s.Hosts() {
			if host.State != manifest.Severed {
				ids = append(ids, host.ID)
			}
		}
	})
	return ids
}

// each asks about all the servers at once.
func each[T any](ids []branch.HostID, ask func(branch.HostID) (T, error)) (answers map[branch.HostID]T, failures error) {
	answers = map[branch.HostID]T{}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, id := range ids {
		asking.Go(func() {
			answer, err := mishap.Value(func() (T, error) { return ask(id) })
			mu.Lock()
			defer mu.Unlock()
			answers[id], failures = answer, errors.Join(failures, err)
		})
	}
	asking.Wait()
	return answers, failures
}

func everywhere[T any](ctx context.Context, r *Router, ask func(*rowstore.Store, context.Context) (T, error)) (map[branch.HostID]T, error) {
	return each(r.present(), func(id branch.HostID) (answer T, err error) {
		err = r.on(ctx, id, func(ctx context.Context, s *server) (err error) {
			answer, err = ask(s.Store, ctx)
			return err
		})
		return answer, err
	})
}

// Hold is rows.Store.Hold on every server.
func (r *Router) Hold(ctx context.Context, hold branch.Hold) error {
	_, err := everywhere(ctx, r, func(s *rowstore.Store, ctx context.Context) (struct{}, error) { return struct{}{}, s.Hold(ctx, hold) })
	return err
}

// Writing is rows.Store.Writing on every server.
func (r *Router) Writing(ctx context.Context) ([]branch.ID, error) {
	ids, err := everywhere(ctx, r, (*rowstore.Store).Writing)
	return slices.Concat(slices.Collect(maps.Values(ids))...), err
}

// Excuse is rows.Store.Excuse on every server. With record, no standby that has missed it can be promoted unnoticed.
func (r *Router) Excuse(ctx context.Context, while time.Duration, record bool) error {
	_, err := everywhere(ctx, r, func(s *rowstore.Store, ctx context.Context) (bool, error) {
		excused, err := s.Excuse(ctx, while)
		if err == nil && excused && record {
			err = s.Record(ctx)
		}
		return excused, err
	})
	return err
}

// Mark leaves a marker on every server.
func (r *Router) Mark(ctx context.Context) (map[branch.HostID]branch.RowCut, error) {
	return everywhere(ctx, r, (*rowstore.Store).Horizon)
}
