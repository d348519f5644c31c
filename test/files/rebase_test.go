package files

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/files/mount"
)

// It writes to main, so it must not run beside the tests that expect main's forks to be empty.
func TestProgramsLoseNothingInARebase(t *testing.T) {
	for kind, local := range map[string]bool{"default": false, "local": true} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			b := fork(t, "main")
			writeThroughRebases(t, b, mountWith(t, b, local).Dir)
		})
		t.Run(kind+" killed", func(t *testing.T) {
			t.Parallel()
			v, b := newVictim(t), fork(t, "main")
			dir := v.mount(b, local)
			v.hunt(1, 60*time.Millisecond)
			writeThroughRebases(t, b, dir)
		})
	}
}

func writeThroughRebases(t *testing.T, b client.Branch, dir string) {
	ctx, main, news := t.Context(), filesOf(shared.Branch(t, "main")), "news-for-"+b.Name
	sh(t, dir, "mkdir rebased; echo start > rebased/log")
	log := open(t, dir+"/rebased/log", os.O_WRONLY|os.O_APPEND)
	workingDirectory, err := os.OpenRoot(dir + "/rebased")
	require.NoError(t, err)
	defer workingDirectory.Close()
	var done atomic.Bool
	var writer sync.WaitGroup
	written := 0
	writer.Go(func() {
		for ; !done.Load(); written++ {
			_, err := log.WriteString("line\n")
			if !assert.NoError(t, err) || !assert.NoError(t, workingDirectory.WriteFile(fmt.Sprint(written), []byte("whole"), 0o644)) {
				return
			}
			time.Sleep(2 * time.Millisecond)
		}
	})
	defer writer.Wait()
	defer done.Store(true)
	for i := range 6 {
		require.NoError(t, main.WriteFile(ctx, news, fmt.Append(nil, i), 0o644))
		reply, err := shared.Client.Rebase(ctx, api.RebaseRequest{Branch: b.Name})
		require.NoError(t, err)
		require.True(t, reply.Landed)
		require.Equal(t, fmt.Sprint(i), read(t, dir+"/"+news))
		time.Sleep(30 * time.Millisecond)
	}
	require.NoError(t, main.Remove(ctx, news))
	done.Store(true)
	writer.Wait()
	require.NoError(t, log.Close())
	require.NoError(t, mount.Sync(dir))

	want, kept := "start\n"+strings.Repeat("line\n", written), mounted(t, shared.Snapshot(t, b.Name))+"/rebased"
	require.Equal(t, want, read(t, kept+"/log"))
	require.Equal(t, strings.Repeat("whole", written), sh(t, kept, "cat [0-9]*"))
	require.Equal(t, survey(t, kept), survey(t, dir+"/rebased"))
}

func TestOpenFilesOutlastAResetAcrossRebases(t *testing.T) {
	inBothMounts(t, func(t *testing.T, b client.Branch, dir string) {
		sh(t, dir, "mkdir across; cd across; echo before | tee plain linked; ln linked other")
		before := shared.Snapshot(t, b.Name)
		files := map[string]*os.File{"plain": open(t, dir+"/across/plain", os.O_RDWR), "other": open(t, dir+"/across/linked", os.O_RDWR)}
		workingDirectory, err := os.OpenRoot(dir + "/across")
		require.NoError(t, err)
		defer workingDirectory.Close()
		replace := func(want, with string) {
			t.Helper()
			for name, f := range files {
				got := make([]byte, len(want))
				_, err := f.ReadAt(got, 0)
				require.NoError(t, err, name)
				require.Equal(t, want, string(got), name)
				_, err = f.WriteAt([]byte(with), 0)
				require.NoError(t, err, name)
				require.NoError(t, f.Sync(), name)
				got, err = workingDirectory.ReadFile(name)
				require.NoError(t, err, name)
				require.Equal(t, with+"\n", string(got), name)
			}
		}
		for range 2 {
			shared.Tine(t, "rebase", b.Name)
		}
		replace("before", "second")
		after := shared.Snapshot(t, b.Name)
		shared.Tine(t, "reset", b.Name, "--to", before.Name)
		replace("before", "thirds")
		shared.Tine(t, "reset", b.Name, "--to", after.Name)
		replace("second", "fourth")
		require.Equal(t, "fourth\nfourth\nfourth\n", sh(t, mounted(t, shared.Snapshot(t, b.Name)), "cat across/*"))
	})
}
