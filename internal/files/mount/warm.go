package mount

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/files/mount/kernel"
	"github.com/tinedb/tine/internal/files/mount/leftover"
)

// This is the caller's side of pool.go. A mount that may be kept, or has been, is made in no namespace. Only its top is attached, and only once
// that is being served. So no program ever sees the lobby, or a spare that still has its last branch.

// canPool is true from Linux 6.15 on, which can bind part of a mount that is in no namespace.
var canPool = sync.OnceValue(func() bool {
	var name unix.Utsname
	var major, minor int
	_ = unix.Uname(&name) // which leaves zeros if it fails
	_, _ = fmt.Sscanf(unix.ByteSliceToString(name.Release[:]), "%d.%d", &major, &minor)
	return (major > 6 || major == 6 && minor >= 15) && leftover.Visible()
})

// handOverWarm is handOver with a spare, or else with a mount that may become one. It returns errCold if it can make neither.
func (all *processes) handOverWarm(ctx context.Context, r *message) (*reply, *net.UnixAddr, error) {
	if err := checkEmpty(r.Dir); err != nil {
		return nil, nil, err
	}
	r.Group = os.Getegid()
	asking, cancel := context.WithTimeout(ctx, answerWait)
	defer cancel()
	if offer, err := exchange(asking, all.socket(0), message{handed: r.handed, Verb: spareVerb}, noDevice); err == nil && offer.device != noDevice {
		r.Spare = true
		if answer, server, err := all.handOverDetached(ctx, r, offer.device); !errors.Is(err, errCold) {
			return answer, server, err
		}
	}
	r.Spare = false
	fd, err := unix.Open("/dev/fuse", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, nil, errCold // attach has the explanation
	}
	return all.handOverDetached(ctx, r, fd)
}

// handOverDetached closes the device.
func (all *processes) handOverDetached(ctx context.Context, r *message, fd int) (*reply, *net.UnixAddr, error) {
	defer unix.Close(fd)
	const longestName = 200 // bytes, within the kernel's limit on an option
	name := strings.ToValidUTF8(r.Branch[:min(len(r.Branch), longestName)], "")
	root, err := kernel.MountDetached(fd, append(rootOptions(r.letsOthersIn()), "subtype=tine", "source="+name+localMark)...)
	if err != nil {
		return nil, nil, errCold
	}
	defer unix.Close(root) // which ends the mount, unless its top has been attached
	sent := *r
	sent.Lobby, sent.Device = true, kernel.DeviceAt(root, "")
	fault.Point("mount.attached")
	answer, server, err := all.send(ctx, sent, fd)
	if answer != nil && answer.Cold {
		return nil, nil, errCold
	}
	if err == nil && answer.Joined == nil {
		r.Device, err = sent.Device, attachTop(root, answer.Top, r.Dir)
	}
	if err == nil && answer.Joined == nil {
		_, _ = say(ctx, server, message{handed: sent.handed, Verb: attachedVerb}) // or others wait longer to join
	}
	return answer, server, err
}

func attachTop(root int, top, dir string) error {
	bound, err := unix.OpenTree(root, top, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC|unix.AT_EMPTY_PATH)
	if err != nil {
		return fmt.Errorf("mounting %s: %w", dir, err)
	}
	defer unix.Close(bound)
	if err := checkEmpty(dir); err != nil { // another may have got there meanwhile
		return err
	}
	return os.NewSyscallError("mounting "+dir, unix.MoveMount(bound, "", unix.AT_FDCWD, dir, unix.MOVE_MOUNT_F_EMPTY_PATH|unix.MOVE_MOUNT_T_SYMLINKS))
}
