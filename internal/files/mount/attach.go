package mount

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/tinedb/tine/internal/files/mount/heir"
	"github.com/tinedb/tine/internal/files/mount/kernel"
)

// attach mounts a new FUSE file system on dir, and returns its device. Root does
// so itself, which saves starting a program.
func attach(name, dir string, allowOther bool) (int, error) {
	if err := checkEmpty(dir); err != nil {
		return 0, err
	}
	options := "default_permissions"
	if allowOther {
		options += ",allow_other"
	}
	if os.Geteuid() != 0 {
		return attachAsUser(dir, options+",subtype=tine,fsname="+strings.NewReplacer(`\`, `\\`, ",", `\,`).Replace(name))
	}
	fd, err := unix.Open("/dev/fuse", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, fmt.Errorf("opening /dev/fuse: %w; a mount needs FUSE, and a container needs --device /dev/fuse", err)
	}
	options += fmt.Sprintf(",fd=%d,rootmode=40000,user_id=0,group_id=%d", fd, os.Getegid())
	if err := unix.Mount(name, dir, "fuse.tine", unix.MS_NOSUID|unix.MS_NODEV|unix.MS_NOATIME, options); err != nil {
		_ = unix.Close(fd)
		return 0, fmt.Errorf("mounting %s: %w; a container needs --cap-add SYS_ADMIN", dir, err)
	}
	return fd, nil
}

// givenDevice reports whether a mount point names an open descriptor, as it may for libfuse.
func givenDevice(dir string) (fd int, ok bool) {
	number, ok := strings.CutPrefix(dir, "/dev/fd/")
	fd, err := strconv.Atoi(number)
	return fd, ok && err == nil
}

// adopt takes over a device that someone with more rights has opened and mounted. It closes the given descriptor, which
// a helper process would inherit, and so keep the mount's users waiting after this one has died.
func adopt(given int) (int, error) {
	const fuseMajor, fuseMinor = 10, 229
	var stat unix.Stat_t
	if unix.Fstat(given, &stat) != nil || stat.Mode&unix.S_IFMT != unix.S_IFCHR || stat.Rdev != unix.Mkdev(fuseMajor, fuseMinor) {
		return 0, fmt.Errorf("descriptor %d is not an open /dev/fuse", given)
	}
	polled := []unix.PollFd{{Fd: int32(given)}}
	if _, err := unix.Poll(polled, 0); err == nil && polled[0].Revents&unix.POLLERR != 0 {
		return 0, fmt.Errorf("descriptor %d has not been mounted; do that before handing it over", given)
	}
	defer unix.Close(given)
	return unix.FcntlInt(uintptr(given), unix.F_DUPFD_CLOEXEC, 0)
}

// checkEmpty refuses to hide files, or another mount.
func checkEmpty(dir string) error {
	opened, err := os.Open(dir)
	if err == nil {
		defer opened.Close()
		_, err = opened.Readdirnames(1)
	}
	switch {
	case errors.Is(err, unix.ENOTCONN) || errors.Is(err, unix.ESTALE) || isMountRoot(dir):
		return fmt.Errorf("%s is already mounted; run 'tine unmount' on it first", dir)
	case err == nil:
		return fmt.Errorf("%s is not empty; mount on an empty or new directory", dir)
	case errors.Is(err, io.EOF):
		return nil
	}
	return err
}

// isMountRoot reports whether a FUSE file system, alive or not, is mounted on dir.
func isMountRoot(dir string) bool {
	var stat unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, dir, unix.AT_STATX_DONT_SYNC, 0, &stat) != nil || stat.Attributes&unix.STATX_ATTR_MOUNT_ROOT == 0 {
		return false
	}
	return isFUSE(dir)
}

func isFUSE(dir string) bool {
	var statfs unix.Statfs_t
	err := unix.Statfs(dir, &statfs)
	dead := errors.Is(err, unix.ENOTCONN) || errors.Is(err, unix.ECONNABORTED) // the second if it died with the call under way
	return dead || err == nil && statfs.Type == unix.FUSE_SUPER_MAGIC
}

func attachAsUser(dir, options string) (int, error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	ours, theirs := os.NewFile(uintptr(pair[0]), "socket"), os.NewFile(uintptr(pair[1]), "socket")
	defer ours.Close()
	defer theirs.Close()
	if err := fusermount(theirs, "-o", options+",noatime", "--", dir); err != nil {
		return 0, err
	}
	conn, err := net.FileConn(ours)
	if err != nil {
		return 0, err
	}
	defer conn.Close()
	_, fd, err := receiveDevice(conn.(*net.UnixConn), make([]byte, 1))
	if err == nil && fd == noDevice {
		err = errors.New("fusermount3 sent no FUSE device")
	}
	return fd, err
}

func fusermount(socket *os.File, args ...string) error {
	cmd := exec.Command("fusermount3", args...)
	if cmd.Err != nil { // under 'tine run', PATH is the one that is meant for the command
		cmd = exec.Command("/bin/fusermount3", args...)
	}
	if socket != nil {
		cmd.Env, cmd.ExtraFiles = append(os.Environ(), "_FUSE_COMMFD=3"), []*os.File{socket}
	}
	output, err := cmd.CombinedOutput()
	switch {
	case errors.Is(err, os.ErrNotExist):
		return errors.New("fusermount3 is not installed; install the fuse3 package")
	case err != nil:
		return fmt.Errorf("%s (%w)", strings.TrimSpace(string(output)), err)
	}
	return nil
}

// receiveDevice reads a message, and the descriptor that comes with it, or else noDevice.
func receiveDevice(conn *net.UnixConn, buf []byte) (n, fd int, err error) {
	control := make([]byte, unix.CmsgSpace(4))
	n, controlSize, flags, _, err := conn.ReadMsgUnix(buf, control)
	if err != nil {
		return 0, 0, err
	}
	if fd, ok := heir.DescriptorIn(control[:controlSize]); ok {
		return n, fd, nil
	}
	if flags&unix.MSG_CTRUNC == 0 {
		return n, noDevice, nil
	}
	return 0, 0, errors.New("no FUSE device came with the message; check the limit on open files")
}

// localMark is in the name of a local mount's source, which can be read without asking the mount.
const localMark = " (local)"

// kind is that of a file system.
type kind int

const (
	otherKind kind = iota
	defaultKind
	localKind
)

// kindAt returns the kind of the file system that holds dir.
func kindAt(dir string) kind {
	if !isFUSE(dir) { // which saves reading thousands of mounts
		return otherKind
	}
	device := kernel.DeviceAt(unix.AT_FDCWD, dir)
	for m := range mountTable {
		switch {
		case !m.isOurs(device):
		case strings.HasSuffix(m.source, strings.ReplaceAll(localMark, " ", `\040`)):
			return localKind
		default:
			return defaultKind
		}
	}
	return otherKind
}

// mountEntry is a line of /proc/self/mountinfo, with its escapes.
type mountEntry struct{ id, parent, device, point, kind, source string }

func mountTable(yield func(mountEntry) bool) {
	mounts, _ := os.ReadFile("/proc/self/mountinfo")
	for line := range strings.Lines(string(mounts)) {
		fields := strings.Split(line, " ")
		if last := len(fields) - 1; !yield(mountEntry{fields[0], fields[1], fields[2], fields[4], fields[last-2], fields[last-1]}) {
			return
		}
	}
}

func (m mountEntry) isOurs(device uint64) bool {
	return m.kind == "fuse.tine" && m.device == fmt.Sprintf("%d:%d", unix.Major(device), unix.Minor(device))
}

// checkPlace refuses a directory, which need not exist yet, in a default mount. The kernel detaches what is mounted there
// whenever it must forget all of that mount's names, and the same path would then lead into the outer branch.
func checkPlace(dir string) error {
	there := dir
	for kernel.DeviceAt(unix.AT_FDCWD, there) == 0 && there != "/" {
		there = filepath.Dir(there)
	}
	if (there != dir || !isMountRoot(dir)) && kindAt(there) == defaultKind {
		return fmt.Errorf("%s is inside another branch's mount, which could take its writes; mount it elsewhere, and make a symbolic link to it", dir)
	}
	return nil
}

func detach(dir string) error {
	if _, given := givenDevice(dir); given { // whoever mounted it unmounts it
		return nil
	}
	if os.Geteuid() != 0 {
		return fusermount(nil, "-uz", "--", dir)
	}
	return os.NewSyscallError("unmounting "+dir, unix.Unmount(dir, unix.MNT_DETACH))
}
