package kernel

import (
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// MountDetached returns the root of a mount of a device's file system, which is in no namespace and ends when it is closed.
// Its options are as for mount(8). If the device is mounted already, only the source counts. It takes root, and Linux 5.15.
func MountDetached(device int, options ...string) (root int, err error) {
	config, err := unix.Fsopen("fuse", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return 0, err
	}
	defer unix.Close(config)
	for _, option := range append(options, "fd="+strconv.Itoa(device)) {
		if name, value, valued := strings.Cut(option, "="); valued {
			err = unix.FsconfigSetString(config, name, value)
		} else {
			err = unix.FsconfigSetFlag(config, name)
		}
		if err != nil {
			return 0, err
		}
	}
	if err := unix.FsconfigCreate(config); err != nil {
		return 0, err
	}
	return unix.Fsmount(config, unix.FSMOUNT_CLOEXEC, unix.MOUNT_ATTR_NOSUID|unix.MOUNT_ATTR_NODEV|unix.MOUNT_ATTR_NOATIME)
}

// MountAgain is MountDetached for the queue's device.
func (q *Queue) MountAgain() (root int, err error) {
	err = q.slowly(func(fd int) (err error) {
		root, err = MountDetached(fd)
		return err
	})
	return root, err
}
