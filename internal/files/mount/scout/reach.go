package scout

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"github.com/tinedb/tine/internal/files/mount/kernel"
)

// Reach runs an errand, and reports whether that found the mount. At may be nil. The caller must not have the mount's lock.
func Reach(device *kernel.Device, at *Place, run func(at *Place) (found bool)) bool {
	return ReachTop(device, "", at, run)
}

// ReachTop is Reach for a tree that is in a directory of its file system.
func ReachTop(device *kernel.Device, top string, at *Place, run func(at *Place) (found bool)) bool {
	if at != nil && run(at) {
		return true
	}
	// The mount has moved, or is in another mount namespace.
	root, err := device.MountAgain()
	if err != nil {
		return false
	}
	defer unix.Close(root)
	return run(PlaceIn(root, top))
}

// PlaceIn returns that of a directory in a mount, whose root this process has open.
func PlaceIn(root int, top string) *Place {
	self, _ := os.Readlink("/proc/self") // which need not be this namespace's number
	return &Place{Dir: fmt.Sprintf("/proc/%s/fd/%d/%s", self, root, top), Device: kernel.DeviceAt(root, "")}
}
