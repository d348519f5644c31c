package files

import (
	"bytes"
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// sent returns what sendfile gives of a small file, without asking for its size.
func sent(t *testing.T, file *os.File) string {
	t.Helper()
	r, w, err := os.Pipe()
	require.NoError(t, err)
	defer r.Close()
	buf := make([]byte, 4096)
	_, err = unix.Sendfile(int(w.Fd()), int(file.Fd()), new(int64), len(buf))
	require.NoError(t, err)
	require.NoError(t, w.Close())
	n, _ := r.Read(buf)
	return string(buf[:n])
}

func TestSendfileSeesEachAcknowledgedAppend(t *testing.T) {
	t.Parallel()
	for _, writer := range []string{"mount", "local mount", "local cut", "local run", "merge"} {
		t.Run(writer, func(t *testing.T) {
			t.Parallel()
			b := fork(t, "main")
			dir := mounted(t, b)
			sh(t, dir, "touch read written renamed")
			held := []*os.File{open(t, dir+"/read", os.O_RDONLY), open(t, dir+"/written", os.O_RDWR), open(t, dir+"/renamed", os.O_RDONLY)}
			other := b
			if writer == "merge" {
				other = fork(t, b.Name)
			}
			otherDir, want := mountWith(t, other, strings.HasPrefix(writer, "local")).Dir, ""
			sh(t, otherDir, "mv renamed moved")
			for _, letter := range "abcdef" {
				script := "printf " + string(letter) + " | tee -a read written moved"
				switch writer {
				case "local cut":
					sh(t, otherDir, script)
					shared.Snapshot(t, b.Name)
				case "local run":
					shared.Tine(t, "run", "--local", b.Name, "--", "sh", "-c", script)
				default:
					sh(t, otherDir, script+"; sync .")
				}
				if writer == "merge" {
					require.Empty(t, shared.Merge(t, other.Name).Conflicts)
				}
				want += string(letter)
				for _, file := range held {
					require.Equal(t, want, sent(t, file), file.Name())
				}
			}
		})
	}
}

// Each mount's commit waits for the other mount, which must answer in the middle of its own.
func TestMountsThatAppendAtOnceBothSeeAllOfIt(t *testing.T) {
	t.Parallel()
	b := fork(t, "main")
	one, other := mounted(t, b), mounted(t, b)
	write(t, one+"/log", "")
	logs := []*os.File{open(t, one+"/log", os.O_RDWR|os.O_APPEND), open(t, other+"/log", os.O_RDWR|os.O_APPEND)}
	for round := 1; round <= 20; round++ {
		var appends sync.WaitGroup
		for _, log := range logs {
			appends.Go(func() {
				_, err := log.WriteString("x")
				assert.NoError(t, err)
				assert.NoError(t, log.Sync())
			})
		}
		appends.Wait()
		for _, log := range logs {
			require.Len(t, sent(t, log), 2*round)
		}
	}
}

func TestAReadShowsOneVersionOfAFileThatOthersOverwrite(t *testing.T) {
	t.Parallel()
	const size, writes = 80, 150
	b := fork(t, "main")
	require.NoError(t, filesOf(b).WriteFile(t.Context(), "f", bytes.Repeat([]byte{0}, size), 0o644))
	held := open(t, mounted(t, b)+"/f", os.O_RDONLY) // while the branch is calm, and so with the kernel's pages
	var writing errgroup.Group
	for writer := range 3 {
		file := open(t, mounted(t, b)+"/f", os.O_WRONLY|os.O_SYNC)
		writing.Go(func() (err error) {
			for i := 0; i < writes && err == nil; i++ {
				_, err = file.WriteAt(bytes.Repeat([]byte{byte(3*i + writer)}, size), 0)
			}
			return err
		})
	}
	written := make(chan error, 1)
	go func() { written <- writing.Wait() }()
	torn, seen := 0, make([]byte, size)
	for len(written) == 0 {
		_, err := held.ReadAt(seen, 0)
		require.NoError(t, err)
		if bytes.Count(seen, seen[:1]) != size {
			torn++
		}
	}
	require.NoError(t, <-written)
	require.Zero(t, torn)
}

func TestSendfileSeesAnAppendInEachOfManyMounts(t *testing.T) {
	b := fork(t, "main")
	writer, want := mounted(t, b), "x"
	sh(t, writer, "printf x >f")
	held := make([]*os.File, 120) // more than the scouts take errands
	for i := range held {
		held[i] = open(t, mounted(t, b)+"/f", os.O_RDONLY)
	}
	for range 4 {
		sh(t, writer, "printf y >>f")
		want += "y"
		for _, file := range held {
			require.Equal(t, want, sent(t, file))
		}
	}
}

// The stall is longer than a lease, at whose end a writer stops waiting for a mount that is silent.
func TestAnAppendWaitsForAMountThatIsSlowToLearnTheSize(t *testing.T) {
	t.Parallel()
	b, faults := fork(t, "main"), t.TempDir()
	writer := mounted(t, b)
	sh(t, writer, "printf x >f")
	dir, _ := mountedAlone(t, b, "TINE_FAULT_DIR="+faults)
	held := open(t, dir+"/f", os.O_RDONLY)
	require.NoError(t, os.Symlink("9s", faults+"/mount.size"))
	sh(t, writer, "printf y >>f")
	require.Equal(t, "xy", sent(t, held))
	require.NoFileExists(t, faults+"/mount.size")
}
