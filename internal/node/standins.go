package node

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/blob/drivers"
	"github.com/tinedb/tine/internal/branch"
)

// standinsWait bounds how long a node keeps its doors shut for stand-ins that do not say whose they are.
const standinsWait = 2 * time.Second

// standinSet is a set from which the node deletes nothing until it is known to be this cluster's.
type standinSet struct {
	*drivers.Replicas
	ours atomic.Bool
}

func guardStandins(store *blob.Store, replicas *drivers.Replicas) *standinSet {
	set := &standinSet{Replicas: replicas}
	store.GuardDeletes = func(context.Context) error {
		if !set.ours.Load() {
			return branch.ErrUnavailable.Withf("the stand-ins have not yet said which cluster they belong to")
		}
		return nil
	}
	return set
}

// claimStandins stops the node, now or once they answer, if a set is another cluster's.
func (n *node) claimStandins(ctx context.Context, sets []*standinSet, secret string) error {
	var claims sync.WaitGroup
	n.onStop(claims.Wait)
	for _, set := range sets {
		claims.Go(func() {
			for {
				err := set.Claim(ctx, secret)
				if from := n.host.RestoredFrom(); err == nil && from != "" {
					err = set.Outlive(ctx, from)
				}
				set.ours.Store(err == nil)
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
