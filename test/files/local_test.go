package files

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/base/child"
	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/files/mount"
	filewire "github.com/tinedb/tine/internal/files/wire"
	"github.com/tinedb/tine/test/cluster"
)

// ownedAlone mounts a branch with --local in a process of its own, which the test may kill.
func ownedAlone(t *testing.T, b client.Branch) (dir string, process *child.Process) {
	t.Helper()
	dir = t.TempDir()
	cmd := exec.Command(shared.Bin, "mount", "--local", "--foreground", "--json", b.Name, dir)
	cmd.Env = cluster.Env(b)
	ready, err := cmd.StdoutPipe()
	require.NoError(t, err)
	process, err = child.Start(cmd, syscall.SIGKILL)
	require.NoError(t, err)
	t.Cleanup(func() {
		process.Stop(syscall.SIGKILL, 0)
		_ = mount.Unmount(dir) // which reports the death
	})
	require.NoError(t, json.NewDecoder(ready).Decode(new(mount.Mounted)))
	return dir, process
}

// attributes lists all that git's index records.
const attributes = `find . -printf '%p %y %i %m %U %T@ %C@ ' \( -type d -printf '\n' -o -printf '%s %n\n' \) | sort`

func TestLocalMountMatchesADirectory(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		// Each round is in a fork of the last, so that it starts with directories that it has not listed.
		b, plain := fork(t, "main"), t.TempDir()
		for round := range uint64(4) {
			dir := owned(t, b)
			differIn(t, plain, seed<<8|round, *steps/2, *steps, dir)
			b = fork(t, b.Name)
			view := mounted(t, fork(t, b.Name))
			require.Equal(t, survey(t, plain), survey(t, view))
			require.Equal(t, sh(t, dir, attributes), sh(t, view, attributes))
		}
	})
}

func TestLocalGitRereadsNothingInAFork(t *testing.T) {
	b := fork(t, "main")
	sh(t, mounted(t, b), `git init -q .; mkdir -p d/e; seq 9 > a; seq 5 > d/b; seq 7 > d/e/c; ln d/b linked; git add .; git commit -qm one`, gitUser...)
	b = fork(t, b.Name)
	dir := owned(t, b)
	sh(t, dir, `git diff-files --exit-code; git mv d moved; echo more >> linked; seq 3 > new; ln -s a s; git add -A; git commit -qm two
		git checkout -q HEAD~1; git checkout -q -; git gc -q; git status -s`, gitUser...)
	sh(t, mounted(t, fork(t, b.Name)), `git diff-files --exit-code; git fsck --no-progress; [ "$(git log --format=%s)" = $'two\none' ]`)
}

var gitUser = []string{"GIT_AUTHOR_NAME=a", "GIT_AUTHOR_EMAIL=a@example.com", "GIT_COMMITTER_NAME=a", "GIT_COMMITTER_EMAIL=a@example.com"}

func TestLocalWriteThroughALinkWhoseOtherNameWasNeverListed(t *testing.T) {
	b := fork(t, "main")
	sh(t, mounted(t, b), `mkdir -p far/away; echo one > a; ln a far/away/b; ln a far/c`)
	sh(t, owned(t, b), `exec 3>>a; mv far near; rm a near/c; echo two >&3; exec 3>&-`)
	require.Equal(t, "one\ntwo\n", committed(t, b, "near/away/b"))
}

// A writer puts a number in a file, a row, an object and another file, in turn. Any instant has them within one of each other, in that order.
func TestLocalCutsAreOneInstant(t *testing.T) {
	b := fork(t, "main")
	db := cluster.SQL(t, b)
	dir, _ := mountedAloneWith(t, b, []string{"--local"}, "TINE_WAIT_REWRITE=5s") // a cut finds the file empty if its writer stalls for longer
	_, err := db.Exec(t.Context(), `CREATE TABLE turn AS SELECT 0 AS n`)
	require.NoError(t, err)
	writer := exec.Command("bash", "-euc", `coproc psql -Atq
		for ((n = 1; ; n++)); do
			echo $n > first
			echo "UPDATE turn SET n = $n RETURNING n;" >&${COPROC[1]}; read <&${COPROC[0]}
			mkdir d$n; echo $n > d$n/n; ln -s d$n next; mv -T next last; rm -rf d$((n - 1))
		done`)
	writer.Dir, writer.Env, writer.Stderr = dir, cluster.Env(b), os.Stderr
	writing, err := child.Start(writer, syscall.SIGKILL)
	require.NoError(t, err)
	defer writing.Stop(syscall.SIGKILL, 0)
	require.Eventually(t, func() bool { _, err := os.Lstat(dir + "/last"); return err == nil }, patience, time.Millisecond)

	seen := map[int]bool{}
	for cuts, deadline := 0, time.Now().Add(patience); cuts < 15 || len(seen) <= 5 && time.Now().Before(deadline); cuts++ {
		cut := shared.Snapshot(t, b.Name)
		var row int
		require.NoError(t, cluster.SQL(t, cut).QueryRow(t.Context(), `SELECT n FROM turn`).Scan(&row))
		target, err := filesOf(cut).Readlink(t.Context(), "last")
		require.NoError(t, err)
		first, last := number(t, committed(t, cut, "first")), number(t, committed(t, cut, target+"/n"))
		require.True(t, first >= row && row >= last && last >= first-1, "file %d, row %d, file %d", first, row, last)
		seen[row] = true
	}
	require.Greater(t, len(seen), 5, "the writer hardly ran")
}

func number(t *testing.T, text string) int {
	t.Helper()
	n, err := strconv.Atoi(strings.TrimSpace(text))
	require.NoError(t, err)
	return n
}

func TestLocalChangesReachEveryReader(t *testing.T) {
	parent := fork(t, "main")
	b := fork(t, parent.Name)
	other := mounted(t, b)
	require.NoFileExists(t, other+"/f") // under a lease
	dir := owned(t, b)
	for i, reads := range []func() string{
		func() string { return read(t, other+"/f") },
		func() string { return read(t, other+"/f") },
		func() string { return committed(t, b, "f") },
		func() string { return committed(t, fork(t, b.Name), "f") },
		func() string {
			_, added, _ := strings.Cut(shared.Tine(t, "diff", b.Name, "--patch"), "\n+version")
			return "version" + added[:3]
		},
		func() string { shared.Merge(t, b.Name); return committed(t, parent, "f") },
	} {
		want := fmt.Sprintln("version", i)
		write(t, dir+"/f", want)
		require.Equal(t, want, reads())
	}
}

func TestLocalMountThatRestsIsReadWithoutBeingAsked(t *testing.T) {
	b := fork(t, "main")
	dir, process := ownedAlone(t, b)
	other := mounted(t, b)
	for round := range 3 {
		want := fmt.Sprintln("round", round)
		sh(t, dir, "printf '"+want+"' > f")
		for range 3 { // with pauses in which the other mount takes a lease
			require.Equal(t, want, read(t, other+"/f"))
			time.Sleep(100 * time.Millisecond)
		}
		suspend(t, process.PID())
		got, err := filesOf(b).ReadFile(t.Context(), "f")
		require.NoError(t, errors.Join(syscall.Kill(process.PID(), syscall.SIGCONT), err))
		require.Equal(t, want, string(got))
	}
}

func TestLocalMountServesRealPrograms(t *testing.T) {
	b := fork(t, "main")
	const check = `python3 -c "
import os, sqlite3
assert os.getxattr('db', 'user.kind') == b'sqlite'
print(sqlite3.connect('db').execute('SELECT count(*), (SELECT * FROM pragma_integrity_check) FROM t').fetchone())"
		./hello; diff -r copy "$SOURCE"`
	env := []string{"TINE=" + shared.Bin, "BRANCH=" + b.Name, "SOURCE=" + strings.TrimSpace(sh(t, "/", "go env GOROOT")) + "/src/net"}
	sh(t, "/", `"$TINE" run --local "$BRANCH" -- bash -euc '
		for writer in 1 2 3; do python3 -c "$0" & done; wait
		echo "int main() { return 0; }" | gcc -x c -o hello -
		mkdir copy; tar -C "$SOURCE" -c . | tar -C copy -x' "
import os, sqlite3
db = sqlite3.connect('db', timeout=60, isolation_level=None)
db.executescript('PRAGMA synchronous = off; PRAGMA mmap_size = 1000000; CREATE TABLE IF NOT EXISTS t (n)')
for n in range(200): db.execute('INSERT INTO t VALUES (?)', [n])
os.setxattr('db', 'user.kind', b'sqlite')"`, append(env, shared.AdminEnv()...)...)
	require.Equal(t, "(600, 'ok')\n", sh(t, mounted(t, b), check, env...))
}

func TestLocalMountKeepsOtherWritersOut(t *testing.T) {
	b := fork(t, "main")
	source := fork(t, b.Name)
	require.NoError(t, filesOf(source).WriteFile(t.Context(), "merged", nil, 0o644))
	dir := t.TempDir()
	shared.Tine(t, "mount", "--local", b.Name, dir)
	write(t, dir+"/f", "mine")

	require.ErrorIs(t, filesOf(b).WriteFile(t.Context(), "f", nil, 0o644), client.ErrOwned)
	require.ErrorIs(t, os.Mkdir(mounted(t, b)+"/d", 0o755), syscall.EBUSY)
	_, err := shared.Client.Merge(t.Context(), api.MergeRequest{Branch: source.Name})
	require.ErrorIs(t, err, client.ErrOwned)
	second := cluster.Run(t, shared.Command(t, "run", "--local", "--owner", "7", b.Name, "--", "true")) // which cannot join it
	require.Equal(t, 1, second.Status)
	require.Contains(t, second.Stderr, dir)
	require.Contains(t, cluster.Run(t, shared.Command(t, "mount", "--local", b.Name, t.TempDir())).Stderr, dir)
	require.Contains(t, cluster.Run(t, shared.Command(t, "run", "--local", "main", "--", "true")).Stderr, "fork it first")

	shared.Tine(t, "unmount", dir)
	shared.Merge(t, source.Name)
	for range 3 {
		shared.Tine(t, "run", b.Name, "--local", "--", "sh", "-c", "printf ! >> f; test -e merged")
	}
	require.Equal(t, "mine!!!", shared.Tine(t, "run", "--local", shared.Snapshot(t, b.Name).Name, "--", "cat", "f"))
}

func TestLocalMountThatIsPausedOrDead(t *testing.T) {
	t.Parallel()
	b := fork(t, "main")
	dir, process := ownedAlone(t, b)
	refused := func() {
		t.Helper()
		failures := make(chan error, 2)
		go func() { _, err := filesOf(b).Stat(t.Context(), "closed"); failures <- err }()
		go func() { _, err := shared.Client.Fork(t.Context(), api.ForkRequest{From: b.Name}); failures <- err }()
		for range cap(failures) {
			err := <-failures
			require.ErrorIs(t, err, client.ErrOwned)
			require.ErrorContains(t, err, "tine release")
		}
	}
	sh(t, dir, "echo closed > closed")
	suspend(t, process.PID())
	refused()
	require.NoError(t, syscall.Kill(process.PID(), syscall.SIGCONT))
	require.Equal(t, "closed\n", committed(t, fork(t, b.Name), "closed"))

	// Nothing but each way of acknowledging can get a batch sent.
	for name, acknowledge := range map[string]string{
		"fsync": "echo fsync > fsync; sync fsync", "o_sync": "echo o_sync | dd of=o_sync oflag=sync status=none", "tine": `echo tine > tine; "$TINE" sync .`,
	} {
		sh(t, dir, acknowledge, "TINE="+shared.Bin)
		process.Stop(syscall.SIGKILL, 0)
		require.Contains(t, shared.Tine(t, "release", b.Name), "without what it had not acknowledged")
		require.Equal(t, name+"\n", committed(t, b, name))
		dir, process = ownedAlone(t, b)
	}

	sh(t, dir, "echo sent > sent")
	require.Contains(t, shared.Tine(t, "release", b.Name), "had sent its changes")
	require.Equal(t, "sent\n", committed(t, b, "sent"))
	require.Eventually(t, func() bool { return digest(os.ReadFile(dir+"/sent")) == "ESTALE" }, patience, 10*time.Millisecond)
}

func TestLocalMountThatIsKilledLeavesAPastState(t *testing.T) {
	t.Parallel()
	const synced, made = 500, 3000 // several batches' worth
	b := fork(t, "main")
	dir, process := ownedAlone(t, b)
	sh(t, dir, fmt.Sprintf(`python3 -c "
import os
for n in range(1, %d):
    with open('new', 'w') as f: f.write(str(n))
    os.link('new', 'latest~'); os.rename('latest~', 'latest'); os.rename('new', str(n))
    if n == %d: os.fsync(os.open('.', os.O_RDONLY))"`, made, synced))
	process.Stop(syscall.SIGKILL, 0)
	shared.Tine(t, "release", b.Name)

	latest := number(t, committed(t, b, "latest"))
	require.GreaterOrEqual(t, latest, synced)
	entries, err := filesOf(b).ReadDir(t.Context(), "")
	require.NoError(t, err)
	kept := 0
	for _, entry := range entries {
		if n, err := strconv.Atoi(entry.Name()); err == nil {
			require.LessOrEqual(t, n, latest)
			require.Len(t, entry.Name(), int(entry.Size()))
			kept++
		}
	}
	require.Contains(t, []int{latest - 1, latest}, kept)
}

func TestLocalMappedWritesSurvive(t *testing.T) {
	b := fork(t, "main")
	dir := owned(t, b)
	file := open(t, dir+"/f", os.O_CREATE|os.O_RDWR)
	require.NoError(t, file.Truncate(3<<20))
	mapped, err := unix.Mmap(int(file.Fd()), 0, 3<<20, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(mapped)) }()
	require.NoError(t, file.Close())
	for round := range 3 {
		for at := 4090; at < len(mapped)-20; at += 3 * 4096 {
			copy(mapped[at:], fmt.Sprint("across pages ", round))
		}
		require.Equal(t, digest(mapped, nil), digest([]byte(committed(t, fork(t, b.Name), "f")), nil))
	}
}

func TestLocalEditOfALargeFileStoresOnlyTheEdit(t *testing.T) {
	b := fork(t, "main")
	sh(t, owned(t, b), `head -c 40M /dev/urandom > large; truncate -s 100G large`)
	child := fork(t, b.Name)
	sh(t, owned(t, child), `printf x | dd of=large bs=1 seek=20000000 conv=notrunc,fsync status=none; printf y >> large`)
	before, after := extentsOf(t, b, "large"), extentsOf(t, child, "large")
	var added int64
	for id := range after {
		if !before[id] {
			added += id.Size()
		}
	}
	require.Equal(t, int64(2), added)
	sh(t, "/", `cmp -n 20000000 $A/large $B/large; cmp -i 20000001 -n 30M $A/large $B/large; [ $(tail -c 1 $B/large) = y ]`, "A="+mounted(t, fork(t, b.Name)), "B="+mounted(t, fork(t, child.Name)))
}

func extentsOf(t *testing.T, b client.Branch, path string) map[blob.ID]bool {
	session := filewire.Open(b.Doors.File, b.Doors.TLS, b.Credentials.User, b.Credentials.Secret)
	reply, err := filewire.Call(t.Context(), session, filewire.StatCall, filewire.StatRequest{Path: path})
	require.NoError(t, err)
	blobs := map[blob.ID]bool{}
	for _, e := range reply.File.Extents {
		if e.Blob != "" {
			blobs[e.Blob] = true
		}
	}
	return blobs
}

func TestLocalRemovedFileStaysUsable(t *testing.T) {
	b := fork(t, "main")
	dir := owned(t, b)
	sh(t, dir, `seq 100000 > f; sync f`)
	file, want := open(t, dir+"/f", os.O_RDWR|os.O_APPEND), sh(t, "/", "seq 100000")
	sh(t, dir, `rm f; sync .`)
	shared.AwaitPruning(t)
	for range 6 {
		more := strings.Repeat("x", 1<<20)
		_, err := file.WriteString(more)
		require.NoError(t, err)
		want += more
	}
	require.NoError(t, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
	require.Equal(t, digest([]byte(want), nil), whole(file))
}

func TestLocalMountOutlivesANode(t *testing.T) {
	b := fork(t, "main")
	dir := owned(t, b)
	reached := shared.Arm(t, "tree.committed", "kill")
	sh(t, dir, `mkdir d; for i in $(seq 300); do echo $i > d/$i; done; mv d e; sync .; echo more >> e/7`)
	require.True(t, reached())
	require.Equal(t, survey(t, dir), survey(t, mounted(t, fork(t, b.Name))))
	awaitNodes(t)
}
