package blob

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"

	"github.com/tinedb/tine/internal/branch"
)

// Replace builds a file under the reserved prefix, and swaps it into place.
func (d *dir) Replace(_ context.Context, item Item, old string, contents io.ReaderAt) (string, error) {
	parent, name, err := d.openParent(item.Path)
	if errors.Is(err, fs.ErrNotExist) {
		return "", Changed(filepath.Dir(item.Path))
	} else if err != nil {
		return "", err
	}
	defer parent.Close()
	if item, err = governed(parent, name, item); err != nil {
		return "", err
	}
	if item.Mode.IsDir() {
		return dirTag, replaceDir(parent, name, item, old)
	}
	if old == dirTag {
		return "", Changed(item.Path)
	}
	if item.LinkOf != nil && item.LinkOf.Tag == old { // it is that link already
		return old, swap{Path: item.Path, Old: old}.check(inside(parent, name), false)
	}
	server := onServer(d.root)
	temp := filepath.Join(d.tempDir(item.Path, server), tempPrefix(item.Path)+rand.Text())
	defer os.Remove(temp)
	if err := d.withDirs(temp, func() error { return unix.Access(filepath.Dir(temp), unix.F_OK) }); err != nil {
		return "", err
	}
	if !d.link(item.LinkOf, temp) {
		if err := build(temp, item, contents); err != nil {
			return "", err
		}
	}
	built, err := lstat(unix.AT_FDCWD, temp, fromServer)
	if err != nil {
		return "", err
	}
	tag, sum := fileTag(built), fingerprint(temp)
	if err := d.swap(parent, swap{Path: item.Path, Old: old, New: tag}, temp, server); err != nil {
		return "", err
	}
	// If the file has been edited already, the tag that it had before the move says so.
	if moved, _ := tagOf(inside(parent, name)); (swap{Old: tag, Sum: sum}).isOld(inside(parent, name), moved) {
		tag = moved
	}
	return tag, parent.Sync()
}

func tempPrefix(path string) string { return fmt.Sprintf("tmp-%016x-", xxhash.Sum64String(path)) }

// Interrupt removes the files that are being built for a path, or were when their node died, and ends its swaps.
func (d *dir) Interrupt(_ context.Context, path string) error {
	defer d.takeTurn(path)()
	var err error
	for _, place := range []string{d.tempDir(path, false), d.tempDir(path, true)} {
		temps, globErr := fs.Glob(os.DirFS(place), tempPrefix(path)+"*")
		err = errors.Join(err, globErr)
		for _, temp := range temps {
			err = errors.Join(err, os.RemoveAll(filepath.Join(place, temp)))
		}
	}
	return errors.Join(err, d.clearSwaps(path, 0))
}

// link makes temp a hard link of a file, if that is still as it was.
func (d *dir) link(file *Original, temp string) bool {
	if file == nil {
		return false
	}
	parent, name, err := d.openParent(file.Path)
	if err != nil {
		return false
	}
	defer parent.Close()
	if tag, _ := tagOf(inside(parent, name)); tag != file.Tag || os.Link(inside(parent, name), temp) != nil {
		return false
	}
	if tag, _ := tagOf(temp); Identity(tag) == Identity(file.Tag) {
		return true
	}
	_ = os.Remove(temp) // or build fails
	return false
}

func replaceDir(parent *os.File, name string, item Item, old string) error {
	tag, err := tagAt(parent, name)
	switch {
	case err != nil:
		return err
	case tag != old || tag != "" && tag != dirTag:
		return Changed(item.Path)
	case name == Root && item.Mode&0o700 != 0o700:
		return fmt.Errorf("the root's owner would lose the right to read, write or enter it, which Tine's nodes may need: %w", fs.ErrPermission)
	case tag == "":
		if err := unix.Mkdirat(int(parent.Fd()), name, 0o700); err != nil {
			return &fs.PathError{Op: "mkdir", Path: item.Path, Err: err}
		}
	}
	made, err := openAt(parent, name, unix.O_DIRECTORY)
	if err != nil {
		return err
	}
	return errors.Join(ownIfAllowed(item, made.Chown(int(item.UID), int(item.GID))),
		dropAttributes(inside(parent, name), item.Meta), setAttributes(inside(parent, name), item),
		setMode(made, item), made.Sync(), made.Close(), parent.Sync())
}

// ownIfAllowed lets a node that does not run as root keep the files it writes, unless they have an owner to lose.
func ownIfAllowed(item Item, chownErr error) error {
	switch {
	case !errors.Is(chownErr, fs.ErrPermission):
		return chownErr
	case item.KeepOwner:
		return fmt.Errorf("%q would lose its owner, %d:%d; give the node CAP_CHOWN, CAP_FOWNER and CAP_DAC_OVERRIDE: %w", item.Path, item.UID, item.GID, fs.ErrPermission)
	}
	return nil
}

// build makes item, a file or a symbolic link, at path.
func build(path string, item Item, contents io.ReaderAt) error {
	describe := func() error {
		modified := unix.NsecToTimespec(item.Modified.UnixNano())
		return errors.Join(
			ownIfAllowed(item, os.Lchown(path, int(item.UID), int(item.GID))),
			unix.UtimesNanoAt(unix.AT_FDCWD, path, []unix.Timespec{modified, modified}, unix.AT_SYMLINK_NOFOLLOW))
	}
	if item.Mode.Type() == fs.ModeSymlink {
		return cmp.Or(os.Symlink(item.Target, path), describe(), setAttributes(path, item))
	}
	if !item.Mode.IsRegular() {
		return branch.ErrUnsupported.Withf("%q is not a file, a directory or a symbolic link", item.Path)
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	if err := writeSparse(file, contents, item.Size); err != nil {
		return errors.Join(err, file.Close())
	}
	var stat unix.Stat_t
	if err = cmp.Or(describe(), unix.Fstat(int(file.Fd()), &stat)); stat.Uid != item.UID || stat.Gid != item.GID {
		item = Unprivileged(item) // or it would run as the node's user
	}
	// A change of owner clears privileges, and one of mode may bar the way to attributes.
	return errors.Join(err, dropInheritedACL(path), setAttributes(path, item), setMode(file, item), file.Sync(), file.Close())
}

// setMode fails if the kernel drops a setgid bit, as it does for a process that is not in the group.
func setMode(file *os.File, item Item) error {
	if err := file.Chmod(item.Mode); err != nil || item.Mode&fs.ModeSetgid == 0 || !item.KeepOwner {
		return err
	}
	info, err := file.Stat()
	if err == nil && info.Mode()&fs.ModeSetgid == 0 {
		return fmt.Errorf("%q would lose its setgid bit; give the node CAP_FSETID: %w", item.Path, fs.ErrPermission)
	}
	return err
}

func (d *dir) Remove(_ context.Context, path, old string) error {
	parent, name, err := d.openParent(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer parent.Close()
	switch tag, err := tagAt(parent, name); {
	case err != nil || tag == "":
		return err
	case tag != old:
		return Changed(path)
	case tag != dirTag:
		return cmp.Or(d.swap(parent, swap{Path: path, Old: old}, "", onServer(d.root)), parent.Sync())
	}
	if err := unix.Unlinkat(int(parent.Fd()), name, unix.AT_REMOVEDIR); errors.Is(err, unix.ENOTEMPTY) {
		return whyNotEmpty(parent, name, path)
	} else if err != nil {
		return &fs.PathError{Op: "remove", Path: path, Err: err}
	}
	return parent.Sync()
}

// whyNotEmpty names an entry that no rescan would find, if a directory has one.
func whyNotEmpty(parent *os.File, name, path string) error {
	fd, err := unix.Openat(int(parent.Fd()), name, unix.O_RDONLY|unix.O_DIRECTORY|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if err != nil {
		return Changed(path)
	}
	dir := os.NewFile(uintptr(fd), path)
	defer dir.Close()
	entries, _ := dir.ReadDir(-1)
	for _, entry := range entries {
		if isBeside(entry.Name()) {
			return fmt.Errorf("%q is a file that write-back has set aside; if it stays, keep or remove it yourself", path+"/"+entry.Name())
		} else if !Storable(entry.Type()) {
			return fmt.Errorf("%q is a pipe, socket or device, which Tine leaves alone; remove it from the real tree", path+"/"+entry.Name())
		}
	}
	return Changed(path)
}
