package node

import (
	"context"
	"errors"
	"time"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/base/rpc"
	"github.com/tinedb/tine/internal/blob/drivers"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/consensus"
	"github.com/tinedb/tine/internal/ops/backup"
	rowstore "github.com/tinedb/tine/internal/rows/store"
)

const removeMethod rpc.Method[api.NodeRequest, struct{}] = "node.remove"

// Drain implements api.Operator.
func (n *node) Drain(ctx context.Context, r api.NodeRequest) error {
	return n.drain(ctx, consensus.NodeName(r.Node), n.host.Drain)
}

// Resume implements api.Operator.
func (n *node) Resume(ctx context.Context, r api.NodeRequest) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return n.host.Resume(ctx, consensus.NodeName(r.Node))
}

// Remove implements api.Operator. A node could not see its own removal through, so it asks another.
func (n *node) Remove(ctx context.Context, r api.NodeRequest) error {
	if r.Node != n.config.Name {
		return n.removeOther(ctx, consensus.NodeName(r.Node))
	}
	for _, peer := range n.host.Nodes() {
		if peer.Up && peer.Name != n.host.Name() {
			_, err := removeMethod.Call(ctx, n.host.Client(peer.Name), &r)
			return err
		}
	}
	return branch.ErrInvalid.Withf("no other node is up to take over from %s; add one first", r.Node)
}

// removeOther returns once the node's counts of usage are known to be with another, or lost.
func (n *node) removeOther(ctx context.Context, name consensus.NodeName) error {
	var patience time.Duration
	if n.isUp(name) {
		patience = leavingTakes
	}
	if err := n.dismiss(ctx, name); err != nil {
		return err
	}
	return n.removeBooks(ctx, string(name), patience)
}

// Backup implements api.Operator.
func (n *node) Backup(ctx context.Context, r api.BackupRequest) (api.BackupReply, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if r.Step == api.BackupFreeze {
		if err := n.plain.Digested(ctx); err != nil {
			return api.BackupReply{}, err
		}
	}
	reply, err := backup.Step(ctx, n.host, n.rows, n.router, n.drivers, r)
	if err == nil && r.Step == api.BackupThaw {
		err = n.plain.Outdate(ctx)
	}
	return reply, err
}

// restorer returns what a new cluster starts from, or nil.
func (n *node) restorer(ctx context.Context, specs []consensus.GroupSpec) func() (consensus.Backup, error) {
	if n.config.Restore == "" {
		return nil
	}
	return func() (consensus.Backup, error) {
		database, err := rowstore.Open(ctx, rowstore.Config{URL: n.config.Database})
		if err != nil {
			return consensus.Backup{}, err
		}
		defer database.Close()
		stores := backup.Stores{}
		for name, location := range map[branch.Store]string{branch.Files: n.config.Files, branch.Objects: n.config.Objects} {
			if stores[name], err = drivers.Open(ctx, location); err != nil {
				return consensus.Backup{}, err
			}
			defer stores[name].Close()
		}
		var groups []consensus.GroupID
		for _, spec := range specs {
			groups = append(groups, spec.ID)
		}
		return backup.Open(ctx, n.config.Restore, groups, database, stores, n.config.StandinsCopied)
	}
}

// strayWait is how long a node whose database has a cluster waits to hear from that, whose nodes greet it every two seconds.
const strayWait = 6 * time.Second

// attached reports whether the database is known to have a cluster, as it has when the first node of one that has grown loses its disk.
func (n *node) attached(ctx context.Context) bool {
	database, err := rowstore.Open(ctx, rowstore.Config{URL: n.config.Database})
	if err != nil {
		return false
	}
	defer database.Close()
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	return database.Attached(ctx)
}

// answerPeers serves the operator's calls between nodes, and stops the node once it has been removed, or has found no cluster.
func (n *node) answerPeers(ctx context.Context) {
	// The asker is the node that goes, and hands its books over only as it stops. To wait for those would leave its client unanswered.
	removeMethod.Handle(n.peers, func(ctx context.Context, r *api.NodeRequest) (*struct{}, error) {
		return nil, n.dismiss(ctx, consensus.NodeName(r.Node))
	})
	activityMethod.Handle(n.peers, func(context.Context, *struct{}) (*api.NodeActivity, error) { return new(n.ownActivity()), nil })
	go func() {
		for began := time.Now(); !errors.Is(n.host.Standing(), consensus.ErrRemoved); {
			if errors.Is(n.host.Standing(), consensus.ErrStray) && time.Since(began) > strayWait {
				n.fail(rowstore.ErrOtherOwner)
			}
			select {
			case <-ctx.Done():
				return
			case <-time.After(250 * time.Millisecond):
			}
		}
		n.fail(consensus.ErrRemoved)
	}()
}
