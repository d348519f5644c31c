package files

import (
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/files/mount"
)

func reset(t *testing.T, b, to client.Branch) {
	t.Helper()
	_, err := shared.Client.Reset(t.Context(), api.ResetRequest{Branch: b.Name, To: to.Name})
	require.NoError(t, err)
}

// inBothMounts runs a test with each kind, in a new fork.
func inBothMounts(t *testing.T, test func(t *testing.T, b client.Branch, dir string)) {
	t.Parallel()
	for kind, local := range map[string]bool{"default": false, "local": true} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			b := fork(t, "main")
			test(t, b, mountWith(t, b, local).Dir)
		})
	}
}

// scramble makes random changes among a few names, of which many fail.
func scramble(random *rand.Rand, root string) {
	path := func() string {
		parts := []string{root}
		for range 1 + random.IntN(3) {
			parts = append(parts, string(rune('a'+random.IntN(3))))
		}
		return filepath.Join(parts...)
	}
	for range random.IntN(40) {
		switch p := path(); random.IntN(12) {
		case 0, 1, 2:
			_ = os.MkdirAll(p, 0o755)
		case 3, 4, 5:
			_ = os.WriteFile(p, fmt.Append(nil, random.IntN(1000)), 0o644)
		case 6:
			_ = os.Rename(p, path())
		case 7:
			_ = os.Link(p, path())
		case 8:
			_ = os.Symlink(fmt.Sprint("nowhere", random.IntN(3)), p+"-link")
		case 9:
			_ = os.Chmod(p, 0o700|os.FileMode(random.IntN(64)))
		case 10:
			_ = os.Remove(p)
		default:
			_ = os.RemoveAll(path() + "/a")
		}
	}
}

func TestAMountShowsEachSnapshotThatItIsResetTo(t *testing.T) {
	inBothMounts(t, func(t *testing.T, b client.Branch, dir string) {
		random, root := rand.New(rand.NewPCG(1, 2)), filepath.Join(dir, "scrambled")
		require.NoError(t, os.Mkdir(root, 0o755))
		var checkpoints []client.Branch
		var trees []map[string]string
		for round := range 60 {
			scramble(random, root)
			if round%3 == 0 {
				checkpoints, trees = append(checkpoints, shared.Snapshot(t, b.Name)), append(trees, survey(t, root))
				require.Equal(t, trees[len(trees)-1], survey(t, filepath.Join(mounted(t, checkpoints[len(trees)-1]), "scrambled")), round)
			} else if round%2 == 0 {
				require.NoError(t, mount.Sync(dir))
			}
			scramble(random, root)
			to := max(random.IntN(len(trees)), random.IntN(len(trees)))
			reset(t, b, checkpoints[to])
			if round%4 != 0 { // or the next begins with parts that the mount has not seen
				require.Equal(t, trees[to], survey(t, root), round)
			}
		}
	})
}

func TestProgramsCarryOnThroughAReset(t *testing.T) {
	inBothMounts(t, func(t *testing.T, b client.Branch, dir string) {
		sh(t, dir, "mkdir work; cd work; echo one > log; echo first > edited; echo same > same; echo lock > lock; git init -q; git add .; git -c user.name=a -c user.email=a@b commit -qm a")
		work := filepath.Join(dir, "work")
		checkpoint := shared.Snapshot(t, b.Name)
		log, edited, same := open(t, work+"/log", os.O_WRONLY|os.O_APPEND), open(t, work+"/edited", os.O_RDONLY), open(t, work+"/same", os.O_RDWR)
		lock, unsent := open(t, work+"/lock", os.O_RDONLY), open(t, work+"/unsent", os.O_CREATE|os.O_RDWR)
		require.NoError(t, syscall.Flock(int(lock.Fd()), syscall.LOCK_EX))
		write(t, work+"/edited", "other\n")
		require.Equal(t, "other\n", read(t, work+"/edited"))
		for _, file := range []*os.File{log, unsent} {
			_, err := file.WriteString("stepped over\n")
			require.NoError(t, err)
		}

		require.Equal(t, work+"\nedited\nlock\nlog\nsame\n",
			sh(t, work, fmt.Sprintf("%s reset %s --to %s > /dev/null; /bin/pwd -P; ls; ! flock -n lock true", shared.Bin, b.Name, checkpoint.Name), shared.AdminEnv()...))
		_, err := log.WriteString("two\n")
		require.NoError(t, err)
		_ = log.Sync() // a default mount reports, once, that the reset has dropped a write
		require.NoError(t, log.Close())
		require.Equal(t, "one\ntwo\n", read(t, work+"/log"))
		contents, err := io.ReadAll(edited)
		require.NoError(t, err)
		require.Equal(t, "first\n", string(contents))
		_, err = same.WriteString("S")
		require.NoError(t, err)
		require.NoError(t, same.Close())
		_ = unsent.Close()

		require.NoError(t, mount.Sync(dir))
		require.Equal(t, " M log\n M same\n", sh(t, work, "git status --short"))
		require.Equal(t, survey(t, work), survey(t, mounted(t, shared.Snapshot(t, b.Name))+"/work"))
	})
}

func TestAStoreToAMappingDoesNotOutliveAReset(t *testing.T) {
	inBothMounts(t, func(t *testing.T, b client.Branch, dir string) {
		write(t, dir+"/mapped", "before")
		script := `python3 -c '
import mmap, subprocess, sys
with open("mapped", "r+b") as f, mmap.mmap(f.fileno(), 0) as m:
    m[:] = b"undone"
    subprocess.run(sys.argv[1:], check=True, stdout=subprocess.DEVNULL, close_fds=False)
    m[:1] = b"B"
' %s reset %s --to %s; cat mapped`
		require.Equal(t, "Before", sh(t, dir, fmt.Sprintf(script, shared.Bin, b.Name, shared.Snapshot(t, b.Name).Name), shared.AdminEnv()...))
	})
}

// The kernel shows an overwrite to readers while the mount is still keeping its writer waiting.
func TestAWriteThatWasSeenBeforeAResetDoesNotLandAfterIt(t *testing.T) {
	t.Parallel()
	b, faults := fork(t, "main"), t.TempDir()
	dir, _ := mountedAloneWith(t, b, []string{"--local"}, "TINE_FAULT_DIR="+faults)
	write(t, dir+"/marks", "--")
	checkpoint, stall := shared.Snapshot(t, b.Name), filepath.Join(faults, "local.passing")
	file := open(t, dir+"/marks", os.O_RDWR)
	seen := make([]byte, 2)
	for attempt := 0; string(seen) != "ab"; attempt++ {
		require.Less(t, attempt, 10, "the write never came during the stall")
		_, err := file.WriteAt([]byte("a-"), 0)
		require.NoError(t, err)
		require.Equal(t, "a-", read(t, dir+"/marks"))
		require.NoError(t, os.Symlink("2s", stall))
		var calls sync.WaitGroup
		calls.Go(func() {
			_, err := shared.Client.Reset(t.Context(), api.ResetRequest{Branch: b.Name, To: checkpoint.Name})
			assert.NoError(t, err)
		})
		require.Eventually(t, func() bool { _, err := os.Lstat(stall); return err != nil }, patience, time.Millisecond, "waiting for the mount to hear of the reset")
		var returned atomic.Bool
		calls.Go(func() {
			_, err = file.WriteAt([]byte("b"), 1)
			returned.Store(true)
		})
		require.Eventually(t, func() bool {
			_, _ = file.ReadAt(seen, 0)
			return seen[1] == 'b' || returned.Load()
		}, patience, time.Millisecond, "waiting for the write to show")
		calls.Wait()
		if string(seen) == "ab" {
			require.Equal(t, "--", read(t, dir+"/marks"))
			require.Equal(t, "--", committed(t, b, "marks"))
			require.ErrorIs(t, err, syscall.ESTALE)
		}
	}
	_, err := file.WriteAt([]byte("c"), 1)
	require.NoError(t, err)
	require.NoError(t, file.Sync())
	require.Equal(t, "-c", committed(t, b, "marks"))
}

// Each snapshot has its number in every file, and the branch is reset to them in order. So no reader may see the number fall.
func TestNoProgramSeesPartOfAReset(t *testing.T) {
	inBothMounts(t, func(t *testing.T, b client.Branch, dir string) {
		paths := strings.Fields("n/a/edited n/b/edited n/a/replaced n/b/replaced")
		var steps []client.Branch
		for i := range 20 {
			sh(t, dir, fmt.Sprintf("for d in n/a n/b; do mkdir -p $d; printf %03d | tee $d/edited > $d/new; mv $d/new $d/replaced; done", i))
			steps = append(steps, shared.Snapshot(t, b.Name))
		}
		reset(t, b, steps[0])
		var highest atomic.Int64
		var done atomic.Bool
		var programs sync.WaitGroup
		for _, path := range paths {
			programs.Go(func() {
				for !done.Load() {
					floor, seen := highest.Load(), int64(0)
					contents, err := os.ReadFile(filepath.Join(dir, path))
					_, _ = fmt.Sscanf(string(contents), "%3d", &seen)
					if !assert.NoError(t, err) || !assert.GreaterOrEqual(t, seen, floor, path) {
						return
					}
					highest.CompareAndSwap(floor, seen)
					time.Sleep(100 * time.Microsecond)
				}
			})
		}
		programs.Go(func() {
			for i := 0; !done.Load() && assert.NoError(t, os.Mkdir(fmt.Sprint(dir, "/n/a/", i), 0o755)); i++ {
				time.Sleep(time.Millisecond)
			}
		})
		for i, step := range steps {
			reset(t, b, step)
			highest.Store(int64(i))
			time.Sleep(20 * time.Millisecond)
		}
		done.Store(true)
		programs.Wait()
		require.Equal(t, survey(t, dir+"/n"), survey(t, mounted(t, shared.Snapshot(t, b.Name))+"/n"))
	})
}

func TestAChangeOutwaitsAMountThatIsSlowToShowAReset(t *testing.T) {
	t.Parallel()
	b, faults := fork(t, "main"), t.TempDir()
	dir, _ := mountedAloneWith(t, b, []string{"--local"}, "TINE_FAULT_DIR="+faults)
	checkpoint, stall := shared.Snapshot(t, b.Name), filepath.Join(faults, "local.arrived")
	write(t, dir+"/undone", "")
	require.NoError(t, os.Symlink("3s", stall))
	var resetting sync.WaitGroup
	defer resetting.Wait()
	resetting.Go(func() { reset(t, b, checkpoint) })
	require.Eventually(t, func() bool { _, err := os.Lstat(stall); return err != nil }, patience, time.Millisecond, "waiting for the mount to move")
	require.NoError(t, os.Mkdir(dir+"/later", 0o755))
	require.True(t, stored(t, b, "later").Mode.IsDir())
}

func TestCachedFilesFollowAReset(t *testing.T) {
	t.Parallel()
	ctx, b := t.Context(), fork(t, "main")
	files, err := client.OpenCachedFiles(ctx, b.Doors, b.Credentials)
	require.NoError(t, err)
	defer files.Close()
	require.NoError(t, files.WriteFile(ctx, "cached", []byte("before"), 0o644))
	checkpoint := shared.Snapshot(t, b.Name)
	for range 5 {
		require.NoError(t, files.WriteFile(ctx, "cached", []byte("after"), 0o644))
		reset(t, b, checkpoint)
		contents, err := files.ReadFile(ctx, "cached")
		require.NoError(t, err)
		require.Equal(t, "before", string(contents))
	}
}

func TestAResetMendsABranchWhoseMountHasDied(t *testing.T) {
	t.Parallel()
	b := fork(t, "main")
	dir, process := ownedAlone(t, b)
	sh(t, dir, "echo whole > state")
	whole := shared.Snapshot(t, b.Name)
	sh(t, dir, "echo sent > state; sync state; echo lost > state")
	process.Stop(syscall.SIGKILL, 0)
	_, err := shared.Client.Reset(t.Context(), api.ResetRequest{Branch: b.Name, To: whole.Name})
	require.ErrorIs(t, err, client.ErrOwned)

	shared.Tine(t, "release", b.Name)
	require.NotEqual(t, "whole\n", committed(t, b, "state"))
	marked := shared.Snapshot(t, b.Name)
	reset(t, b, whole)
	require.Empty(t, lossesOf(t, b.Name))
	require.Equal(t, "whole\n", committed(t, b, "state"))
	reset(t, b, marked)
	require.Len(t, lossesOf(t, b.Name), 1)
}

func TestAReleaseEndsAResetThatWaitsForAMount(t *testing.T) {
	b := fork(t, "main")
	dir, process := ownedAlone(t, b)
	sh(t, dir, "echo before > state")
	checkpoint := shared.Snapshot(t, b.Name)
	sh(t, dir, "echo after > state; sync state")
	reached := shared.Arm(t, "move.decided", "200ms")
	var resetting sync.WaitGroup
	resetting.Go(func() { reset(t, b, checkpoint) })
	require.Eventually(t, reached, time.Minute, time.Millisecond)
	process.Stop(syscall.SIGKILL, 0)
	shared.Tine(t, "release", b.Name)
	resetting.Wait()
	require.Equal(t, "before\n", committed(t, b, "state"))
}

func TestAPausedMountShowsNothingThatAResetHasUndone(t *testing.T) {
	t.Parallel()
	b := fork(t, "main")
	dir, pid := mountedAlone(t, b)
	sh(t, dir, "echo before > state")
	checkpoint := shared.Snapshot(t, b.Name)
	script := `echo after > state; cat state > /dev/null
		mkfifo $TMPDIR/reset
		python3 -c 'import os, signal; os.write(os.open("state", os.O_WRONLY), b"unsent"); os.kill(%[1]d, signal.SIGSTOP); os.open(os.environ["TMPDIR"] + "/reset", os.O_RDONLY)' &
		cd /; until grep -q 'T (stopped)' /proc/%[1]d/status; do sleep 0.01; done
		%[2]s reset %[3]s --to %[4]s > /dev/null || echo refused; : > $TMPDIR/reset
		(sleep 0.3; kill -CONT %[1]d) &
		cat %[5]s/state; wait`
	env := append(shared.AdminEnv(), "TMPDIR="+t.TempDir())
	require.Equal(t, "before\n", sh(t, dir, fmt.Sprintf(script, pid, shared.Bin, b.Name, checkpoint.Name, dir), env...))
	require.Equal(t, "before\n", committed(t, b, "state"))
}

// A local mount may be sending its changes for a reader when the fence comes.
func TestAMountThatIsBeingReadFollowsAReset(t *testing.T) {
	inBothMounts(t, func(t *testing.T, b client.Branch, dir string) {
		sh(t, dir, "echo before > state")
		checkpoint, outside := shared.Snapshot(t, b.Name), filesOf(b)
		var done atomic.Bool
		var users sync.WaitGroup
		defer done.Store(true)
		users.Go(func() {
			for !done.Load() {
				_ = os.WriteFile(dir+"/state", []byte("after"), 0o644) // which a reset may refuse
				time.Sleep(100 * time.Microsecond)
			}
		})
		for range 4 {
			users.Go(func() {
				for !done.Load() {
					_, _ = outside.ReadDir(t.Context(), "")
				}
			})
		}
		for i := range 30 {
			if i == 29 {
				done.Store(true)
				users.Wait()
			}
			shared.Tine(t, "reset", b.Name, "--to", checkpoint.Name)
		}
		require.Equal(t, "before\n", read(t, dir+"/state"))
		require.Equal(t, "before\n", committed(t, b, "state"))
	})
}

// A mount sends its changes after a second, so nearly every reset here steps over some that the door knows nothing of.
func TestAResetUndoesWhatALocalMountHasNotSent(t *testing.T) {
	t.Parallel()
	eachSeed(t, func(t *testing.T, seed uint64) {
		v, b := newVictim(t), fork(t, "main")
		dir := v.mount(b, true)
		a := &actor{Rand: rand.New(rand.NewPCG(seed, 3)), root: dir + "/shuffled"}
		require.NoError(t, os.Mkdir(a.root, 0o755))
		shuffle := func(most int) {
			for range a.IntN(most) {
				a.shuffle()
			}
		}
		for round := range 30 {
			shuffle(20)
			checkpoint, want := shared.Snapshot(t, b.Name), survey(t, a.root)
			shuffle(4)
			require.NoError(t, mount.Sync(dir), round)
			shuffle(8)
			if round%5 == 0 {
				v.killAt("local.passing")
			}
			reset(t, b, checkpoint)
			require.Equal(t, want, survey(t, a.root), round)
		}
		require.Equal(t, survey(t, a.root), survey(t, mounted(t, shared.Snapshot(t, b.Name))+"/shuffled"))
	})
}

func TestALockOutlastsAResetThatChangesItsFilesOtherNames(t *testing.T) {
	inBothMounts(t, func(t *testing.T, b client.Branch, dir string) {
		sh(t, dir, "mkdir other; touch held; ln held other/early")
		checkpoint := shared.Snapshot(t, b.Name)
		require.NoError(t, syscall.Flock(int(open(t, dir+"/held", os.O_RDWR).Fd()), syscall.LOCK_EX))
		for _, change := range []string{"ln held late", "rm other/early", "mv other moved"} {
			sh(t, dir, change)
			reset(t, b, checkpoint)
			require.Equal(t, "2\n2\n", sh(t, dir, "for f in held other/early; do flock -n $f echo free || stat -c %h $f; done"), change)
		}
	})
}

func TestAMountIsTakenOverWithACommitThatAResetHasOvertaken(t *testing.T) {
	t.Parallel()
	v, b := newVictim(t), fork(t, "main")
	dir := v.mount(b, false)
	write(t, dir+"/state", "before")
	checkpoint, file := shared.Snapshot(t, b.Name), open(t, dir+"/state", os.O_WRONLY|os.O_TRUNC)
	_, err := file.WriteString("after")
	require.NoError(t, err)
	held := v.faults + "/mount.succeeding"
	write(t, held+".held", "")
	require.NoError(t, os.Symlink("hold", held))
	v.killAt("mount.committed")
	var syncing sync.WaitGroup
	syncing.Go(func() { _ = file.Sync() }) // which the reset may fail
	require.Eventually(t, func() bool { _, err := os.Lstat(held); return err != nil }, patience, time.Millisecond)
	reset(t, b, checkpoint)
	require.NoError(t, os.Remove(held+".held"))
	syncing.Wait()
	require.Equal(t, "before", read(t, dir+"/state"))
	require.Equal(t, "before", committed(t, b, "state"))
}
