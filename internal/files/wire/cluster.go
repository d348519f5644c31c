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

	"github.com/tinedb/tine/internal/base/rpc"
	"github.com/tinedb/tine/internal/branch"
)

const (
	probePause   = time.Second
	probeTimeout = 4 * time.Second
	suspectAfter = 500 * time.Millisecond
	renewalWait  = 2 * time.Second // a little more than a renewal waits on purpose
)

// Cluster is this process's connections to one cluster's file doors.
type Cluster struct {
	doors  []*door
	routes []route     // by a session's first door, then by the door that it is trying
	known  atomic.Bool // some door has answered
}

// door is shunned from when a call fails until a probe succeeds, so that no
// caller spends its time finding out that a node is still down.
type door struct {
	*rpc.Client
	bulk             *rpc.Client
	shunned, probing atomic.Bool
}

// A large cluster names its doors in many different threes, which share their connections.
var clusters, doorsByAddress sync.Map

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
	cluster := &Cluster{routes: make([]route, len(addrs)*len(addrs))}
	for _, addr := range addrs {
		d, _ := doorsByAddress.LoadOrStore(fmt.Sprint(useTLS, addr), &door{Client: rpc.NewClient(addr, security), bulk: rpc.NewClient(addr, security)})
		cluster.doors = append(cluster.doors, d.(*door))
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
				d.shunned.Store(s.probe(context.Background(), at) != nil)
				d.probing.Store(false)
			})
		}
	}
	return turn % len(c.doors)
}

// probe fails unless a door can reach the branch's shard. One that is cut
// off from the other nodes still answers its clients' pings.
func (s Session) probe(ctx context.Context, door int) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	_, err := ProbeCall.Call(ctx, s.Cluster.doors[door].Client, &Request[None]{User: s.User, Secret: s.Secret})
	if !errors.Is(err, branch.ErrUnavailable) && !errors.Is(err, rpc.ErrUntrusted) {
		return nil
	}
	return err
}

// attempt has no deadline, since a write may rightly wait for a merge or a
// lease. It is abandoned for another door if this one fails a probe.
func attempt[Body, Reply any](ctx context.Context, s Session, turn int, method rpc.Method[Request[Body], Reply], request *Request[Body]) (*Reply, error) {
	client := s.Cluster.doors[turn].Client
	if carries(&request.Body) > rpc.BulkSize {
		client = s.Cluster.doors[turn].bulk
	}
	if len(s.Cluster.doors) == 1 || string(method) == string(WatchCall) {
		return method.Call(ctx, client, request)
	}
	ctx, abandon := context.WithCancel(ctx)
	defer abandon()
	wait := suspectAfter
	switch string(method) {
	case string(RenewCall):
		wait = renewalWait
	case string(AttendCall):
		wait += AttendWait
	}
	defer time.AfterFunc(wait, func() {
		s.watch(ctx, turn)
		abandon()
	}).Stop()
	reply, err := method.Call(ctx, client, request)
	if err == nil && string(method) == string(ApplyCall) { // no door can answer that by itself
		s.route(turn).passed()
	}
	return reply, err
}
