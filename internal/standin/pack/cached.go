package pack

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// readCached fills into from the file at path, if the kernel can do that from memory alone, and
// reports whether it did. Calls that cannot wait need not be announced to Go's scheduler, whose
// monitor thread costs more to wake than the read does.
func readCached(path string, into []byte, offset int64) bool {
	name, err := unix.BytePtrFromString(path)
	if err != nil || len(into) == 0 {
		return false
	}
	const resolveCached = 0x20
	how, here := unix.OpenHow{Flags: unix.O_RDONLY | unix.O_CLOEXEC | unix.O_NOATIME, Resolve: resolveCached}, unix.AT_FDCWD
	fd, _, errno := unix.RawSyscall6(unix.SYS_OPENAT2, uintptr(here), uintptr(unsafe.Pointer(name)), uintptr(unsafe.Pointer(&how)), unsafe.Sizeof(how), 0, 0)
	if errno != 0 {
		return false
	}
	vector := unix.Iovec{Base: &into[0]}
	vector.SetLen(len(into))
	n, _, errno := unix.RawSyscall6(unix.SYS_PREADV2, fd, uintptr(unsafe.Pointer(&vector)), 1, uintptr(offset), 0, unix.RWF_NOWAIT)
	_, _, _ = unix.RawSyscall(unix.SYS_CLOSE, fd, 0, 0)
	return errno == 0 && int(n) == len(into)
}
