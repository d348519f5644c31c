package filewire

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/rpc"
)

const (
	probePause   = time.Second
	probeTimeout = 2 * time.Second
	suspectAfter = 500 * time.Millisecond
	renewalWait  = 2 * time.Second // a little more than a renewal waits on purpose
)

// Cluster is this process's connections to one cluster's file doors.
type Cluster struct{ doors []*door }

// door is shunned from when a call fails until a probe succeeds, so that no
// caller spends its time finding out that a node is still down.
type door struct {
	*rpc.Client
	shunned, probing atomic.Bool
}

var clusters sync.Map

// Dial returns the Cluster with these doors, whatever their order. It connects
// when first used, and lasts as long as the process.
func Dial(addrs []string, useTLS bool) *Cluster {
	addrs = slices.Sorted(slices.Values(addrs))
	key := fmt.Sprint(useTLS, addrs)
	if known, ok := clusters.Load(key); ok {
		return known.(*Cluster)
	}
	var security rpc.Security
	if useTLS {
		security.TLS = &tls.Config{MinVersion: tls.VersionTLS13}
	}
	cluster := &Cluster{}
	for _, addr := range addrs {
		cluster.doors = append(cluster.doors, &door{Client: rpc.NewClient(addr, security)})
	}
	known, _ := clusters.LoadOrStore(key, cluster)
	return known.(*Cluster)
}

// pick returns the first door from turn on that is not shunned, or else turn's.
func (s Session) pick(turn int) int {
	c := s.Cluster
	for i := range c.doors {
		at := (turn + i) % len(c.doors)
		d := c.doors[at]
		if !d.shunned.Load() {
			return at
		}
		if d.probing.CompareAndSwap(false, true) {
			time.AfterFunc(probePause, func() {
				d.shunned.Store(!s.servedBy(d))
				d.probing.Store(false)
			})
		}
	}
	return turn % len(c.doors)
}

// servedBy reports whether a door can reach the branch's shard. One that is cut
// off from the other nodes still answers its clients' pings.
func (s Session) servedBy(d *door) bool {
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	_, err := StatCall.Call(ctx, d.Client, &Request[StatRequest]{User: s.User, Secret: s.Secret})
	return !errors.Is(err, branch.ErrUnavailable)
}

// attempt has no deadline, since a write may rightly wait for a merge or a
// lease. It is abandoned for another door if this one fails a probe.
func attempt[Body, Reply any](ctx context.Context, s Session, d *door, method rpc.Method[Request[Body], Reply], request *Request[Body]) (*Reply, error) {
	if len(s.Cluster.doors) == 1 || string(method) == string(WatchCall) {
		return method.Call(ctx, d.Client, request)
	}
	ctx, abandon := context.WithCancel(ctx)
	defer abandon()
	wait := suspectAfter
	if string(method) == string(RenewCall) {
		wait = renewalWait
	}
	defer time.AfterFunc(wait, func() {
		for ctx.Err() == nil && s.servedBy(d) {
			time.Sleep(probePause)
		}
		abandon()
	}).Stop()
	return method.Call(ctx, d.Client, request)
}
