package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/tinedb/tine/internal/base/rpc"
	"github.com/tinedb/tine/internal/consensus"
)

const (
	renewEvery = 500 * time.Millisecond
	// A primary answers for leaseFor after it asks for a renewal that succeeds. After that
	// it holds its answers back, and cuts its clients off if none succeeds within leaseGrace.
	leaseFor, leaseGrace = 2 * time.Second, 2 * time.Second
	// The others depose it after longer than its lease without seeing a renewal: soon if its keeper
	// is silent too, and late if not, since its server may be slow or the keepers may lack a leader.
	deposeSilentAfter, deposeAfter = 2500 * time.Millisecond, 5 * time.Second
	glance                         = 50 * time.Millisecond
)

var errOvertaken = errors.New("the primary has changed")

// keeper runs one of three servers. The server always starts as a standby, and
// has no port: clients reach it through the keeper's gate, and it reaches the
// primary through the keeper's relay. So the keeper alone decides whose commits
// it acknowledges, and whether its answers get out.
type keeper struct {
	config Config
	me     int
	host   *consensus.Host
	ledger *ledger
	gate   *gate
	local  *local

	// founder is true of the server that was listed first. So databases that share machines can each have their primary on another.
	founder bool
}

// Keep runs one of the three servers in config.Peers until ctx ends. One is the
// primary; the others refuse clients. The loss of any one, disk and all, loses
// no acknowledged commit, and one that returns is brought up to date.
func Keep(ctx context.Context, config Config) error {
	if err := config.check(); err != nil {
		return err
	}
	self := cmp.Or(config.Advertise, config.Listen)
	founder := slices.Index(config.Peers, self) == 0
	config.Peers = slices.Compact(slices.Sorted(slices.Values(config.Peers)))
	k := &keeper{config: config, me: slices.Index(config.Peers, self), founder: founder, ledger: new(ledger)}
	if len(config.Peers) != servers || k.me < 0 {
		return fmt.Errorf("the peers must be %d different addresses, one of them this server's own (%s)", servers, self)
	}
	if k.config.Dial == nil {
		k.config.Dial = new(net.Dialer).DialContext
	}
	listener, err := net.Listen("tcp", config.Listen)
	if err != nil {
		return err
	}
	defer listener.Close()
	if k.local, err = openLocal(config); err != nil {
		return err
	}
	defer k.local.close()

	security := rpc.Security{Token: config.Password}
	server := rpc.NewServer(security)
	defer server.Close()
	peers := map[consensus.NodeName]string{}
	for _, address := range config.Peers {
		peers[consensus.NodeName(address)] = address
	}
	k.host, err = consensus.Start(ctx, consensus.Config{
		Name: consensus.NodeName(self), Dir: k.local.path("keeper"), Addr: self, Peers: peers,
		Server: server, Security: security, Dial: k.config.Dial, CacheBytes: 8 << 20, LogBytes: 1 << 20,
		Groups: []consensus.GroupSpec{{ID: ledgerGroup, Everywhere: true, New: func(*consensus.Group) consensus.Machine { return k.ledger }}},
	})
	if err != nil {
		return err
	}
	defer k.host.Close()
	k.ledger.group = k.host.Group(ledgerGroup)
	k.gate = &gate{peers: server, local: k.local}
	go k.gate.serve(listener)

	var watching sync.WaitGroup
	defer watching.Wait()
	watching.Go(func() { k.watchLease(ctx) })
	for ctx.Err() == nil {
		if err := k.takePart(ctx); err != nil && ctx.Err() == nil && !errors.Is(err, errOvertaken) {
			slog.Warn("the database's keeper is starting over", "cause", err)
			pause(ctx, 4*glance)
		}
	}
	return nil
}

// watchLease deposes a primary that has stopped renewing its lease.
func (k *keeper) watchLease(ctx context.Context) {
	seen, since := k.ledger.latest.Load(), time.Now()
	for pause(ctx, 2*glance) {
		if now := k.ledger.latest.Load(); !now.samePhase(seen) || now.Renewals != seen.Renewals {
			seen, since = now, time.Now()
		} else if seen.Seated && k.isOverdue(seen.Primary, time.Since(since)) {
			_ = k.ledger.amend(ctx, seen, func(r *record) bool { // tried again at the next look
				r.Seated = false
				return r.Renewals == seen.Renewals
			})
		}
	}
}

func (k *keeper) isOverdue(primary int, unrenewed time.Duration) bool {
	return unrenewed > deposeAfter || unrenewed > deposeSilentAfter && k.isSilent(primary)
}

// isSilent reports whether another server's keeper has not been heard lately.
func (k *keeper) isSilent(server int) bool {
	return server != k.me && slices.ContainsFunc(k.host.Roster(), func(peer consensus.NodeInfo) bool {
		return string(peer.Name) == k.config.Peers[server] && !peer.Up
	})
}

// takePart plays this server's part until the record moves to another phase.
func (k *keeper) takePart(ctx context.Context) error {
	if _, err := k.ledger.group.Barrier(ctx); err != nil {
		return err
	}
	now, life := k.ledger.latest.Load(), k.host.Life()
	phase, end := context.WithCancelCause(ctx)
	defer end(nil)
	go func() {
		for pause(phase, glance) {
			if !k.ledger.latest.Load().samePhase(now) || k.host.Life() != life {
				end(errOvertaken)
			}
		}
	}()

	var err error
	switch {
	case !now.Seated:
		err = k.stand(phase, now, life)
	case now.Primary != k.me:
		err = k.follow(phase, now, life)
	default:
		err = k.lead(phase, now)
	}
	return cmp.Or(context.Cause(phase), err)
}

// stand takes part in an election. The first server also founds the database.
func (k *keeper) stand(ctx context.Context, now *record, life uint64) error {
	founding := now.Epoch == 0 && k.founder
	if founding {
		if err := k.local.create(ctx, k.config); err != nil {
			return err
		}
	}
	own, err := k.local.identify(k.me, life)
	if err != nil {
		return err
	}
	if !founding && own.ID != now.Holders[k.me] {
		<-ctx.Done()
		return nil
	}
	end, err := k.local.logEnd(ctx, own)
	for began := time.Now(); err == nil && ctx.Err() == nil; pause(ctx, glance) {
		err = k.ledger.amend(ctx, now, func(r *record) bool {
			news := r.Reports[k.me] != end
			r.Holders[k.me], r.Reports[k.me] = own.ID, end
			r.elect(k.me, time.Since(began) > renewEvery || k.isSilent(now.Primary))
			return news || r.Seated
		})
	}
	return err
}

// pause reports false if ctx ended first.
func pause(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}
