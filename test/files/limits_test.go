package files

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/files/mount"
)

// Each close commits whatever the mount's other writers have sent so far.
func TestAppendsStayWhole(t *testing.T) {
	plainly := (*os.File).Write
	t.Run("across pages", func(t *testing.T) { appendsStayWhole(t, 60, 70_001, os.O_APPEND, plainly) })
	t.Run("after fcntl", func(t *testing.T) { appendsStayWhole(t, 60, 70_001, 0, plainly) })
	t.Run("across requests", func(t *testing.T) { appendsStayWhole(t, 3, 2_500_001, 0, plainly) })
	t.Run("larger than a commit", func(t *testing.T) { appendsStayWhole(t, 1, 17_000_001, os.O_APPEND, plainly) })
	t.Run("from many buffers", func(t *testing.T) { appendsStayWhole(t, 60, 3000, os.O_APPEND, writeScattered) })
	t.Run("from absent memory", func(t *testing.T) { appendsStayWhole(t, 60, 70_001, 0, writePagedOut(t)) })
}

func writeScattered(file *os.File, line []byte) (int, error) {
	return unix.Writev(int(file.Fd()), slices.Collect(slices.Chunk(line, 3)))
}

// writePagedOut writes from a mapping that lacks every other page.
func writePagedOut(t *testing.T) func(*os.File, []byte) (int, error) {
	return func(file *os.File, line []byte) (int, error) {
		const skew = 1000
		memory, err := unix.Mmap(-1, 0, skew+len(line), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_ANONYMOUS)
		if err != nil {
			return 0, err
		}
		defer func() { assert.NoError(t, unix.Munmap(memory)) }()
		copy(memory[skew:], line)
		for pages := range slices.Chunk(memory, 2*os.Getpagesize()) {
			assert.NoError(t, unix.Madvise(pages[:min(len(pages), os.Getpagesize())], unix.MADV_DONTNEED))
		}
		return file.Write(memory[skew:])
	}
}

func appendsStayWhole(t *testing.T, lines, length, flags int, write func(*os.File, []byte) (int, error)) {
	const writers = 8
	b := fork(t, "main")
	dirs := []string{mounted(t, b), mounted(t, b)}
	var appending sync.WaitGroup
	for writer := range writers {
		appending.Go(func() {
			line := append(bytes.Repeat([]byte{byte('a' + writer)}, length-1), '\n')
			for range lines {
				file, err := os.OpenFile(dirs[writer%2]+"/log", os.O_WRONLY|os.O_CREATE|flags, 0o644)
				if assert.NoError(t, err) {
					_, err = unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_APPEND)
					assert.NoError(t, err)
					_, err = write(file, line)
					assert.NoError(t, err)
					assert.NoError(t, file.Close())
				}
			}
		})
	}
	appending.Wait()
	log := read(t, dirs[0]+"/log")
	require.Equal(t, writers*lines*length, len(log))
	for i, line := range strings.Fields(log) {
		require.True(t, len(line) == length-1 && strings.Trim(line, line[:1]) == "", "line %d is torn", i)
	}
}

func TestAppendsShowInOtherDescriptorsAndMappings(t *testing.T) {
	path := mounted(t, fork(t, "main")) + "/log"
	write(t, path, "one ")
	reader, appender := open(t, path, os.O_RDONLY), open(t, path, os.O_RDWR|os.O_APPEND)
	text := make([]byte, 8)
	_, err := reader.ReadAt(text[:4], 0)
	require.NoError(t, err)
	_, err = appender.WriteString("two ")
	require.NoError(t, err)
	_, err = reader.ReadAt(text, 0)
	require.NoError(t, err)
	require.Equal(t, "one two ", string(text))
	mapped, err := unix.Mmap(int(appender.Fd()), 0, 8, unix.PROT_READ, unix.MAP_PRIVATE)
	require.NoError(t, err)
	require.Equal(t, "one two ", string(mapped))
	require.NoError(t, unix.Munmap(mapped))
}

func TestRewritesShowInOtherDescriptorsAndMappings(t *testing.T) {
	path := mounted(t, fork(t, "main")) + "/f"
	write(t, path, "one two ")
	reader, writer := open(t, path, os.O_RDONLY), open(t, path, os.O_WRONLY|os.O_TRUNC)
	mapped, err := unix.Mmap(int(reader.Fd()), 0, 4, unix.PROT_READ, unix.MAP_SHARED)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(mapped)) }()
	for _, want := range []string{"four", "five", "nine"} {
		_, err = writer.WriteAt([]byte(want), 0)
		require.NoError(t, err)
		require.Equal(t, want, string(mapped))
		text := make([]byte, 4)
		_, err = reader.ReadAt(text, 0)
		require.NoError(t, err)
		require.Equal(t, want, string(text))
	}
}

func TestMountsOverflowToMoreProcessesUntilAllAreOutOfDescriptors(t *testing.T) {
	const limit, processes = 64, 16
	var b client.Branch
	program := filepath.Join(t.TempDir(), "tine") // another program gets a mount process of its own
	require.NoError(t, os.WriteFile(program, fmt.Appendf(nil, "#!/bin/sh\nulimit -n %d\nexec %q \"$@\"\n", limit, shared.Bin), 0o755))
	for n := 0; ; n++ {
		dir := t.TempDir()
		if n%(limit/2) == 0 {
			b = fork(t, "main")
		}
		m, err := mount.Mount(t.Context(), program, os.Environ(), mount.Request{Branch: b.Name, Credentials: b.Credentials, Doors: b.Doors, Dir: dir, Temporary: true})
		if err != nil {
			require.ErrorContains(t, err, "limit of 64 open files")
			require.Equal(t, processes*limit/2, n, "a mount takes one of the half that is not held in reserve")
			require.NoError(t, os.Remove(dir), "nothing is left mounted")
			return
		}
		t.Cleanup(func() { require.NoError(t, m.Close()) })
		if n < limit/2 || n%(limit/2) == 0 {
			write(t, fmt.Sprint(dir, "/", n), "works")
		}
	}
}

// BenchmarkBurstOfMounts has 8,192 forks mounted at once, each of which reads a file.
func BenchmarkBurstOfMounts(b *testing.B) {
	const mounts = 8192
	parent := fork(b, "main")
	require.NoError(b, filesOf(parent).WriteFile(b.Context(), "f", []byte("text"), 0o644))
	requests := make([]mount.Request, mounts)
	var forking errgroup.Group
	forking.SetLimit(256)
	for i := range requests {
		dir := b.TempDir()
		forking.Go(func() error {
			child := fork(b, parent.Name)
			requests[i] = mount.Request{Branch: child.Name, Credentials: child.Credentials, Doors: parent.Doors, Dir: dir, Temporary: true}
			return nil
		})
	}
	require.NoError(b, forking.Wait())
	for b.Loop() {
		live := make([]*mount.Mounted, mounts)
		var mounting errgroup.Group
		for i, request := range requests {
			mounting.Go(func() (err error) {
				if live[i], err = mount.Mount(b.Context(), shared.Bin, os.Environ(), request); err == nil {
					_, err = os.ReadFile(request.Dir + "/f")
				}
				return err
			})
		}
		require.NoError(b, mounting.Wait())
		b.StopTimer()
		descriptors, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", live[0].PID))
		require.NoError(b, err)
		b.ReportMetric(float64(len(descriptors)), "descriptors")
		for _, m := range live {
			require.NoError(b, m.Close())
		}
		b.StartTimer()
	}
}
