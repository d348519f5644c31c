package files

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/files/mount"
)

// heirs returns the processes that began as one, whether or not they have taken over.
func (v *victim) heirs() (pids []int) {
	all, _ := filepath.Glob("/proc/[0-9]*/cmdline")
	for _, path := range all {
		if line, _ := os.ReadFile(path); string(line) == v.program+"\x00mount-heir\x00" {
			pid, _ := strconv.Atoi(strings.Split(path, "/")[2])
			pids = append(pids, pid)
		}
	}
	return pids
}

func TestOneHeirTakesOverFromAProcessThatIsKilledInAnUpgrade(t *testing.T) {
	t.Parallel()
	v, b := newVictim(t), fork(t, "main")
	v.install()
	dir := v.mount(b, true)
	write(t, dir+"/f", "one")
	v.install()
	v.killAt("mount.upgrade")
	v.mount(fork(t, "main"), true)
	require.Eventually(t, func() bool { return len(v.heirs()) == 2 }, patience, 10*time.Millisecond, "there are more than the process and its heir")
	sh(t, dir, "for i in $(seq 50); do mkdir $i; printf . >>f; done; sync f")
	require.Equal(t, "one"+strings.Repeat(".", 50), committed(t, b, "f"))
}

// 'go build' and 'make' touch a program that is up to date. An upgrade would pause every mount.
func TestAProgramThatIsOnlyTouchedIsNoUpgrade(t *testing.T) {
	t.Parallel()
	v := newVictim(t)
	v.install()
	v.mount(fork(t, "main"), true)
	first := v.pid()
	require.NoError(t, os.Chtimes(v.program, time.Time{}, time.Now().Add(time.Hour)))
	v.mount(fork(t, "main"), true)
	require.Equal(t, first, v.pid())
	v.install()
	v.mount(fork(t, "main"), true)
	require.NotEqual(t, first, v.pid())
}

// The journal still has each version of a file that the mount has shed.
func TestAKilledMountDoesNotReviveFilesThatItHadShed(t *testing.T) {
	t.Parallel()
	const files, rounds = 8, 3
	v, b := newVictim(t, "TINE_MOUNT_MEMORY_BYTES=1000000", "TINE_PLANTED_BUGS="), fork(t, "main")
	sh(t, owned(t, b), "mkdir d ballast; cd ballast; touch $(seq 1100)")
	b = fork(t, b.Name)
	dir := v.mount(b, true)
	open(t, dir+"/ballast/1", os.O_RDONLY) // so the mount goes on shedding, and its journal is too large to be rewritten
	for round := range rounds {
		sh(t, dir, fmt.Sprintf(`cd d; for f in $(seq %d); do echo %d >>$f; done; sync .; ln -s 0s $FAULT`, files, round), "FAULT="+v.faults+"/local.unlisted")
		require.Eventually(t, func() bool {
			_, err := os.Lstat(v.faults + "/local.unlisted")
			return err != nil
		}, patience, 10*time.Millisecond, "the mount never forgot the directory")
	}
	v.kill()
	sh(t, dir, `for f in d/*; do echo last >>$f; done`)
	require.NoError(t, mount.Sync(dir))
	for f := range files {
		require.Equal(t, "0\n1\n2\nlast\n", committed(t, b, fmt.Sprint("d/", f+1)))
	}
}

// The kernel keeps a page locked while a write fills part of it, and writes a dirty one before it drops that. Both need an answer.
func TestAnHeirAnswersWhatHoldsThePagesThatItDrops(t *testing.T) {
	t.Parallel()
	b := forkWithFile(t, strings.Repeat(".", 3*4096))
	storeIn(t, b, `
os.symlink("kill", f"{FAULTS}/mount.write")
os.pwrite(fd, b"w", 4096 + 1)
assert not os.path.islink(f"{FAULTS}/mount.write")
os.fsync(fd)
store(0)
os.kill(int(os.getxattr(".", "system.tine.process")), signal.SIGKILL)
os.fsync(fd)`, "TINE_WAIT_PAGES=1h")
	require.Equal(t, "m"+strings.Repeat(".", 4096)+"w"+strings.Repeat(".", 2*4096-2), committed(t, b, "f"))
}
