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
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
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
	turnsFile  = "turns"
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
	stat, err := lstat(unix.AT_FDCWD, path, fromServer)
	if errors.Is(err, unix.ENOENT) {
		return "", nil
	} else if err != nil {
		return "", &fs.PathError{Op: "stat", Path: path, Err: err}
	}
	return fileTag(stat), nil
}

// fingerprint sums up a file's contents, as far as this user can read them, and its mode, owner and attributes.
func fingerprint(path string) string {
	sum := sha256.New()
	stat, _ := lstat(unix.AT_FDCWD, path, fromServer) // what fails is left out, and differs if it does not fail again
	target, _ := os.Readlink(path)
	meta, _ := attributes(path)
	fmt.Fprintf(sum, "%o %d %d %q %q", stat.Mode, stat.Uid, stat.Gid, target, meta)
	if stat.Mode&unix.S_IFMT == unix.S_IFREG {
		if file, err := os.OpenFile(path, os.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0); err == nil {
			if stat.Size > Huge {
				_ = SumSparse(sum, holeyFile{file}, int64(stat.Size))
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

// check returns ErrChanged unless the file at path is the old one, and will stay so.
// Moving a file changes its ctime, so one that has been moved is known by its identity and fingerprint.
func (s swap) check(path string, moved bool) error {
	if s.Old != "" && writersOf(path) == someWriters {
		return fmt.Errorf("%q is open for writing, and so is being %w", s.Path, ErrChanged)
	}
	if tag, err := tagOf(path); err != nil || moved && !s.isOld(path, tag) || !moved && tag != s.Old {
		return cmp.Or(err, Changed(s.Path))
	}
	return nil
}

// takeTurn keeps two nodes from swapping one path at once, in which case one would show a file and then
// take it back. It locks a byte of a regular file, since NFS tells its server of no lock on a directory.
// No outside write depends on it, so a node that is paused in its turn is not waited for long.
func (d *dir) takeTurn(path string) (end func()) {
	turns, err := os.OpenFile(d.reserved(turnsFile), os.O_WRONLY, 0) // to create it may lock the directory, even if it is there
	if errors.Is(err, fs.ErrNotExist) {
		turns, err = d.create(d.reserved(turnsFile))
	}
	if err != nil {
		return func() {}
	}
	turn := turnOf(path)
	for start := time.Now(); errors.Is(unix.FcntlFlock(turns.Fd(), unix.F_OFD_SETLK, turn), unix.EAGAIN) && time.Since(start) < turnWait; {
		time.Sleep(time.Millisecond)
	}
	return func() { turns.Close() }
}

// turnOf gives names that differ only in case one lock, at an offset that every server takes.
func turnOf(path string) *unix.Flock_t {
	return &unix.Flock_t{Type: unix.F_WRLCK, Start: int64(xxhash.Sum64String(strings.ToLower(path)) >> 34), Len: 1}
}

// swap takes the new file, if there is one, from temp.
func (d *dir) swap(parent *os.File, s swap, temp string, server bool) error {
	target := inside(parent, filepath.Base(s.Path))
	fault.Point("blob.replacing")
	if s.Old != "" {
		s.Sum = fingerprint(target) // of the old file, if the check that follows passes
	}
	defer d.takeTurn(s.Path)()
	err := s.check(target, false)
	if err != nil {
		return err
	}
	beforeSwap()
	if s.Old == "" {
		err = moveAcross(temp, target, server, moveIfFree)
	} else {
		name, note := tempPrefix(s.Path)+rand.Text(), s.Old+sumMark+s.Sum+" "+s.New+" "
		aside := d.reserved(filepath.Join(asideDir, name))
		at := aside
		if len(s.Path) <= maxNoted {
			note += s.Path
			if server {
				aside = d.reserved(filepath.Join(asideDir, laneOf(s.Path), name))
				at = beside(parent, aside)
			}
		}
		if err := d.withDirs(aside, func() error { return os.Symlink(note, aside+noteSuffix) }); err != nil {
			return err
		}
		err = d.run(s, target, at, temp, server)
		if err == nil {
			s.Sum = "" // it has just been compared
		}
		if err := d.clearAside(s, aside, at); err != nil {
			return err
		}
	}
	if errors.Is(err, fs.ErrExist) || errors.Is(err, fs.ErrNotExist) {
		return Changed(s.Path)
	}
	return err
}

func (d *dir) run(s swap, target, aside, temp string, server bool) error {
	if s.New != "" && !d.cannotExchange.Load() {
		if err := moveAcross(temp, aside, server, unix.Rename); err != nil {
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
		d.cannotExchange.Store(server)
		if err := moveAcross(aside, temp, server, unix.Rename); err != nil {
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
		err = moveAcross(temp, target, server, moveIfFree)
	}
	if err != nil {
		_ = moveIfFree(aside, target) // or clearAside keeps it
	}
	return err
}

// clearAside drops what a swap left aside if that is the old file or the new one, and otherwise keeps it.
// The file is at at, and its note goes by the name aside.
func (d *dir) clearAside(s swap, aside, at string) error {
	tag, err := tagOf(at)
	switch {
	case err != nil || tag == "":
	case Identity(tag) == Identity(s.New):
		err = os.Remove(at)
	case s.isOld(at, tag):
		err = d.dropOld(aside, at)
	default:
		return d.keepAside(s, aside, at)
	}
	return dropNote(aside, err)
}

// keepAside moves a file beside its path, or failing that to the root.
func (d *dir) keepAside(s swap, aside, at string) error {
	suffix := keptInfix + aside[len(aside)-8:]
	err := d.keep(at, s.Path+suffix)
	if err != nil {
		err = d.keep(at, "file"+suffix)
	}
	return dropNote(aside, err)
}

// dropNote removes a file's note, unless moving or removing the file has failed.
func dropNote(aside string, err error) error {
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
func (d *dir) Recover(ctx context.Context) error {
	return errors.Join(d.clearSwaps("", swapTime), d.watch(ctx))
}

// clearSwaps ends the swaps of a path, or of all if that is empty.
func (d *dir) clearSwaps(path string, age time.Duration) error {
	prefix, lane := "", ""
	if path != "" {
		prefix, lane = tempPrefix(path), laneOf(path)
	}
	asides, err := d.asidesIn(asideDir, lane)
	for _, aside := range asides {
		if !strings.HasPrefix(filepath.Base(aside), prefix) {
			continue
		}
		s, noted, noteErr := readNote(aside)
		if noteErr == nil && (age == 0 || time.Since(noted) >= age) {
			noteErr = d.fetchBeside(s, aside)
			if noteErr == nil {
				noteErr = d.clearAside(s, aside, aside)
			}
		}
		err = errors.Join(err, noteErr)
	}
	return err
}

// asides returns the paths in a reserved directory and its lanes at which there is a file, or for which there is a note.
func (d *dir) asides(name string) ([]string, error) { return d.asidesIn(name, "") }

// asidesIn looks into only one of the lanes, unless that is empty.
func (d *dir) asidesIn(name, lane string) ([]string, error) {
	entries, err := d.readDir(d.reserved(name))
	var paths []string
	for _, entry := range entries {
		below := filepath.Join(name, entry.Name())
		if scratchName.MatchString(entry.Name()) { // not NFS's own name for a file that is removed while open
			paths = append(paths, d.reserved(strings.TrimSuffix(below, noteSuffix)))
		} else if swapLane.MatchString(below) && (lane == "" || lane == entry.Name()) {
			more, laneErr := d.asides(below)
			paths, err = append(paths, more...), errors.Join(err, laneErr)
		}
	}
	slices.Sort(paths)
	return slices.Compact(paths), err
}

// readNote returns a file's swap, and when it began. If power failed before the
// note was stored there is neither, and so the file is kept in the root.
func readNote(aside string) (s swap, noted time.Time, _ error) {
	info, statErr := os.Lstat(aside + noteSuffix)
	note, readErr := os.Readlink(aside + noteSuffix)
	if err := cmp.Or(statErr, readErr); errors.Is(err, fs.ErrNotExist) {
		return s, noted, nil
	} else if err != nil {
		return s, noted, err
	}
	if fields := strings.SplitN(note, " ", 3); len(fields) == 3 {
		s = swap{New: fields[1], Path: fields[2]}
		s.Old, s.Sum, _ = strings.Cut(fields[0], sumMark)
	}
	return s, info.ModTime(), nil
}
