package checkout

import (
	"io/fs"
	"os"
	"time"

	"golang.org/x/sys/unix"

	filewire "github.com/tinedb/tine/internal/files/wire"
)

// coarsest is the longest that a file system gives two changes the same time.
const coarsest = 2 * time.Second

// identity tells one of the directory's files from another, whatever their names. A new file often gets the number of one that
// was just removed, so the time of birth is part of it. That is zero where the file system keeps none.
type identity struct {
	_     struct{} `cbor:",toarray"`
	Inode uint64
	Born  int64
}

// stamp differs once a file has been changed, except through a mapping. See local.Sure.
type stamp struct {
	_                       struct{} `cbor:",toarray"`
	File                    identity
	Size, Modified, Changed int64
}

// aged reports whether a change from now on would get another time.
func (s stamp) aged() bool { return time.Since(time.Unix(0, s.Changed)) > coarsest }

var kinds = map[uint16]fs.FileMode{
	unix.S_IFDIR: fs.ModeDir, unix.S_IFLNK: fs.ModeSymlink, unix.S_IFIFO: fs.ModeNamedPipe, unix.S_IFSOCK: fs.ModeSocket,
	unix.S_IFBLK: fs.ModeDevice, unix.S_IFCHR: fs.ModeDevice,
}

// look is lstat of a name in a directory, or of that directory if the name is empty.
func look(dir *os.File, name string) (fs.FileMode, stamp, error) {
	var stat unix.Statx_t
	if err := unix.Statx(int(dir.Fd()), name, unix.AT_SYMLINK_NOFOLLOW|unix.AT_EMPTY_PATH, unix.STATX_BASIC_STATS|unix.STATX_BTIME, &stat); err != nil {
		return 0, stamp{}, &fs.PathError{Op: "statx", Path: dir.Name() + "/" + name, Err: err}
	}
	nanoseconds := func(t unix.StatxTimestamp) int64 { return filewire.Nanoseconds(time.Unix(t.Sec, int64(t.Nsec))) }
	found := stamp{File: identity{Inode: stat.Ino}, Size: int64(stat.Size), Modified: nanoseconds(stat.Mtime), Changed: nanoseconds(stat.Ctime)}
	if stat.Mask&unix.STATX_BTIME != 0 {
		found.File.Born = nanoseconds(stat.Btime)
	}
	return kinds[stat.Mode&unix.S_IFMT] | fs.FileMode(stat.Mode).Perm(), found, nil
}

// lookAt is look for a path of the checkout.
func (c *Checkout) lookAt(path string) (fs.FileMode, stamp, error) {
	parent, name := filewire.Split(path)
	dir, err := c.openDir(parent)
	if err != nil {
		return 0, stamp{}, err
	}
	defer dir.Close()
	return look(dir, name)
}

func (c *Checkout) openDir(path string) (*os.File, error) {
	return c.root.OpenFile("./"+path, os.O_RDONLY|unix.O_DIRECTORY, 0)
}

// timesStores reports whether a new mapping's first store gives the file a new time. On tmpfs it need not, and an overlay may lie on that.
func timesStores(file *os.File) bool {
	var system unix.Statfs_t
	_ = unix.Fstatfs(int(file.Fd()), &system) // which leaves a type that is not known
	kind := uint32(system.Type)
	return kind == unix.EXT4_SUPER_MAGIC || kind == unix.XFS_SUPER_MAGIC || kind == unix.BTRFS_SUPER_MAGIC
}

// quiet reports whether every change to a file from now on will give it a new time. A store to a mapped page that is dirty already
// gives none. But a mapping keeps the file open for writing, and the kernel then grants no read lease.
func quiet(file *os.File) bool {
	if !timesStores(file) {
		return false
	}
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_RDLCK)
	if err == nil {
		_, err = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_UNLCK)
	}
	return err == nil
}

// sameTime reports whether a file still has a time, or what an archive or a coarser file system leaves of it.
func sameTime(was, now int64) bool {
	for unit := int64(1); unit <= int64(time.Second) && now%unit == 0; unit *= 10 {
		if now-unit < was && was < now+unit {
			return true
		}
	}
	return false
}
