package files

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tinedb/tine/client"
)

const scannedFiles = 1500

func scannable(t *testing.T) client.Branch {
	b := fork(t, "main")
	require.NoError(t, filesOf(b).WriteFiles(t.Context(), sourceTree(scannedFiles, 100)))
	return b
}

// scan looks at every file without listing anything, as git does.
func scan(dir string) (seen []string) {
	for i := range scannedFiles {
		seen = append(seen, describe(os.Lstat(dir+"/"+sourcePath(i))))
	}
	return seen
}

// scoutOf returns a mount process's one scout. Its first recall gives it another child, the heir.
func scoutOf(t *testing.T, pid int) int {
	find := `for child in $(cat /proc/%d/task/*/children); do if grep -qa mount-scout /proc/$child/cmdline; then echo $child; fi; done`
	scout, err := strconv.Atoi(strings.TrimSpace(sh(t, "/", fmt.Sprintf(find, pid))))
	require.NoError(t, err)
	return scout
}

func TestScanSeesWhatLookupsWould(t *testing.T) {
	b := scannable(t)
	plain, _ := mountedAlone(t, b, "TINE_MOUNT_NO_EPOCHS=1")
	dir, pid := mountedAlone(t, b)
	require.Equal(t, scan(plain), scan(dir))

	// Files that a scout brought can be read and changed, and the scan goes on without it.
	require.NoError(t, syscall.Kill(scoutOf(t, pid), syscall.SIGKILL))
	last := "/" + sourcePath(scannedFiles-1)
	require.Equal(t, read(t, plain+last), read(t, dir+last))
	sh(t, dir, `cd src/p1; echo more >> q3/f1080.c; rm q4/*; mv q5 moved; mv q6/f1160.c q7/f1180.c`)
	require.Equal(t, scan(plain), scan(dir))
	require.Equal(t, survey(t, plain+"/src"), survey(t, dir+"/src"))
}

func TestScanThatRacesAWriterLeavesNothingStale(t *testing.T) {
	parent := scannable(t)
	for round := range 6 {
		b := fork(t, parent.Name)
		dir, files := mounted(t, b), filesOf(b)
		var scans errgroup.Group
		for i := range 400 + 100*round {
			_, err := os.Lstat(dir + "/" + sourcePath(i))
			require.NoError(t, err)
		}
		scans.Go(func() error { scan(dir); return nil })
		for i := scannedFiles - 1; i > 0; i -= 49 {
			require.NoError(t, files.Remove(t.Context(), sourcePath(i)))
		}
		require.NoError(t, scans.Wait())
		for i := range scannedFiles {
			_, err := os.Lstat(dir + "/" + sourcePath(i))
			require.Equal(t, i > 0 && (scannedFiles-1-i)%49 == 0, os.IsNotExist(err), "file %d: %v", i, err)
		}
	}
}

func TestStalledScoutHoldsUpNoWriterAndHidesNoWrite(t *testing.T) {
	b := scannable(t)
	dir, pid := mountedAlone(t, b, shared.FaultEnv(), "TINE_WAIT_SCOUT=5s") // a scout that the scan has overtaken is given no names
	reached := shared.Arm(t, "mount.scouted", "1h")
	scan(dir)
	require.True(t, reached())
	stalled := scoutOf(t, pid)
	require.NoError(t, filesOf(b).Remove(t.Context(), sourcePath(270)))
	require.NoFileExists(t, dir+"/"+sourcePath(270))
	require.ErrorIs(t, syscall.Kill(stalled, 0), syscall.ESRCH, "the mount answered while names were still in a scout's hands")
}
