package node

// A node that is drained or stopped hands its SQL sessions to other doors, each as it gets between transactions.
// While one that is stopping waits for that it stands aside, so it is given nothing new, but it turns nobody away.

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/base/rpc"
	"github.com/tinedb/tine/internal/consensus"
)

const (
	// transactionGrace is what open transactions get to end. It is within systemd's patience, which is 90 s.
	transactionGrace = time.Minute
	// newsTakes is for the other nodes to hear that this one stands aside, so that they send no session back to it.
	newsTakes = 200 * time.Millisecond
)

const partMethod rpc.Method[struct{}, struct{}] = "node.part"

// hasHeir reports whether another node takes clients.
func (n *node) hasHeir() bool {
	return slices.ContainsFunc(n.host.Roster(), func(peer consensus.NodeInfo) bool { return peer.Name != n.host.Name() && takesClients(peer) })
}

func (n *node) isDrained() bool {
	return slices.ContainsFunc(n.host.Roster(), func(peer consensus.NodeInfo) bool { return peer.Name == n.host.Name() && peer.Draining })
}

// watchDrain hands sessions over for as long as the node is drained, until ctx ends.
func (n *node) watchDrain(ctx context.Context) {
	partMethod.Handle(n.peers, func(ctx context.Context, _ *struct{}) (*struct{}, error) {
		n.awaitHandOver(ctx)
		return &struct{}{}, nil
	})
	for was := false; retry.Sleep(ctx, 5*fitnessEvery); {
		if now := n.isDrained() && n.hasHeir(); (now || was) && !n.leaving.Load() {
			n.sql.HandOver(now)
			was = now
		}
	}
}

// awaitHandOver returns once every session that can go has gone, or has had its grace.
func (n *node) awaitHandOver(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, fault.Wait("handover", transactionGrace))
	defer cancel()
	for n.hasHeir() {
		if left := n.sql.HandOver(true); left == 0 {
			return
		} else if !retry.Sleep(ctx, fitnessEvery/2) {
			slog.Warn("some SQL sessions have stayed in their transactions, and cannot be handed over", "sessions", left)
			return
		}
	}
	n.sql.HandOver(false)
}

// leave precedes a stop that was asked for.
func (n *node) leave(ctx context.Context) {
	if !n.open.Load() || !n.hasHeir() || n.sql.HandOver(false) == 0 {
		return
	}
	slog.Info("handing SQL sessions over before stopping")
	n.leaving.Store(true)
	retry.Sleep(ctx, fitnessEvery+newsTakes)
	n.awaitHandOver(ctx)
}

// drain returns once a node has given up what it can: its groups, by empty, and its sessions.
func (n *node) drain(ctx context.Context, name consensus.NodeName, empty func(context.Context, consensus.NodeName) error) error {
	if err := empty(ctx, name); err != nil {
		return err
	}
	if n.isUp(name) {
		_, _ = partMethod.Call(ctx, n.host.Client(name), &struct{}{}) // a node that fails has no sessions left
	}
	return ctx.Err()
}

func (n *node) isUp(name consensus.NodeName) bool {
	return slices.ContainsFunc(n.host.Roster(), func(peer consensus.NodeInfo) bool { return peer.Name == name && peer.Up })
}

// dismiss removes another node. That can serve no session afterwards, so they go first.
func (n *node) dismiss(ctx context.Context, name consensus.NodeName) error {
	if n.isUp(name) {
		if err := n.drain(ctx, name, n.host.Vacate); err != nil {
			return err
		}
	}
	return n.host.Remove(ctx, name)
}
