package node

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/base/rpc"
	"github.com/tinedb/tine/internal/consensus"
)

// A timeout alone cannot tell a broken route to the database from a slow database, so it has to be long. A node
// whose check is late therefore asks the others to connect, and compares. That takes longer as they get slower.

const (
	// lateAfter is how long a check of the database goes unanswered before the others are asked.
	lateAfter = 750 * time.Millisecond
	// A node has ownPatience to connect, and slowerBy times what another has taken.
	ownPatience, slowerBy = time.Second, 3
	reachTimeout          = 2 * time.Second
)

const reachMethod rpc.Method[struct{}, bool] = "rows.reach"

// route is one node's way to the database.
type route interface {
	Silence() time.Duration
	Reaches(ctx context.Context) bool
}

// watchRoute notes whether the database is known to be silent to this node alone, until ctx ends.
func watchRoute(ctx context.Context, own route, another func(context.Context) bool, cutOff *atomic.Bool) {
	for retry.Sleep(ctx, fitnessEvery) {
		cutOff.Store(own.Silence() > lateAfter && (cutOff.Load() || isCutOff(ctx, own, another)))
	}
}

// isCutOff reports whether another node connects both before and after this one fails to, while its check stays unanswered.
func isCutOff(ctx context.Context, own route, another func(context.Context) bool) bool {
	began := time.Now()
	if !another(ctx) {
		retry.Sleep(ctx, lateAfter)
		return false
	}
	trying, cancel := context.WithTimeout(ctx, ownPatience+slowerBy*time.Since(began))
	defer cancel()
	for trying.Err() == nil {
		if own.Reaches(trying) {
			return false
		}
		retry.Sleep(trying, fitnessEvery)
	}
	return another(ctx) && own.Silence() > time.Since(began)
}

// anotherReaches reports whether some other node can connect to the database just now.
func (n *node) anotherReaches(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, reachTimeout)
	defer cancel()
	return anotherAffirms(ctx, n.host, reachMethod, &struct{}{})
}

// anotherAffirms puts a question to a few of the other nodes that serve, and reports whether any says yes.
func anotherAffirms[Q any](ctx context.Context, host *consensus.Host, method rpc.Method[Q, bool], question *Q) bool {
	const most = 3 // each costs a store some work
	answers, asked := make(chan bool, most), 0
	for _, peer := range host.Roster() {
		if asked < most && peer.Serving() && peer.Name != host.Name() {
			asked++
			go func() {
				yes, err := method.Call(ctx, host.Client(peer.Name), question)
				answers <- err == nil && *yes
			}()
		}
	}
	for range asked {
		if <-answers {
			return true
		}
	}
	return false
}
