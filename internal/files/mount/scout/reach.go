package scout

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"github.com/tinedb/tine/internal/files/mount/kernel"
)

// Reach runs an errand, and reports whether that found the mount. At may be nil. The caller must not have the mount's lock.
func Reach(device *kernel.Device, at *Place, run func(at *Place) (found bool)) bool {
	if at != nil && run(at) {
		return true
	}
	// The mount has moved, or is in another mount namespace.
	root, err := device.MountAgain()
	if err != nil {
		return false
	}
	defer unix.Close(root)
	self, _ := os.Readlink("/proc/self") // which need not be this namespace's number
	return run(&Place{Dir: fmt.Sprintf("/proc/%s/fd/%d", self, root), Device: kernel.DeviceAt(root, "")})
}
