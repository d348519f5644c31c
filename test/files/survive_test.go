package files

import (
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/tinedb/tine/internal/files/mount"
	"github.com/tinedb/tine/test/cluster"
)

func TestKilledMountsMatchADirectory(t *testing.T) {
	eachKind(t, func(t *testing.T, local bool) {
		eachSeed(t, func(t *testing.T, seed uint64) {
			b, plain := fork(t, "main"), t.TempDir()
			for round := range uint64(2) { // the second starts with directories that it has not listed
				v := newVictim(t)
				dir := v.mount(b, local)
				stop := v.hunt(seed, map[bool]time.Duration{true: 20 * time.Millisecond, false: 100 * time.Millisecond}[local])
				differIn(t, plain, seed<<8|round, *steps/3, *steps, dir)
				stop()
				v.kill()
				require.NoError(t, mount.Sync(dir))
				b = fork(t, b.Name)
				view := mounted(t, fork(t, b.Name))
				require.Equal(t, survey(t, plain), survey(t, view))
				require.Equal(t, sh(t, dir, attributes), sh(t, view, attributes))
			}
		})
	})
}

func TestKilledMountsOfOneBranchMatchADirectory(t *testing.T) {
	t.Parallel()
	eachSeed(t, func(t *testing.T, seed uint64) {
		v, b := newVictim(t), fork(t, "main")
		one, other := v.mount(b, false), v.mount(b, false)
		v.hunt(seed, 300*time.Millisecond)
		differIn(t, t.TempDir(), seed, *steps/3, []int{1, 20}[seed%2], one, other)
	})
}

// Each of these calls fails, or shows, if it is made twice.
func TestKilledMountsMakeEachOfManyCallsOnce(t *testing.T) {
	eachKind(t, func(t *testing.T, local bool) {
		const writers, rounds = 6, 20
		v, b := newVictim(t), fork(t, "main")
		dir := v.mount(b, local)
		stop := v.hunt(1, 100*time.Millisecond)
		sh(t, dir, fmt.Sprintf(`for w in $(seq %d); do (for i in $(seq %d); do
			mkdir $w.$i; set -C; echo $i >$w.$i/a; ln $w.$i/a $w.$i/b; mv $w.$i $w-$i; rm $w-$i/a; echo $w $i >>log
			done) & pids+=($!); done; for pid in ${pids[@]}; do wait $pid; done`, writers, rounds))
		stop()
		view := mounted(t, shared.Snapshot(t, b.Name))
		require.Equal(t, fmt.Sprintln(writers*rounds, writers*rounds, writers*rounds), sh(t, view, `echo $(wc -l <log) $(sort -u log | wc -l) $(cat ?-*/* | wc -l)`))
	})
}

func TestKilledMountsKeepWhatProgramsHold(t *testing.T) {
	eachKind(t, func(t *testing.T, local bool) {
		v, b := newVictim(t), fork(t, "main")
		dir := v.mount(b, local)
		sh(t, dir, `echo kept >removed; touch lock; mkdir -p many cwd; cd many; seq -f %0200g 300 | xargs -P8 -n40 touch; sync .`)
		removed, unsent, lock := open(t, dir+"/removed", os.O_RDWR), open(t, dir+"/unsent", os.O_RDWR|os.O_CREATE), open(t, dir+"/lock", os.O_RDWR)
		require.NoError(t, os.Remove(dir+"/removed"))
		require.NoError(t, mount.Sync(dir))
		require.NoError(t, unix.Flock(int(lock.Fd()), unix.LOCK_EX))
		cwd, many := open(t, dir+"/cwd", os.O_RDONLY), open(t, dir+"/many", os.O_RDONLY)
		first, err := many.Readdirnames(1)
		require.NoError(t, err)
		require.NoError(t, os.Remove(dir+"/many/"+first[0]))
		_, err = unsent.WriteString("not closed")
		require.NoError(t, err)

		v.kill()
		v.kill()
		rest, err := many.Readdirnames(-1)
		require.NoError(t, err)
		require.Len(t, rest, 299)
		require.NoError(t, unix.Fadvise(int(removed.Fd()), 0, 0, unix.FADV_DONTNEED))
		contents, err := io.ReadAll(removed)
		require.NoError(t, err)
		require.Equal(t, "kept\n", string(contents))
		require.ErrorIs(t, unix.Flock(int(open(t, dir+"/lock", os.O_RDWR).Fd()), unix.LOCK_EX|unix.LOCK_NB), unix.EAGAIN)
		require.DirExists(t, dir+"/cwd")
		path, err := os.Readlink(fmt.Sprint("/proc/self/fd/", cwd.Fd()))
		require.NoError(t, err)
		require.Equal(t, dir+"/cwd", path)
		require.NoError(t, unsent.Sync())
		require.Equal(t, "not closed", committed(t, b, "unsent"))
		if !local {
			other := mounted(t, b)
			require.ErrorIs(t, unix.Flock(int(open(t, other+"/lock", os.O_RDWR).Fd()), unix.LOCK_EX|unix.LOCK_NB), unix.EAGAIN)
		}
	})
}

func TestAKilledMountShowsNothingStale(t *testing.T) {
	t.Parallel()
	v, b := newVictim(t), fork(t, "main")
	other := mounted(t, b)
	sh(t, other, `mkdir d; for f in $(seq 40) held; do echo old >d/$f; done`)
	dir := v.mount(b, false)
	held := open(t, dir+"/d/held", os.O_RDONLY)
	require.Equal(t, "old\n", sent(t, held))
	sh(t, dir, `cat d/*; stat d/*; ! [ -e d/new ]`)
	v.kill()
	sh(t, other, `for f in $(seq 40) held new; do echo newer >d/$f; done; rm d/7`)
	require.Equal(t, "newer\n", sent(t, held))
	require.Equal(t, survey(t, other), survey(t, dir))
	require.NoFileExists(t, dir+"/d/7")
}

func TestAMountIsKilledAtEachStep(t *testing.T) {
	eachKind(t, func(t *testing.T, local bool) {
		v, b := newVictim(t), fork(t, "main")
		v.killAt("mount.lodged")
		points := []string{"mount.reply", "mount.commit", "mount.committed"}
		if local {
			v.killAt("mount.opened") // when it has taken the branch
			points = []string{"mount.reply", "local.send", "local.sent"}
		}
		dir, plain := v.mount(b, local)+"/steps", t.TempDir()
		require.NoError(t, os.Mkdir(dir, 0o755))
		for _, point := range points {
			for _, step := range []string{"mkdir $P", "set -C; echo one >$P/a", "echo two >>$P/a", "ln $P/a $P/b", "mv $P $P.moved", "rm $P.moved/a"} {
				v.killAt(point)
				sh(t, dir, step+"; sync .", "P="+point)
				sh(t, plain, step, "P="+point)
			}
		}
		require.Equal(t, survey(t, plain), survey(t, mounted(t, shared.Snapshot(t, b.Name))+"/steps"))
	})
}

func TestAJournalIsNotReplayedIntoABranchThatWasTaken(t *testing.T) {
	t.Parallel()
	for _, then := range []string{"nothing", "takeover", "reset"} {
		t.Run(then, func(t *testing.T) {
			t.Parallel()
			v, b := newVictim(t), fork(t, "main")
			early, dir := shared.Snapshot(t, b.Name), v.mount(b, true)
			pid := v.pid()
			require.NoError(t, os.Symlink("1h", v.faults+"/local.send"))
			write(t, dir+"/unsent", "x")
			suspend(t, pid)
			defer unix.Kill(pid, unix.SIGCONT) //nolint:errcheck // it is dead unless the test has failed
			shared.Tine(t, "release", b.Name)
			switch then {
			case "takeover":
				owned(t, b)
			case "reset":
				shared.Tine(t, "reset", b.Name, "--to", early.Name)
			}
			require.NoError(t, unix.Kill(pid, unix.SIGKILL))
			require.ErrorContains(t, mount.Unmount(dir), "not acknowledged")
			_, err := filesOf(b).Stat(t.Context(), "unsent")
			require.ErrorIs(t, err, os.ErrNotExist)
		})
	}
}

func TestKilledMountsFollowResets(t *testing.T) {
	eachKind(t, func(t *testing.T, local bool) {
		v, b := newVictim(t), fork(t, "main")
		dir := v.mount(b, local)
		sh(t, dir, `mkdir -p d/e; seq 99 | tee d/a d/e/b >c; sync .`)
		early, want := shared.Snapshot(t, b.Name), survey(t, dir)
		v.hunt(1, 150*time.Millisecond)
		for round := range 6 {
			sh(t, dir, `echo more >>d/a; mv d/e moved; rm c; echo new >new`)
			if local && round == 0 {
				v.killAt("local.arrived")
			}
			shared.Tine(t, "reset", b.Name, "--to", early.Name)
			require.Equal(t, want, survey(t, dir))
		}
	})
}

// run runs a script by the victim's own program.
func (v *victim) run(script string, args ...string) *exec.Cmd {
	cmd := exec.Command(v.program, append(append([]string{"run"}, args...), "--", "bash", "-euc", script)...)
	cmd.Env = v.env
	return cmd
}

// install puts a new copy of the program in place of the victim's.
func (v *victim) install() {
	sh(v.t, "/", `cp "$FROM" "$TO.new"; mv "$TO.new" "$TO"`, "FROM="+shared.Bin, "TO="+v.program)
}

func TestRunsAndGitsHookOutliveKillsAndAnUpgrade(t *testing.T) {
	t.Parallel()
	b := fork(t, "main")
	v := newVictim(t, append(cluster.Env(b), gitUser...)...)
	v.install()
	v.mount(fork(t, "main"), false)
	first := v.run(`git init -q repo; cd repo; git config core.untrackedCache true; echo 1 | tee a b >c; git add .; git commit -qm one; git status -s
		echo 2 >>a; touch new; echo ready; read; echo 2 >>b; git status -s`, "--local", b.Name)
	proceed, err := first.StdinPipe()
	require.NoError(t, err)
	defer proceed.Close()
	output, err := first.StdoutPipe()
	require.NoError(t, err)
	first.Stderr = first.Stdout
	require.NoError(t, first.Start())
	defer time.AfterFunc(3*patience, func() { _ = first.Process.Kill() }).Stop()
	_, err = io.ReadFull(output, make([]byte, len("ready\n")))
	require.NoError(t, err)

	v.kill()
	v.install()
	var joiners errgroup.Group
	for range 3 {
		joiners.Go(v.run(`echo 2 >>repo/c`, "--local", b.Name).Run)
	}
	require.NoError(t, joiners.Wait())
	running, err := os.Readlink(fmt.Sprint("/proc/", v.pid(), "/exe"))
	require.NoError(t, err)
	require.Equal(t, v.program, running, "the old program would be shown as deleted")

	_, err = io.WriteString(proceed, "\n")
	require.NoError(t, err)
	status, err := io.ReadAll(output)
	require.NoError(t, err)
	require.Equal(t, " M a\n M b\n M c\n?? new\n", string(status))
	require.NoError(t, first.Wait())
	require.Equal(t, "1\n"+strings.Repeat("2\n", 3), committed(t, b, "repo/c"))
	require.NoError(t, filesOf(b).WriteFile(t.Context(), "free", nil, 0o644), "the last run gives the branch up")
}

func TestAHandedOverDeviceOutlivesItsProcess(t *testing.T) {
	eachKind(t, func(t *testing.T, local bool) {
		v, b, dir := newVictim(t), fork(t, "main"), t.TempDir()
		fd, err := unix.Open("/dev/fuse", unix.O_RDWR|unix.O_CLOEXEC, 0)
		require.NoError(t, err)
		require.NoError(t, unix.Mount("given", dir, "fuse", 0, fmt.Sprintf("fd=%d,rootmode=40000,user_id=0,group_id=0,default_permissions", fd)))
		defer func() { require.NoError(t, unix.Unmount(dir, unix.MNT_DETACH)) }()
		_, err = mount.Mount(t.Context(), v.program, v.env, mount.Request{Branch: b.Name, Credentials: b.Credentials, Doors: b.Doors, Dir: fmt.Sprint("/dev/fd/", fd), Local: local})
		require.NoError(t, err)
		v.witness = dir
		write(t, dir+"/f", "one")
		v.kill()
		sh(t, dir, "printf two >>f; sync f")
		require.Equal(t, "onetwo", committed(t, b, "f"))
	})
}

func TestAKilledRunLeavesNoDirectory(t *testing.T) {
	t.Parallel()
	b, temporary := fork(t, "main"), t.TempDir()
	v := newVictim(t, append(cluster.Env(b), "TMPDIR="+temporary)...)
	v.install() // or other tests' runs would share its mount process
	empty := func() bool {
		left, err := os.ReadDir(temporary)
		return err == nil && len(left) == 0
	}
	for _, point := range []string{"visit.made", "mount.attached", "visit.unmounted"} {
		v.killAt(point)
		require.ErrorContains(t, v.run("true", b.Name).Run(), "killed")
		require.Eventually(t, empty, patience, 10*time.Millisecond, "the directory is still there after %s", point)
	}

	require.NoError(t, os.Symlink("1h", v.faults+"/visit.made"))
	stalled := v.run("true", b.Name)
	require.NoError(t, stalled.Start())
	assert.Eventually(t, func() bool { return !empty() }, patience, 10*time.Millisecond)
	time.Sleep(12 * time.Second) // longer than a mount process stays with nothing to serve
	require.NoError(t, stalled.Process.Kill())
	require.ErrorContains(t, stalled.Wait(), "killed")
	require.Eventually(t, empty, patience, 10*time.Millisecond, "the directory of a run that had stalled is still there")
}

// With a budget of next to nothing, a mount that remembers over a thousand files forgets them several times a second.
func TestMountsThatShedFilesMatchADirectory(t *testing.T) {
	eachKind(t, func(t *testing.T, local bool) {
		const ballast = `mkdir ballast; cd ballast; for d in $(seq 12); do mkdir $d; (cd $d; touch $(seq 100)); done`
		v, b := newVictim(t, "TINE_MOUNT_MEMORY_BYTES=1000000", "TINE_PLANTED_BUGS="), fork(t, "main")
		sh(t, owned(t, b), "mkdir work; "+ballast)
		b = fork(t, b.Name)
		dir := v.mount(b, local)
		plain := &actor{Rand: rand.New(rand.NewPCG(*firstSeed, 1)), root: t.TempDir()}
		tine := &actor{Rand: rand.New(rand.NewPCG(*firstSeed, 1)), root: dir + "/work"}
		for round := range 4 {
			for range 25 {
				call, want := plain.shuffle()
				_, got := tine.shuffle()
				require.Equal(t, want, got, "round %d: %s", round, call)
			}
			sh(t, dir, fmt.Sprintf(`echo x >ballast/%d/1; mv ballast/%[1]d ballast/moved%[1]d`, round+1))
			if round%2 == 1 {
				require.NoError(t, mount.Sync(dir))
			}
			require.NoError(t, os.Symlink("0s", v.faults+"/mount.shed"))
			require.Eventually(t, func() bool {
				assert.Equal(t, fmt.Sprintln(1199-round), sh(t, dir, `find ballast -type f -empty | wc -l`))
				_, err := os.Lstat(v.faults + "/mount.shed")
				return err != nil
			}, patience, 100*time.Millisecond, "the mount never forgot most of its files")
			if round%3 == 2 {
				v.kill()
			}
			require.Equal(t, survey(t, plain.root), survey(t, tine.root))
		}
		require.Equal(t, survey(t, plain.root), survey(t, mounted(t, fork(t, b.Name))+"/work"))
	})
}

// The mount takes the branch at its second try, and its process dies before it has recorded that.
func TestAMountThatMeetsARebaseAndThenAKillStillStarts(t *testing.T) {
	v, b := newVictim(t), fork(t, "main")
	v.mount(fork(t, "main"), false)
	v.pid()
	held, release := shared.Stall(t, "rebase.held")
	rebase := shared.Command(t, "rebase", b.Name)
	require.NoError(t, rebase.Start())
	require.Eventually(t, held, patience, time.Millisecond)
	v.killAt("mount.opened")
	time.AfterFunc(time.Second, release)
	sh(t, v.mount(b, true), "echo done >answer; sync answer")
	require.NoError(t, rebase.Wait())
}
