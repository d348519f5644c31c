package leftover

import (
	"errors"
	"math"
	"unsafe"

	"golang.org/x/sys/unix"
)

// These are from linux/nsfs.h and linux/mount.h, as of Linux 6.12.
const (
	namespaceInfo, nextNamespace, previousNamespace = 0x8010b70a, 0x8010b70b, 0x8010b70c

	rootMount       = math.MaxUint64
	superblockBasic = 1
)

type mountNamespace struct {
	size, mounts uint32
	id           uint64
}

type mountRequest struct {
	size, _                 uint32
	mount, param, namespace uint64
}

type mountStat struct {
	_            [2]uint64
	major, minor uint32
	_            [488]byte
}

// maxMounts bounds a search, which takes about a microsecond for each.
const maxMounts = 1 << 18

var (
	errMounted = errors.New("part of it is still mounted")
	errTooMany = errors.New("the machine has too many mounts to search")
)

// CheckUnmounted fails unless it is sure that no mount namespace has any part of a file system.
func CheckUnmounted(device uint64) error {
	budget := maxMounts
	search := func(namespace mountNamespace) error {
		budget -= int(namespace.mounts)
		if budget < 0 {
			return errTooMany
		}
		return searchNamespace(namespace.id, device)
	}
	// The later ones come last, so a copy that is made of one meanwhile is met too.
	if err := walkNamespaces(previousNamespace, search); err != nil {
		return err
	}
	if err := walkNamespaces(namespaceInfo, search); err != nil {
		return err
	}
	return walkNamespaces(nextNamespace, search)
}

func canListNamespaces() bool {
	errFound := errors.New("found")
	err := walkNamespaces(previousNamespace, func(mountNamespace) error { return errFound })
	return err == nil || errors.Is(err, errFound)
}

// walkNamespaces visits this process's mount namespace, or all of those on one side of it.
func walkNamespaces(step uintptr, visit func(mountNamespace) error) error {
	at, err := unix.Open("/proc/self/ns/mnt", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer func() { _ = unix.Close(at) }()
	for {
		var namespace mountNamespace
		next, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(at), step, uintptr(unsafe.Pointer(&namespace)))
		switch {
		case errno == unix.ENOENT:
			return nil
		case errno != 0:
			return errno
		case step == namespaceInfo:
			return visit(namespace)
		}
		_ = unix.Close(at)
		at = int(next) // which keeps it from ending
		if err := visit(namespace); err != nil {
			return err
		}
	}
}

func searchNamespace(namespace, device uint64) error {
	var ids [256]uint64
	request := func(mount, param uint64) *mountRequest {
		return &mountRequest{size: uint32(unsafe.Sizeof(mountRequest{})), mount: mount, param: param, namespace: namespace}
	}
	for after := uint64(0); ; after = ids[len(ids)-1] {
		n, _, errno := unix.Syscall6(unix.SYS_LISTMOUNT, uintptr(unsafe.Pointer(request(rootMount, after))), uintptr(unsafe.Pointer(&ids)), uintptr(len(ids)), 0, 0, 0)
		if errno != 0 {
			return errno
		}
		for _, id := range ids[:n] {
			var stat mountStat
			_, _, errno := unix.Syscall6(unix.SYS_STATMOUNT, uintptr(unsafe.Pointer(request(id, superblockBasic))), uintptr(unsafe.Pointer(&stat)), unsafe.Sizeof(stat), 0, 0, 0)
			if errno != 0 && errno != unix.ENOENT {
				return errno
			}
			if errno == 0 && unix.Mkdev(stat.major, stat.minor) == device {
				return errMounted
			}
		}
		if int(n) < len(ids) {
			return nil
		}
	}
}
