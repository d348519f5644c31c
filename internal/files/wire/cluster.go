package filewire

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"hash/crc32"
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
)

var renewalWait = 2 * time.Second // a little more than a renewal waits on purpose

// Cluster is this process's connections to one cluster's file doors.
type Cluster struct {
	doors  []*door
	routes []route     // by a session's first door, then by the door that it is trying
	known  atomic.Bool // some door has answered
	useTLS bool

	looking  sync.Once
	present  atomic.Pointer[Cluster] // the doors of all the nodes that there are now
	replaced atomic.Bool             // none of these doors is among them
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
	cluster := &Cluster{routes: make([]route, len(addrs)*len(addrs)), useTLS: useTLS}
	for _, addr := range addrs {
		cluster.doors = append(cluster.doors, doorAt(addr, useTLS))
	}
	known, _ := clusters.LoadOrStore(key, cluster)
	return known.(*Cluster)
}

func doorAt(addr string, useTLS bool) *door {
	var security rpc.Security
	if useTLS {
		security.TLS = &tls.Config{MinVersion: tls.VersionTLS13}
	}
	d, _ := doorsByAddress.LoadOrStore(fmt.Sprint(useTLS, addr), &door{Client: rpc.NewClient(addr, security), bulk: rpc.NewClient(addr, security)})
	return d.(*door)
}

// lookOut keeps the Cluster's knowledge of the other nodes current, for as long as the process lasts.
func (s Session) lookOut() {
	c := s.Cluster
	var addrs []string
	for _, d := range slices.Concat(c.doors[s.first:], c.doors[:s.first]) {
		addrs = append(addrs, d.Addr())
	}
	go LookOut(context.Background(), addrs, func(addr string) *rpc.Client { return doorAt(addr, c.useTLS).Client }, func(nodes []Node) {
		present := Dial(FileDoors(nodes), c.useTLS)
		c.present.Store(present)
		c.replaced.Store(!slices.ContainsFunc(c.doors, func(d *door) bool { return slices.Contains(present.doors, d) }))
	})
}

// reachable returns the session itself or, if all its doors have failed or gone, the same one through all the nodes that there are now.
func (s Session) reachable() Session {
	c := s.Cluster
	c.looking.Do(s.lookOut)
	present := c.present.Load()
	if present == nil || present == c || !c.replaced.Load() && !c.doors[s.pick(s.first)].shunned.Load() {
		return s
	}
	s.Cluster, s.first = present, int(crc32.ChecksumIEEE([]byte(s.User))%uint32(len(present.doors)))
	return s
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
	if renewal, ok := any(&request.Body).(*RenewRequest); ok && renewal.After != 0 { // a first one is answered at once, and mounts wait for it
		wait = renewalWait
	} else if string(method) == string(AttendCall) {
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

// Present returns the cluster's nodes as they were last learnt, or nil.
func (c *Cluster) Present() *Cluster { return c.present.Load() }

// Addrs returns those of the doors of a cluster, which may be nil.
func (c *Cluster) Addrs() (addrs []string) {
	if c != nil {
		for _, d := range c.doors {
			addrs = append(addrs, d.Addr())
		}
	}
	return addrs
}

// Through returns a new session through other doors, if any are given. It keeps its preference if it can.
func (s Session) Through(addrs []string) Session {
	if len(addrs) == 0 {
		return s
	}
	first := max(slices.Index(addrs, s.Cluster.doors[s.first].Addr()), 0)
	return Open(slices.Concat(addrs[first:], addrs[:first]), s.Cluster.useTLS, s.User, s.Secret)
}
