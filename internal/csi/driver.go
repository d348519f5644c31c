package csi

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"os"
	"path/filepath"

	spec "github.com/container-storage-interface/spec/lib/go/csi"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	registration "k8s.io/kubelet/pkg/apis/pluginregistration/v1"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/base/rpc"
	"github.com/tinedb/tine/internal/branch"
)

// Name is the driver's, in pods and in the CSIDriver object.
const Name = "csi.tine"

// Driver is CSI's identity and node services. Inline volumes need no controller.
type Driver struct {
	spec.UnimplementedIdentityServer
	spec.UnimplementedNodeServer
	node   string
	keeper *rpc.Client
}

// NewDriver returns the driver of a machine, whose Keeper has that directory.
func NewDriver(node, keeperDir string) *Driver {
	keeper := rpc.NewClient(filepath.Join(keeperDir, keeperSocket), rpc.Security{})
	keeper.Dial = func(ctx context.Context, _, path string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", path)
	}
	return &Driver{node: node, keeper: keeper}
}

// Serve answers at a socket until ctx ends. A kubelet finds it by itself, if it is in plugins_registry.
func (d *Driver) Serve(ctx context.Context, socket string) error {
	listener, err := listen(socket)
	if err != nil {
		return err
	}
	server := grpc.NewServer()
	spec.RegisterIdentityServer(server, d)
	spec.RegisterNodeServer(server, d)
	registration.RegisterRegistrationServer(server, registrar{socket: socket})
	defer context.AfterFunc(ctx, server.Stop)()
	return server.Serve(listener)
}

// listen replaces the socket that a killed process has left. Only this user can connect.
func listen(path string) (net.Listener, error) {
	if info, err := os.Lstat(path); err == nil && info.Mode().Type() == os.ModeSocket {
		_ = os.Remove(path) // or Listen says why not
	}
	listener, err := net.Listen("unix", path)
	if err != nil {
		return nil, err
	}
	return listener, os.Chmod(path, 0o600)
}

func (*Driver) GetPluginInfo(context.Context, *spec.GetPluginInfoRequest) (*spec.GetPluginInfoResponse, error) {
	return &spec.GetPluginInfoResponse{Name: Name, VendorVersion: api.Version}, nil
}

func (*Driver) GetPluginCapabilities(context.Context, *spec.GetPluginCapabilitiesRequest) (*spec.GetPluginCapabilitiesResponse, error) {
	return &spec.GetPluginCapabilitiesResponse{}, nil
}

func (*Driver) Probe(context.Context, *spec.ProbeRequest) (*spec.ProbeResponse, error) {
	return &spec.ProbeResponse{}, nil
}

func (d *Driver) NodeGetInfo(context.Context, *spec.NodeGetInfoRequest) (*spec.NodeGetInfoResponse, error) {
	return &spec.NodeGetInfoResponse{NodeId: d.node}, nil
}

func (*Driver) NodeGetCapabilities(context.Context, *spec.NodeGetCapabilitiesRequest) (*spec.NodeGetCapabilitiesResponse, error) {
	return &spec.NodeGetCapabilitiesResponse{}, nil
}

func (d *Driver) NodePublishVolume(ctx context.Context, r *spec.NodePublishVolumeRequest) (*spec.NodePublishVolumeResponse, error) {
	v, err := requested(r)
	if err == nil {
		call := publishCall
		if v.scope() != (branch.Scope{}) {
			call = publishPartCall
		}
		_, err = call.Call(ctx, d.keeper, v)
	}
	return &spec.NodePublishVolumeResponse{}, statusOf(err)
}

func (d *Driver) NodeUnpublishVolume(ctx context.Context, r *spec.NodeUnpublishVolumeRequest) (*spec.NodeUnpublishVolumeResponse, error) {
	v, err := placed(r.VolumeId, r.TargetPath)
	if err == nil {
		_, err = unpublishCall.Call(ctx, d.keeper, v)
	}
	return &spec.NodeUnpublishVolumeResponse{}, statusOf(err)
}

func placed(id, dir string) (*volume, error) {
	if id == "" || !filepath.IsAbs(dir) {
		return nil, branch.ErrInvalid.Withf("a volume needs an id, and an absolute target path")
	}
	return &volume{ID: id, Dir: filepath.Clean(dir)}, nil
}

func requested(r *spec.NodePublishVolumeRequest) (*volume, error) {
	v, err := placed(r.VolumeId, r.TargetPath)
	if err != nil {
		return nil, err
	}
	v.Token, v.ReadOnly = r.Secrets[tokenKey], r.Readonly
	switch asked := r.VolumeCapability.GetMount(); {
	case asked == nil || asked.FsType != "" || len(asked.MountFlags) > 0:
		return nil, branch.ErrInvalid.Withf("a branch is a mounted volume, with no fsType and no mount options")
	case v.Token == "":
		return nil, branch.ErrInvalid.Withf("the volume needs a nodePublishSecretRef, whose secret has a token under %s", tokenKey)
	}
	return v, v.configure(r.VolumeContext)
}

var statuses = map[branch.Code]codes.Code{
	branch.ErrInvalid.Code:     codes.InvalidArgument,
	branch.ErrDenied.Code:      codes.PermissionDenied,
	branch.ErrNotFound.Code:    codes.NotFound,
	branch.ErrExists.Code:      codes.AlreadyExists,
	branch.ErrOwned.Code:       codes.FailedPrecondition,
	branch.ErrLimit.Code:       codes.ResourceExhausted,
	branch.ErrBusy.Code:        codes.Aborted,
	branch.ErrUnavailable.Code: codes.Unavailable,
}

func statusOf(err error) error {
	if err == nil {
		return nil
	}
	return status.Error(cmp.Or(statuses[branch.AsError(err).Code], codes.Internal), err.Error())
}

// registrar tells a kubelet what the socket is, which spares the usual sidecar.
type registrar struct {
	registration.UnimplementedRegistrationServer
	socket string
}

func (r registrar) GetInfo(context.Context, *registration.InfoRequest) (*registration.PluginInfo, error) {
	return &registration.PluginInfo{Type: registration.CSIPlugin, Name: Name, Endpoint: r.socket, SupportedVersions: []string{"1.0.0"}}, nil
}

func (registrar) NotifyRegistrationStatus(_ context.Context, r *registration.RegistrationStatus) (*registration.RegistrationStatusResponse, error) {
	if !r.PluginRegistered {
		slog.Error("the kubelet did not register the driver", "error", r.Error)
	}
	return &registration.RegistrationStatusResponse{}, nil
}
