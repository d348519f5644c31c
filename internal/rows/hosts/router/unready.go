package router

import (
	"fmt"

	"github.com/tinedb/tine/internal/manifest"
)

// Unready names a row host in service that this node could not yet use, as while its steward upgrades it. It does no I/O.
func (r *Router) Unready() error {
	var hosts []manifest.Host
	r.manifest.Read(func(s *manifest.State) { hosts = s.Hosts() })
	for _, host := range hosts {
		if host.State != manifest.Active && host.State != manifest.Draining {
			continue
		}
		s := r.lookup(host.ID)
		if s == nil {
			return fmt.Errorf("it has yet to connect to row host %q", host.Name)
		}
		if _, err := s.health(); err != nil {
			return err
		}
		if host.Unwell {
			return fmt.Errorf("row host %q is slow to answer, or is not following main", host.Name)
		}
		select {
		case <-s.opened:
		default:
			return fmt.Errorf("it has yet to connect to row host %q", host.Name)
		}
	}
	return nil
}
