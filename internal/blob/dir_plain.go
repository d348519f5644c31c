package blob

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tinedb/tine/internal/branch"
)

// Real paths are opened one name at a time with O_NOFOLLOW, so a symbolic link,
// even one swapped in meanwhile, can never lead a call elsewhere.

// dirTag is the tag of every directory: its entries come and go on their own.
const dirTag = "dir"

func openAt(parent *os.File, name string, flags int) (*os.File, error) {
	fd, err := unix.Openat(int(parent.Fd()), name, flags|unix.O_RDONLY|unix.O_NOFOLLOW|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	path := filepath.Join(parent.Name(), name)
	if errors.Is(err, unix.ENOTDIR) || errors.Is(err, unix.ELOOP) {
		err = unix.ENOENT
	}
	if err != nil {
		return nil, &fs.PathError{Op: "open", Path: path, Err: err}
	}
	return os.NewFile(uintptr(fd), path), nil
}

// openParent opens the directory that holds path, and returns path's last name.
func (d *dir) openParent(path string) (*os.File, string, error) { return d.openParentWith(path, 0) }

func (d *dir) openParentWith(path string, flags int) (*os.File, string, error) {
	names := strings.Split(path, "/")
	if names[0] == Reserved || path != Root && slices.ContainsFunc(names, func(n string) bool { return n == "" || n == "." || n == ".." || isBeside(n) }) {
		return nil, "", branch.ErrInvalid.Withf("%q is reserved, or is not a clean path inside the tree", path)
	}
	at, err := os.OpenFile(d.root, flags, 0)
	for _, name := range names[:len(names)-1] {
		if err != nil {
			break
		}
		parent := at
		at, err = openAt(parent, name, flags|unix.O_DIRECTORY)
		parent.Close()
	}
	return at, names[len(names)-1], err
}

// fileTag ends in the file's ctime, which every change moves and no program can set.
func fileTag(stat *unix.Statx_t) string {
	if stat.Mode&unix.S_IFMT == unix.S_IFDIR {
		return dirTag
	}
	return fmt.Sprintf(tagFormat, stat.Size, timeOf(stat.Mtime).UnixNano(), stat.Ino, timeOf(stat.Ctime).UnixNano())
}

func timeOf(t unix.StatxTimestamp) time.Time { return time.Unix(t.Sec, int64(t.Nsec)) }

var modeBits = map[uint32]fs.FileMode{unix.S_ISUID: fs.ModeSetuid, unix.S_ISGID: fs.ModeSetgid, unix.S_ISVTX: fs.ModeSticky}

func statAt(parent *os.File, name, path string, source int) (Item, error) {
	stat, err := lstat(int(parent.Fd()), name, source)
	if err != nil {
		return Item{}, &fs.PathError{Op: "stat", Path: path, Err: err}
	}
	item := Item{
		Path: path, Tag: fileTag(stat), Modified: timeOf(stat.Mtime), Mode: fs.FileMode(stat.Mode).Perm(),
		Device: unix.Mkdev(stat.Dev_major, stat.Dev_minor), Inode: stat.Ino, Links: uint64(stat.Nlink), UID: stat.Uid, GID: stat.Gid,
	}
	if stat.Mask&unix.STATX_BTIME != 0 && stat.Btime.Sec != 0 {
		item.Born = timeOf(stat.Btime)
	}
	if stat.Mode&(unix.S_ISUID|unix.S_ISGID|unix.S_ISVTX) != 0 {
		for bit, mode := range modeBits {
			if uint32(stat.Mode)&bit != 0 {
				item.Mode |= mode
			}
		}
	}
	switch stat.Mode & unix.S_IFMT {
	case unix.S_IFREG:
		item.Size = int64(stat.Size)
	case unix.S_IFDIR:
		item.Mode |= fs.ModeDir
	case unix.S_IFLNK:
		target := make([]byte, unix.PathMax)
		n, err := unix.Readlinkat(int(parent.Fd()), name, target)
		if err != nil {
			return Item{}, &fs.PathError{Op: "readlink", Path: path, Err: err}
		}
		item.Mode, item.Target = item.Mode|fs.ModeSymlink, string(target[:n])
	default:
		item.Mode |= fs.ModeIrregular
	}
	item.Meta, err = attributes(inside(parent, name))
	return item, err
}

func (*dir) Mounted() bool { return true }

func (d *dir) Stat(_ context.Context, path string) (item Item, err error) {
	parent, name, err := d.openParent(path)
	if err == nil {
		defer parent.Close()
		item, err = statAt(parent, name, path, fromServer)
	}
	if errors.Is(err, branch.ErrInvalid) || errors.Is(err, unix.ENAMETOOLONG) {
		err = &fs.PathError{Op: "stat", Path: path, Err: fs.ErrNotExist}
	}
	return item, err
}

var errStopped = errors.New("the caller stopped the walk")

func (d *dir) Walk(ctx context.Context, after string) iter.Seq2[Item, error] {
	return func(yield func(Item, error) bool) {
		root, err := os.Open(d.root)
		if err == nil {
			err = walkDir(ctx, root, "", after, yield)
		}
		if err != nil && !errors.Is(err, errStopped) {
			yield(Item{}, err)
		}
	}
}

// walkDir yields what follows after, a path relative to at, and closes at.
func walkDir(ctx context.Context, at *os.File, prefix, after string, yield func(Item, error) bool) error {
	defer at.Close()
	names, err := at.Readdirnames(0)
	if err = cmp.Or(err, ctx.Err()); err != nil {
		return err
	}
	slices.Sort(names)
	resume, below, _ := strings.Cut(after, "/")
	for _, name := range names {
		if name < resume || prefix == "" && name == Reserved || isBeside(name) {
			continue
		}
		if name != resume {
			below = ""
		}
		item, err := statAt(at, name, prefix+name, fromCache) // which reading the directory has just filled
		if err == nil && name != resume && !yield(item, nil) {
			return errStopped
		}
		if err == nil && item.Mode.IsDir() {
			var child *os.File
			child, err = openAt(at, name, unix.O_DIRECTORY)
			if err == nil {
				err = walkDir(ctx, child, item.Path+"/", below, yield)
			}
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// ReadOriginal checks the tag after it has read, since a write in place moves
// a file's time before it changes its bytes.
func (d *dir) ReadOriginal(_ context.Context, original Original, off, n int64) ([]byte, error) {
	contents := make([]byte, n)
	var readErr error
	if err := d.withOriginal(original, func(file *os.File) { _, readErr = file.ReadAt(contents, off) }); err != nil {
		return nil, err
	}
	return contents, readErr
}

// withOriginal returns ErrChanged unless use has seen the original. To open a directory costs a round trip to a file
// server, and O_PATH does not. The tag proves a file however it was found, but only the server can say that one has gone.
func (d *dir) withOriginal(original Original, use func(*os.File)) error {
	if d.tryOriginal(original, unix.O_PATH, use) == nil {
		return nil
	}
	return d.tryOriginal(original, 0, use)
}

func (d *dir) tryOriginal(original Original, dirFlags int, use func(*os.File)) error {
	var file *os.File
	parent, name, err := d.openParentWith(original.Path, dirFlags)
	if err == nil {
		file, err = openAt(parent, name, 0)
		parent.Close()
	}
	if errors.Is(err, fs.ErrNotExist) {
		return Changed(original.Path)
	} else if err != nil {
		return err
	}
	defer file.Close()
	use(file)
	stat, err := lstat(int(file.Fd()), "", fromServer)
	if errors.Is(err, unix.ESTALE) || err == nil && fileTag(stat) != original.Tag { // a server forgets a file that another machine removes
		return Changed(original.Path)
	}
	return err
}

// tagAt returns the tag of a directory's entry, or "" if there is none.
func tagAt(parent *os.File, name string) (string, error) {
	item, err := statAt(parent, name, name, fromServer)
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	return item.Tag, err
}
