package reclaim

// Autovacuum runs a branch's functions in its real databases, where no session and so no door may be watching.

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/manifest"
	"github.com/tinedb/tine/internal/rows/realdb"
)

const (
	watchVacuumsEvery = 200 * time.Millisecond
	// longestVacuum keeps a function that never returns from taking a worker away from the rest of the server.
	longestVacuum = time.Minute
	// measureAllEvery is as often as autovacuum comes by default. It finds what was written between two watches.
	measureAllEvery = time.Minute
)

// VacuumLimits are those of a branch that apply to autovacuum in its real databases.
type VacuumLimits struct {
	Memory int64 // of one worker
	Bytes  int64 // of the databases together
}

// watchVacuums holds a server's workers to the limits of the branches whose code they run.
func (r *Reclaimer) watchVacuums(ctx context.Context, host branch.HostID) {
	measured := time.Now()
	r.Manifest.ServerDuty(ctx, host, "watch autovacuum", watchVacuumsEvery, paced(func(ctx context.Context) error {
		var have map[branch.RealID][]*branch.View
		r.Manifest.Read(func(s *manifest.State) {
			if s.HadReal && !s.Severed(host) {
				have = s.RealOn(host)
			}
		})
		if len(have) == 0 {
			return nil
		}
		server, err := r.Rows.Real(ctx, host)
		if err != nil {
			return err
		}
		all := time.Since(measured) > measureAllEvery
		if all {
			measured = time.Now()
		}
		return r.Vacuums.enforce(ctx, server, have, all)
	}))
}

// enforce measures the databases of the branches that have a worker, or of all.
func (l VacuumLimits) enforce(ctx context.Context, server *realdb.Server, have map[branch.RealID][]*branch.View, all bool) error {
	vacuums, failures := server.Vacuums(ctx)
	beyond := map[branch.RealID]bool{}
	for _, ids := range byOwner(have) {
		if !all && !slices.ContainsFunc(vacuums, func(v realdb.Vacuum) bool { return slices.Contains(ids, v.Database) }) {
			continue
		}
		size, err := server.Size(ctx, ids)
		failures = errors.Join(failures, err)
		if size > l.Bytes {
			for _, id := range ids {
				beyond[id] = true
			}
		}
	}
	for _, v := range vacuums {
		if beyond[v.Database] || v.Memory > l.Memory || v.Age > longestVacuum {
			if v.Database.IsSet() {
				beyond[v.Database] = true
			}
			failures = errors.Join(failures, server.EndVacuum(ctx, v))
		}
	}
	for id := range beyond {
		if err := server.Quiet(ctx, id); !errors.Is(err, realdb.ErrMissing) {
			failures = errors.Join(failures, err)
		}
	}
	return failures
}

// byOwner leaves out the copies that branches share, which count toward no limit.
func byOwner(have map[branch.RealID][]*branch.View) map[branch.ID][]branch.RealID {
	owned := map[branch.ID][]branch.RealID{}
	for id, views := range have {
		if len(views) > 0 && !views[0].Database.Shared {
			owned[views[0].Owner()] = append(owned[views[0].Owner()], id)
		}
	}
	return owned
}
