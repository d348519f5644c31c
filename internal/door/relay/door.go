package relay

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tinedb/tine/internal/base/retry"
)

const (
	probeEvery = 250 * time.Millisecond
	// askAgainAfter lets a node that has only just woken hear the others, and stop turning clients away.
	askAgainAfter = 200 * time.Millisecond
	// grace is added to a door's head start over its rivals, since being cut off costs clients their transactions.
	// A door so has 2.1 s for a probe, and as much more as its rivals take for theirs.
	grace = 1500 * time.Millisecond
	// dialAlone is how long a new client waits for one door before the next is dialed too.
	dialAlone    = time.Second
	probeTimeout = 3 * time.Second
	// hopelessAfter is how long a door may be silent before its clients are cut off even though no other answers.
	hopelessAfter = 30 * time.Second
)

// door is one node's SQL or S3 door, and the connections that are relayed to it.
// It is probed for as long as it has any, or is silent.
type door struct {
	protocol protocol
	address  string
	tls      *tls.Config // nil without TLS

	mu      sync.Mutex
	conns   map[net.Conn]struct{}
	others  []*door // that serve the same clients
	silent  bool
	watched bool
	left    time.Time // when it last handed a session over
}

// dial returns a connection that is ready for a client's first byte.
func (d *door) dial(ctx context.Context) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", d.address)
	if err != nil {
		return nil, err
	}
	spare := context.AfterFunc(ctx, func() { _ = conn.Close() })
	opened, err := d.protocol.open(conn, d.tls)
	if !spare() || err != nil {
		_ = conn.Close()
		return nil, fmt.Errorf("%s does not answer: %w", d.address, cmp.Or(ctx.Err(), err))
	}
	return opened, nil
}

// probe reports whether the node's process answers. That its kernel accepts a connection shows too little.
func (d *door) probe(ctx context.Context) bool {
	conn, err := d.dial(ctx)
	if err != nil {
		return false
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.SetDeadline(time.Now()) })()
	return d.protocol.ping(conn) == nil
}

func (d *door) isSilent() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.silent || time.Since(d.left) < shunFor
}

func (d *door) shun() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.left = time.Now()
}

// note records the outcome of a dial for a client, and makes sure that the door is watched.
func (d *door) note(ctx context.Context, conn net.Conn, others []*door) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.silent, d.others = conn == nil, others
	if conn != nil {
		d.conns[conn] = struct{}{}
	}
	if !d.watched {
		d.watched = true
		go d.watch(ctx)
	}
}

func (d *door) release(conn net.Conn) {
	_ = conn.Close()
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.conns, conn)
}

// watch cuts the door's connections when it falls silent, so that their clients try again
// where they would hang. A cluster that is slow everywhere is given longer.
func (d *door) watch(ctx context.Context) {
	heard := time.Now()
	for retry.Sleep(ctx, probeEvery) {
		err := d.judge(ctx)
		if err == nil {
			heard = time.Now()
		}
		cut := errors.Is(err, retry.ErrOutrun) || time.Since(heard) > hopelessAfter
		if !d.review(err == nil, cut, time.Since(heard) > 10*hopelessAfter) {
			return
		}
	}
}

// judge returns nil if the door answers, and retry.ErrOutrun if it does not and another does.
func (d *door) judge(ctx context.Context) error {
	d.mu.Lock()
	rivals := slices.DeleteFunc(slices.Clone(d.others), func(other *door) bool { return other == d })
	d.mu.Unlock()
	rand.Shuffle(len(rivals), reflect.Swapper(rivals))
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	_, err := retry.Judge(ctx, 0, 1+len(rivals), func(ctx context.Context, i int) error {
		if i == 0 {
			return d.answer(ctx, rivals)
		}
		retry.Sleep(ctx, grace)
		return rivals[i-1].awaitAnswer(ctx)
	})
	return err
}

// answer waits until the door answers. One that hangs up, which a door that is only slow does not do,
// has no grace: it is outrun once a rival has answered and it has hung up again.
func (d *door) answer(ctx context.Context, rivals []*door) error {
	if d.probe(ctx) {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var rivalled atomic.Bool
	for _, rival := range rivals[:min(len(rivals), 2)] {
		go func() {
			if rival.awaitAnswer(ctx) == nil {
				rivalled.Store(true)
			}
		}()
	}
	for retry.Sleep(ctx, askAgainAfter) {
		outrun := rivalled.Load()
		if d.probe(ctx) {
			return nil
		}
		if outrun && ctx.Err() == nil {
			return retry.ErrOutrun
		}
	}
	return ctx.Err()
}

func (d *door) awaitAnswer(ctx context.Context) error {
	for !d.probe(ctx) {
		if !retry.Sleep(ctx, probeEvery) {
			return ctx.Err()
		}
	}
	return nil
}

// review acts on a probe, and reports whether the door still needs watching.
func (d *door) review(answers, cut, forgotten bool) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.silent = !answers
	if cut {
		for conn := range d.conns {
			if tlsConn, ok := conn.(*tls.Conn); ok { // whose Close would wait to say goodbye
				conn = tlsConn.NetConn()
			}
			if tcp, ok := conn.(*net.TCPConn); ok && d.protocol == protocols[SQL] {
				_ = tcp.SetLinger(0) // by the reset, a node that wakes can tell that the session did not end by choice
			}
			_ = conn.Close()
		}
	}
	d.watched = len(d.conns) > 0 || d.silent && !forgotten
	d.silent = d.silent && d.watched
	return d.watched
}
