package attach

import (
	"context"
	"slices"
	"time"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/index"
)

// counted bounds the work of one Status.
const counted = 100_000

// Status returns the cluster's state, and describes each store that has real
// paths. If main's shard does not answer, it returns neither.
func (s *Stores) Status(ctx context.Context) (state string, statuses []api.PlainStatus) {
	if s.detached.Load() {
		return api.Detached, nil
	}
	state = api.Attached
	for _, m := range s.mirrors {
		status, err := m.status(ctx)
		if err != nil {
			return "", nil
		}
		statuses = append(statuses, status)
		if !status.Attached {
			state = api.Attaching
		}
	}
	return state, statuses
}

func (m *mirror) status(ctx context.Context) (status api.PlainStatus, err error) {
	listing, err := m.listing(ctx)
	status = api.PlainStatus{Store: m.store(), Attached: listing.done, Adopted: listing.count, Warnings: m.warnings.get()}
	if !listing.done {
		return status, err
	}
	backlog, err := m.index.Backlog(ctx, m.space, counted, m.due)
	if err != nil {
		return status, err
	}
	if len(backlog.Names) > 0 {
		status.LagSeconds = max(0, time.Since(backlog.Oldest).Seconds())
	}
	// The backlog may have passed these. They are read at one instant, since a path goes from intent to mark and back.
	err = m.index.Read(ctx, mainView, func(r index.Reader) error {
		pending := slices.Clone(backlog.Names)
		all := func(k kind) []index.Record {
			return firstOf(r.Scan(m.space.Ledger(), string(k), string(k[0]+1)), counted)
		}
		for _, record := range all(intent) {
			pending = append(pending, m.name(record.Key))
		}
		status.Diverged, status.Paths = 0, nil
		for _, record := range all(mark) {
			if !diverged(record.Entry) {
				pending = append(pending, m.name(record.Key))
				continue
			}
			status.Diverged++
			if len(status.Paths) < listed {
				status.Paths = append(status.Paths, m.describe(m.load(r, m.name(record.Key))))
			}
		}
		slices.Sort(pending)
		status.Pending = len(slices.Compact(pending))
		return nil
	})
	return status, err
}

func (m *mirror) describe(p *path) api.PathStatus {
	return api.PathStatus{Store: m.store(), Path: p.name, Reason: p.mark.Entry.Target, Unwritten: !p.written()}
}
