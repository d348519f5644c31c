package node

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/procfs"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/base/rpc"
	"github.com/tinedb/tine/internal/door/metric"
)

const activityMethod rpc.Method[struct{}, api.NodeActivity] = "node.activity"

var started = time.Now()

// Activity implements api.Operator.
func (n *node) Activity(ctx context.Context) (api.Activity, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	peers := n.host.Nodes()
	activity := api.Activity{Settled: true, Bounds: metric.Bounds, Nodes: make([]api.NodeActivity, len(peers))}
	var asking sync.WaitGroup
	for i, peer := range peers {
		asking.Go(func() {
			activity.Nodes[i] = api.NodeActivity{Name: string(peer.Name), Problem: "it does not answer"}
			if said, err := activityMethod.Call(ctx, n.host.Client(peer.Name), &struct{}{}); err == nil {
				activity.Nodes[i] = *said
			}
		})
	}
	asking.Wait()
	for _, node := range activity.Nodes {
		activity.Settled = activity.Settled && node.Settled && node.Problem == ""
	}
	return activity, nil
}

func (n *node) ownActivity() api.NodeActivity {
	own := api.NodeActivity{Name: n.config.Name, Settled: n.host.Settled(), UptimeSeconds: time.Since(started).Seconds(), Requests: metric.Totals()}
	if err := n.obstacle(); err != nil {
		own.Problem = err.Error()
	} else if err := n.router.Unready(); err != nil && n.config.Restore == "" { // a restored host may be waiting for its new URL
		own.Problem = err.Error()
	}
	if self, err := procfs.Self(); err == nil {
		stat, _ := self.Stat()
		own.CPUSeconds, own.MemoryBytes = stat.CPUTime(), int64(stat.ResidentMemory())
	}
	return own
}

// gauges gives Prometheus the cluster's state, as this node sees it.
type gauges struct{ node *node }

func (gauges) Describe(chan<- *prometheus.Desc) {}

func (g gauges) Collect(out chan<- prometheus.Metric) {
	gauge := func(name, help string, value float64, labels prometheus.Labels) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc("tine_"+name, help, nil, labels), prometheus.GaugeValue, value)
	}
	bit := map[bool]float64{true: 1}
	status := g.node.status(context.Background(), true)
	gauge("settled", "Whether every group has the voters and the leader that it should.", bit[g.node.host.Settled()], nil)
	gauge("merges_in_progress", "Merges that are queued or running.", float64(len(status.Merges)), nil)
	for state, count := range map[string]int{"live": status.Branches, "retired": status.Retired, "discarded": status.Discarded} {
		gauge("branches", "Branches that are live, kept for descendants, or awaiting reclaim.", float64(count), prometheus.Labels{"state": state})
	}
	up := 0
	for _, peer := range status.Nodes {
		if peer.Up {
			up++
		}
		if peer.Name == g.node.config.Name {
			gauge("groups", "Raft groups in which this node votes.", float64(peer.Groups), nil)
			gauge("groups_led", "Raft groups that this node leads.", float64(peer.Leads), nil)
		}
	}
	for state, count := range map[string]int{"up": up, "down": len(status.Nodes) - up} {
		gauge("nodes", "Nodes of the cluster.", float64(count), prometheus.Labels{"state": state})
	}
	for _, host := range status.Hosts {
		labels := prometheus.Labels{"host": host.Name}
		gauge("row_host_up", "Whether the row host answers and follows main.", bit[host.Problem == ""], labels)
		gauge("row_host_lag_seconds", "How far the row host is behind main.", host.LagSeconds, labels)
		gauge("row_host_branches", "Live branches whose home is the row host.", float64(host.Branches), labels)
	}
	for _, plain := range status.Plain {
		labels := prometheus.Labels{"store": string(plain.Store)}
		gauge("write_back_lag_seconds", "The age of main's oldest change that its real path lacks.", plain.LagSeconds, labels)
		gauge("diverged_paths", "Real paths that were changed outside Tine, or could not be written.", float64(plain.Diverged), labels)
	}
	for _, store := range status.Stores {
		labels := prometheus.Labels{"store": string(store.Store)}
		gauge("store_up", "Whether the store's usage could be read.", bit[store.Error == ""], labels)
		if store.Error == "" {
			gauge("store_held_versions", "Versions held beyond main's current data.", float64(store.Held.Versions), labels)
			gauge("store_held_bytes", "Bytes held beyond main's current data.", float64(store.Held.Bytes), labels)
		}
	}
}
