// Package cluster gives end-to-end tests a real cluster: it builds tine and runs `tine dev`.
//
// A test that injects faults starts its own with Start. Other tests of a package share one:
//
//	var shared *cluster.Cluster
//
//	func TestMain(m *testing.M) { cluster.Main(m, cluster.Options{}, &shared) }
//
// TINE_TEST_ROW_HOSTS=N gives every cluster that many row hosts.
package cluster

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/base/child"
	"github.com/tinedb/tine/internal/base/freeport"
	"github.com/tinedb/tine/internal/dev"
)

// patience bounds every wait for a process. It is far above what a healthy run needs.
const patience = 90 * time.Second

// Options vary a cluster.
type Options struct {
	Nodes    int      // default 3
	Failover bool     // three database servers, postgres1 to postgres3
	RowHosts int      // host1 and so on; with Failover, each is host1-1 to host1-3
	Faults   bool     // build with fault points, for Arm
	Env      []string // added to every process's environment
	Flags    []string // added to `tine dev`
	Archive  string   // a tar archive of the directory to start from
}

// Cluster is a running `tine dev`.
type Cluster struct {
	Client *client.Client
	Bin    string // the tine program
	Dir    dev.Dir
	Plan   dev.Plan // addresses and secrets; Plan.DatabaseURL reaches PostgreSQL directly

	options Options
	forks   atomic.Int64
	scratch string
	dev     *child.Process
}

// Start runs a cluster until the test ends, and logs the end of each process's log if the test failed.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	c, err := start(options)
	require.NoError(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			t.Log(c.Logs())
		}
		require.NoError(t, c.close())
	})
	return c
}

// Main runs a package's tests with one cluster in *shared, and exits.
func Main(m *testing.M, options Options, shared **Cluster) {
	c, err := start(options)
	if err != nil {
		log.Fatal(err)
	}
	*shared = c
	status := m.Run()
	if status != 0 {
		log.Print(c.Logs())
	}
	if err := c.close(); err != nil {
		log.Fatal(err)
	}
	os.Exit(status)
}

func start(options Options) (*Cluster, error) {
	// TINE_TEST_ROW_HOSTS runs any test over row hosts. It is off because each cluster then needs more servers, whose cost was not measured. Turn
	// it on after changing rows/hosts. See journal/row-hosts.md.
	if hosts, err := strconv.Atoi(os.Getenv("TINE_TEST_ROW_HOSTS")); err == nil {
		options.RowHosts = cmp.Or(options.RowHosts, hosts)
	}
	bin, err := Build(options.Faults)
	if err != nil {
		return nil, err
	}
	scratch, err := os.MkdirTemp("", "tine-test-")
	if err != nil {
		return nil, err
	}
	c := &Cluster{Bin: bin, Dir: dev.Dir(filepath.Join(scratch, "cluster")), options: options, scratch: scratch}
	if options.Archive != "" {
		err = c.unpack(options.Archive)
	}
	if err := errors.Join(err, os.Mkdir(c.faultDir(), 0o700), c.launch()); err != nil {
		return nil, errors.Join(err, c.close())
	}
	c.Client, err = client.New(client.Config{URL: c.Plan.URL(), Token: c.Plan.Token, RetryFor: patience})
	return c, err
}

// launch runs `tine dev`, and waits until it says that it is ready.
func (c *Cluster) launch() error {
	args := []string{"dev", "--dir", string(c.Dir), "--nodes", strconv.Itoa(cmp.Or(c.options.Nodes, 3)), "--row-hosts", strconv.Itoa(c.options.RowHosts)}
	if c.options.Failover {
		args = append(args, "--failover")
	}
	cmd := exec.Command(c.Bin, append(args, c.options.Flags...)...)
	// Tests wait for storage to come back, so a merge is kept only briefly unless it asks for longer.
	cmd.Env = append(append(os.Environ(), "TINE_REVERT_WINDOW=1ms", c.FaultEnv()), c.options.Env...)
	var complaints strings.Builder
	ready := make(signal, 1)
	cmd.Stdout, cmd.Stderr = ready, &complaints
	var err error
	if c.dev, err = child.Start(cmd, syscall.SIGKILL); err != nil {
		return err
	}
	select {
	case <-ready:
		c.Plan, err = c.Dir.Plan()
		return err
	case <-c.dev.Done():
		return fmt.Errorf("tine dev stopped: %s", &complaints)
	case <-time.After(patience):
		c.Plan, _ = c.Dir.Plan()
		return fmt.Errorf("tine dev is not ready after %v\n%s", patience, c.Logs())
	}
}

// signal is a writer that only tells that it was written to.
type signal chan struct{}

func (s signal) Write(p []byte) (int, error) {
	select {
	case s <- struct{}{}:
	default:
	}
	return len(p), nil
}

// Stop ends `tine dev` with the signal.
func (c *Cluster) Stop(signal syscall.Signal) { c.dev.Stop(signal, patience) }

// RestartAll ends `tine dev` with the signal, and runs it again in the same directory.
func (c *Cluster) RestartAll(t testing.TB, signal syscall.Signal) {
	t.Helper()
	plan, err := json.Marshal(c.Plan)
	require.NoError(t, err)
	c.Stop(signal)
	for _, address := range loopback.FindAllString(string(plan), -1) { // or another test's cluster could be given one
		_ = freeport.Claim(address) // this process may have it already
	}
	require.NoError(t, c.launch())
}

func (c *Cluster) close() error {
	if c.dev != nil {
		c.dev.Stop(syscall.SIGTERM, patience)
	}
	return os.RemoveAll(c.scratch)
}

// Logs returns the end of each process's log.
func (c *Cluster) Logs() string {
	var logs strings.Builder
	for _, name := range c.Plan.Processes() {
		if tail := c.Dir.LogTail(name, 30); tail != "" {
			fmt.Fprintf(&logs, "\n--- %s\n%s\n", name, tail)
		}
	}
	return logs.String()
}
