package sandbox_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	spec "github.com/container-storage-interface/spec/lib/go/csi"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/csi"
	"github.com/tinedb/tine/internal/files/mount"
)

const patience, poll = 2 * time.Minute, 50 * time.Millisecond

// csiPath is a PATH with tine and tine-csi.
var csiPath = sync.OnceValues(func() (string, error) {
	dir := filepath.Dir(shared.Bin)
	return dir + ":" + os.Getenv("PATH"), exec.Command("go", "build", "-buildvcs=false", "-ldflags=-w", "-o", dir, "../../cmd/tine-csi").Run()
})

// machine is a keeper's process, and a driver for it.
type machine struct {
	*csi.Driver
	dir    string
	keeper *exec.Cmd
}

func newMachine(t *testing.T) *machine {
	needRoot(t)
	m := &machine{dir: t.TempDir()}
	m.boot(t)
	return m
}

// boot gives the keeper a PID namespace, so that the mount process dies with it. In a pod its control group sees to that.
func (m *machine) boot(t *testing.T) {
	path, err := csiPath()
	require.NoError(t, err)
	socket := m.dir + "/keeper.sock"
	_ = os.Remove(socket)
	m.keeper = exec.Command(filepath.Dir(shared.Bin)+"/tine-csi", "keeper", "--dir", m.dir)
	m.keeper.Env, m.keeper.Stderr = []string{"PATH=" + path, "TINE_URL=" + shared.Plan.URL()}, t.Output()
	m.keeper.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWPID}
	require.NoError(t, m.keeper.Start())
	t.Cleanup(m.die)
	require.Eventually(t, func() bool {
		conn, err := net.Dial("unix", socket)
		return err == nil && conn.Close() == nil
	}, patience, poll, "the keeper never listened")
	m.Driver = csi.NewDriver("machine", m.dir)
}

func (m *machine) die() { _, _ = m.keeper.Process.Kill(), m.keeper.Wait() }

func tokenUnder(t *testing.T, under string, can ...string) string {
	reply, err := shared.Client.CreateToken(t.Context(), api.TokenRequest{Can: can, Under: under})
	require.NoError(t, err)
	return reply.Secret
}

type attributes = map[string]string

func volume(t *testing.T, token string, with attributes) *spec.NodePublishVolumeRequest {
	dir := t.TempDir() + "/mount"
	t.Cleanup(func() { _ = unix.Unmount(dir, unix.MNT_DETACH) })
	return &spec.NodePublishVolumeRequest{
		VolumeId: dir, TargetPath: dir, VolumeContext: with, Secrets: map[string]string{"TINE_TOKEN": token},
		VolumeCapability: &spec.VolumeCapability{AccessType: &spec.VolumeCapability_Mount{Mount: &spec.VolumeCapability_MountVolume{}}},
	}
}

func (m *machine) publish(t *testing.T, v *spec.NodePublishVolumeRequest) error {
	_, err := m.NodePublishVolume(t.Context(), v)
	return err
}

func (m *machine) unpublish(t *testing.T, v *spec.NodePublishVolumeRequest) {
	_, err := m.NodeUnpublishVolume(t.Context(), &spec.NodeUnpublishVolumeRequest{VolumeId: v.VolumeId, TargetPath: v.TargetPath})
	require.NoError(t, err)
	require.NoDirExists(t, v.TargetPath)
}

func forksOf(t *testing.T, parent string) int {
	forks, err := shared.Client.ListAll(t.Context(), map[string]string{"of": parent})
	require.NoError(t, err)
	return len(forks)
}

func TestAPodGetsOnlyWhatItsTokenReaches(t *testing.T) {
	m, ours, theirs := newMachine(t), shared.Fork(t, "main").Name, shared.Fork(t, "main").Name
	token, opener := tokenUnder(t, ours, "fork", "open", "discard"), tokenUnder(t, ours, "open")
	for _, refused := range []struct {
		token string
		with  attributes
		code  codes.Code
	}{
		{token, attributes{"branch": theirs}, codes.PermissionDenied},
		{token, attributes{"from": theirs}, codes.PermissionDenied},
		{token, attributes{"from": "main"}, codes.PermissionDenied},
		{opener, attributes{"from": ours}, codes.PermissionDenied},
		{"made up", attributes{"branch": ours}, codes.PermissionDenied},
		{"", attributes{"branch": ours}, codes.InvalidArgument},
		{token, attributes{}, codes.InvalidArgument},
		{token, attributes{"branch": ours, "from": ours}, codes.InvalidArgument},
		{token, attributes{"branch": ours, "url": "http://127.0.0.1:1"}, codes.InvalidArgument},
		{token, attributes{"branch": ours, "ttl": "1h"}, codes.InvalidArgument},
		{token, attributes{"from": ours, "ttl": "0"}, codes.InvalidArgument},
		{token, attributes{"from": ours, "owner": "root"}, codes.InvalidArgument},
		{token, attributes{"from": ours, "path": ""}, codes.InvalidArgument},
		{token, attributes{"from": ours, "path": "../up"}, codes.InvalidArgument},
	} {
		v := volume(t, refused.token, refused.with)
		err := m.publish(t, v)
		require.Equal(t, refused.code, status.Code(err), "%v: %v", refused.with, err)
		require.NoDirExists(t, v.TargetPath)
	}

	v := volume(t, token+"\n", attributes{"branch": ours})
	v.Readonly = true
	require.NoError(t, m.publish(t, v))
	require.ErrorIs(t, os.WriteFile(v.TargetPath+"/tree/f", nil, 0o644), syscall.EROFS)
	require.ErrorIs(t, podsFiles(t, v).WriteFile(t.Context(), "f", nil, 0o644), client.ErrReadOnly)
	m.unpublish(t, v)
	v.VolumeContext = attributes{"from": ours, "label.of": ours}
	require.NoError(t, m.publish(t, v))
	require.ErrorIs(t, os.WriteFile(v.TargetPath+"/tree/f", nil, 0o644), syscall.EROFS)
	for _, file := range []string{"env", "branch.json"} {
		contents, err := os.ReadFile(filepath.Join(v.TargetPath, file))
		require.NoError(t, err)
		require.NotContains(t, string(contents), token)
	}
	require.Equal(t, 1, forksOf(t, ours))
	m.unpublish(t, v)
	require.Zero(t, forksOf(t, ours))
}

// podsFiles opens the tree with the credentials that a pod finds in its volume.
func podsFiles(t *testing.T, v *spec.NodePublishVolumeRequest) *client.Files {
	var b client.Branch
	record, err := os.ReadFile(v.TargetPath + "/branch.json")
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(record, &b))
	return client.OpenFiles(shared.Branch(t, b.Name).Doors, b.Credentials)
}

func TestAPodSeesOnlyItsPath(t *testing.T) {
	m, b := newMachine(t), shared.Fork(t, "main")
	for _, path := range []string{"task/code", "graders/answer"} {
		require.NoError(t, filesOf(b).MkdirAll(t.Context(), path, 0o755))
	}
	v := volume(t, tokenUnder(t, b.Name, "fork", "discard"), attributes{"from": b.Name, "path": "task", "prefix": "task/"})
	require.NoError(t, m.publish(t, v))
	require.DirExists(t, v.TargetPath+"/tree/code")
	infos, err := podsFiles(t, v).ReadDir(t.Context(), ".")
	require.NoError(t, err)
	require.Len(t, infos, 1)
	m.unpublish(t, v)
}

func TestADeadMachinesBranchesAreReleased(t *testing.T) {
	doomed, other, parent := newMachine(t), newMachine(t), shared.Fork(t, "main").Name
	token := tokenUnder(t, parent, "fork", "open")
	moved, stayed := shared.Fork(t, parent), shared.Fork(t, parent)
	first, second := volume(t, token, attributes{"branch": moved.Name}), volume(t, token, attributes{"branch": moved.Name})
	kept, fork := volume(t, token, attributes{"branch": stayed.Name}), volume(t, token, attributes{"from": parent, "ttl": "8s", "label.of": parent})
	for _, v := range []*spec.NodePublishVolumeRequest{fork, first, kept} {
		require.NoError(t, doomed.publish(t, v))
	}
	require.ErrorContains(t, other.publish(t, second), "owns the branch's files", "a live pod keeps its branch")
	require.NoError(t, os.WriteFile(first.TargetPath+"/tree/f", []byte("synced"), 0o644))
	shared.Tine(t, "sync", first.TargetPath+"/tree")
	require.Never(t, func() bool { return forksOf(t, parent) == 0 }, 10*time.Second, time.Second, "the fork is renewed")

	doomed.die()
	doomed.boot(t)
	require.NoError(t, other.publish(t, second))
	data, err := os.ReadFile(second.TargetPath + "/tree/f")
	require.NoError(t, err)
	require.Equal(t, "synced", string(data))
	require.Eventually(t, func() bool { return filesOf(stayed).WriteFile(t.Context(), "f", nil, 0o644) == nil }, patience, poll)
	require.Eventually(t, func() bool { return forksOf(t, parent) == 0 }, patience, poll)
	require.NoError(t, doomed.publish(t, kept), "as the kubelet does while the pod runs")
	require.ErrorIs(t, os.Mkdir(kept.TargetPath+"/tree/d", 0o755), syscall.ENOTCONN)
	doomed.unpublish(t, kept)

	require.NoError(t, os.WriteFile(second.TargetPath+"/tree/f", []byte("closed"), 0o644))
	other.unpublish(t, second)
	require.Equal(t, "closed", committed(t, moved, "f"))
}

func TestAPodsForkIsKeptWithItsLatestToken(t *testing.T) {
	m, parent := newMachine(t), shared.Fork(t, "main").Name
	first, err := shared.Client.CreateToken(t.Context(), api.TokenRequest{Can: []string{"fork", "discard"}, Under: parent, Limits: api.Limits{MaxTTLSeconds: 300}})
	require.NoError(t, err)
	v := volume(t, first.Secret, attributes{"from": parent, "label.of": parent})
	require.NoError(t, m.publish(t, v), "the default time to live is over the token's")
	v.Secrets["TINE_TOKEN"] = tokenUnder(t, parent, "fork", "discard")
	require.NoError(t, m.publish(t, v))
	shared.Tine(t, "token", "revoke", first.Name)
	m.unpublish(t, v)
	require.Zero(t, forksOf(t, parent))
}

func TestAKeeperThatIsStoppedSendsItsChanges(t *testing.T) {
	m, b := newMachine(t), shared.Fork(t, "main")
	v := volume(t, tokenUnder(t, b.Name, "open"), attributes{"branch": b.Name})
	require.NoError(t, m.publish(t, v))
	require.NoError(t, os.WriteFile(v.TargetPath+"/tree/f", []byte("closed"), 0o644))
	require.NoError(t, m.keeper.Process.Signal(syscall.SIGTERM))
	require.NoError(t, m.keeper.Wait())
	require.Equal(t, "closed", committed(t, b, "f"))
	require.NoError(t, filesOf(b).Remove(t.Context(), "f"), "the branch has been given up")
	require.Equal(t, codes.Unavailable, status.Code(m.publish(t, v)))
}

// The keeper has a PID namespace of its own here, so its mounts see neither the writers nor, in /proc, their locks.
func TestAPodsBusySQLiteDatabasesOutliveResets(t *testing.T) {
	m := newMachine(t)
	script, err := filepath.Abs("../files/testdata/sqlite_moves.py")
	require.NoError(t, err)
	for _, isShared := range []string{"false", "true"} {
		t.Run("shared="+isShared, func(t *testing.T) {
			t.Parallel()
			b := shared.Fork(t, "main")
			v := volume(t, tokenUnder(t, b.Name, "open"), attributes{"branch": b.Name, "shared": isShared})
			require.NoError(t, m.publish(t, v))
			cmd := exec.CommandContext(t.Context(), "python3", script, "busy")
			cmd.Dir, cmd.Env = v.TargetPath+"/tree", slices.Concat(os.Environ(), shared.AdminEnv(), []string{"TINE=" + shared.Bin, "BRANCH=" + b.Name})
			require.Equal(t, "busy\n", output(t, cmd))
			m.unpublish(t, v)
		})
	}
}

// provisioned is the driver with just enough of a controller for csi-sanity, which publishes only volumes that it has created.
type provisioned struct {
	*csi.Driver
	spec.UnimplementedControllerServer
	with attributes
}

func (provisioned) GetPluginCapabilities(context.Context, *spec.GetPluginCapabilitiesRequest) (*spec.GetPluginCapabilitiesResponse, error) {
	service := &spec.PluginCapability_Service{Type: spec.PluginCapability_Service_CONTROLLER_SERVICE}
	return &spec.GetPluginCapabilitiesResponse{Capabilities: []*spec.PluginCapability{{Type: &spec.PluginCapability_Service_{Service: service}}}}, nil
}

func (provisioned) ControllerGetCapabilities(context.Context, *spec.ControllerGetCapabilitiesRequest) (*spec.ControllerGetCapabilitiesResponse, error) {
	rpc := &spec.ControllerServiceCapability_RPC{Type: spec.ControllerServiceCapability_RPC_CREATE_DELETE_VOLUME}
	return &spec.ControllerGetCapabilitiesResponse{Capabilities: []*spec.ControllerServiceCapability{{Type: &spec.ControllerServiceCapability_Rpc{Rpc: rpc}}}}, nil
}

func (p provisioned) CreateVolume(_ context.Context, r *spec.CreateVolumeRequest) (*spec.CreateVolumeResponse, error) {
	return &spec.CreateVolumeResponse{Volume: &spec.Volume{VolumeId: r.Name, VolumeContext: p.with}}, nil
}

func (provisioned) DeleteVolume(context.Context, *spec.DeleteVolumeRequest) (*spec.DeleteVolumeResponse, error) {
	return &spec.DeleteVolumeResponse{}, nil
}

func TestCSISanity(t *testing.T) {
	m, parent, dir := newMachine(t), shared.Fork(t, "main").Name, t.TempDir()
	listener, err := net.Listen("unix", dir+"/csi.sock")
	require.NoError(t, err)
	server, driver := grpc.NewServer(), provisioned{Driver: m.Driver, with: attributes{"from": parent, "label.of": parent}}
	spec.RegisterIdentityServer(server, driver)
	spec.RegisterNodeServer(server, driver)
	spec.RegisterControllerServer(server, driver)
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()

	secrets := "NodePublishVolumeSecret: {TINE_TOKEN: '" + tokenUnder(t, parent, "fork", "discard") + "'}"
	require.NoError(t, os.WriteFile(dir+"/secrets", []byte(secrets), 0o600))
	report := output(t, exec.CommandContext(t.Context(), "csi-sanity", "--ginkgo.no-color", "--ginkgo.focus=Identity Service|Node Service",
		"--csi.endpoint="+dir+"/csi.sock", "--csi.secrets="+dir+"/secrets", "--csi.mountdir="+dir+"/mount", "--csi.stagingdir="+dir+"/staging"))
	require.Contains(t, report, "13 Passed | 0 Failed")
	require.Zero(t, forksOf(t, parent))
}

func TestTheManifestsOnARealKubelet(t *testing.T) {
	needRoot(t)
	t.Parallel()
	path, err := csiPath()
	require.NoError(t, err)
	here, err := os.Getwd()
	require.NoError(t, err)
	cmd := exec.CommandContext(t.Context(), "unshare", "--pid", "--fork", "--kill-child", "--mount-proc", "--net",
		here+"/testdata/kubelet.sh", here+"/../../deploy/kubernetes")
	cmd.Dir, cmd.Env = t.TempDir(), append(os.Environ(), "PATH="+path)
	require.Equal(t, `intruder: code = PermissionDenied
the keeper sees every pod's programs
after the driver's restart: one two
against prepared: 1 row, 2 files, 1 object, 1 schema change
pod: user 1500, CapEff:	0000000000000000, no token, the task
the fork and its mounts went with the pod
`, output(t, cmd))
}

func TestAPodOutlivesTheMountProcess(t *testing.T) {
	m, b := newMachine(t), shared.Fork(t, "main")
	v := volume(t, tokenUnder(t, b.Name, "open"), attributes{"branch": b.Name})
	require.NoError(t, m.publish(t, v))
	file, err := os.Create(v.TargetPath + "/tree/f")
	require.NoError(t, err)
	defer file.Close()
	killed := map[int]bool{}
	for _, text := range []string{"one ", "two"} {
		_, err = file.WriteString(text)
		require.NoError(t, err)
		pid, err := mount.ProcessOf(v.TargetPath + "/tree")
		require.NoError(t, err)
		require.NoError(t, exec.Command("nsenter", "--pid", "--target", fmt.Sprint(m.keeper.Process.Pid), "sh", "-c", fmt.Sprint("kill -9 ", pid)).Run())
		killed[pid] = true
	}
	require.Len(t, killed, 2)
	require.NoError(t, file.Close())
	m.unpublish(t, v)
	contents, err := client.OpenFiles(b.Doors, b.Credentials).ReadFile(t.Context(), "f")
	require.NoError(t, err)
	require.Equal(t, "one two", string(contents))
}
