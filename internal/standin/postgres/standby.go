package postgres

import (
	"context"
	"encoding/binary"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// A standby that connects this often and gets nothing has lost its place in the log.
const fruitlessSessions = 20

// follow runs a standby for one epoch. A copy that cannot follow is replaced:
// one that is missing, damaged, too far behind, or past where its epoch's log was cut off.
func (k *keeper) follow(ctx context.Context, now *record, life uint64) error {
	own, err := k.local.identify(k.me, life)
	if err != nil {
		return err
	}
	if own.Epoch != 0 {
		end, err := k.local.logEnd(ctx, own)
		if err == nil && (own.Epoch == now.Epoch || end <= now.Forks[own.Epoch]) {
			if err := k.stream(ctx, now); err != nil {
				return err
			}
		}
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	k.local.stop()
	slog.Info("copying the database from the primary", "primary", k.config.Peers[now.Primary])
	defer k.relay(ctx, now, new(atomic.Int64))()
	return k.local.rebuild(ctx, newCopy(k.me, life, now.Epoch))
}

// stream returns nil only if the standby has lost its place.
func (k *keeper) stream(ctx context.Context, now *record) error {
	if err := k.local.enter(now.Epoch); err != nil {
		return err
	}
	var sessions atomic.Int64
	defer k.relay(ctx, now, &sessions)()
	for last := uint64(0); sessions.Load() < fruitlessSessions; {
		if !pause(ctx, renewEvery) {
			return ctx.Err()
		}
		end, err := k.local.logEnd(ctx, k.local.own)
		if err != nil {
			return err
		}
		if ahead, err := k.local.asksAhead(ctx); ahead || err != nil {
			return err
		}
		if end != last {
			last = end
			sessions.Store(0)
		}
	}
	return nil
}

// relay joins the server's replication connections to the primary, and counts
// them. Once stop has returned, the primary gets no more acknowledgements.
func (k *keeper) relay(ctx context.Context, now *record, sessions *atomic.Int64) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var relaying sync.WaitGroup
	relaying.Go(func() {
		for {
			select {
			case <-ctx.Done():
				return
			case standby := <-k.local.outbound:
				relaying.Go(func() {
					defer standby.Close()
					for ; ctx.Err() == nil; pause(ctx, glance) {
						if primary, err := k.callPrimary(ctx, now); err == nil {
							sessions.Add(1)
							splice(ctx, standby, primary, standby)
							return
						}
					}
				})
			}
		}
	})
	return func() { cancel(); relaying.Wait() }
}

func (k *keeper) callPrimary(ctx context.Context, now *record) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	conn, err := k.config.Dial(ctx, "tcp", k.config.Peers[now.Primary])
	if err != nil {
		return nil, err
	}
	keep := context.AfterFunc(ctx, func() { _ = conn.Close() })
	if _, err = conn.Write(binary.BigEndian.AppendUint64([]byte(standbyGreeting), now.Epoch)); err == nil {
		_, err = io.ReadFull(conn, make([]byte, 1))
	}
	if err != nil || !keep() {
		_ = conn.Close()
		return nil, net.ErrClosed
	}
	return conn, nil
}
