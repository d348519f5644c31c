// Package scout makes system calls in mounts on behalf of the process that serves them.
package scout

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tinedb/tine/internal/base/child"
	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/base/socket"
	"github.com/tinedb/tine/internal/files/mount/kernel"
	"github.com/tinedb/tine/internal/files/mount/sqlite"
)

// Command is the argument that makes the tine program call Main.
const Command = "mount-scout"

const (
	// LongScan is how many files in a row must go unopened before scouts are sent.
	LongScan = 256
	// Wait is how long the scan is held up for a scout.
	Wait = 20 * time.Millisecond
	// Late is how long anything else is.
	Late = 2 * time.Second

	scoutThreads = 8
	maxErrands   = 64
	// An errand is its number, a file system's number, a buffer's size, its kind, a mount point, a zero and a path.
	errandHeader  = 4 * 8
	maxErrandSize = errandHeader + 2*(unix.PathMax+1)
	// A report is an errand's number and whether the mount was found; each thread's first is zero and its id.
	reportSize = 2 * 8
	// reachedFile stands in place of the second word while an errand goes on.
	reachedFile = 2
)

// Place is where a mount was made.
type Place struct {
	Dir    string
	Device uint64 // the number of its file system
}

// Errand says what to do at a directory.
type Errand uint64

// The errands.
const (
	List Errand = iota
	Sync
	Lock  // at a file, and reported twice
	Size  // at a file
	Rearm // Lock, once the kernel has fresh attributes. It then asks for security.capability before the next write, as before the first.
	// These are at an SQLite database, and count as found only if the answer is yes.
	Locked       // whether it has a lock
	Quiet        // whether it has been replaced, and has no lock that holds its sqlite.Fence. Reached once it is open, and then as in awaitQuiet.
	QuietIndexed // the same, if that fence is Indexed
)

// takesThread reports whether an errand keeps one until it is done. The others only look now and then, and one that was refused
// would leave a fence standing. The open databases bound their number.
func (e Errand) takesThread() bool { return e != Quiet && e != QuietIndexed }

// Team is a helper process whose threads list directories of the host's mounts. The mount
// process cannot do so itself: if it were killed while it waited for its own answer, it could never exit.
type Team struct {
	mu      sync.Mutex
	conn    net.Conn // nil until the first errand, and after the process has ended
	process *os.Process
	broken  bool // it could not be started
	threads map[uint32]bool
	lastID  uint64
	errands map[uint64]Watch
	queued  int           // how many of those take a thread
	running chan struct{} // bounds the errands of run, so that there is room for each
}

// Watch is who hears of an errand. Only a Lock, Rearm or Quiet has reached.
type Watch struct {
	Reached func()
	Done    func(found bool)
	Lost    func() // if set, it stands in for done when the process has ended first

	queued bool
}

// Send has an errand run, unless that cannot be done soon. If it returns true, done
// is called once the kernel has finished with the first reply, or the process has ended.
func (s *Team) Send(kind Errand, at *Place, path string, size int, done func(found bool)) bool {
	return s.SendWatched(kind, at, path, size, Watch{Done: done})
}

// Run is send for a caller that waits, with no lock. It reports whether the errand was done before ctx ended.
// Callers take turns, since one edit may give each of a thousand mounts an errand at once.
func (s *Team) Run(ctx context.Context, kind Errand, at *Place, path string) (done bool) {
	s.mu.Lock()
	if s.running == nil {
		s.running = make(chan struct{}, maxErrands/2)
	}
	s.mu.Unlock()
	select {
	case s.running <- struct{}{}:
		defer func() { <-s.running }()
	case <-ctx.Done():
		return false
	}
	for again := true; again; again = retry.Sleep(ctx, Wait) && !s.isBroken() {
		back, lost := make(chan bool, 1), make(chan struct{})
		if s.SendWatched(kind, at, path, 0, Watch{Done: func(found bool) { back <- found }, Lost: func() { close(lost) }}) {
			select {
			case done = <-back:
				return done
			case <-lost:
			case <-ctx.Done():
			}
		}
	}
	return false
}

// Follow is Send for a caller that waits, with no lock, however long the errand takes. It reports whether that was done.
// If there is no room for it, it tries for as long as its reaching the file is waited for.
func (s *Team) Follow(kind Errand, at *Place, path string, reached func()) bool {
	ctx, cancel := context.WithTimeout(context.Background(), Late)
	defer cancel()
	done := make(chan bool, 1)
	watch := Watch{Reached: reached, Done: func(found bool) { done <- found }, Lost: func() { done <- false }}
	for !s.SendWatched(kind, at, path, 0, watch) {
		if !retry.Sleep(ctx, Wait) || s.isBroken() {
			return false
		}
	}
	return <-done
}

func (s *Team) isBroken() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.broken
}

func (s *Team) SendWatched(kind Errand, at *Place, path string, size int, watch Watch) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.conn == nil && !s.broken {
		s.broken = s.start() != nil
	}
	if s.broken || kind.takesThread() && s.queued == maxErrands {
		return false
	}
	s.lastID++
	var errand []byte
	for _, word := range []uint64{s.lastID, at.Device, uint64(size), uint64(kind)} {
		errand = binary.NativeEndian.AppendUint64(errand, word)
	}
	// The socket may be full of errands for a mount whose lock the caller holds.
	_ = s.conn.SetWriteDeadline(time.Now().Add(Wait))
	if _, err := s.conn.Write(append(errand, at.Dir+"\x00"+path...)); err != nil {
		return false
	}
	watch.queued = kind.takesThread()
	if watch.queued {
		s.queued++
	}
	s.errands[s.lastID] = watch
	return true
}

func (s *Team) start() error {
	conn, cmd, err := child.Helper(Command)
	if err != nil {
		return err
	}
	theirs := cmd.ExtraFiles[0]
	defer theirs.Close()
	if err := cmd.Start(); err != nil {
		return errors.Join(err, conn.Close())
	}
	_ = theirs.Close() // so that a read ends with the process
	s.process, s.threads, s.errands = cmd.Process, map[uint32]bool{}, map[uint64]Watch{}
	for report := make([]byte, reportSize); len(s.threads) < scoutThreads; {
		if _, err := conn.Read(report); err != nil {
			return errors.Join(err, conn.Close(), cmd.Wait())
		}
		s.threads[uint32(binary.NativeEndian.Uint64(report[8:]))] = true
	}
	s.conn = socket.Wrap(conn)
	go s.hear(s.conn, cmd)
	return nil
}

func (s *Team) hear(conn net.Conn, cmd *exec.Cmd) {
	for report := make([]byte, reportSize); ; {
		if _, err := conn.Read(report); err != nil {
			break
		}
		id, value := binary.NativeEndian.Uint64(report), binary.NativeEndian.Uint64(report[8:])
		s.mu.Lock()
		watch, known := s.errands[id]
		if value != reachedFile {
			delete(s.errands, id)
		}
		if value != reachedFile && watch.queued {
			s.queued--
		}
		s.mu.Unlock()
		if known && value == reachedFile {
			watch.Reached()
		} else if known {
			watch.Done(value != 0)
		}
	}
	s.Kill()
	_ = cmd.Wait() // no thread is in the kernel after this
	_ = conn.Close()
	s.mu.Lock()
	unfinished := s.errands
	s.conn, s.errands, s.threads, s.queued = nil, nil, nil, 0
	s.mu.Unlock()
	for _, watch := range unfinished {
		if watch.Lost != nil {
			watch.Lost()
		} else {
			watch.Done(true)
		}
	}
}

// Kill ends every errand. The next starts another process.
func (s *Team) Kill() {
	s.mu.Lock()
	defer s.mu.Unlock()
	_ = s.process.Kill() // it may have ended
}

func (s *Team) Has(thread uint32) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.threads[thread]
}

// Main runs the errands of the mount process that started this one, until that ends.
func Main() error {
	const conn = 3
	ended := make(chan error, scoutThreads)
	for range scoutThreads {
		go func() {
			runtime.LockOSThread()
			ended <- runErrands(conn)
		}()
	}
	return <-ended
}

func runErrands(conn int) error {
	report := func(id, value uint64) error {
		_, err := unix.Write(conn, binary.NativeEndian.AppendUint64(binary.NativeEndian.AppendUint64(nil, id), value))
		return err
	}
	if report(0, uint64(unix.Gettid())) != nil {
		return errors.New("this command is started by the mount process")
	}
	errand, entries := make([]byte, maxErrandSize), make([]byte, kernel.MaxTransfer)
	for {
		n, err := unix.Read(conn, errand)
		if errors.Is(err, unix.EINTR) {
			continue
		}
		if n < errandHeader {
			return err
		}
		word := func(i int) uint64 { return binary.NativeEndian.Uint64(errand[8*i:]) }
		root, path, _ := strings.Cut(string(errand[errandHeader:n]), "\x00")
		kind, flags := Errand(word(3)), uint64(unix.O_RDONLY|unix.O_DIRECTORY)
		switch kind {
		case Lock, Rearm, Size:
			flags = unix.O_PATH
		case Locked, Quiet, QuietIndexed:
			flags = unix.O_RDONLY | unix.O_NONBLOCK // it may have become a pipe
		}
		dir, found := openInMount(root, word(1), path, flags)
		back := func() { err = report(word(0), found) }
		switch kind {
		case List:
			listFiles(dir, entries[:min(word(2), kernel.MaxTransfer)], back)
		case Sync:
			// Syncfs only queues the writes. Requests begin in order, so the answer to another shows that they have arrived.
			if unix.Syncfs(dir) != nil || unix.Fstatfs(dir, new(unix.Statfs_t)) != nil {
				found = 0
			}
			back()
		case Size:
			if !learnSize(dir) {
				found = 0
			}
			back()
		case Rearm:
			if unix.Statx(dir, "", unix.AT_EMPTY_PATH|unix.AT_STATX_FORCE_SYNC, unix.STATX_SIZE, new(unix.Statx_t)) != nil {
				found = 0
			}
			fallthrough
		case Lock:
			if dir >= 0 && report(word(0), reachedFile) == nil {
				lockFile(dir)
			}
			back()
		case Locked:
			if locked, _ := isLocked(dir, true); !locked {
				found = 0
			}
			back()
		case Quiet, QuietIndexed:
			id := word(0)
			go watchDatabase(dir, sqlite.Fence{Indexed: kind == QuietIndexed}, func(value uint64) { _ = report(id, value) }) // the next read finds such an error
			continue
		}
		_ = unix.Close(dir)
		if err != nil {
			return err
		}
	}
}

// listFiles calls back once the kernel has taken in the first reply.
func listFiles(dir int, buf []byte, back func()) {
	n, _ := unix.Getdents(dir, buf) // a failure only leaves the names to be looked up
	fault.Point("mount.scouted")
	back()
	for n > 0 { // the kernel keeps a listing only once it has seen the end
		n, _ = unix.Getdents(dir, buf)
	}
	_ = unix.Fstat(dir, new(unix.Stat_t)) // listing has voided the attributes, which opendir asks for
}

// openInMount opens a path, or returns -1. It also returns 1 if the file system is at root, as this process sees it.
func openInMount(root string, device uint64, path string, flags uint64) (dir int, found uint64) {
	top, err := unix.Open(root, unix.O_PATH|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return -1, 0
	}
	defer unix.Close(top)
	if kernel.DeviceAt(top, "") != device {
		return -1, 0
	}
	dir, err = unix.Openat2(top, "./"+path, &unix.OpenHow{
		Flags: flags | unix.O_CLOEXEC, Resolve: unix.RESOLVE_NO_SYMLINKS | unix.RESOLVE_NO_XDEV,
	})
	if err != nil {
		return -1, 1
	}
	return dir, 1
}
