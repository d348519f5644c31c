package mount

import (
	"fmt"
	"os"
	"runtime"

	"golang.org/x/sys/unix"

	"github.com/tinedb/tine/internal/files/mount/kernel"
)

// Apart calls work on a thread that has a mount namespace of its own, in which the mount on dir also shows at another place.
// Programs that work starts are in that namespace. The place must be empty or new, unless cover is set. It takes CAP_SYS_ADMIN.
func Apart(dir string, device uint64, place string, cover bool, work func() error) error {
	ended := make(chan error)
	go func() {
		runtime.LockOSThread() // for good, so that the thread ends with the goroutine
		err := bindApart(dir, place, cover)
		if err == nil && kernel.DeviceAt(unix.AT_FDCWD, place) != device {
			err = fmt.Errorf("%s has just been unmounted", dir)
		}
		if err == nil {
			err = work()
		}
		ended <- err
	}()
	return <-ended
}

func bindApart(dir, place string, cover bool) error {
	if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
		return fmt.Errorf("making a mount namespace: %w", err)
	}
	// Mounts and unmounts outside still reach the namespace, as an automounter needs. None goes the other way.
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_SLAVE, ""); err != nil {
		return fmt.Errorf("keeping mounts within their namespace: %w", err)
	}
	// Later commands that give up root must be able to pass, whatever this caller's umask. That is now the thread's own.
	umask := unix.Umask(0)
	err := os.MkdirAll(place, 0o755)
	unix.Umask(umask)
	if err != nil {
		return err
	}
	if !cover && checkEmpty(place) != nil {
		return fmt.Errorf("%s is in use, and paths to what is there would lead into this branch", place)
	}
	if err := checkPlace(place); err != nil {
		return err
	}
	return os.NewSyscallError("binding the tree to "+place, unix.Mount(dir, place, "", unix.MS_BIND|unix.MS_REC, ""))
}
