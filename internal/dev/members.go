package dev

import (
	"cmp"
	"context"
	"maps"
	"net"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/base/child"
	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/blob/drivers"
	"github.com/tinedb/tine/internal/node"
	"github.com/tinedb/tine/internal/standin/postgres"
)

// members turns a plan into processes.
type members struct {
	Config
	plan Plan
}

func (m members) stores() []process {
	var stores []process
	for _, database := range m.plan.Databases() {
		stores = append(stores, m.servers(database)...)
	}
	for i, name := range numbered("files", len(m.plan.Files)) {
		stores = append(stores, m.blobServer(name, "file", m.plan.Files[i], m.plan.Files))
	}
	for i, name := range numbered("objects", len(m.plan.Objects)) {
		stores = append(stores, m.blobServer(name, "s3", m.plan.Objects[i], m.plan.Objects))
	}
	return stores
}

func (m members) servers(database Database) (servers []process) {
	// Every node has a pool of its own for branch SQL, and a few connections besides.
	settings := map[string]string{"max_connections": strconv.Itoa(200 + 100*len(m.plan.Nodes))}
	if m.plan.Managed && database.Name == Postgres {
		settings["max_prepared_transactions"] = "0"
	}
	maps.Copy(settings, m.PostgresSettings)
	if len(database.Addresses) == 1 {
		return []process{m.postgres(database.Name, database.Addresses[0], settings)}
	}
	for i, name := range database.Processes {
		peers := database.Addresses
		args := []string{"standin", "postgres", "--dir", m.Dir.Data(name), "--listen", peers[i], "--peers", strings.Join(peers, ",")}
		for name, value := range settings {
			args = append(args, "--set", name+"="+value)
		}
		servers = append(servers, process{
			name: name,
			start: func(_ context.Context, log *os.File) (*child.Process, error) {
				return tine(log, []string{"TINE_POSTGRES_PASSWORD=" + m.plan.PostgresPassword}, args...)
			},
			ready: func(context.Context) bool { return accepts(peers[i]) }, // the nodes wait for a primary
			stop:  syscall.SIGTERM,
		})
	}
	return servers
}

func (m members) postgres(name, address string, settings map[string]string) process {
	return process{
		name: name,
		start: func(ctx context.Context, log *os.File) (*child.Process, error) {
			server, err := postgres.Start(ctx, postgres.Config{
				Dir: m.Dir.Data(name), Listen: address, Password: m.plan.PostgresPassword, Settings: settings, Log: log,
			})
			if err != nil {
				return nil, err
			}
			return server.Process, nil
		},
		ready: func(context.Context) bool { return true },
		stop:  syscall.SIGINT,
		grace: time.Minute, // killing the server leaves its last checkpoint running, and no other can start until that ends
	}
}

func (m members) blobServer(name, kind, address string, peers []string) process {
	return process{
		name: name,
		start: func(_ context.Context, log *os.File) (*child.Process, error) {
			return tine(log, []string{"TINE_TOKEN=" + m.plan.StandinSecret},
				"standin", kind, "--dir", m.Dir.Data(name), "--listen", address, "--peers", strings.Join(peers, ","))
		},
		ready: func(context.Context) bool { return accepts(address) },
		stop:  syscall.SIGTERM,
	}
}

func (m members) nodes() []process {
	peers := map[string]string{}
	for i, name := range m.plan.NodeNames() {
		peers[name] = m.plan.Nodes[i].Peer
	}
	var nodes []process
	for i, name := range m.plan.NodeNames() {
		nodes = append(nodes, m.node(node.Config{
			Name:     name,
			Dir:      m.Dir.Data(name),
			Listen:   m.plan.Nodes[i],
			Peers:    peers,
			Token:    m.plan.Token,
			Database: m.plan.DatabaseURL(),
			Files:    drivers.StandinURL("file", m.plan.StandinSecret, m.plan.Files),
			Objects:  drivers.StandinURL("s3", m.plan.StandinSecret, m.plan.Objects),

			RevertWindow: os.Getenv("TINE_REVERT_WINDOW"),
			// The stand-in serves no production.
			RealDatabasesOnMain: !slices.ContainsFunc(m.NodeFlags, func(flag string) bool { return strings.HasPrefix(flag, "--database") }),
		}))
	}
	return nodes
}

func (m members) node(config node.Config) process {
	return process{
		name: config.Name,
		start: func(_ context.Context, log *os.File) (*child.Process, error) {
			text, err := toml.Marshal(config)
			if err != nil {
				return nil, err
			}
			file := m.Dir.path(config.Name, "node.toml")
			if err := publish(file, text); err != nil {
				return nil, err
			}
			return tine(log, []string{"GOMAXPROCS=" + m.processors()}, append([]string{"node", "--config", file}, m.NodeFlags...)...)
		},
		ready: func(ctx context.Context) bool { return Healthy(ctx, config.Listen.Control) },
		stop:  syscall.SIGTERM,
	}
}

// processors is the most that one node takes. On a crowded machine each would otherwise take every core.
func (m members) processors() string {
	return cmp.Or(os.Getenv("GOMAXPROCS"), strconv.Itoa(max(2, runtime.GOMAXPROCS(0)/len(m.plan.Nodes))))
}

// tine starts another copy of this program.
func tine(log *os.File, env []string, args ...string) (*child.Process, error) {
	program, err := os.Executable()
	if err != nil {
		return nil, err
	}
	cmd := exec.Command(program, args...)
	cmd.Env = slices.Concat(withoutBranch(client.WithoutAdmin(os.Environ())), fault.Environ(), env)
	cmd.Stdout, cmd.Stderr = log, log
	return child.Start(cmd, syscall.SIGKILL)
}

// withoutBranch drops what `tine env` may have left in the caller's shell.
func withoutBranch(environ []string) []string {
	return slices.DeleteFunc(environ, func(entry string) bool {
		return strings.HasPrefix(entry, "PG") || strings.HasPrefix(entry, "AWS_")
	})
}

func accepts(address string) bool {
	conn, err := net.DialTimeout("tcp", address, time.Second)
	return err == nil && conn.Close() == nil
}

// Healthy reports whether the node with that control address can serve.
func Healthy(ctx context.Context, control string) bool {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+control+"/healthz", nil)
	if err != nil {
		return false
	}
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
}
