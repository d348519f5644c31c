package router

import (
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/manifest"
	"github.com/tinedb/tine/internal/rows/hosts/follow"
)

// donors implements follow.Donors for one host.
func (r *Router) donors(taker branch.HostID) (donors []*follow.Follower) {
	for _, id := range givers(taker, r.present(), r.record) {
		if s := r.lookup(id); s != nil {
			select {
			case <-s.opened:
				donors = append(donors, s.follower)
			default:
			}
		}
	}
	return donors
}

// givers returns the hosts that are in service, unless the taker is one of them. Its
// forks would then wait for another host, and two that lack the same table for each other.
func givers(taker branch.HostID, hosts []branch.HostID, record func(branch.HostID) manifest.Host) (ids []branch.HostID) {
	for _, id := range hosts {
		if host := record(id); host.Unwell || host.State != manifest.Active && host.State != manifest.Draining {
			continue
		}
		if id == taker {
			return nil
		}
		ids = append(ids, id)
	}
	return ids
}
