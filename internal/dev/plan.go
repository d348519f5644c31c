package dev

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/freeport"
	"github.com/tinedb/tine/internal/node"
	"github.com/tinedb/tine/internal/standin/postgres"
)

const (
	planVersion  = 1
	defaultNodes = 3
	mostNodes    = 100
	blobServers  = 3
)

// Plan is what a cluster keeps from its first start: its secrets and its addresses.
type Plan struct {
	Version          int              `json:"version"`
	Token            string           `json:"token"`
	StandinSecret    string           `json:"standin_secret"`
	Postgres         string           `json:"postgres"`
	Standbys         []string         `json:"standbys,omitempty"` // with these, any of the three may be the primary
	PostgresPassword string           `json:"postgres_password"`
	Files            []string         `json:"files"`
	Objects          []string         `json:"objects"`
	Nodes            []node.Addresses `json:"nodes"`
}

func (d Dir) planFile() string { return d.path("cluster.json") }

// Plan reads the plan of a cluster that has been started at least once.
func (d Dir) Plan() (plan Plan, err error) {
	text, err := os.ReadFile(d.planFile())
	if err != nil {
		return plan, err
	}
	if err := json.Unmarshal(text, &plan); err != nil {
		return plan, fmt.Errorf("%s is damaged: %w", d.planFile(), err)
	}
	if plan.Version != planVersion {
		return plan, fmt.Errorf("%s has format %d, and this tine reads %d; use the tine that wrote it", d.planFile(), plan.Version, planVersion)
	}
	return plan, nil
}

// settlePlan returns the stored plan, and makes one if there is none. Zero nodes means any number.
func (d Dir) settlePlan(nodes int, failover bool) (Plan, error) {
	plan, err := d.Plan()
	if err == nil && failover && len(plan.Standbys) == 0 {
		return plan, fmt.Errorf("the cluster in %s has one database server; leave out --failover, or choose another --dir", d)
	}
	if err == nil && nodes != 0 && nodes != len(plan.Nodes) {
		return plan, fmt.Errorf("the cluster in %s has %d nodes; leave out --nodes, or choose another --dir", d, len(plan.Nodes))
	}
	if !errors.Is(err, fs.ErrNotExist) {
		return plan, err
	}
	if plan, err = newPlan(cmp.Or(nodes, defaultNodes), failover); err != nil {
		return plan, err
	}
	for _, name := range append(plan.Processes(), "env", "pid") {
		if _, err := os.Lstat(d.path(name)); err == nil {
			return plan, fmt.Errorf("%s holds no cluster, yet already has a %q that one would overwrite; choose an empty --dir", d, name)
		}
	}
	text, err := json.MarshalIndent(plan, "", "  ")
	if err != nil {
		return plan, err
	}
	return plan, publish(d.planFile(), text)
}

func newPlan(nodes int, failover bool) (plan Plan, err error) {
	free := func() string {
		address, failure := freeport.Address()
		err = errors.Join(err, failure)
		return address
	}
	plan = Plan{Version: planVersion, Token: rand.Text(), StandinSecret: rand.Text(), Postgres: free(), PostgresPassword: rand.Text()}
	if failover {
		plan.Standbys = []string{free(), free()}
	}
	for range blobServers {
		plan.Files = append(plan.Files, free())
		plan.Objects = append(plan.Objects, free())
	}
	for range nodes {
		plan.Nodes = append(plan.Nodes, node.Addresses{Peer: free(), Control: free(), SQL: free(), S3: free(), File: free()})
	}
	return plan, err
}

// URL is the cluster's TINE_URL.
func (p Plan) URL() string {
	var urls []string
	for _, n := range p.Nodes {
		urls = append(urls, "http://"+n.Control)
	}
	return strings.Join(urls, ",")
}

// DatabaseURL reaches PostgreSQL directly, as its superuser.
func (p Plan) DatabaseURL() string {
	return postgres.Config{Listen: p.Postgres, Peers: p.DatabasePeers(), Password: p.PostgresPassword}.URL()
}

// DatabasePeers returns the three database servers' addresses, or nil if there is only one.
func (p Plan) DatabasePeers() []string {
	if len(p.Standbys) == 0 {
		return nil
	}
	return append([]string{p.Postgres}, p.Standbys...)
}

// DatabaseNames names the database's processes, in the order of DatabasePeers.
func (p Plan) DatabaseNames() []string {
	if len(p.Standbys) == 0 {
		return []string{Postgres}
	}
	return numbered(Postgres, len(p.DatabasePeers()))
}

// Processes names every process of the cluster.
func (p Plan) Processes() []string {
	return slices.Concat(p.NodeNames(), p.DatabaseNames(), numbered("files", len(p.Files)), numbered("objects", len(p.Objects)))
}

// NodeNames names the nodes, in the order of Nodes.
func (p Plan) NodeNames() []string { return numbered("node", len(p.Nodes)) }

func numbered(prefix string, count int) []string {
	names := make([]string, count)
	for i := range names {
		names[i] = fmt.Sprint(prefix, i+1)
	}
	return names
}
