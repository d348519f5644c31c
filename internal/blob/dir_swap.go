package blob

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tinedb/tine/internal/base/fault"
)

// swap replaces the file tagged Old with the one tagged New. Either may be "", for none.
//
// POSIX has no conditional rename. So nothing is ever renamed over or unlinked at
// a real path: it is moved aside, where no other writer can find it, and judged
// there. It is deleted only if it has one of the two tags. Anything else goes
// back, or beside its path. A note written first lets Recover do so after a crash.
type swap struct {
	Path, Old, New string
	// Sum is the old file's fingerprint. A move hides an edit's ctime, and the rest of a tag can be kept.
	Sum string
}

const (
	asideDir   = "swaps"
	noteSuffix = ".note"
	keptInfix  = ".tine-kept-"
	sumMark    = "#"
	swapTime   = time.Minute
	turnWait   = 5 * time.Second
	// maxNoted bounds the path in a note, which is a symbolic link. A longer one's file is kept in the root.
	maxNoted = 840
)

// renameFlags and beforeSwap are variables so that tests can play NFS, and an outside writer.
var (
	renameFlags = func(from, to string, flags uint) error {
		return unix.Renameat2(unix.AT_FDCWD, from, unix.AT_FDCWD, to, flags)
	}
	beforeSwap = func() {}
)

// inside names an open directory's entry for calls that take only a path.
func inside(parent *os.File, name string) string {
	return fmt.Sprintf("/proc/self/fd/%d/%s", parent.Fd(), name)
}

// tagOf returns the tag of what is at a path, or "" if nothing is.
func tagOf(path string) (string, error) {
	var stat unix.Stat_t
	if err := unix.Lstat(path, &stat); errors.Is(err, unix.ENOENT) {
		return "", nil
	} else if err != nil {
		return "", &fs.PathError{Op: "stat", Path: path, Err: err}
	}
	return fileTag(&stat), nil
}

// fingerprint sums up a file's contents, as far as this user can read them, and its mode, owner and attributes.
func fingerprint(path string) string {
	sum := sha256.New()
	var stat unix.Stat_t
	_ = unix.Lstat(path, &stat) // what fails is left out, and differs if it does not fail again
	target, _ := os.Readlink(path)
	meta, _ := attributes(path)
	fmt.Fprintf(sum, "%o %d %d %q %q", stat.Mode, stat.Uid, stat.Gid, target, meta)
	if stat.Mode&unix.S_IFMT == unix.S_IFREG {
		if file, err := os.OpenFile(path, os.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0); err == nil {
			if stat.Size > Huge {
				_ = SumSparse(sum, holeyFile{file}, stat.Size)
			} else { // as in the notes of earlier releases
				_, _ = io.Copy(sum, file)
			}
			file.Close()
		}
	}
	return hex.EncodeToString(sum.Sum(nil)[:16])
}

// isOld reports whether a file that has been moved is the old one. A note from before 0.3.0 has no Sum.
func (s swap) isOld(path, tag string) bool {
	return Identity(tag) == Identity(s.Old) && (s.Sum == "" || fingerprint(path) == s.Sum)
}

// moveIfFree returns fs.ErrExist unless to is free. NFS takes no flags on a rename, but its link is exclusive.
func moveIfFree(from, to string) error {
	err := renameFlags(from, to, unix.RENAME_NOREPLACE)
	if !errors.Is(err, unix.EINVAL) {
		return err
	}
	if tag, _ := tagOf(from); tag == dirTag { // which can replace only an empty directory
		return unix.Rename(from, to)
	}
	if err := unix.Link(from, to); err != nil {
		return err
	}
	return unix.Unlink(from)
}

// openForWriting reports whether the kernel knows of a process that could still
// write to a file. Network file systems refuse leases for reasons of their own.
func openForWriting(path string) bool {
	fd, err := unix.Open(path, unix.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer unix.Close(fd)
	var system unix.Statfs_t
	_ = unix.Fstatfs(fd, &system)
	switch uint32(system.Type) {
	case unix.NFS_SUPER_MAGIC, unix.CIFS_SUPER_MAGIC, unix.SMB2_SUPER_MAGIC:
		return false
	}
	_, err = unix.FcntlInt(uintptr(fd), unix.F_SETLEASE, unix.F_RDLCK)
	return errors.Is(err, unix.EAGAIN)
}

// check returns ErrChanged unless the file at path is the old one, and will stay so.
// Moving a file changes its ctime, so one that has been moved is known by its identity and fingerprint.
func (s swap) check(path string, moved bool) error {
	if s.Old != "" && openForWriting(path) {
		return fmt.Errorf("%q is open for writing, and so is being %w", s.Path, ErrChanged)
	}
	if tag, err := tagOf(path); err != nil || moved && !s.isOld(path, tag) || !moved && tag != s.Old {
		return cmp.Or(err, Changed(s.Path))
	}
	return nil
}

// takeTurn keeps two nodes from swapping in one directory at once, in which case one
// would show a file and then take it back. No outside write depends on it, so a node
// that is paused in its turn is not waited for long.
func takeTurn(parent *os.File) (end func()) {
	fd := int(parent.Fd())
	for start := time.Now(); errors.Is(unix.Flock(fd, unix.LOCK_EX|unix.LOCK_NB), unix.EWOULDBLOCK) && time.Since(start) < turnWait; {
		time.Sleep(200 * time.Microsecond)
	}
	return func() { _ = unix.Flock(fd, unix.LOCK_UN) }
}

// swap takes the new file, if there is one, from temp.
func (d *dir) swap(parent *os.File, s swap, temp string) error {
	target := inside(parent, filepath.Base(s.Path))
	fault.Point("blob.replacing")
	if s.Old != "" {
		s.Sum = fingerprint(target) // of the old file, if the check that follows passes
	}
	defer takeTurn(parent)()
	err := s.check(target, false)
	if err != nil {
		return err
	}
	beforeSwap()
	if s.Old == "" {
		err = moveIfFree(temp, target)
	} else {
		aside := filepath.Join(d.root, Reserved, asideDir, tempPrefix(s.Path)+rand.Text())
		note := s.Old + sumMark + s.Sum + " " + s.New + " "
		if len(s.Path) <= maxNoted {
			note += s.Path
		}
		if err := cmp.Or(d.makeDirs(filepath.Dir(aside)), os.Symlink(note, aside+noteSuffix)); err != nil {
			return err
		}
		err = s.run(target, aside, temp)
		if err == nil {
			s.Sum = "" // it has just been compared
		}
		if err := d.clearAside(s, aside); err != nil {
			return err
		}
	}
	if errors.Is(err, fs.ErrExist) || errors.Is(err, fs.ErrNotExist) {
		return Changed(s.Path)
	}
	return err
}

func (s swap) run(target, aside, temp string) error {
	if s.New != "" {
		if err := unix.Rename(temp, aside); err != nil {
			return err
		}
		switch err := renameFlags(aside, target, unix.RENAME_EXCHANGE); {
		case err == nil:
			fault.Point("blob.swapped")
			if err = s.check(aside, true); err != nil {
				err = cmp.Or(renameFlags(aside, target, unix.RENAME_EXCHANGE), err)
			}
			return err
		case !errors.Is(err, unix.EINVAL):
			return err
		}
		if err := unix.Rename(aside, temp); err != nil {
			return err
		}
	}
	// With no exchange, as on NFS, the path is empty between these two moves.
	if err := unix.Rename(target, aside); err != nil {
		return err
	}
	fault.Point("blob.swapped")
	err := s.check(aside, true)
	if err == nil && s.New != "" {
		err = moveIfFree(temp, target)
	}
	if err != nil {
		_ = moveIfFree(aside, target) // or clearAside keeps it
	}
	return err
}

// clearAside deletes what a swap left aside if that is the old file or the new
// one. Otherwise it moves it beside its path, or failing that to the root.
func (d *dir) clearAside(s swap, aside string) error {
	tag, err := tagOf(aside)
	switch {
	case err != nil:
	case tag == "" || Identity(tag) == Identity(s.New) || s.isOld(aside, tag):
		err = os.Remove(aside)
	default:
		suffix := keptInfix + aside[len(aside)-8:]
		if err = d.keep(aside, s.Path+suffix); err != nil {
			err = d.keep(aside, "file"+suffix)
		}
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	_ = os.Remove(aside + noteSuffix) // a note with no file does no harm
	return nil
}

func (d *dir) keep(aside, path string) error {
	parent, name, err := d.openParent(path)
	if err != nil {
		return err
	}
	defer parent.Close()
	return cmp.Or(moveIfFree(aside, inside(parent, name)), parent.Sync())
}

// Recover leaves recent swaps to the nodes that may still be making them.
func (d *dir) Recover(context.Context) error { return d.clearSwaps("", swapTime) }

func (d *dir) clearSwaps(prefix string, age time.Duration) error {
	swaps := filepath.Join(d.root, Reserved, asideDir)
	entries, err := os.ReadDir(swaps)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), prefix) {
			continue
		}
		aside := filepath.Join(swaps, strings.TrimSuffix(entry.Name(), noteSuffix))
		if info, err := os.Lstat(aside + noteSuffix); err == nil && age > 0 && time.Since(info.ModTime()) < age {
			continue
		}
		var s swap // if power failed before the note was stored, the file is kept in the root
		note, _ := os.Readlink(aside + noteSuffix)
		if fields := strings.SplitN(note, " ", 3); len(fields) == 3 {
			s = swap{New: fields[1], Path: fields[2]}
			s.Old, s.Sum, _ = strings.Cut(fields[0], sumMark)
		}
		err = errors.Join(err, d.clearAside(s, aside))
	}
	return err
}
