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

	"github.com/tinedb/tine/internal/base/freeport"
	"github.com/tinedb/tine/internal/node"
	"github.com/tinedb/tine/internal/standin/postgres"
)

const (
	planVersion  = 1
	defaultNodes = 3
	mostNodes    = 100
	mostHosts    = 32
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
	Hosts            [][]string       `json:"hosts,omitempty"`   // each row host's servers
	Login            string           `json:"login,omitempty"`   // empty in an earlier release's cluster, which logs in as postgres.Superuser
	Managed          bool             `json:"managed,omitempty"` // Tine logs in as postgres.Owner, who is no superuser on main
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

// settlePlan returns the stored plan, and makes one if there is none. Zero nodes
// means any number. A cluster gains the row hosts that it lacks.
func (d Dir) settlePlan(config Config) (Plan, error) {
	plan, err := d.Plan()
	had := append(plan.Processes(), "env", "pid")
	switch {
	case errors.Is(err, fs.ErrNotExist):
		had = nil
		plan, err = newPlan(cmp.Or(config.Nodes, defaultNodes), config.Failover)
		plan.Managed = config.Managed
		if plan.Managed {
			plan.Login = postgres.Owner
			config.RowHosts = max(config.RowHosts, 1)
		}
	case err != nil:
	case config.Managed && !plan.Managed:
		err = fmt.Errorf("the cluster in %s has a superuser on main; leave out --managed, or choose another --dir", d)
	case config.Failover && len(plan.Standbys) == 0:
		err = fmt.Errorf("the cluster in %s has one database server; leave out --failover, or choose another --dir", d)
	case config.Nodes != 0 && config.Nodes != len(plan.Nodes):
		err = fmt.Errorf("the cluster in %s has %d nodes; leave out --nodes, or choose another --dir", d, len(plan.Nodes))
	case config.RowHosts <= len(plan.Hosts):
		return plan, nil
	}
	for err == nil && len(plan.Hosts) < config.RowHosts {
		var servers []string
		servers, err = freeAddresses(1 + len(plan.Standbys))
		plan.Hosts = append(plan.Hosts, servers)
	}
	if err != nil {
		return plan, err
	}
	for _, name := range append(plan.Processes(), "env", "pid") {
		if _, err := os.Lstat(d.path(name)); err == nil && !slices.Contains(had, name) {
			return plan, fmt.Errorf("%s already has a %q that the cluster would overwrite; choose an empty --dir", d, name)
		}
	}
	text, err := json.MarshalIndent(plan, "", "  ")
	if err != nil {
		return plan, err
	}
	return plan, publish(d.planFile(), text)
}

func freeAddresses(count int) (addresses []string, err error) {
	for err == nil && len(addresses) < count {
		var address string
		address, err = freeport.Address()
		addresses = append(addresses, address)
	}
	return addresses, err
}

func newPlan(nodes int, failover bool) (plan Plan, err error) {
	free := func() string {
		address, failure := freeport.Address()
		err = errors.Join(err, failure)
		return address
	}
	plan = Plan{Version: planVersion, Token: rand.Text(), StandinSecret: rand.Text(), Postgres: free(), PostgresPassword: rand.Text(), Login: postgres.Login}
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

// A Database is main's, or a row host's: one server, or three of which any may be the primary.
type Database struct {
	Name      string
	Processes []string
	Addresses []string
	user      string
	password  string
}

// URL reaches the database directly, as Tine does.
func (d Database) URL() string { return d.urlOf(d.user) }

// SuperuserURL reaches it as the role that initdb made.
func (d Database) SuperuserURL() string { return d.urlOf(postgres.Superuser) }

func (d Database) urlOf(user string) string {
	config := postgres.Config{Listen: d.Addresses[0], User: user, Password: d.password}
	if len(d.Addresses) > 1 {
		config.Peers = d.Addresses
	}
	return config.URL()
}

// Databases returns main's, and then each row host's.
func (p Plan) Databases() []Database {
	all := []Database{{Name: Postgres, Addresses: append([]string{p.Postgres}, p.Standbys...)}}
	for i, name := range numbered("host", len(p.Hosts)) {
		all = append(all, Database{Name: name, Addresses: p.Hosts[i]})
	}
	for i, d := range all {
		all[i].user, all[i].password = p.Login, p.PostgresPassword
		if p.Managed {
			all[i].user = postgres.Owner
		}
		switch {
		case len(d.Addresses) == 1:
			all[i].Processes = []string{d.Name}
		case i == 0:
			all[i].Processes = numbered(d.Name, len(d.Addresses))
		default:
			all[i].Processes = numbered(d.Name+"-", len(d.Addresses))
		}
	}
	return all
}

// DatabaseURL reaches main's database directly, as Tine does.
func (p Plan) DatabaseURL() string { return p.Databases()[0].URL() }

// Processes names every process of the cluster.
func (p Plan) Processes() []string {
	names := p.NodeNames()
	for _, database := range p.Databases() {
		names = append(names, database.Processes...)
	}
	return slices.Concat(names, numbered("files", len(p.Files)), numbered("objects", len(p.Objects)))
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
