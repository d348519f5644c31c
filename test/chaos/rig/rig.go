// Package rig runs a cluster on one machine as if on twelve, and breaks it.
//
// Every member has an address, a disk and a group id of its own. All of them,
// and the clients, live in network and mount namespaces that end with the run.
package rig

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"golang.org/x/sync/errgroup"

	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/base/child"
	"github.com/tinedb/tine/internal/blob/drivers"
	h "github.com/tinedb/tine/test/chaos/history"
)

// Config describes a cluster.
type Config struct {
	Tine    string // built with the tag "faults"
	Dir     string // for logs
	Planted string // bugs, separated by commas
	Log     *h.Log
	// Directory keeps files in one that the nodes share, and writes main back to it. The file servers then idle.
	Directory bool
	// Bucket keeps objects in SeaweedFS, and writes main back to it. The object servers then idle.
	Bucket   bool
	RowHosts int
	Turnover bool  // one more row host comes and goes
	Memory   int64 // each node's budget
}

// Rig is a running cluster.
type Rig struct {
	Config
	Client      *client.Client
	DatabaseURL string
	HostURLs    []string // of the row hosts that stay
	BlobURLs    []string
	PlainBucket *s3.Client // nil without Bucket
	Scratch     string     // in memory, and gone with the run

	secret                        string
	main                          database
	hosts                         []database // the last is the spare, with Turnover
	nodes, files, objects, bucket []*member
	mounts                        [2]*member // each stands for all the mounts of one side

	arming  sync.Map // a *sync.Mutex for each fault point
	mu      sync.Mutex
	mounted [2][]*child.Process
	shared  *os.Process // the shared mount process, which is of side 0
}

const insideVariable = "TINE_CHAOS_INSIDE"

// Enter runs this program again in new namespaces, and exits as it does. In there, it returns.
func Enter(ctx context.Context) error {
	if os.Getenv(insideVariable) != "" {
		ours, _ := os.Readlink("/proc/self/ns/net")
		if outer, _ := os.Readlink(fmt.Sprintf("/proc/%d/ns/net", os.Getppid())); ours == outer {
			return errors.New("not in a network namespace of its own; unset " + insideVariable)
		}
		return nil
	}
	cmd := exec.Command("/proc/self/exe", os.Args[1:]...)
	cmd.Env = append(os.Environ(), insideVariable+"=1")
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNET | syscall.CLONE_NEWNS}
	inside, err := child.Start(cmd, syscall.SIGTERM)
	if err != nil {
		return fmt.Errorf("making namespaces, which takes root: %w", err)
	}
	context.AfterFunc(ctx, func() { send(inside, syscall.SIGTERM) })
	_ = inside.Wait()
	os.Exit(cmd.ProcessState.ExitCode())
	return nil
}

// Start starts the members. Call Enter first, and Stop whatever it returns.
func Start(ctx context.Context, config Config) (r *Rig, err error) {
	r = &Rig{Config: config, secret: rand.Text()}
	if r.Scratch, err = os.MkdirTemp("", "tine-chaos-"); err != nil {
		return r, err
	}
	if err := syscall.Mount("chaos", r.Scratch, "tmpfs", 0, "mode=755"); err != nil {
		return r, err
	}
	if err := errors.Join(r.plan(), os.Mkdir(r.points(), 0o700), os.Mkdir(r.tree(), 0o755), r.wire()); err != nil {
		return r, err
	}
	makeBucket := sync.OnceValue(func() error { return r.makeBucket(ctx) })
	var starting errgroup.Group
	for _, m := range r.members() {
		starting.Go(func() error {
			if err := m.disk.format(); err != nil {
				return err
			}
			if m.role == "node" && r.Bucket {
				if err := makeBucket(); err != nil {
					return err
				}
			}
			return m.up()
		})
	}
	if err := starting.Wait(); err != nil {
		return r, err
	}
	r.Client, err = client.New(client.Config{URL: "http://" + strings.Join(addresses(r.nodes, controlPort), ",http://"), Token: r.secret})
	if err != nil {
		return r, err
	}
	if err := r.settle(ctx); err != nil {
		return r, err
	}
	for _, d := range r.hosts[:r.RowHosts] {
		if err := r.addHost(ctx, d); err != nil {
			return r, err
		}
		r.HostURLs = append(r.HostURLs, d.url())
	}
	return r, r.settle(ctx)
}

const storePort, peerPort, controlPort, sqlPort = 7000, 7400, 7401, 7402

func (r *Rig) plan() error {
	id := 0
	trio := func(role string) (members []*member) {
		for i := range 3 {
			id++
			name := fmt.Sprint(role, i+1)
			members = append(members, &member{rig: r, name: name, role: role, id: id, program: r.Tine, disk: disk(filepath.Join(r.Scratch, name))})
		}
		return members
	}
	r.nodes, r.main, r.files, r.objects = trio("node"), trio("postgres"), trio("files"), trio("objects")
	r.mounts = [2]*member(trio("mount"))
	for i := range r.RowHosts {
		r.hosts = append(r.hosts, trio(fmt.Sprintf("host-%c", 'a'+i)))
	}
	if r.Turnover {
		r.hosts = append(r.hosts, trio("spare"))
	}
	r.DatabaseURL = r.main.url()
	r.BlobURLs = []string{
		drivers.StandinURL("file", r.secret, addresses(r.files, storePort)),
		drivers.StandinURL("s3", r.secret, addresses(r.objects, storePort)),
	}
	if r.Directory {
		r.BlobURLs[0] = r.tree()
	}
	if r.Bucket {
		if err := r.planSeaweed(trio("bucket")[0]); err != nil {
			return err
		}
	}

	standIn := func(set []*member, kind ...string) {
		for _, m := range set {
			m.args = append(append([]string{"standin"}, kind...),
				"--dir", m.disk.data(), "--listen", m.address(storePort), "--peers", strings.Join(addresses(set, storePort), ","))
		}
	}
	standIn(r.files, "file")
	standIn(r.objects, "s3")
	for _, d := range r.databases() {
		standIn(d, "postgres", "--set", "max_wal_size=256MB", "--set", "shared_buffers=128MB")
	}
	var peers []string
	for _, m := range r.nodes {
		peers = append(peers, m.name+"="+m.address(peerPort))
	}
	for _, m := range r.nodes {
		m.args = []string{
			"node", "--name", m.name, "--dir", m.disk.data(), "--memory-bytes", fmt.Sprint(r.Memory), "--revert-window", "1s", "--peers", strings.Join(peers, ","),
			"--database", r.DatabaseURL, "--files", r.BlobURLs[0], "--objects", r.BlobURLs[1],
		}
		young := 4 << 20                    // so few that shards also run out of room
		if r.Planted == "skip-blob-fsync" { // which shows only in blobs that reach the stores
			young = -1
		}
		m.args = append(m.args, fmt.Sprint("--young-bytes=", young))
		for i, listener := range []string{"peer", "control", "sql", "s3", "file"} {
			m.args = append(m.args, "--listen-"+listener, m.address(peerPort+i))
		}
	}
	return nil
}

func (r *Rig) databases() []database { return append([]database{r.main}, r.hosts...) }

func (r *Rig) members() []*member {
	return slices.Concat(r.nodes, slices.Concat(r.databases()...), r.files, r.objects, r.bucket)
}

func (r *Rig) points() string { return filepath.Join(r.Scratch, "points") }

func (r *Rig) tree() string { return filepath.Join(r.Scratch, "tree") }

func (r *Rig) environment() []string {
	return []string{
		"TINE_TOKEN=" + r.secret, "TINE_POSTGRES_PASSWORD=" + r.secret, "AWS_EC2_METADATA_DISABLED=true",
		"TINE_FAULT_DIR=" + r.points(), "TINE_PLANTED_BUGS=" + r.Planted,
		"TINE_WAIT_UPLOAD=20s", // so that uploads that were never committed go within the run
	}
}

// StartMount starts a mount process that faults can reach.
func (r *Rig) StartMount(cmd *exec.Cmd, side int) (*child.Process, error) {
	cmd.SysProcAttr, cmd.Env = r.mounts[side].identity(), append(cmd.Env, "TINE_PLANTED_BUGS="+r.Planted)
	process, err := child.Start(cmd, syscall.SIGKILL)
	if err == nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.mounted[side] = append(slices.DeleteFunc(r.mounted[side], ended), process)
	}
	return process, err
}

// FoundShared lets faults reach the shared mount process, which a mount of side 0 has started.
func (r *Rig) FoundShared(pid int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.shared == nil || r.shared.Pid != pid {
		r.shared, _ = os.FindProcess(pid) // which never fails on Unix
	}
}

func (r *Rig) signalMounts(side int, signal syscall.Signal) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, process := range r.mounted[side] {
		send(process, signal)
	}
	if side == 0 && r.shared != nil {
		_ = r.shared.Signal(signal)
	}
}

// Stop ends the cluster. Its disks go with the namespace.
func (r *Rig) Stop() {
	for _, m := range r.members() {
		m.down()
	}
	_ = syscall.Unmount(r.Scratch, syscall.MNT_DETACH)
	_ = os.Remove(r.Scratch)
}

// command runs a tool of the machine's.
func command(input string, args ...string) error {
	cmd := exec.Command(args[0], args[1:]...)
	cmd.Stdin = strings.NewReader(input)
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", strings.Join(args, " "), err, out)
	}
	return nil
}
