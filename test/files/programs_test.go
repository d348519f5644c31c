package files

import (
	"bufio"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/files/mount"
)

// Real programs work through resets, rebases and kills of the mount process, with no sync beforehand. Two rules judge them:
//
//   - To a program a rebase is a merge of main. If main has not changed, nothing that it can observe changes.
//   - After a reset it observes just what it did at the snapshot, once it has opened its SQLite databases again. Those have new numbers.
//
// It writes to main, so it must not run beside the tests that expect main's forks to be empty.
func TestRealProgramsWorkThroughMoves(t *testing.T) {
	for kind, local := range map[string]bool{"default": false, "local": true} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			eachSeed(t, func(t *testing.T, seed uint64) {
				w, random := newWorkshop(t, local), rand.New(rand.NewPCG(seed, 4))
				events := []func(){w.checkpoint, w.stepBack, w.stepBack, w.rebaseAtRest, w.rebaseAtWork}
				w.checkpoint()
				for _, i := range random.Perm(2 * len(events)) {
					w.turn()
					delay := time.Duration(random.IntN(200)) * time.Millisecond
					var killer sync.WaitGroup
					if random.IntN(2) == 0 {
						killer.Go(func() { time.Sleep(delay); w.victim.kill() })
					}
					t.Cleanup(killer.Wait)
					events[i%len(events)]()
					killer.Wait()
				}
				w.turn()
				w.checkBranch()
			})
		})
	}
}

// workshop is a mounted branch with its programs, and what they ought to see.
type workshop struct {
	t         *testing.T
	victim    *victim
	local     bool
	branch    client.Branch
	area, dir string // its directory, in the tree and on this machine
	ask       io.Writer
	answers   *bufio.Reader

	count int // of turns and of main's edits, so far
	workState
	checkpoints []workCheckpoint // each an ancestor of the next
}

type workState struct {
	turns []int
	news  int // main's last edit that the branch has
}

type workCheckpoint struct {
	workState
	snapshot client.Branch
	observed string
}

const workMakefile = `dist/out: source news
	rm -rf dist.new; mkdir -p dist.new/of/$$(tail -1 source); cat $^ >dist.new/out; rm -rf dist; mv dist.new dist
`

func newWorkshop(t *testing.T, local bool) *workshop {
	w := &workshop{t: t, victim: newVictim(t), local: local, area: strings.ReplaceAll(t.Name(), "/", "-")}
	w.inMain("mkdir $0; cd $0; echo 0 >news; git init -qb trunk; git add news; git -c user.name=main -c user.email=main commit -qm news")
	t.Cleanup(func() { sh(t, "/", shared.Bin+" run main -- rm -r "+w.area, shared.AdminEnv()...) })
	w.branch = fork(t, "main")
	w.dir = w.victim.mount(w.branch, local) + "/" + w.area
	write(t, w.dir+"/Makefile", workMakefile)
	w.sh("mkdir deps; touch deps/library lock source notes; head -c 258 /dev/zero >mapped; git switch -qc feature; git add source; git commit -qm start; make -s")

	script, err := filepath.Abs("testdata/resident.py")
	require.NoError(t, err)
	resident := exec.Command("python3", script)
	resident.Dir, resident.Stderr = w.dir, os.Stderr
	ask, err := resident.StdinPipe()
	require.NoError(t, err)
	answers, err := resident.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, resident.Start())
	t.Cleanup(func() {
		assert.NoError(t, ask.Close())
		assert.NoError(t, resident.Wait())
	})
	w.ask, w.answers = ask, bufio.NewReader(answers)
	w.turn()
	return w
}

func (w *workshop) inMain(script string) {
	shared.Tine(w.t, "run", "main", "--", "sh", "-ec", script, w.area)
}

func (w *workshop) sh(script string) string {
	w.t.Helper()
	return sh(w.t, w.dir, script, gitUser...)
}

// tell gives the resident a line, and checks that all which it holds has just the branch's turns.
func (w *workshop) tell(line string) {
	w.t.Helper()
	require.Equal(w.t, fmt.Sprintln(w.turns, "others=[] locked=True same=True"), w.say(line))
}

func (w *workshop) say(line string) string {
	w.t.Helper()
	_, err := fmt.Fprintln(w.ask, line)
	require.NoError(w.t, err)
	answer, err := w.answers.ReadString('\n')
	require.NoError(w.t, err)
	return answer
}

// turn ends with the build, so that a local mount has yet to send that.
func (w *workshop) turn() {
	w.count++
	w.turns = append(slices.Clip(w.turns), w.count)
	w.tell(fmt.Sprint(w.count))
	w.sh(fmt.Sprintf("echo %d >>source; git commit -qam %[1]d; make -s", w.count))
}

// observe leaves out SQLite's shared memory, which a mere reader changes, and its databases' numbers. Its pools would fail if a rebase changed those.
func (w *workshop) observe() string {
	w.t.Helper()
	w.tell("")
	return w.sh(`find . ! -name '*-shm' -printf '%p %y %m %T@ ' \( -name '*.db' -o -printf '%i ' \) \( -type d -printf '\n' -o -printf '%s %n\n' \) | sort
		find . -type f ! -name '*-shm' -exec cksum {} + | sort
		git --no-optional-locks status -sb -uno; git reflog; make -q || echo stale`)
}

// sharePage has another client write to a page that the resident has stored to.
func (w *workshop) sharePage() {
	w.say("scribble")
	mark := fmt.Sprint(w.count % 10)
	shared.Tine(w.t, "run", w.branch.Name, "--", "sh", "-ec", "printf $1 | dd of=$0/mapped bs=1 seek=257 conv=notrunc,fsync status=none", w.area, mark)
	w.say("settle")
	require.Equal(w.t, mark, w.sh("tail -c 1 mapped"), "a mapping undid a synced write")
}

func (w *workshop) checkpoint() {
	if !w.local { // which has no other writer
		w.sharePage()
	}
	if !w.local { // see test/bugs/files/A-sqlite-in-a-default-mount-loses-commits-that-the-snapshot-has
		require.NoError(w.t, mount.Sync(w.dir))
	}
	snapshot := shared.Snapshot(w.t, w.branch.Name)
	w.checkpoints = append(w.checkpoints, workCheckpoint{w.workState, snapshot, w.observe()})
}

func (w *workshop) stepBack() {
	last := w.checkpoints[len(w.checkpoints)-1]
	w.checkpoints = w.checkpoints[:max(len(w.checkpoints)-1, 1)]
	w.sh("rm -r deps; mkdir deps") // which no turn touches, so a local mount has sent no change of it
	w.say("scribble")
	reset(w.t, w.branch, last.snapshot)
	w.say("settle")
	w.say("reconnect")
	w.workState = last.workState
	require.Equal(w.t, last.observed, w.observe(), "after a reset")
}

func (w *workshop) rebase() {
	reply, err := shared.Client.Rebase(w.t.Context(), api.RebaseRequest{Branch: w.branch.Name})
	if assert.NoError(w.t, err) {
		assert.True(w.t, reply.Landed)
	}
}

func (w *workshop) rebaseAtRest() {
	if w.sh("cat news") != shared.Tine(w.t, "run", "main", "--", "cat", w.area+"/news") { // a reset has stepped over a rebase
		w.rebaseAtWork()
	}
	before := w.observe()
	w.rebase()
	require.Equal(w.t, before, w.observe(), "after a rebase onto a main that has not changed")
}

// rebaseAtWork has main edit an input before the branch builds again, so that only the rebase can make that build stale.
func (w *workshop) rebaseAtWork() {
	w.count++
	w.news = w.count
	w.inMain(fmt.Sprintf("echo %d >$0/news", w.news))
	w.turn()
	var rebasing sync.WaitGroup
	defer rebasing.Wait()
	rebasing.Go(w.rebase)
	for range 3 {
		w.count++
		w.turns = append(w.turns, w.count)
		w.tell(fmt.Sprint(w.count))
	}
	rebasing.Wait()
	require.Equal(w.t, fmt.Sprintln(w.news), w.sh("make -s; tail -1 dist/out"))
}

// checkBranch reads a fork, which has only what was sent.
func (w *workshop) checkBranch() {
	const look = `git fsck --no-dangling; git log --format=%s; cat source dist/out; cksum mapped`
	const rows = `python3 -c 'import sqlite3
for mode in "wal", "delete": print(*(n for n, in sqlite3.connect(mode + ".db").execute("SELECT n FROM turns ORDER BY n")))'`
	dir := mounted(w.t, fork(w.t, w.branch.Name)) + "/" + w.area
	require.Equal(w.t, w.sh(look), sh(w.t, dir, look))
	require.Equal(w.t, strings.Repeat(strings.Trim(fmt.Sprint(w.turns), "[]")+"\n", 2), sh(w.t, dir, rows))
}
