package node

import (
	"context"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/manifest"
	"github.com/tinedb/tine/internal/rows/hosts/router"
)

// AddHost implements api.RowHosts.
func (n *node) AddHost(ctx context.Context, r api.HostRequest) error {
	if !validName(r.Name) || r.URL == "" {
		return branch.ErrInvalid.Withf("a row host needs a URL, and a name of up to 200 letters, digits and _ . / : @ + = -")
	}
	ctx, cancel := n.host.WithTimeout(ctx, callTimeout)
	defer cancel()
	return n.router.Add(ctx, r.Name, r.URL, r.NoStandby)
}

// DrainHost implements api.RowHosts.
func (n *node) DrainHost(ctx context.Context, r api.HostRequest) error {
	_, err := n.moveHost(ctx, r, manifest.Draining)
	return err
}

// EvacuateHost implements api.RowHosts.
func (n *node) EvacuateHost(ctx context.Context, r api.EvacuateRequest) (api.EvacuateReply, error) {
	var host manifest.Host
	names := r.Branches
	err := n.readManifest(ctx, func(s *manifest.State) error {
		var unknown *branch.Error
		host, unknown = s.NamedHost(r.Name)
		for _, name := range r.Branches {
			if _, err := s.Named(name); err != nil {
				return err
			}
		}
		return refusal(unknown)
	})
	if err == nil && len(names) == 0 {
		err = n.manifest.Await(ctx, func(s *manifest.State) bool {
			names = s.Residents(host.ID)
			return s.Host(host.ID).State == manifest.Active || !s.Expects(host.ID)
		})
	}
	if err != nil {
		return api.EvacuateReply{}, err
	}
	moved, stay := n.mover.Evacuate(ctx, host.ID, names, manifest.Relocate{EndReverts: r.EndReverts})
	reply := api.EvacuateReply{Moved: moved, Stay: map[string]string{}}
	for name, why := range stay {
		reply.Stay[name] = why.Error()
	}
	return reply, ctx.Err()
}

// ResumeHost implements api.RowHosts.
func (n *node) ResumeHost(ctx context.Context, r api.HostRequest) error {
	_, err := n.moveHost(ctx, r, manifest.Active)
	return err
}

// RemoveHost implements api.RowHosts.
func (n *node) RemoveHost(ctx context.Context, r api.HostRequest) error {
	to := manifest.Leaving
	if r.Lost {
		to = manifest.Lost
	}
	if err := n.archiveHost(ctx, r); err != nil {
		return err
	}
	id, err := n.moveHost(ctx, r, to)
	if err != nil {
		return err
	}
	return n.manifest.Await(ctx, func(s *manifest.State) bool { return !new(s.Host(id)).Departing() })
}

// archiveHost precedes a removal, unless that is bound to be refused.
func (n *node) archiveHost(ctx context.Context, r api.HostRequest) error {
	var host manifest.Host
	err := n.readManifest(ctx, func(s *manifest.State) error { host, _ = s.NamedHost(r.Name); return nil })
	if err != nil || host.ID == branch.MainHost || host.Departing() || host.Live > 0 && !r.Discard {
		return err
	} else if r.Lost {
		return n.router.Salvage(ctx, host.ID)
	}
	return n.router.Archive(ctx, host.ID)
}

func (n *node) moveHost(ctx context.Context, r api.HostRequest, to manifest.HostState) (branch.HostID, error) {
	ctx, cancel := n.host.WithTimeout(ctx, callTimeout)
	defer cancel()
	if err := n.manifest.Sync(ctx); err != nil {
		return 0, err
	}
	var host manifest.Host
	var unknown *branch.Error
	n.manifest.Read(func(s *manifest.State) { host, unknown = s.NamedHost(r.Name) })
	request := manifest.NewRequest(r.RequestID, r)
	if unknown != nil { // unless this is a retry of a removal that has finished
		_, err := n.manifest.Earlier(ctx, request, unknown)
		return 0, err
	}
	_, err := n.manifest.Do(ctx, manifest.Command{Request: request, MoveHost: &manifest.MoveHost{ID: host.ID, To: to, Discard: r.Discard}})
	return host.ID, err
}

// Hosts implements api.RowHosts.
func (n *node) Hosts(ctx context.Context) (api.HostsReply, error) {
	status, err := n.Status(ctx)
	return api.HostsReply{Hosts: append([]api.HostStatus{}, status.Hosts...)}, err
}

func hostStatuses(s *manifest.State, reports map[branch.HostID]router.Report) (statuses []api.HostStatus) {
	for _, host := range s.Hosts() {
		report := reports[host.ID]
		statuses = append(statuses, api.HostStatus{
			Name: host.Name, State: string(host.State), Problem: report.Problem, LagSeconds: report.Lag.Seconds(), Branches: host.Live, Held: report.Held,
			NoStandby: report.NoStandby, Strained: host.Strained, LodgesWith: s.Landlord(host.ID),
		})
	}
	return statuses
}
