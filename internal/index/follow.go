package index

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/index/shard"
)

// Backlog is the part of main's changes that a space's follower has yet to deal with.
type Backlog struct {
	Names   []string       // of the work, with repeats
	Oldest  time.Time      // of the change that gave Names[0]
	Through branch.Version // of the last change looked at; zero if there was none
	More    bool
}

// Backlog returns whole changes, until they hold about limit names. The function names the work in one, by its keys in the space and in
// its ledger. Changes with none that come first count for nothing, so a Backlog with no Names means that there is no work.
func (x *Index) Backlog(ctx context.Context, space Space, limit int, work func(keys, ledger []string) []string) (backlog Backlog, err error) {
	now, err := x.latestMain(ctx)
	if err != nil {
		return backlog, err
	}
	defer now.Close()
	for at, change := range now.Changes(now.Meta().Followed[space], now.version()) {
		backlog.More = limit <= 0
		if backlog.More {
			break
		}
		var keys, ledger []string
		for _, key := range change.Keys {
			if in := Space(key[0]); in == space {
				keys = append(keys, key[1:])
			} else if in == space.Ledger() {
				ledger = append(ledger, key[1:])
			}
		}
		if len(backlog.Names) == 0 {
			backlog.Oldest = time.UnixMilli(change.Time)
		}
		names := work(keys, ledger)
		backlog.Names, backlog.Through = append(backlog.Names, names...), at
		if len(backlog.Names) > 0 {
			limit -= max(len(names), 1)
		}
	}
	return backlog, nil
}

// Follow takes the changes through a version off a space's Backlog. Those that
// follow are kept until they are taken off too.
func (x *Index) Follow(ctx context.Context, space Space, through branch.Version) error {
	_, err := x.apply(ctx, branch.MainShard, shard.Command{Follow: &shard.Follow{Space: byte(space), Through: through}})
	return err
}

// Freeze refuses cuts of main, merges into it and writes to it, bar those to
// the ledgers, until Thaw. It returns ErrBusy while a merge is staged.
func (x *Index) Freeze(ctx context.Context) (branch.Version, error) {
	return x.apply(ctx, branch.MainShard, shard.Command{Freeze: &shard.Freeze{}})
}

// Thaw ends a Freeze, if it is the latest.
func (x *Index) Thaw(ctx context.Context, frozen branch.Version) error {
	_, err := x.apply(ctx, branch.MainShard, shard.Command{Freeze: &shard.Freeze{Since: frozen}})
	return err
}

// CommitFreeze makes a Freeze permanent, if it is the latest.
func (x *Index) CommitFreeze(ctx context.Context, frozen branch.Version) error {
	_, err := x.apply(ctx, branch.MainShard, shard.Command{Freeze: &shard.Freeze{Since: frozen, Commit: true}})
	return err
}

// Hold refuses writes to every fork's files and objects, or allows them again.
func (x *Index) Hold(ctx context.Context, hold branch.Hold) error {
	var group errgroup.Group
	for id := range branch.ShardID(x.config.Shards) {
		group.Go(func() error {
			_, err := x.apply(ctx, id+1, shard.Command{Hold: hold})
			return err
		})
	}
	return group.Wait()
}

// Detach records that Tine has left its stores, if the Freeze is the latest.
func (x *Index) Detach(ctx context.Context, frozen branch.Version) error {
	_, err := x.apply(ctx, branch.MainShard, shard.Command{Freeze: &shard.Freeze{Since: frozen, Detach: true}})
	return err
}

// Detached reports whether a Detach took effect before the call.
func (x *Index) Detached(ctx context.Context) (bool, error) {
	now, err := x.latestMain(ctx)
	if err != nil {
		return false, err
	}
	defer now.Close()
	return now.Branch(branch.Main).Detached, nil
}

// AwaitDetached returns soon after this node has learned of a Detach. It polls, since
// to wait on main's shard is to be woken by each of its writes.
func (x *Index) AwaitDetached(ctx context.Context) error {
	for retry.Sleep(ctx, 100*time.Millisecond) {
		if x.knowsDetached() {
			return nil
		}
	}
	return ctx.Err()
}

func (x *Index) knowsDetached() bool {
	now := x.replica(branch.MainShard).applied()
	defer now.Close()
	return now.Branch(branch.Main).Detached
}

func (x *Index) latestMain(ctx context.Context) (instant, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return x.replica(branch.MainShard).latest(ctx)
}
