package files

import (
	"fmt"
	"math/rand/v2"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestLocksMatchADisk(t *testing.T) {
	run := func(dir string) (outcomes []string) {
		random := rand.New(rand.NewPCG(1, 0))
		var files [3]*os.File
		for range 1500 {
			slot := random.IntN(len(files))
			if files[slot] == nil {
				files[slot] = open(t, dir+"/f", os.O_CREATE|os.O_RDWR)
			}
			fd, kind := files[slot].Fd(), random.IntN(3)
			lock := unix.Flock_t{Type: []int16{unix.F_RDLCK, unix.F_WRLCK, unix.F_UNLCK}[kind], Start: random.Int64N(12), Len: random.Int64N(5)}
			var result string
			switch n := random.IntN(20); {
			case n < 10:
				result = outcome(unix.FcntlFlock(fd, unix.F_OFD_SETLK, &lock))
			case n < 14:
				lock.Type = []int16{unix.F_RDLCK, unix.F_WRLCK}[kind%2]
				result = outcome(unix.FcntlFlock(fd, unix.F_OFD_GETLK, &lock))
				result += fmt.Sprint(lock.Type == unix.F_UNLCK)
			case n < 19:
				result = outcome(unix.Flock(int(fd), []int{unix.LOCK_SH, unix.LOCK_EX, unix.LOCK_UN}[kind]|unix.LOCK_NB))
			default:
				result, files[slot] = outcome(files[slot].Close()), nil
			}
			outcomes = append(outcomes, result)
		}
		return outcomes
	}
	require.Equal(t, run(t.TempDir()), run(mounted(t, fork(t, "main"))))
}

func TestLocksExcludeOtherMounts(t *testing.T) {
	b := fork(t, "main")
	one, two := mounted(t, b), mounted(t, b)
	require.Equal(t, "30\n30\n30\nok\n", sh(t, one, `
		echo 0 > count
		sql() { sqlite3 -cmd '.timeout 60000' "$@"; }
		for mode in delete wal; do sql $mode.db "PRAGMA journal_mode = $mode" 'CREATE TABLE t (n); INSERT INTO t VALUES (0)'; done > /dev/null
		for dir in . . $TWO; do (
			cd $dir
			for i in $(seq 10); do
				flock lock sh -c 'echo $(($(cat count) + 1)) > count'
				for mode in delete wal; do sql $mode.db 'UPDATE t SET n = n + 1'; done
			done
		) & done
		wait
		cat count
		sql delete.db 'SELECT n FROM t'
		sql wal.db 'SELECT n FROM t' 'PRAGMA integrity_check'`, "TWO="+two))

	held := open(t, one+"/lock", os.O_RDONLY)
	require.NoError(t, unix.Flock(int(held.Fd()), unix.LOCK_EX))
	try := `flock -n lock echo got || echo refused; timeout 0.1 flock lock echo got || echo interrupted`
	require.Equal(t, "refused\ninterrupted\n", sh(t, one, try))
	require.Equal(t, "refused\ninterrupted\n", sh(t, two, try))
	sh(t, mounted(t, fork(t, b.Name)), `flock -n lock true`)
	require.NoError(t, unix.Flock(int(held.Fd()), unix.LOCK_UN))
	sh(t, two, `flock -n lock true`)
}

func TestMountThatLosesALockCannotWrite(t *testing.T) {
	t.Parallel()
	b := fork(t, "main")
	dir, pid := mountedAlone(t, b)
	write(t, dir+"/lock", "")
	held := open(t, dir+"/lock", os.O_RDONLY)
	require.NoError(t, unix.Flock(int(held.Fd()), unix.LOCK_EX))

	suspend(t, pid)
	defer func() { _ = syscall.Kill(pid, syscall.SIGCONT) }()
	sh(t, mounted(t, b), `flock lock sh -c 'echo second > data'`)
	require.NoError(t, syscall.Kill(pid, syscall.SIGCONT))

	require.ErrorIs(t, os.WriteFile(dir+"/data", []byte("first"), 0o644), syscall.EIO)
	require.Equal(t, "second\n", read(t, dir+"/data"))
	require.NoError(t, unix.Flock(int(held.Fd()), unix.LOCK_UN))
	require.NoError(t, unix.Flock(int(held.Fd()), unix.LOCK_EX))
	write(t, dir+"/data", "third")
}

func TestSharedLocksAreSharedBetweenMounts(t *testing.T) {
	bothWays(t, func(dir, other string, say func(...any)) {
		write(t, dir+"/f", "")
		random := rand.New(rand.NewPCG(2, 0))
		files := []*os.File{open(t, dir+"/f", os.O_RDWR), open(t, dir+"/f", os.O_RDONLY), open(t, other+"/f", os.O_RDWR)}
		for range 60 {
			slot, how := random.IntN(len(files)), []int{unix.LOCK_SH, unix.LOCK_SH, unix.LOCK_EX, unix.LOCK_UN}[random.IntN(4)]
			say(slot, how, unix.Flock(int(files[slot].Fd()), how|unix.LOCK_NB))
		}

		write(t, dir+"/g", "")
		record := func(path string, flags int, kind int16) error {
			return unix.FcntlFlock(open(t, path, flags).Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: kind})
		}
		say(record(dir+"/g", os.O_RDONLY, unix.F_RDLCK), record(other+"/g", os.O_RDONLY, unix.F_RDLCK), record(other+"/g", os.O_RDWR, unix.F_WRLCK))
	})
}

func TestClosingAnyDescriptorEndsRecordLocks(t *testing.T) {
	bothWays(t, func(dir, _ string, say func(...any)) {
		locked, probe := open(t, dir+"/f", os.O_CREATE|os.O_RDWR), open(t, dir+"/f", os.O_RDWR)
		for _, reader := range []*os.File{open(t, dir+"/f", os.O_RDONLY), nil} {
			say(unix.FcntlFlock(locked.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}))
			if reader == nil {
				reader = open(t, dir+"/f", os.O_RDONLY)
			}
			for _, step := range []func() error{locked.Sync, reader.Close} {
				lock := unix.Flock_t{Type: unix.F_WRLCK}
				say(step(), unix.FcntlFlock(probe.Fd(), unix.F_OFD_GETLK, &lock), lock.Type)
			}
		}
	})
}

// The move has handed the branch's locks over, and has yet to fence it.
func TestALockThatIsTakenInTheMiddleOfAMoveHolds(t *testing.T) {
	b := fork(t, "main")
	one, two := mounted(t, b), mounted(t, b)
	write(t, one+"/lock", "")
	held := open(t, one+"/lock", os.O_RDWR)
	finish := stallMove(t, "move.rows-fenced", "rebase", b.Name)
	locked := make(chan error, 1)
	go func() { locked <- unix.Flock(int(held.Fd()), unix.LOCK_EX|unix.LOCK_NB) }()
	time.Sleep(300 * time.Millisecond) // a call that comes later still must hold too
	finish()
	require.NoError(t, <-locked)
	require.Equal(t, "refused\n", sh(t, two, `flock -n lock echo got || echo refused`))
	write(t, one+"/guarded", "written")
}

func TestALockThatIsGivenUpInTheMiddleOfAMoveIsFree(t *testing.T) {
	b := fork(t, "main")
	one, two := mounted(t, b), mounted(t, b)
	write(t, one+"/lock", "")
	held := open(t, one+"/lock", os.O_RDWR)
	require.NoError(t, unix.Flock(int(held.Fd()), unix.LOCK_EX))
	finish := stallMove(t, "move.rows-fenced", "rebase", b.Name)
	unlocked := make(chan error, 1)
	go func() { unlocked <- unix.Flock(int(held.Fd()), unix.LOCK_UN) }()
	time.Sleep(300 * time.Millisecond) // a call that comes later still must free it too
	finish()
	require.NoError(t, <-unlocked)
	require.Equal(t, "got\n", sh(t, two, `flock -n lock echo got || echo refused`))
}
