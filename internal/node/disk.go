package node

// The database witnesses how far each node's disk and each group's log have got, and the tree does while that is silent.
// See journal/lost-disks.md and journal/witnessing-every-write.md.

import (
	"context"
	"encoding/binary"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/blob/drivers"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/consensus"
	"github.com/tinedb/tine/internal/consensus/testimony"
	"github.com/tinedb/tine/internal/index"
	rowstore "github.com/tinedb/tine/internal/rows/store"
)

const (
	// Files and objects must outlast the database, and then the tree. So a write waits only so long for each. An only node's notes are synced.
	databasePatience, lonePatience, treePatience = 500 * time.Millisecond, 2 * time.Second, 1500 * time.Millisecond
	// marksWait is how long a starting node insists on reading the tree's marks.
	marksWait = 10 * time.Second
	// The nodes of a larger cluster send one note of a disk between them in each noteDiskEvery, at most.
	noteDiskEvery = 20 * time.Millisecond
	// A group's number goes to one of many rows, by these bits of it. While a transaction keeps old versions
	// of a row, each update of it walks them all.
	slotBits = 0xff
)

// reachKeys returns those of a group's index and term.
func reachKeys(cluster uint64, group consensus.GroupID) (index, term uint64) {
	key := xxhash.Sum64(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(make([]byte, 0, 16), cluster), uint64(group)))
	return key &^ slotBits, ^key &^ slotBits
}

// diskChecker returns what asks the witnesses about this node's disk before the node votes, and so before its stores are open.
func (n *node) diskChecker() func(context.Context, consensus.Disk, []consensus.GroupID) (consensus.Floors, error) {
	began := time.Now()
	return func(ctx context.Context, disk consensus.Disk, groups []consensus.GroupID) (consensus.Floors, error) {
		database, err := rowstore.Open(ctx, rowstore.Config{URL: n.config.Database})
		if err != nil {
			n.fail(err)
			return nil, context.Canceled
		}
		defer database.Close()
		var marksErr error
		if driver, err := drivers.Open(ctx, n.config.Files); err == nil { // or the node stops as it opens its stores
			tree := blob.NewStore(driver)
			defer tree.Close()
			marksErr = passOnMarks(ctx, tree, database, disk.Cluster)
		}
		if err := refuseIfBehind(ctx, database, disk); err != nil {
			return nil, err
		}
		if marksErr != nil && time.Since(began) < marksWait {
			return nil, branch.ErrUnavailable.Withf("asking the store of files how far the cluster had got: %v", marksErr)
		}
		noted, err := database.Progress(ctx, slotBits)
		floors := consensus.Floors{}
		for _, group := range groups {
			index, term := reachKeys(disk.Cluster, group)
			floors[group] = consensus.Reach{Index: noted[index], Term: noted[term]}
		}
		return floors, err
	}
}

func refuseIfBehind(ctx context.Context, database *rowstore.Store, disk consensus.Disk) error {
	behind, err := database.DiskIsBehind(ctx, disk.Life, disk.Started)
	if behind {
		return consensus.ErrPutBack
	}
	return err
}

// passOnMarks moves what the tree has heard to the database, which is then all that a node need ask, or an operator clear.
func passOnMarks(ctx context.Context, tree *blob.Store, database *rowstore.Store, cluster uint64) error {
	ctx, cancel := context.WithTimeout(ctx, treePatience)
	defer cancel()
	done := make(chan error, 1)
	go func() { // a call to a directory cannot be cancelled
		marks, rows, err := tree.MarkedProgress(ctx, cluster)
		if err == nil && len(marks) > 0 {
			if err = database.MentionProgress(ctx, rows); err == nil {
				_ = tree.Unmark(ctx, marks) // the next start tries again
			}
		}
		done <- err
	}()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// witnessDisk has each write witnessed from now on. It first refuses a disk that has gone back
// in time, since the only node of a cluster, or one that found the database silent, has not asked yet.
func (n *node) witnessDisk(ctx context.Context) error {
	disk, tree := n.host.Disk(), n.blobs[index.Files]
	if n.host.Size() == 1 {
		_ = passOnMarks(ctx, tree, n.rows, disk.Cluster) // it must start without the tree too
	}
	if err := refuseIfBehind(ctx, n.rows, disk); err != nil {
		return err
	}
	told := testimony.Start(n.databaseWitness(), n.treeWitness(tree))
	n.onStop(told.Close)
	n.host.SetWitness(func(ctx context.Context, group consensus.GroupID, reach consensus.Reach) error {
		if n.host.Size() == 1 { // which holds no election that a floor could stop
			now := n.host.Disk()
			return told.Tell(ctx, testimony.Numbers{now.Life: now.Writes})
		}
		if fault.Planted("skip-fsync") {
			return nil
		}
		index, term := reachKeys(disk.Cluster, group)
		return told.Tell(ctx, testimony.Numbers{index: reach.Index, term: reach.Term})
	})
	var noting sync.WaitGroup
	noting.Go(func() { n.keepNotingDisk(ctx) })
	n.onStop(noting.Wait)
	return nil
}

// rowsOf returns the rows of tine.disks for some numbers.
func (n *node) rowsOf(numbers testimony.Numbers) rowstore.Progress {
	rows, life := rowstore.Progress{}, n.host.Life()
	for key, number := range numbers {
		if key != life {
			key |= number & slotBits
		}
		rows[key] = number
	}
	return rows
}

func (n *node) databaseWitness() testimony.Witness {
	return testimony.Witness{
		Note: func(ctx context.Context, numbers testimony.Numbers) error {
			if n.host.Size() == 1 {
				return n.rows.NoteProgress(ctx, n.rowsOf(numbers))
			}
			return n.rows.MentionProgress(ctx, n.rowsOf(numbers))
		},
		Patience: func() time.Duration {
			if n.host.Size() == 1 {
				return lonePatience
			}
			return databasePatience
		},
	}
}

// treeWitness keeps the latest mark, and removes the others in batches, which no write need wait for each time.
func (n *node) treeWitness(tree *blob.Store) testimony.Witness {
	const mostSuperseded = 32
	var marks []blob.ID
	return testimony.Witness{
		Note: func(ctx context.Context, numbers testimony.Numbers) error {
			superseded := len(marks)
			if len(numbers) > 0 {
				mark, err := tree.MarkProgress(ctx, n.host.Cluster(), n.rowsOf(numbers))
				if mark != "" && len(marks) < 2*mostSuperseded { // a put that fails may land, and a start removes any that is forgotten
					marks = append(marks, mark)
				}
				if err != nil || superseded < mostSuperseded {
					return err
				}
			}
			if superseded == 0 {
				return nil
			}
			err := tree.Unmark(ctx, marks[:superseded])
			if err == nil {
				marks = marks[superseded:]
			}
			return err
		},
		Patience: func() time.Duration { return fault.Wait("TREE", treePatience) },
	}
}

// keepNotingDisk lets a node that has peers find by itself that its disk has gone back. No write waits for these notes.
func (n *node) keepNotingDisk(ctx context.Context) {
	for !fault.Planted("skip-fsync") {
		select {
		case <-ctx.Done():
			return
		case <-n.host.DiskMoved():
		}
		if disk, size := n.host.Disk(), n.host.Size(); size > 1 {
			noting, cancel := context.WithTimeout(ctx, lonePatience)
			err := n.rows.MentionProgress(noting, rowstore.Progress{disk.Life: disk.Writes})
			cancel()
			pause := time.Duration(size) * noteDiskEvery
			if err != nil { // even an idle cluster writes again soon
				pause = max(pause, databasePatience)
			}
			retry.Sleep(ctx, pause)
		}
	}
}
