package blob

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// An NFS client answers from its caches for up to a minute (nfs(5)): that a name is missing, and what a file's
// size and times are. Whatever Tine acts on is asked of the server. On a local disk that changes nothing.

// openFile and statx are variables so that tests can play those caches.
var (
	openFile = os.Open
	statx    = unix.Statx
)

// How a stat may be answered.
const (
	fromServer = unix.AT_STATX_FORCE_SYNC
	fromCache  = unix.AT_STATX_SYNC_AS_STAT
)

// lstat describes a directory's entry, or with an empty name the open file itself.
func lstat(fd int, name string, source int) (*unix.Statx_t, error) {
	stat := new(unix.Statx_t)
	return stat, statx(fd, name, source|unix.AT_SYMLINK_NOFOLLOW|unix.AT_NO_AUTOMOUNT|unix.AT_EMPTY_PATH, unix.STATX_BASIC_STATS|unix.STATX_BTIME, stat)
}

// open opens a path below the root. It returns fs.ErrNotExist only on the server's word.
func (d *dir) open(path string) (*os.File, error) {
	file, err := openFile(path)
	if !errors.Is(err, fs.ErrNotExist) {
		return file, err
	}
	if err := d.refresh(filepath.Dir(path)); err != nil {
		return nil, err
	}
	return openFile(path)
}

// refresh makes the client forget which names it has found missing in a directory, and in those above it.
// It does so when it learns that a directory has changed.
func (d *dir) refresh(path string) error {
	if path != d.root {
		if err := d.refresh(filepath.Dir(path)); err != nil {
			return err
		}
	}
	file, err := openFile(path)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = lstat(int(file.Fd()), "", fromServer) // opening it is enough, unless the mount is nocto
	if errors.Is(err, unix.ESTALE) {               // another node has just removed it
		return fs.ErrNotExist
	}
	return err
}

// readDir returns a directory's entries in no order, and none if it is missing.
func (d *dir) readDir(path string) ([]fs.DirEntry, error) {
	file, err := d.open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	entries, err := file.ReadDir(0)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ESTALE) {
		return nil, nil
	}
	return entries, err
}
