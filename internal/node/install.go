package node

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/consensus"
	"github.com/tinedb/tine/internal/manifest"
)

// restoredHostsWait bounds how long a restored node keeps its doors shut for row hosts, which may be lost.
const restoredHostsWait = 20 * time.Second

// install puts Tine in the database or brings it up to date, once the stores and Tine's own state are known to belong together.
func (n *node) install(ctx context.Context) error {
	if err := n.plain.Admit(ctx); err != nil {
		return err
	}
	for witnessed := false; ; { // the database may be starting, or failing over
		err := n.rows.Install(ctx)
		if err == nil && !witnessed { // a second check would find this start's own writes
			err = n.witnessDisk(ctx)
			witnessed = err == nil
		}
		if err == nil {
			err = n.skipForgottenIDs(ctx)
		}
		if !errors.Is(err, branch.ErrUnavailable) && !errors.Is(err, branch.ErrBusy) {
			return err
		}
		slog.Warn("waiting for the database", "error", err)
		if !retry.Sleep(ctx, 500*time.Millisecond) {
			return err
		}
	}
}

// horizon returns the manifest's, as of now.
func (n *node) horizon(ctx context.Context) (cut branch.RowCut, err error) {
	err = n.manifest.Sync(ctx)
	n.manifest.Read(func(s *manifest.State) { cut = s.Horizon.Rows })
	return cut, err
}

// skipForgottenIDs covers a restore, and directories that were put back by too little for the horizon to show it.
// Then the database has a cut that the manifest lacks, as it also has if every node stopped during a fork.
func (n *node) skipForgottenIDs(ctx context.Context) error {
	if n.host.RestoredFrom() != "" {
		if err := n.manifest.SkipIDs(ctx, n.host.Cluster()); err != nil {
			return err
		}
	}
	var latest uint64
	n.manifest.Read(func(s *manifest.State) { latest = s.Latest.Marker })
	unknown, err := n.rows.CutSince(ctx, latest)
	serving := func(peer consensus.NodeInfo) bool { return peer.Name != n.host.Name() && peer.Serving() }
	if err != nil || !unknown || slices.ContainsFunc(n.host.Roster(), serving) {
		return err
	}
	return n.manifest.SkipIDs(ctx, 0)
}

// awaitRestoredHosts lets main's sequences pass the keys that restored row hosts hold, before anyone draws from them.
func (n *node) awaitRestoredHosts(ctx context.Context) {
	if n.config.Restore == "" {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, restoredHostsWait)
	defer cancel()
	for {
		if waiting, err := n.rows.ExpectsRestored(ctx); err != nil || !waiting || !retry.Sleep(ctx, 50*time.Millisecond) {
			return
		}
	}
}

// giveWayToRestored stops a node whose database has gone to a restored cluster. It could otherwise go on answering from
// its memory, and taking writes that need no store. One that is still starting serves nobody, and waits in install.
func (n *node) giveWayToRestored(why error) {
	if n.open.Load() {
		n.fail(why)
	}
}
