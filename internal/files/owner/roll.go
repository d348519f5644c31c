package owner

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/branch"
	filewire "github.com/tinedb/tine/internal/files/wire"
	"github.com/tinedb/tine/internal/index"
	"github.com/tinedb/tine/internal/manifest"
)

const (
	// silentAfter is two of an owner's waits at its desk. A mark does no harm to one that was only slow, so this need not allow for a failover.
	silentAfter = 2 * filewire.AttendWait
	rollEvery   = 500 * time.Millisecond
	// searchEvery bounds the time to find an owner that died before it first attended. A new leader searches at once.
	searchEvery = 15 * time.Second
	rollTimeout = 5 * time.Second
)

// Roll marks the branches whose owners have fallen silent, and unmarks each once its owner is heard again or is gone.
// Every node keeps the roll of the shards that it leads. The mark only informs: no refusal rests on it, so it may rest on a clock.
type Roll struct {
	Index    *index.Index
	Manifest *manifest.Manifest

	heard    map[branch.ID]*sign
	searches map[branch.ShardID]search
}

// sign is an owner's last sign of life. One that is sending a backlog does not attend, but commits.
type sign struct {
	at      time.Time
	commits int64 // negative until the owner is overdue
	marked  bool  // by this roll
}

type search struct {
	term uint64
	at   time.Time
}

// Run keeps the roll until ctx ends.
func (r *Roll) Run(ctx context.Context) {
	r.heard, r.searches = map[branch.ID]*sign{}, map[branch.ShardID]search{}
	for retry.Sleep(ctx, rollEvery) {
		r.search()
		for _, id := range r.Index.Attendance() {
			r.heard[id] = &sign{at: time.Now(), commits: -1}
		}
		round, cancel := context.WithTimeout(ctx, rollTimeout)
		for id, last := range r.heard {
			_ = r.call(round, id, last) // the next round tries again
		}
		cancel()
	}
}

// search adds the branches that are owned or marked, in the shards that are due.
func (r *Roll) search() {
	var shards int
	r.Manifest.Read(func(s *manifest.State) { shards = s.Shards })
	due := map[branch.ShardID]bool{}
	for id := branch.ShardID(1); int(id) <= shards; id++ {
		if term, last := r.Index.Leads(id), r.searches[id]; term != 0 && (term != last.term || time.Since(last.at) > searchEvery) {
			due[id], r.searches[id] = true, search{term, time.Now()}
		}
	}
	if len(due) == 0 {
		return
	}
	var views []*branch.View
	r.Manifest.Read(func(s *manifest.State) {
		for b := range s.Live(branch.Main) {
			switch {
			case !due[b.Shard] || b.ReadOnly || r.heard[b.ID] != nil:
			case b.Silence != nil:
				r.heard[b.ID] = &sign{commits: -1}
			default:
				views = append(views, s.View(b.ID))
			}
		}
	})
	for _, view := range views {
		if owned, _ := r.Index.HasOwn(view, index.Claims, ownerKey, 0); owned {
			r.heard[view.Branch] = &sign{at: time.Now(), commits: -1}
		}
	}
}

// call brings one branch's mark up to date.
func (r *Roll) call(ctx context.Context, id branch.ID, last *sign) error {
	view, err := r.Manifest.View(ctx, id)
	if errors.Is(err, branch.ErrDiscarded) || err == nil && r.Index.Leads(view.Shard) == 0 {
		delete(r.heard, id)
		return nil
	} else if err != nil {
		return err
	}
	var silence *branch.Loss
	if time.Since(last.at) > filewire.AttendWait+2*rollEvery {
		now, err := desk{r.Index, view}.read(ctx)
		if err != nil {
			return err
		}
		if now.owner == nil {
			delete(r.heard, id)
		} else if last.silent(now) {
			silence = branch.NewLoss(branch.SilentLocalMount,
				fmt.Sprintf("the local mount at %q has fallen silent, and may have files that it has not sent; if it is gone for good, run 'tine release'", now.owner.Target))
		}
	}
	return r.mark(ctx, id, last, silence)
}

// mark does not at once put back a mark that has gone. A release replaces it a moment before it removes the owner.
func (r *Roll) mark(ctx context.Context, id branch.ID, last *sign, silence *branch.Loss) error {
	if silence != nil && last.marked {
		r.Manifest.Read(func(s *manifest.State) {
			if s.Branch(id).Silence == nil {
				*last = sign{at: time.Now(), commits: -1}
			}
		})
		return nil
	}
	err := r.Manifest.MarkSilence(ctx, id, silence)
	last.marked = silence != nil && err == nil
	return err
}

// silent takes in an overdue owner's records, and reports whether it may be holding changes back.
func (s *sign) silent(now state) bool {
	if s.commits >= 0 && s.commits != now.owner.Size {
		s.at = time.Now()
	}
	s.commits = now.owner.Size
	return time.Since(s.at) > silentAfter && !now.Rest.Stands()
}
