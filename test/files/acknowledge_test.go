package files

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/files/mount"
	"github.com/tinedb/tine/test/cluster"
)

func TestSyncAndUnmountReportADroppedWrite(t *testing.T) {
	b, dir := fork(t, "main"), t.TempDir()
	shared.Tine(t, "mount", b.Name, dir)
	t.Cleanup(func() { _ = mount.Unmount(dir) })
	write(t, dir+"/notes", "first")
	owner := t.TempDir()
	shared.Tine(t, "mount", "--local", b.Name, owner)
	t.Cleanup(func() { _ = mount.Unmount(owner) })

	require.ErrorIs(t, os.Chmod(dir+"/notes", 0o600), syscall.EBUSY)
	require.NoError(t, mount.Sync(dir), "a call that failed has dropped nothing")
	sh(t, dir, `echo second >> notes`)
	require.ErrorContains(t, mount.Sync(dir), `a write to "notes" was dropped`)
	require.NoError(t, mount.Unmount(owner))

	_, err := open(t, dir+"/unclosed", os.O_CREATE|os.O_WRONLY).WriteString("kept")
	require.NoError(t, err)
	require.NoError(t, mount.Sync(dir))
	require.Equal(t, "kept", committed(t, b, "unclosed"))
	require.ErrorContains(t, mount.Unmount(dir), `a write to "notes" was dropped`)
	require.ErrorContains(t, mount.Unmount(dir), "nothing is mounted")
	require.ErrorContains(t, mount.Sync(dir), "not in a mounted branch")
}

func TestUnmountOfALocalMountThatHasEnded(t *testing.T) {
	for how, end := range map[string]func(name string){
		"released": func(name string) { shared.Tine(t, "release", name) },
		"discarded": func(name string) {
			require.NoError(t, shared.Client.Discard(t.Context(), api.DiscardRequest{Branches: []string{name}}))
		},
	} {
		b := fork(t, "main")
		dir, _ := ownedAlone(t, b)
		write(t, dir+"/f", "text")
		end(b.Name)
		require.Eventually(t, func() bool { return describe(os.Stat(dir)) == "ESTALE" }, patience, 10*time.Millisecond, how)
		require.Error(t, mount.Sync(dir), how)
		require.NoError(t, mount.Unmount(dir), how)
	}
}

func TestUnmountUnderAWriterKeepsEveryWriteThatSucceeded(t *testing.T) {
	b := fork(t, "main")
	dir, _ := ownedAlone(t, b)
	file, wrote := open(t, dir+"/log", os.O_CREATE|os.O_WRONLY|os.O_APPEND), make(chan int, 1)
	go func() {
		for n := 0; ; n++ {
			if _, err := file.WriteString("x"); err != nil {
				wrote <- n
				return
			}
		}
	}()
	require.Eventually(t, func() bool { return read(t, dir+"/log") != "" }, patience, time.Millisecond)
	require.NoError(t, mount.Unmount(dir))
	require.Len(t, committed(t, b, "log"), <-wrote)
	require.NoError(t, filesOf(b).Mkdir(t.Context(), "free", 0o755))
}

func TestSynchronousCallsAreCommittedBeforeClose(t *testing.T) {
	b := fork(t, "main")
	dir := mounted(t, b)
	_, err := unix.Pwritev2(int(open(t, dir+"/log", os.O_CREATE|os.O_WRONLY|os.O_APPEND).Fd()), [][]byte{[]byte("line")}, -1, unix.RWF_DSYNC)
	require.NoError(t, err)
	require.Equal(t, "line", committed(t, b, "log"))

	open(t, dir+"/new", os.O_CREATE|os.O_WRONLY)
	require.NoError(t, open(t, dir, os.O_RDONLY).Sync())
	require.Empty(t, committed(t, b, "new"))
}

func TestRemovingOneNameOfAFileThatAnotherMountLinkedKeepsItsWrites(t *testing.T) {
	b := fork(t, "main")
	dir := mounted(t, b)
	for i := range 10 {
		name := fmt.Sprint("f", i)
		write(t, dir+"/"+name, "")
		file := open(t, dir+"/"+name, os.O_WRONLY)
		require.NoError(t, filesOf(b).Link(t.Context(), name, name+".kept"))
		require.NoError(t, os.Remove(dir+"/"+name))
		_, err := file.WriteString("last")
		require.NoError(t, err)
		require.NoError(t, file.Close())
		require.Equal(t, "last", committed(t, b, name+".kept"))
	}
}

func TestLocalMountRefusesLinksThatItCouldNotSend(t *testing.T) {
	b := fork(t, "main")
	dir := owned(t, b)
	deep := dir + strings.Repeat("/"+strings.Repeat("d", 250), 14)
	require.NoError(t, os.MkdirAll(deep, 0o755))
	write(t, deep+"/0", "text")
	links := 1
	for ; os.Link(deep+"/0", fmt.Sprint(deep, "/", links)) == nil; links++ {
	}
	require.ErrorIs(t, os.Link(deep+"/0", deep+"/more"), syscall.EMLINK)
	require.Greater(t, links, 50)
	write(t, dir+"/later", "kept")
	require.NoError(t, mount.Sync(dir))
	require.Equal(t, "kept", committed(t, b, "later"))
}

func TestMountInsideAMountIsRefusedBeforeAnythingIsMade(t *testing.T) {
	dir, link := mounted(t, fork(t, "main")), filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Mkdir(dir+"/empty", 0o755))
	require.NoError(t, os.Symlink(dir+"/empty", link))
	inner := fork(t, "main")
	for _, place := range []string{dir + "/new", dir + "/new/deeper", dir + "/empty", link, link + "/new"} {
		require.Contains(t, cluster.Run(t, shared.Command(t, "mount", inner.Name, place)).Stderr, "inside another branch's mount")
	}
	require.Len(t, survey(t, dir+"/empty"), 0)
	require.NoDirExists(t, dir+"/new")
}
