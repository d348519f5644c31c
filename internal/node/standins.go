package node

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/base/share"
	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/blob/drivers"
	"github.com/tinedb/tine/internal/branch"
)

// standinsWait bounds how long a node keeps its doors shut for stand-ins that do not say whose they are.
const standinsWait = 2 * time.Second

// standinSet is a set in which the node stores and deletes nothing until it is known to be this cluster's.
type standinSet struct {
	*drivers.Replicas
	secret, tenant, restoredFrom string

	ours, held atomic.Bool
	holding    share.Round
}

func (n *node) guardStandins(store *blob.Store, replicas *drivers.Replicas, secret string) *standinSet {
	set := &standinSet{Replicas: replicas, secret: secret, tenant: fmt.Sprint(secret, " ", n.host.Cluster()), restoredFrom: n.host.RestoredFrom()}
	store.GuardPuts = set.hold
	store.GuardDeletes = func(ctx context.Context) error {
		if !set.ours.Load() {
			return branch.ErrUnavailable.Withf("the stand-ins have not yet said which cluster they belong to")
		}
		return set.hold(ctx)
	}
	return set
}

func (s *standinSet) claim(ctx context.Context) error {
	if s.ours.Load() {
		return nil
	}
	err := s.Claim(ctx, s.secret)
	if err == nil && s.restoredFrom != "" {
		err = s.Inherit(ctx, s.restoredFrom, s.tenant)
	}
	if err == nil {
		s.ours.Store(true)
	}
	return err
}

// hold is put off until it is needed, so that a cluster with only rows can be restored on the set that it had.
func (s *standinSet) hold(ctx context.Context) error {
	if s.held.Load() {
		return nil
	}
	err := s.holding.Do(ctx, func(ctx context.Context) error {
		if err := s.claim(ctx); err != nil {
			return err
		}
		return s.Hold(ctx, s.tenant)
	})
	if err == nil {
		s.held.Store(true)
	}
	return err
}

// claimStandins stops the node, now or once they answer, if a set is another cluster's.
func (n *node) claimStandins(ctx context.Context, sets []*standinSet) error {
	var claims sync.WaitGroup
	n.onStop(claims.Wait)
	for _, set := range sets {
		claims.Go(func() {
			for {
				err := set.claim(ctx)
				if errors.Is(err, drivers.ErrTaken) {
					n.fail(err)
				}
				if err == nil || !retry.Sleep(ctx, 200*time.Millisecond) {
					return
				}
			}
		})
	}
	answered := make(chan struct{})
	go func() {
		claims.Wait()
		close(answered)
	}()
	select {
	case <-answered:
	case <-time.After(standinsWait):
	}
	return context.Cause(ctx)
}
