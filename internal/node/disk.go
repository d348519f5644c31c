package node

// The database witnesses how far each node's disk has got. See journal/lost-disks.md.

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/base/share"
	"github.com/tinedb/tine/internal/consensus"
	rowstore "github.com/tinedb/tine/internal/rows/store"
)

const (
	// Files and objects must outlast the database. So a write waits only so long for it, and after a failure those of the next while do not.
	noteDiskWait, noteDiskPause = 2 * time.Second, 3 * time.Second
	// The nodes of a larger cluster send one note between them in each noteDiskEvery, at most.
	noteDiskEvery = 20 * time.Millisecond
)

// checkDisk asks the database about this node's disk before the node votes, and so before its stores are open.
func (n *node) checkDisk(ctx context.Context, disk consensus.Disk) error {
	database, err := rowstore.Open(ctx, rowstore.Config{URL: n.config.Database})
	if err != nil {
		n.fail(err)
		return context.Canceled
	}
	defer database.Close()
	return database.CheckDisk(ctx, disk.Life, disk.Started)
}

// witnessDisk has the database witness the disk from now on. It first refuses one that has gone back
// in time, since the only node of a cluster, or one that found the database silent, has not asked yet.
func (n *node) witnessDisk(ctx context.Context) error {
	disk := n.host.Disk()
	if err := n.rows.CheckDisk(ctx, disk.Life, disk.Started); err != nil {
		return err
	}
	n.host.SetLoneWitness(n.loneWitness())
	var noting sync.WaitGroup
	noting.Go(func() { n.keepNotingDisk(ctx) })
	n.onStop(noting.Wait)
	return nil
}

// loneWitness returns what the only node of a cluster calls before it acknowledges a write.
func (n *node) loneWitness() func(context.Context) {
	var rounds share.Round
	var failed atomic.Pointer[time.Time]
	return func(caller context.Context) {
		if at := failed.Load(); at != nil && time.Since(*at) < noteDiskPause {
			return
		}
		ctx, cancel := context.WithTimeout(caller, noteDiskWait)
		defer cancel()
		if err := rounds.Do(ctx, func(ctx context.Context) error {
			disk := n.host.Disk()
			return n.rows.NoteDisk(ctx, disk.Life, disk.Writes)
		}); err != nil && caller.Err() == nil {
			failed.Store(new(time.Now()))
		}
	}
}

// keepNotingDisk is for a node that has peers, whose writes wait for no note.
func (n *node) keepNotingDisk(ctx context.Context) {
	for !fault.Planted("skip-fsync") {
		select {
		case <-ctx.Done():
			return
		case <-n.host.DiskMoved():
		}
		if disk, size := n.host.Disk(), n.host.Size(); size > 1 {
			noting, cancel := context.WithTimeout(ctx, noteDiskWait)
			err := n.rows.MentionDisk(noting, disk.Life, disk.Writes)
			cancel()
			pause := time.Duration(size) * noteDiskEvery
			if err != nil { // even an idle cluster writes again soon
				pause = max(pause, noteDiskWait/4)
			}
			retry.Sleep(ctx, pause)
		}
	}
}
