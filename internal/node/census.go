package node

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/base/rpc"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/consensus"
	sqldoor "github.com/tinedb/tine/internal/door/sql"
	"github.com/tinedb/tine/internal/door/sql/pool"
	"github.com/tinedb/tine/internal/door/sql/session"
	"github.com/tinedb/tine/internal/manifest"
)

const (
	activitiesMethod rpc.Method[branch.ID, []byte]    = "sql.activities" // as JSON
	signalMethod     rpc.Method[session.Signal, bool] = "sql.signal"
)

func (n otherDoors) Activities(ctx context.Context, owner branch.ID) (all []session.Activity, err error) {
	var mu sync.Mutex
	err = n.askEach(ctx, owner, func(ctx context.Context, peer *rpc.Client) error {
		encoded, err := activitiesMethod.Call(ctx, peer, &owner)
		var there []session.Activity
		if err == nil {
			err = json.Unmarshal(*encoded, &there)
		}
		mu.Lock()
		defer mu.Unlock()
		all = append(all, there...)
		return err
	})
	return all, err
}

func (n otherDoors) Signal(ctx context.Context, signal session.Signal) error {
	return n.askEach(ctx, signal.Owner, func(ctx context.Context, peer *rpc.Client) error {
		_, err := signalMethod.Call(ctx, peer, &signal)
		return err
	})
}

// askEach goes on asking each other node until it has answered, or can have no sessions.
func (n otherDoors) askEach(ctx context.Context, owner branch.ID, ask func(context.Context, *rpc.Client) error) error {
	var asking errgroup.Group
	for _, peer := range n.host.Nodes() {
		if string(peer.Name) == n.config.Name {
			continue
		}
		heard := func(now consensus.NodeInfo) bool { return now.Name == peer.Name && now.Silence < sessionsOutlast }
		asking.Go(func() error {
			for slices.ContainsFunc(n.host.Nodes(), heard) || n.mayAttend(ctx, owner, string(peer.Name)) {
				once, cancel := context.WithTimeout(ctx, evictTimeout)
				err := ask(once, n.host.Client(peer.Name))
				cancel()
				if err == nil || errors.Is(err, syscall.ECONNREFUSED) {
					break
				}
				if !retry.Sleep(ctx, 100*time.Millisecond) {
					return err
				}
			}
			return nil
		})
	}
	return asking.Wait()
}

// mayAttend reports whether a node that its peers do not hear may still reach a branch's server, and so keep its sessions and their locks.
func (n otherDoors) mayAttend(ctx context.Context, owner branch.ID, node string) bool {
	var view *branch.View
	n.manifest.Read(func(s *manifest.State) { view = s.View(s.Holder(owner).ID) })
	if view == nil {
		return false
	}
	store, err := n.router.Enter(ctx, view)
	if err != nil {
		return true
	}
	attends, err := pool.HasKeeper(ctx, store.Pool(), node)
	return attends || err != nil
}

func (n otherDoors) answerCensus(own *sqldoor.Door) {
	activitiesMethod.Handle(n.peers, func(ctx context.Context, owner *branch.ID) (*[]byte, error) {
		here, err := own.Activities(ctx, *owner, 0)
		encoded, _ := json.Marshal(here)
		return &encoded, err
	})
	signalMethod.Handle(n.peers, func(ctx context.Context, signal *session.Signal) (*bool, error) {
		found, err := own.Signal(ctx, *signal)
		return &found, err
	})
}
