// Package backup saves Tine's own state, and founds a cluster from it.
//
// That state points into the stores, and reclaim deletes what it pointed at
// seconds ago, so it is of use only beside the stores of the same instant. A
// backup therefore freezes every Raft group while the stores are backed up. To
// the stores that is a crash of all the nodes, which every protocol survives.
package backup

import (
	"context"
	"slices"
	"time"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/base/codec"
	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/consensus"
	"github.com/tinedb/tine/internal/manifest"
	"github.com/tinedb/tine/internal/rows/hosts/router"
	rowstore "github.com/tinedb/tine/internal/rows/store"
)

// SQL goes on during a freeze, so its commits are excused from having a witness.
const (
	excuseFor     = 15 * time.Second // from each renewal, so a client that is killed leaves no more than that
	excuseTimeout = 500 * time.Millisecond
)

type cursor struct {
	Group int // a place in the list of groups
	From  []byte
}

// Step takes one step of a backup. It keeps nothing, so any node can take the next.
func Step(ctx context.Context, host *consensus.Host, database *rowstore.Store, servers *router.Router, stores Stores, r api.BackupRequest) (reply api.BackupReply, err error) {
	if r.ID == "" {
		return reply, branch.ErrInvalid.Withf("a backup needs an id")
	}
	// A marker just inside each end of the freeze tells a restore whether a database is from between them.
	var markers map[branch.HostID]branch.RowCut
	switch groups := host.GroupIDs()[1:]; r.Step {
	case api.BackupFreeze:
		if err := servers.Excuse(ctx, excuseFor, true); err != nil {
			return reply, err
		}
		if err = host.StepFreeze(ctx, r.ID, consensus.Freeze); err == nil {
			markers, err = servers.Mark(ctx)
			reply.Data = frame{Head: &head{format, r.ID, groups, markers[branch.MainHost], true}, Hosts: markers}.encode()
		}
	case api.BackupRenew:
		err = host.StepFreeze(ctx, r.ID, consensus.Renew)
		excuse(ctx, servers, excuseFor)
	case api.BackupClock:
		if bucket, ok := stores[branch.Objects].(blob.Versioned); ok {
			reply.BucketTime, err = bucket.Clock(ctx)
		}
	case api.BackupThaw:
		var drawn rowstore.Drawn
		if markers, err = servers.Mark(ctx); err == nil && len(markers) > 1 {
			drawn, err = database.LastDrawn(ctx)
		}
		if err == nil {
			err = host.StepFreeze(ctx, r.ID, consensus.Thaw)
			reply.Data = frame{Thawed: new(markers[branch.MainHost]), Hosts: markers, Drawn: drawn}.encode()
			excuse(ctx, servers, 0)
		}
		if err == nil {
			err = stores.outlive(ctx, r.ID, markers[branch.MainHost])
		}
	case api.BackupRead:
		return read(ctx, host, groups, r)
	case api.BackupEnd:
		err = host.StepFreeze(ctx, r.ID, consensus.Forget)
		excuse(ctx, servers, 0) // of one that failed. If that is another's, its next renewal brings it back.
	default:
		err = branch.ErrInvalid.Withf("a backup's step is freeze, renew, clock, thaw, read or end, not %q", r.Step)
	}
	return reply, err
}

// excuse does its best, since the stores' own backup may have paused a server. If it fails, commits wait
// for the thaw, or a promotion is refused for longer than it need be.
func excuse(ctx context.Context, servers *router.Router, while time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, excuseTimeout)
	defer cancel()
	_ = servers.Excuse(ctx, while, false)
}

func read(ctx context.Context, host *consensus.Host, groups []consensus.GroupID, r api.BackupRequest) (reply api.BackupReply, err error) {
	var at cursor
	if len(r.Cursor) > 0 && (codec.Unmarshal(r.Cursor, &at) != nil || at.Group < 0 || at.Group >= len(groups)) {
		return reply, branch.ErrInvalid.Withf("the cursor is not one that a read returned")
	}
	page, err := host.ReadFrozen(ctx, r.ID, groups[at.Group], at.From)
	if err != nil {
		return reply, err
	}
	at.From = page.Next
	if at.From == nil {
		at.Group++
	}
	if at.Group < len(groups) {
		reply.Cursor = codec.Marshal(at)
	}
	reply.Data = frame{Page: page, Last: reply.Cursor == nil}.encode()
	return reply, nil
}

// Open checks a backup's file, that it has the given groups, and that the
// stores are those that were backed up with it. With copied, the operator has said that of the stand-ins.
func Open(ctx context.Context, path string, groups []consensus.GroupID, database *rowstore.Store, stores Stores, copied bool) (backup consensus.Backup, err error) {
	var first head
	var thawed branch.RowCut
	var drawn rowstore.Drawn
	var from, to map[branch.HostID]branch.RowCut
	if err := scan(path, func(f *frame) {
		if f.Head != nil {
			first, from = *f.Head, f.Hosts
		} else if f.Thawed != nil {
			thawed, to, drawn = *f.Thawed, f.Hosts, f.Drawn
		}
	}); err != nil {
		return backup, err
	}
	if !slices.Equal(first.Groups, slices.Sorted(slices.Values(groups))) {
		return backup, branch.ErrInvalid.Withf("%s is of a cluster with another number of shards; set shards as it was then", path)
	}
	const remedy = "restore the stores that were backed up with it, or start without a backup to rejoin a running cluster"
	switch reached, passed, err := database.Between(ctx, first.Frozen, thawed); {
	case err != nil:
		return backup, err
	case !reached:
		return backup, branch.ErrInvalid.Withf("the database is older than %s; %s", path, remedy)
	case passed:
		return backup, branch.ErrInvalid.Withf("the database is newer than %s; %s", path, remedy)
	}
	if err := stores.checkCopies(ctx, first, copied); err != nil {
		return backup, err
	}
	if err := database.Inherit(ctx); err != nil {
		return backup, err
	}
	if err := database.PassDrawn(ctx, drawn); err != nil { // now, since a host may come back after main is in use
		return backup, err
	}
	for host := range from { // which is checked before its first use, since it may be elsewhere now, or lost
		if host != branch.MainHost {
			if err := database.ExpectRestored(ctx, first.ID, host, rowstore.Span{From: from[host], To: to[host]}); err != nil {
				return backup, err
			}
		}
	}
	return consensus.Backup{ID: first.ID, Pages: func(fn func(*consensus.Page)) error {
		return scan(path, func(f *frame) {
			if f.Page != nil {
				fn(manifest.WithoutTokens(f.Page))
			}
		})
	}}, nil
}
