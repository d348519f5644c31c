package node

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tinedb/tine/internal/base/share"
)

// Files and objects must outlast the database. So a write waits only so long for it, and after a failure those of the next while do not.
const noteDiskWait, noteDiskPause = 2 * time.Second, 3 * time.Second

// witnessDisk refuses a directory that has gone back in time while this was the only node, and has the database witness it from now on.
func (n *node) witnessDisk(ctx context.Context) error {
	if disk := n.host.Disk(); n.host.Size() == 1 {
		if err := n.rows.CheckDisk(ctx, disk.Life, disk.Started); err != nil {
			return err
		}
	}
	var rounds share.Round
	var failed atomic.Pointer[time.Time]
	n.host.SetLoneWitness(func(caller context.Context) {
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
	})
	return nil
}
