package csi

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/base/rpc"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/door/relay"
	"github.com/tinedb/tine/internal/sandbox"
)

const keeperSocket = "keeper.sock"

type none struct{}

// The driver's calls. A keeper outlives many drivers, so a change to their meaning needs another number.
const (
	publishCall   rpc.Method[volume, none] = "keeper/1/publish"
	unpublishCall rpc.Method[volume, none] = "keeper/1/unpublish"
	// publishPartCall is for a volume with a scope, which an earlier keeper must refuse and not pass over.
	publishPartCall rpc.Method[volume, none] = "keeper/2/publish"
)

// Keeper serves one machine's volumes.
type Keeper struct {
	URL     string // the cluster's
	Dir     string // for its socket, and a record of each volume's branch
	Program string // the tine program

	relay     *relay.Relay
	busy      sync.Map // ids of the volumes that a call is working on
	published sync.Map // *published, by id
}

type published struct {
	volume
	tenancy *tenancy
	box     *sandbox.Sandbox
}

// Serve answers drivers until ctx ends, and then sends every mount's changes.
func (k *Keeper) Serve(ctx context.Context) error {
	if err := os.MkdirAll(k.Dir, 0o700); err != nil {
		return err
	}
	lock, err := os.Open(k.Dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return fmt.Errorf("another keeper has %s: %w", k.Dir, err)
	}
	listener, err := listen(filepath.Join(k.Dir, keeperSocket))
	if err != nil {
		return err
	}
	k.relay = relay.New(ctx)
	k.releaseLeftovers(ctx)

	server := rpc.NewServer(rpc.Security{})
	publishCall.Handle(server, k.alone(ctx, k.publish))
	publishPartCall.Handle(server, k.alone(ctx, k.publish))
	unpublishCall.Handle(server, k.alone(ctx, k.unpublish))
	defer context.AfterFunc(ctx, server.Close)()
	err = server.Serve(listener)

	var closing sync.WaitGroup
	for _, p := range k.published.Range {
		closing.Go(func() {
			if err := p.(*published).box.Close(); err != nil {
				slog.Error("a volume ended badly", "error", err)
			}
		})
	}
	closing.Wait()
	return err
}

// alone lets one call at a time work on a volume. The work has the keeper's context, so it is finished even if the driver dies.
func (k *Keeper) alone(ctx context.Context, work func(context.Context, *volume) error) func(context.Context, *volume) (*none, error) {
	return func(_ context.Context, v *volume) (*none, error) {
		if _, taken := k.busy.LoadOrStore(v.ID, nil); taken {
			return nil, branch.ErrBusy.Withf("an earlier call is still working on the volume")
		}
		defer k.busy.Delete(v.ID)
		return &none{}, work(ctx, v)
	}
}

// publish is repeated for as long as the pod runs, so that a rotated token arrives.
func (k *Keeper) publish(ctx context.Context, v *volume) error {
	if earlier, ok := k.published.Load(v.ID); ok {
		was := earlier.(*published).volume
		was.Token = v.Token // its secret may have changed
		if !reflect.DeepEqual(&was, v) {
			return branch.ErrExists.Withf("the volume is published already, at another path or with other attributes")
		}
		return earlier.(*published).tenancy.useToken(k.URL, v)
	}
	if k.isLeftover(v) {
		return nil
	}
	t, err := begin(ctx, k.URL, v)
	if err != nil {
		return err
	}
	box, err := k.fill(ctx, v, t.branch)
	if err != nil {
		t.pause() // the kubelet tries again, and finds the same fork
		return errors.Join(err, k.clear(v))
	}
	k.published.Store(v.ID, &published{*v, t, box})
	slog.Info("published a volume", "branch", t.branch.Name, "dir", v.Dir)
	return os.WriteFile(k.inUse(v), nil, 0o600)
}

// isLeftover reports whether an earlier keeper gave a pod the volume, and the machine has not restarted since. See releaseLeftovers.
func (k *Keeper) isLeftover(v *volume) bool {
	var dir, parent unix.Stat_t
	_, err := os.Stat(k.inUse(v))
	return errors.Join(err, unix.Lstat(v.Dir, &dir), unix.Stat(filepath.Dir(v.Dir), &parent)) == nil && dir.Dev != parent.Dev
}

func (k *Keeper) inUse(v *volume) string { return filepath.Join(k.Dir, v.name()+".used") }

// fill puts a branch at the volume's path. That is a small tmpfs, since a pod that runs as root can write there.
func (k *Keeper) fill(ctx context.Context, v *volume, b client.Branch) (*sandbox.Sandbox, error) {
	if err := errors.Join(k.clear(v), evict(ctx, b)); err != nil {
		return nil, err
	}
	record, err := json.Marshal(b)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(os.WriteFile(k.record(v), record, 0o600), os.Mkdir(v.Dir, 0o750)); err != nil {
		return nil, err
	}
	if err := unix.Mount(Name, v.Dir, "tmpfs", unix.MS_NOSUID|unix.MS_NODEV, "size=64k,nr_inodes=64,mode=755"); err != nil {
		return nil, fmt.Errorf("mounting %s: %w; the keeper's container must be privileged", v.Dir, err)
	}
	return sandbox.Open(ctx, sandbox.Config{Branch: b, Dir: v.Dir, Owner: &v.Owner, Shared: v.Shared, Program: k.Program, Relay: k.relay})
}

// unpublish reports a dropped write once. The kubelet then calls again, and finds nothing left to do.
func (k *Keeper) unpublish(ctx context.Context, v *volume) (err error) {
	if found, ok := k.published.Load(v.ID); ok {
		p := found.(*published)
		if p.Dir != v.Dir {
			return nil
		}
		k.published.Delete(v.ID)
		p.tenancy.end(ctx) // first, so that a fork's last changes need not be sent
		err = p.box.Close()
	}
	return errors.Join(err, k.clear(v))
}

// clear removes whatever this keeper, or one that died, has made for a volume.
func (k *Keeper) clear(v *volume) error {
	_ = unix.Unmount(v.Dir, unix.MNT_DETACH|unix.UMOUNT_NOFOLLOW) // if it stays, so does the directory
	for _, path := range []string{k.inUse(v), v.Dir, k.record(v)} {
		if err := os.Remove(path); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	return nil
}

func (k *Keeper) record(v *volume) string { return filepath.Join(k.Dir, v.name()+".json") }

// releaseLeftovers frees the branches that were mounted when the last keeper, or the machine, died. Their mounts
// stay, and fail every call: a pod that went on in a new one would not know that it had lost its latest writes.
func (k *Keeper) releaseLeftovers(ctx context.Context) {
	entries, _ := os.ReadDir(k.Dir) // which has just been opened
	for _, entry := range entries {
		var b client.Branch
		if record, err := os.ReadFile(filepath.Join(k.Dir, entry.Name())); err != nil || json.Unmarshal(record, &b) != nil {
			continue
		}
		go func() {
			if err := evict(ctx, b); err != nil {
				slog.Warn("could not release a branch", "branch", b.Name, "error", err)
			}
		}()
	}
}

// evict takes a branch from a local mount that is dead.
func evict(ctx context.Context, b client.Branch) error {
	released, err := client.OpenFiles(b.Doors, b.Credentials).ReleaseIfSilent(ctx)
	if errors.Is(err, branch.ErrReadOnly) { // such credentials own nothing, and need nobody to leave
		return nil
	}
	if released.From != "" {
		slog.Warn("took a branch from a silent mount, without what it had not acknowledged", "branch", b.Name, "from", released.From)
	}
	return err
}
