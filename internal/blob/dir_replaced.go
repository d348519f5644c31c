package blob

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"reflect"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// A program that has a file open goes on writing to it after a swap has replaced it. Where the kernel cannot
// rule such a program out, the old file is watched for a while, with its note, and put beside its path if it changes.
// See journal/file-servers.md.

const (
	replacedDir = "replaced"

	// A file is watched for watchFactor times as long as it had stood unchanged, so one that
	// is replaced again and again takes a bounded multiple of its size.
	watchFactor = 10
	leastWatch  = 2 * time.Minute // a client holds back writes for about half a minute
	mostWatch   = 24 * time.Hour
	watchBatch  = 4096 // files that one Recover looks at
)

// writers is what the kernel knows of the processes that have a file open for writing.
type writers int

const (
	unknownWriters writers = iota
	noWriters
	someWriters
)

// writersOf is a variable so that tests can play NFS.
var writersOf = func(path string) writers {
	fd, err := unix.Open(path, unix.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return unknownWriters
	}
	defer unix.Close(fd)
	var system unix.Statfs_t
	_ = unix.Fstatfs(fd, &system)
	switch uint32(system.Type) {
	case unix.NFS_SUPER_MAGIC, unix.CIFS_SUPER_MAGIC, unix.SMB2_SUPER_MAGIC: // which refuse leases for reasons of their own
		return unknownWriters
	}
	switch _, err = unix.FcntlInt(uintptr(fd), unix.F_SETLEASE, unix.F_RDLCK); {
	case errors.Is(err, unix.EAGAIN):
		return someWriters
	case err == nil && ofOneMachine[uint32(system.Type)]:
		return noWriters
	}
	return unknownWriters
}

const zfsMagic = 0x2fc12fc1

// ofOneMachine are the file systems on which a lease speaks for every process.
var ofOneMachine = map[uint32]bool{
	unix.EXT4_SUPER_MAGIC: true, unix.XFS_SUPER_MAGIC: true, unix.BTRFS_SUPER_MAGIC: true, unix.F2FS_SUPER_MAGIC: true,
	unix.TMPFS_MAGIC: true, unix.OVERLAYFS_SUPER_MAGIC: true, zfsMagic: true,
}

// dropOld deletes the old file of a swap, or begins to watch it. Writes to a file that has another name reach that.
func (d *dir) dropOld(aside, at string) error {
	stat, err := lstat(unix.AT_FDCWD, at, fromServer)
	if err != nil {
		return err
	}
	if stat.Mode&unix.S_IFMT != unix.S_IFREG || stat.Nlink > 1 || writersOf(at) == noWriters {
		return os.Remove(at)
	}
	watched := d.reserved(replacedDir) + strings.TrimPrefix(aside, d.reserved(asideDir))
	note, err := os.Readlink(aside + noteSuffix)
	if err != nil {
		return err
	}
	if err := d.withDirs(watched, func() error { return os.Symlink(note, watched+noteSuffix) }); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return moveAcross(at, watched, at != aside, os.Rename)
}

// watch looks at the next of the replaced files, going round them all.
func (d *dir) watch(ctx context.Context) (err error) {
	d.watching.Lock()
	defer d.watching.Unlock()
	if len(d.unwatched) == 0 {
		d.unwatched, err = d.asides(replacedDir)
		rand.Shuffle(len(d.unwatched), reflect.Swapper(d.unwatched)) // so that a batch has files of every lane
	}
	if len(d.unwatched) == 0 {
		return err
	}
	now, clockErr := d.serverTime()
	err = errors.Join(err, clockErr)
	var group errgroup.Group
	group.SetLimit(unlinksAtOnce)
	for n := 0; n < watchBatch && len(d.unwatched) > 0 && ctx.Err() == nil; n++ {
		watched := d.unwatched[0]
		group.Go(func() error { return d.lookAtReplaced(watched, now) })
		d.unwatched = d.unwatched[1:]
	}
	return errors.Join(err, group.Wait())
}

// serverTime reads the clock that dates the notes, which this node's may be ahead of by more than a
// whole watch. If it fails it returns the zero time, at which no watch is over.
func (d *dir) serverTime() (time.Time, error) {
	turns, err := os.OpenFile(d.reserved(turnsFile), os.O_WRONLY, 0) // every swap makes it
	if errors.Is(err, fs.ErrNotExist) {
		return time.Time{}, nil
	} else if err != nil {
		return time.Time{}, err
	}
	defer turns.Close()
	if err := unix.Futimes(int(turns.Fd()), nil); err != nil { // NFS leaves the time to its server
		return time.Time{}, err
	}
	stat, err := lstat(int(turns.Fd()), "", fromServer)
	if err != nil {
		return time.Time{}, err
	}
	return time.Unix(stat.Mtime.Sec, 0), nil
}

// endWatch takes a last look at every replaced file. Those whose time is not up stay, so that a later write still has a file to go to.
func (d *dir) endWatch() error {
	all, err := d.asides(replacedDir)
	now, clockErr := d.serverTime()
	for _, watched := range all {
		err = errors.Join(err, d.lookAtReplaced(watched, now))
	}
	return errors.Join(err, clockErr)
}

// IsReplaced reports whether a name that Reserved has yielded is that of a watched file.
func IsReplaced(name string) bool {
	return strings.HasPrefix(name, replacedDir+"/") && scratchName.MatchString(name) && !strings.HasSuffix(name, noteSuffix)
}

// lookAtReplaced keeps a file that has changed, and deletes one whose time is up. It judges by the
// fingerprint, since in a restored copy of the tree every file has another inode.
func (d *dir) lookAtReplaced(watched string, now time.Time) error {
	s, noted, err := readNote(watched)
	tag, tagErr := tagOf(watched)
	if err := cmp.Or(err, tagErr); err != nil {
		return err
	}
	due := now.After(noted.Add(s.watchTime(noted)))
	switch {
	case !due && (tag == "" || Identity(tag) == Identity(s.Old)): // it may still be on its way here
		return nil
	case tag != "" && fingerprint(watched) != s.Sum:
		return d.keepAside(s, watched, watched)
	case !due:
		return nil
	}
	return cmp.Or(removeIfThere(watched), removeIfThere(watched+noteSuffix))
}

// watchTime takes when the file was replaced, by the clock that set its own times.
func (s swap) watchTime(replaced time.Time) time.Duration {
	_, ctime, _ := strings.Cut(s.Old, changeMark)
	changed, _ := strconv.ParseInt(ctime, 16, 64)
	return max(leastWatch, watchFactor*min(max(replaced.Sub(time.Unix(0, changed)), 0), mostWatch/watchFactor))
}
