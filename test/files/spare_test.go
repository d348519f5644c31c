package files

import (
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/files/mount"
)

// landlord is a mount process whose mounts are worth keeping, and a snapshot for them to show.
type landlord struct {
	*victim
	task string
}

// witnessFile is one that every tenant reads, and none changes.
const witnessFile = "/kept/deep/witness"

// newLandlord's process waits as long as a busy machine may need for a mount's users to let go.
func newLandlord(t *testing.T, env ...string) *landlord {
	t.Helper()
	source := fork(t, "main")
	sh(t, owned(t, source), `mkdir -p kept/deep many src/sub gone; echo witness >kept/deep/witness; echo top >top
		for name in a b c; do echo $name >src/$name; echo $name >src/sub/$name; done; ln src/c src/linked; ln -s a src/pointer; echo x >gone/x
		cd many; seq 1000 | xargs touch; sync .`)
	l := &landlord{newVictim(t, append([]string{"TINE_PLANTED_BUGS=", "TINE_WAIT_VACATE=1m"}, env...)...), shared.Snapshot(t, source.Name).Name}
	l.mount(fork(t, "main"), false) // so that it stays, and says which process it is
	return l
}

// let mounts a branch. Unless a test says otherwise it is confined, or other tests' containers would keep it from being used again.
func (l *landlord) let(b client.Branch, amend ...func(*mount.Request)) string {
	l.t.Helper()
	request := mount.Request{Branch: b.Name, Credentials: b.Credentials, Doors: b.Doors, Dir: l.t.TempDir(), Local: true, Confined: true}
	for _, change := range amend {
		change(&request)
	}
	m, err := mount.Mount(l.t.Context(), l.program, l.env, request)
	require.NoError(l.t, err)
	l.t.Cleanup(func() { _ = m.Close() }) // the test may have
	return m.Dir
}

// scanned is let for a new fork, all of which it then reads.
func (l *landlord) scanned(amend ...func(*mount.Request)) string {
	dir := l.let(fork(l.t, l.task), amend...)
	survey(l.t, dir)
	return dir
}

// leave unmounts, and returns once the process has decided as the point says: "spared" or "spoilt".
func (l *landlord) leave(dir, verdict string) {
	l.t.Helper()
	decided := l.expect(verdict)
	l.unmount(dir)
	require.Eventually(l.t, decided, patience, time.Millisecond, "the mount was not %s", verdict)
}

// unmount also removes the directory, and with that the copies of the mount in the namespaces that other tests have made meanwhile.
func (l *landlord) unmount(dir string) {
	require.NoError(l.t, mount.Unmount(dir))
	require.NoError(l.t, os.Remove(dir))
}

func (l *landlord) expect(verdict string) (reached func() bool) {
	link := filepath.Join(l.faults, "mount."+verdict)
	require.NoError(l.t, os.Symlink("0s", link))
	return func() bool { return unix.Lstat(link, new(unix.Stat_t)) != nil }
}

// isWarm reports whether the kernel has a file's first page before anybody has read it.
func isWarm(t *testing.T, path string) bool {
	t.Helper()
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	page, err := unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ, unix.MAP_SHARED)
	require.NoError(t, err)
	defer unix.Munmap(page) //nolint:errcheck // it was just mapped
	var resident byte
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&page[0])), 1, uintptr(unsafe.Pointer(&resident)))
	require.Zero(t, errno)
	return resident&1 != 0
}

// inventory is survey with all that two mounts of one branch share: order, numbers, times and attributes.
func inventory(t *testing.T, root string) (lines []string) {
	t.Helper()
	contents := survey(t, root)
	require.NoError(t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		var stat unix.Stat_t
		require.NoError(t, unix.Lstat(path, &stat))
		attributes, _ := unix.Llistxattr(path, nil)
		name, _ := filepath.Rel(root, path)
		lines = append(lines, fmt.Sprint(name, contents[name], stat.Ino, stat.Mode, stat.Uid, stat.Mtim, stat.Ctim, attributes))
		if entry.IsDir() {
			dir, err := os.Open(path)
			require.NoError(t, err)
			defer dir.Close()
			names, err := dir.Readdirnames(-1)
			require.NoError(t, err)
			lines = append(lines, fmt.Sprint(names))
		}
		return err
	}))
	return lines
}

func TestAWarmMountShowsNothingOfItsLastBranch(t *testing.T) {
	t.Parallel()
	l := newLandlord(t)
	first, other := fork(t, l.task), fork(t, l.task)
	author := owned(t, other)
	sh(t, author, `echo other >src/b; echo new >src/sub/absent; rm -r gone; echo file >gone; chmod 700 src/sub; sync .`)
	require.NoError(t, unix.Setxattr(author+"/src/sub/c", "user.theirs", []byte("x"), 0))
	require.NoError(t, mount.Sync(author))
	changed := shared.Snapshot(t, other.Name).Name

	dir := l.let(first)
	require.False(t, isWarm(t, dir+witnessFile))
	survey(t, dir)
	sh(t, dir, `echo secret >>src/a; echo secret >src/new; rm src/sub/a; mv src/sub/b src/moved; mkdir -p made/x; echo secret >top; chmod 700 kept
		test ! -e src/sub/absent; ln src/b src/another; ls -R >/dev/null; cat src/a top`)
	require.NoError(t, unix.Setxattr(dir+"/many/7", "user.secret", []byte("x"), 0))
	written := inventory(t, dir)
	l.leave(dir, "spared")

	for _, from := range []string{changed, l.task} {
		next := fork(t, from)
		dir = l.let(next)
		require.True(t, isWarm(t, dir+witnessFile))
		require.Equal(t, inventory(t, owned(t, fork(t, from))), inventory(t, dir))
		sh(t, dir, `echo next >>src/a; test ! -e src/new; test ! -e made`)
		l.leave(dir, "spared")
		require.Equal(t, "a\nnext\n", read(t, mounted(t, next)+"/src/a"))
	}

	dir = l.let(first)
	require.True(t, isWarm(t, dir+witnessFile))
	require.Equal(t, survey(t, mounted(t, first)), survey(t, dir), "a later tenant has written the first's branch")
	require.Len(t, inventory(t, dir), len(written))
	l.kill()
	sh(t, dir, `echo after >>src/a; ls -R >/dev/null`)
	l.leave(dir, "spared")
	require.Equal(t, "a\nsecret\nafter\n", read(t, mounted(t, first)+"/src/a"))
	dir = l.let(fork(t, l.task))
	require.True(t, isWarm(t, dir+witnessFile))
	require.Equal(t, inventory(t, owned(t, fork(t, l.task))), inventory(t, dir))
}

func TestFilesThatHaveBeenReadNeedNotBeAskedAboutAgain(t *testing.T) {
	t.Parallel()
	l, source := newLandlord(t, "TINE_WAIT_RELIST=1m"), fork(t, "main")
	sh(t, owned(t, source), `for dir in $(seq 20); do mkdir $dir; for file in $(seq 60); do echo >$dir/$file; done; done; sync .`)
	task := shared.Snapshot(t, source.Name).Name
	dir, relisted, bar := l.let(fork(t, task)), l.expect("relisted"), l.faults+"/mount.relisting"
	require.NoError(t, os.Symlink("bar", bar)) // or a pause in the scan would pass for its end
	survey(t, dir)
	l.leave(dir, "spared")
	require.NoError(t, os.Remove(bar))
	require.Eventually(t, relisted, patience, time.Millisecond)
	requests := func() (sum uint64) {
		families, err := mount.GatherMetrics(l.pid())
		require.NoError(t, err)
		for _, family := range families {
			for _, metric := range family.GetMetric() {
				if family.GetName() == "tine_mount_request_seconds" {
					sum += metric.GetHistogram().GetSampleCount()
				}
			}
		}
		return sum
	}
	before := requests()
	survey(t, l.let(fork(t, task)))
	require.Less(t, requests()-before, uint64(600), "of 1,200 files")
}

// Each tenant has a fork of some earlier one's, and does what it likes.
func TestWarmMountsMatchColdOnes(t *testing.T) {
	t.Parallel()
	l, random := newLandlord(t, "TINE_PLANTED_BUGS=audit-journal", "TINE_LOW_THRESHOLDS=1"), rand.New(rand.NewPCG(1, 1))
	root := fork(t, "main")
	sh(t, owned(t, root), `mkdir -p kept/deep play; echo witness >kept/deep/witness; sync .`)
	states := []string{shared.Snapshot(t, root.Name).Name}
	for round := range 12 {
		from := states[random.IntN(len(states))]
		b := fork(t, from)
		dir := l.let(b)
		require.Equal(t, round > 0, isWarm(t, dir+witnessFile))
		require.Equal(t, inventory(t, owned(t, fork(t, from))), inventory(t, dir), "round %d", round)
		a := &actor{Rand: random, root: dir + "/play"}
		for range 150 {
			a.step()
		}
		a.closeAll(t)
		if round%4 == 3 {
			shared.Tine(t, "reset", b.Name, "--to", from)
		}
		survey(t, dir)
		l.leave(dir, "spared")
		states = append(states, shared.Snapshot(t, b.Name).Name)
	}
}

func TestAMountThatAnythingStillHoldsIsNotUsedAgain(t *testing.T) {
	t.Parallel()
	background := func(t *testing.T, dir string, command ...string) {
		cmd := exec.Command(command[0], command[1:]...)
		cmd.Dir = dir
		ready, err := cmd.StdoutPipe()
		require.NoError(t, err)
		require.NoError(t, cmd.Start())
		t.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
		_, err = ready.Read(make([]byte, 1))
		require.NoError(t, err)
	}
	for name, hold := range map[string]func(t *testing.T, dir string){
		"a lock": func(t *testing.T, dir string) {
			require.NoError(t, unix.Flock(int(open(t, dir+"/src/a", os.O_RDONLY).Fd()), unix.LOCK_EX))
		},
		"a change of its options": func(t *testing.T, dir string) {
			require.NoError(t, unix.Mount("", dir, "", unix.MS_REMOUNT|unix.MS_SYNCHRONOUS, ""))
			survey(t, dir) // which that has made the kernel forget
		},
		"a path": func(t *testing.T, dir string) { open(t, dir+"/src/sub", unix.O_PATH) },
		"a mapping": func(t *testing.T, dir string) {
			file := open(t, dir+"/src/a", os.O_RDWR)
			page, err := unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_WRITE, unix.MAP_SHARED)
			require.NoError(t, err)
			require.NoError(t, file.Close())
			t.Cleanup(func() { require.NoError(t, unix.Munmap(page)) })
		},
		"a working directory": func(t *testing.T, dir string) { background(t, dir+"/src", "sh", "-c", "echo; exec sleep 600") },
		"a bind of a subdirectory": func(t *testing.T, dir string) {
			place := t.TempDir()
			require.NoError(t, unix.Mount(dir+"/src", place, "", unix.MS_BIND, ""))
			t.Cleanup(func() {
				require.ErrorIs(t, unix.Stat(place+"/a", new(unix.Stat_t)), unix.ESTALE)
				require.NoError(t, unix.Unmount(place, 0))
			})
		},
		"such a bind in another namespace": func(t *testing.T, dir string) {
			background(t, "/", "unshare", "-m", "sh", "-c", `mount --bind "$0/src" "$1" && umount -l "$0" && echo && exec sleep 600`, dir, t.TempDir())
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := newLandlord(t, "TINE_WAIT_VACATE=") // the usual, since they never do
			dir := l.scanned()
			hold(t, dir)
			l.leave(dir, "spoilt")
			require.False(t, isWarm(t, l.let(fork(t, l.task))+witnessFile))
		})
	}
}

func TestAMountIsNotUsedAgainWhileAContainerOfItsTimeRuns(t *testing.T) {
	t.Parallel()
	l, unconfined := newLandlord(t), func(r *mount.Request) { r.Confined = false }
	dir := l.scanned(unconfined)
	// It keeps a subdirectory by a mount that is in no namespace.
	cmd := exec.Command("sh", "-c", `mount --make-rprivate / && mount --bind "$0/src" "$1" && cd "$1" && umount -l "$0" "$1" && echo && read line`, dir, t.TempDir())
	cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWPID | unix.CLONE_NEWNS}
	stop, err := cmd.StdinPipe()
	require.NoError(t, err)
	ready, err := cmd.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, cmd.Start())
	defer func() { _, _ = stop.Close(), cmd.Wait() }()
	_, err = ready.Read(make([]byte, 1))
	require.NoError(t, err)

	waiting, spared := l.expect("outlived"), l.expect("spared")
	l.unmount(dir)
	require.Eventually(t, waiting, patience, time.Millisecond)
	require.False(t, isWarm(t, l.let(fork(t, l.task))+witnessFile))
	require.False(t, spared())
}

// The kernel keeps a store to a mapping in its pages, though the mount refuses it.
func TestAStoreAfterTheEndDoesNotReachTheNextBranch(t *testing.T) {
	t.Parallel()
	l := newLandlord(t)
	dir := l.scanned()
	file := open(t, dir+"/src/a", os.O_RDWR)
	page, err := unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	spoilt := l.expect("spoilt")
	l.unmount(dir)
	page[0] = 'X'
	require.NoError(t, unix.Munmap(page))
	require.Eventually(t, spoilt, patience, time.Millisecond)
	require.Equal(t, "a\n", read(t, l.let(fork(t, l.task))+"/src/a"))
}

func TestASpareGoesOnlyToThoseItSuits(t *testing.T) {
	t.Parallel()
	l, owner := newLandlord(t), func(r *mount.Request) { r.Owner = &mount.User{UID: 1500, GID: 1500} }
	l.leave(l.scanned(owner), "spared")
	require.False(t, isWarm(t, l.let(fork(t, l.task))+witnessFile))
	require.ErrorIs(t, os.Remove(l.let(shared.Snapshot(t, l.task), owner)+witnessFile), unix.EROFS)

	taken := fork(t, l.task)
	owned(t, taken)
	request := mount.Request{Branch: taken.Name, Credentials: taken.Credentials, Doors: taken.Doors, Dir: t.TempDir(), Local: true}
	owner(&request)
	_, err := mount.Mount(t.Context(), l.program, l.env, request)
	require.ErrorContains(t, err, "owns")

	dir := l.let(fork(t, l.task), owner)
	require.True(t, isWarm(t, dir+witnessFile))
	l.leave(dir, "spared")

	limited, err := fork(t, l.task).Limit(api.Scope{Path: "src"})
	require.NoError(t, err)
	dir = l.let(limited, owner)
	require.Equal(t, survey(t, mounted(t, limited)), survey(t, dir))
	require.NoFileExists(t, dir+witnessFile)
}

func TestAMountIsMadeThoughItsProcessDiesWithASpareInHand(t *testing.T) {
	t.Parallel()
	l := newLandlord(t)
	l.leave(l.scanned(), "spared")
	l.killAt("mount.reopened")
	b := fork(t, l.task)
	dir := l.let(b)
	sh(t, dir, `echo more >>src/a; sync .`)
	require.Equal(t, "a\nmore\n", read(t, mounted(t, b)+"/src/a"))
}
