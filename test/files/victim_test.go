package files

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/files/mount"
)

// victim is a shared mount process that one test has to itself, and the heirs that follow it.
type victim struct {
	t               *testing.T
	program, faults string
	env             []string
	pauses          []time.Duration
	witness         string // a mount that says which process serves it
}

func newVictim(t *testing.T, env ...string) *victim {
	t.Helper()
	home, err := os.MkdirTemp("", "victim")
	require.NoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(home) })                                         // the last heir may be opening its log there, after the last mount has gone
	v := &victim{t: t, program: filepath.Join(t.TempDir(), "tine"), faults: t.TempDir()} // another program gets a mount process of its own
	require.NoError(t, os.Symlink(shared.Bin, v.program))
	v.env = append(os.Environ(), "TINE_FAULT_DIR="+v.faults, "XDG_CACHE_HOME="+home, "TINE_PLANTED_BUGS=audit-journal")
	v.env = append(v.env, env...)
	t.Cleanup(func() {
		slices.Sort(v.pauses)
		if v.pauses != nil {
			t.Logf("%d kills: a median pause of %v, and %v at most", len(v.pauses), v.pauses[len(v.pauses)/2], slices.Max(v.pauses))
		}
		if log, _ := os.ReadFile(home + "/tine/mount.log"); t.Failed() {
			t.Logf("%s", log[max(len(log)-6000, 0):])
		}
	})
	return v
}

func (v *victim) mount(b client.Branch, local bool) string {
	v.t.Helper()
	request := mount.Request{Branch: b.Name, Credentials: b.Credentials, Doors: b.Doors, Dir: v.t.TempDir(), Temporary: true, Local: local}
	m, err := mount.Mount(v.t.Context(), v.program, v.env, request)
	require.NoError(v.t, err)
	v.t.Cleanup(func() { _ = m.Close() }) // the test may have
	if v.witness == "" {
		v.witness = m.Dir
	}
	return m.Dir
}

// pid waits for a process that serves the mounts, which by then has an heir.
func (v *victim) pid() int {
	pid, err := mount.ProcessOf(v.witness)
	assert.NoError(v.t, err)
	return pid
}

// kill returns once the next process is serving.
func (v *victim) kill() {
	if pid := v.pid(); pid != 0 {
		defer func(began time.Time) { v.pauses = append(v.pauses, time.Since(began).Round(time.Millisecond)) }(time.Now())
		assert.NoError(v.t, unix.Kill(pid, unix.SIGKILL))
		assert.Eventually(v.t, func() bool { return v.pid() != pid }, patience, time.Millisecond, "no process took over")
	}
}

// killAt has the process die at a step, and checks at the end of the test that it did.
func (v *victim) killAt(point string) {
	link := filepath.Join(v.faults, point)
	require.NoError(v.t, os.Symlink("kill", link), "the last was never reached")
	v.t.Cleanup(func() { require.NoFileExists(v.t, link) })
}

// hunt kills each process after a random time, until stop is called.
func (v *victim) hunt(seed uint64, most time.Duration) (stop func()) {
	const limit = 150 // the mounts are given up if 200 in a row die young
	require.Empty(v.t, v.pauses, "earlier kills would count towards those")
	random, stopped := rand.New(rand.NewPCG(seed, 2)), make(chan struct{})
	var hunter sync.WaitGroup
	hunter.Go(func() {
		for range limit {
			select {
			case <-stopped:
				return
			case <-time.After(time.Duration(random.Int64N(int64(most)))):
				v.kill()
			}
		}
	})
	stop = sync.OnceFunc(func() {
		close(stopped)
		hunter.Wait()
	})
	v.t.Cleanup(stop)
	return stop
}

func eachKind(t *testing.T, run func(t *testing.T, local bool)) {
	t.Parallel()
	for name, local := range map[string]bool{"default": false, "local": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run(t, local)
		})
	}
}
