package node

import (
	"context"
	"log/slog"
	"net"
	"slices"
	"time"

	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/consensus"
)

// A node is adrift once no quorum has answered it for adriftAfter, which is longer than an election.
const quorumEvery, adriftAfter = 500 * time.Millisecond, 4 * time.Second

// gated is a door's listener. It hangs up on new clients while the node stands aside, is adrift or is alone, so that they
// try another. That is also how a relay learns to move the clients that it has there.
type gated struct {
	net.Listener
	node *node
	name string
}

func (g gated) Accept() (net.Conn, error) {
	for {
		conn, err := g.Listener.Accept()
		unfit := g.node.host.Fitness().Aside && !g.node.leaving.Load() || g.node.adrift.Load() || g.node.alone.Load()
		if err != nil || !g.node.open.Load() || !unfit {
			return conn, err
		}
		g.node.books.noteTurnedAway(g.name)
		_ = conn.Close()
	}
}

// hearsNobody reports whether the node has others, and has heard from none of them lately. That is known sooner than that it is adrift.
func (n *node) hearsNobody() bool {
	roster := n.host.Roster()
	return len(roster) > 2 && !slices.ContainsFunc(roster, func(peer consensus.NodeInfo) bool { return peer.Up && peer.Name != n.host.Name() })
}

// watchQuorum keeps n.adrift current, until ctx ends. It asks, since a node may hear the others and not be heard.
func (n *node) watchQuorum(ctx context.Context) {
	heard := time.Now()
	for retry.Sleep(ctx, quorumEvery) {
		asking, cancel := context.WithTimeout(ctx, adriftAfter)
		err := n.healthy(asking)
		cancel()
		if err == nil {
			heard = time.Now()
		}
		adrift := ctx.Err() == nil && time.Since(heard) >= adriftAfter
		was := n.adrift.Swap(adrift)
		if adrift && !was {
			slog.Warn("turning new clients away, since no quorum answers", "error", err)
		}
	}
}
