package router

import (
	"context"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/base/rpc"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/consensus"
	"github.com/tinedb/tine/internal/manifest"
)

// Each row host has a team of nodes, to which its branches' SQL clients are sent.
// The first of them is its steward, which watches it, keeps it following main,
// takes its cuts and reclaims on it. So a host has a few busy connections
// however many nodes there are. Nothing rests on nodes agreeing about this: any
// node can do any of that work, and two can at once.

const (
	reviewEvery = 100 * time.Millisecond
	// stewardWait is how long a node waits for a steward before it does the work itself, with connections that it must open first.
	// That is more work for a busy host, so it waits three times as long while the steward is still heard.
	stewardWait = 500 * time.Millisecond
)

type teams map[branch.HostID][]consensus.NodeInfo

// formTeams pairs each host with the one node on its machine, if there is one, and
// deals out the rest. machines has the addresses in each host's URL, of which the first is its own.
func formTeams(nodes []consensus.NodeInfo, machines map[branch.HostID][]string) teams {
	if willing := slices.DeleteFunc(slices.Clone(nodes), func(n consensus.NodeInfo) bool { return n.Draining }); len(willing) > 0 {
		nodes = willing
	}
	if len(nodes) == 0 || len(machines) == 0 {
		return nil
	}
	on := map[string][]int{}
	for i, node := range nodes {
		on[machineOf(node)] = append(on[machineOf(node)], i)
	}
	hosts, members, taken := slices.Sorted(maps.Keys(machines)), map[branch.HostID][]int{}, map[int]bool{}
	for _, id := range hosts {
		if local := on[machines[id][0]]; len(local) == 1 {
			members[id], taken[local[0]] = local, true
		}
	}
	for i := range nodes {
		if !taken[i] {
			id := slices.MinFunc(hosts, func(a, b branch.HostID) int { return len(members[a]) - len(members[b]) })
			members[id] = append(members[id], i)
		}
	}
	formed := teams{}
	for turn, id := range hosts {
		if members[id] == nil {
			members[id] = []int{turn % len(nodes)}
		}
		for _, i := range members[id] {
			if nodes[i].Serving() {
				formed[id] = append(formed[id], nodes[i])
			}
		}
		if formed[id] == nil {
			formed[id] = substitute(slices.Concat(nodes[members[id][0]:], nodes[:members[id][0]]), machines[id])
		}
	}
	return formed
}

// substitute returns the first of some nodes that serves. It avoids a host's standbys, since the one that is promoted has enough to do.
func substitute(nodes []consensus.NodeInfo, standbys []string) []consensus.NodeInfo {
	nodes = slices.DeleteFunc(nodes, func(n consensus.NodeInfo) bool { return !n.Serving() })
	if len(nodes) == 0 {
		return nil
	}
	apart := slices.IndexFunc(nodes, func(n consensus.NodeInfo) bool { return !slices.Contains(standbys, machineOf(n)) })
	return nodes[max(apart, 0):][:1]
}

func machineOf(node consensus.NodeInfo) string {
	machine, _, _ := net.SplitHostPort(node.Addr)
	return machine
}

// review keeps the teams up to date.
func (r *Router) review(ctx context.Context) {
	for r.manifest.Await(ctx, func(s *manifest.State) bool { return s.LastHost != branch.MainHost }) == nil && retry.Sleep(ctx, reviewEvery) {
		machines := map[branch.HostID][]string{}
		r.mu.Lock()
		for id, s := range r.servers {
			if id != branch.MainHost {
				machines[id] = s.machines
			}
		}
		r.mu.Unlock()
		r.teams.Store(new(formTeams(r.cluster.Roster(), machines)))
	}
}

// Team returns the nodes that should serve a row host's SQL, or none for main's server.
func (r *Router) Team(id branch.HostID) []consensus.NodeInfo { return (*r.teams.Load())[id] }

// Steward returns the first of them, or nothing.
func (r *Router) Steward(id branch.HostID) consensus.NodeName {
	if team := r.Team(id); len(team) > 0 {
		return team[0].Name
	}
	return ""
}

func (r *Router) isSteward(id branch.HostID) bool { return r.Steward(id) == r.cluster.Name() }

func (r *Router) inTeam(id branch.HostID) bool {
	return slices.ContainsFunc(r.Team(id), func(member consensus.NodeInfo) bool { return member.Name == r.cluster.Name() })
}

// Usual returns the row hosts whose SQL this node is there to serve.
func (r *Router) Usual() []branch.HostID {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(*r.teams.Load())), func(id branch.HostID) bool { return !r.inTeam(id) })
}

// Tend runs a duty for each server while it falls to this node: to the manifest's leader for
// main's server, and to the steward for a row host. The leader helps with a host that is unwell or departing.
func (r *Router) Tend(ctx context.Context, duty func(context.Context, branch.HostID)) {
	var hosts sync.WaitGroup
	defer hosts.Wait()
	hosts.Go(func() {
		r.manifest.EachHost(ctx, func(host manifest.Host) bool {
			return host.Departing() && r.manifest.Leading() || r.tends(host.ID) && (r.isSteward(host.ID) || r.manifest.Leading())
		}, func(ctx context.Context, host manifest.Host) { duty(ctx, host.ID) })
	})
	duty(ctx, branch.MainHost)
}

// viaSteward has a host's steward answer, if that is another node and it is prompt.
func viaSteward[Req, Resp any](
	ctx context.Context, r *Router, id branch.HostID, method rpc.Method[Req, Resp], request *Req, here func(context.Context, *Req) (*Resp, error),
) (*Resp, error) {
	if team := r.Team(id); len(team) > 0 && team[0].Name != r.cluster.Name() {
		asking, cancel := context.WithTimeout(ctx, 3*stewardWait)
		defer cancel()
		defer time.AfterFunc(stewardWait, func() {
			if team := r.Team(id); len(team) == 0 || team[0].Silence >= stewardWait {
				cancel()
			}
		}).Stop()
		if client := r.cluster.Client(team[0].Name); client != nil {
			if reply, err := method.Call(asking, client, request); err == nil {
				return reply, nil
			}
		}
	}
	return here(ctx, request)
}

// Report is a server's condition.
type Report struct {
	Held    branch.Usage
	Lag     time.Duration
	Problem string
	// NoStandby says that a commit there waits for no other server.
	NoStandby bool
}

type reportRequest struct {
	Host  branch.HostID
	Rough bool
}

const reportMethod rpc.Method[reportRequest, Report] = "rows.report"

// Reports describes every server. If rough, what each holds may have been counted up to a minute ago.
func (r *Router) Reports(ctx context.Context, rough bool) map[branch.HostID]Report {
	reports, _ := each(r.present(), func(id branch.HostID) (Report, error) {
		report, _ := viaSteward(ctx, r, id, reportMethod, &reportRequest{id, rough}, r.report)
		return *report, nil
	})
	return reports
}

func (r *Router) report(ctx context.Context, request *reportRequest) (*Report, error) {
	var report Report
	if err := r.on(ctx, request.Host, func(ctx context.Context, s *server) (err error) {
		status, _ := s.health()
		report.Lag, report.Problem = status.Lag, status.Problem
		if report.NoStandby, err = lacksStandby(ctx, s.Store); err != nil {
			return err
		}
		switch {
		case !request.Rough:
			report.Held, err = s.held.fresh(ctx, s.Usage)
		case s == r.main: // which has no steward
			report.Held, err = s.held.rough(ctx, s.Usage, r.cluster.Size())
		default:
			report.Held, err = s.held.rough(ctx, s.Usage, 1)
		}
		return err
	}); err != nil {
		report.Problem = err.Error()
	}
	return &report, nil
}
