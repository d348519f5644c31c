package node

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/base/codec"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/consensus"
	filewire "github.com/tinedb/tine/internal/files/wire"
	"github.com/tinedb/tine/internal/index"
	"github.com/tinedb/tine/internal/manifest"
	"github.com/tinedb/tine/internal/rows/hosts/router"
)

// statusTimeout is short because status matters most when parts of the cluster do not answer.
const statusTimeout = 3 * time.Second

// Status implements api.Service. Without a quorum it shows this node's last copy of the manifest.
func (n *node) Status(ctx context.Context) (api.Status, error) { return n.status(ctx, false), nil }

// status passes rough on to router.Reports.
func (n *node) status(ctx context.Context, rough bool) api.Status {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	var (
		asking     sync.WaitGroup
		reports    map[branch.HostID]router.Report
		spaces     map[index.Space]branch.Usage
		indexErr   error
		attachment string
		plain      []api.PlainStatus
	)
	asking.Go(func() { reports = n.router.Reports(ctx, rough) })
	asking.Go(func() { spaces, indexErr = n.index.Usage(ctx) })
	asking.Go(func() { _ = n.manifest.Sync(ctx) })
	asking.Go(func() { attachment, plain = n.plain.Status(ctx) })
	asking.Wait()

	rows := api.StoreStatus{Store: branch.Rows, Error: reports[branch.MainHost].Problem}
	for _, report := range reports {
		rows.Held.Versions += report.Held.Versions
		rows.Held.Bytes += report.Held.Bytes
	}
	status := api.Status{Attachment: attachment, Plain: plain, Stores: []api.StoreStatus{
		rows,
		storeStatus(branch.Files, spaces[index.Files], indexErr),
		storeStatus(branch.Objects, spaces[index.Objects], indexErr),
	}}
	for _, peer := range n.host.Nodes() {
		status.Nodes = append(status.Nodes, api.NodeStatus{
			Name: string(peer.Name), Address: peer.Addr, Up: peer.Up, Draining: peer.Draining, Groups: len(peer.Groups), Leads: len(peer.Leads),
			Aside: peer.Fitness.Aside, Lacks: peer.Fitness.Lacks, Failing: peer.Fitness.Failing,
		})
	}
	n.manifest.Read(func(s *manifest.State) {
		status.Hosts, status.Incomplete = hostStatuses(s, reports), incomplete(ctx, s)
		live, discarded := s.Census()
		status.Branches, status.Discarded = live, len(s.Unfenced())+len(s.Unneeded())
		status.Retired, status.Horizon = discarded-status.Discarded, s.Horizon.Rows.Marker
		status.Merges, status.Recent = mergeStatuses(ctx, s, s.Merges()), mergeStatuses(ctx, s, s.Recent())
	})
	return status
}

func storeStatus(store branch.Store, held branch.Usage, err error) api.StoreStatus {
	if err != nil {
		return api.StoreStatus{Store: store, Error: err.Error()}
	}
	return api.StoreStatus{Store: store, Held: held}
}

func mergeStatuses(ctx context.Context, s *manifest.State, merges []manifest.Merge) []api.MergeStatus {
	statuses := []api.MergeStatus{}
	for _, m := range merges {
		if m.DryRun {
			continue
		}
		waiting := "queued"
		if s.HasTurn(&m) {
			waiting = "staging"
		}
		if !seesBothSides(ctx, s, m) {
			m.Report.Conflicts = nil // they quote both sides
		}
		statuses = append(statuses, api.MergeStatus{
			ID: uint64(m.Logged()), Branch: m.SourceName, Into: m.TargetName, State: cmp.Or(string(m.Verdict), waiting),
			Coordinator: m.Coordinator, Started: time.UnixMilli(m.Started).UTC(), Conflicts: m.Report.Conflicts,
		})
	}
	return statuses
}

// seesBothSides reports whether the caller may read a merge's source and target. Once one is gone, only a caller who reaches all may.
func seesBothSides(ctx context.Context, s *manifest.State, m manifest.Merge) bool {
	reaches := func(id branch.ID) bool { return s.Branch(id).Name != "" && mayReach(ctx, s, id) == nil }
	return reaches(branch.Main) || m.Cut != nil && reaches(m.Cut.Branch) && reaches(m.Target)
}

// doors lists this node's doors, then those of a few others for a client to move
// to. Nodes that are drained, down or standing aside come last. It also returns all the nodes that are none of those.
func (n *node) doors() (doors api.Doors, fitting []consensus.NodeInfo) {
	const most = 3
	doors = api.Doors{Database: n.rows.Database(), Bucket: n.config.Bucket, Region: n.config.Region, TLS: n.tls != nil}
	doors.Cluster = strconv.FormatUint(n.index.Cluster(), 16)
	peers := n.host.Roster()
	fitting = slices.DeleteFunc(slices.Clone(peers), func(peer consensus.NodeInfo) bool { return !takesClients(peer) })
	self := max(0, slices.IndexFunc(peers, func(peer consensus.NodeInfo) bool { return peer.Name == n.host.Name() }))
	peers = slices.Concat(peers[self:], peers[:self])
	for _, fit := range []bool{true, false} {
		for _, peer := range peers {
			a := n.advertised
			if len(doors.SQL) < most && fit == takesClients(peer) && (peer.Name == n.host.Name() || codec.Unmarshal(peer.Info, &a) == nil) {
				doors.SQL, doors.S3, doors.File = append(doors.SQL, a.SQL), append(doors.S3, a.S3), append(doors.File, a.File)
			}
		}
	}
	return doors, fitting
}

func takesClients(peer consensus.NodeInfo) bool { return peer.Serving() && !peer.Draining }

// allDoors lists every node, for clients that outlast the few that they were given.
func (n *node) allDoors(context.Context, *filewire.None) (*[]filewire.Node, error) {
	var nodes []filewire.Node
	for _, peer := range n.host.Roster() {
		if a := n.advertised; peer.Name == n.host.Name() || codec.Unmarshal(peer.Info, &a) == nil {
			nodes = append(nodes, filewire.Node{SQL: a.SQL, S3: a.S3, File: a.File})
		}
	}
	return &nodes, nil
}

// nearest returns the doors that are best for a branch. Its SQL goes to a node that looks after its row host, if it has one.
func (n *node) nearest(b manifest.Branch, fitting []consensus.NodeInfo) api.Nearest {
	nearest := n.nearestShard(b, fitting)
	nearest.SQL = cmp.Or(sqlDoorAmong(n.router.Team(b.Host), b.Handle().User()), nearest.SQL)
	return nearest
}

// nearestShard returns the doors of the node that leads a branch's shard, where nothing
// is forwarded. Where that would leave some nodes without work, all nodes take turns.
func (n *node) nearestShard(b manifest.Branch, fitting []consensus.NodeInfo) api.Nearest {
	var a Addresses
	if leader, ok := n.host.Leader(index.GroupOf(b.Shard)); ok && b.ID != branch.Main && takesClients(leader) &&
		n.host.Size() <= n.config.Shards && codec.Unmarshal(leader.Info, &a) == nil {
		return api.Nearest{SQL: a.SQL, S3: a.S3, File: a.File}
	}
	if len(fitting) == 0 || b.ID == branch.Main || codec.Unmarshal(fitting[uint64(b.ID)%uint64(len(fitting))].Info, &a) != nil {
		return api.Nearest{}
	}
	return api.Nearest{SQL: a.SQL, S3: a.S3, File: a.File}
}
