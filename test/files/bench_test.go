package files

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/base/codec"
)

var (
	treeFiles   = flag.Int("files", 100_000, "files in the benchmarks' tree")
	tarFiles    = flag.Int("unpack", 30_000, "files in BenchmarkUnpack's archive")
	manyMounts  = flag.Int("mounts", 2000, "branches in BenchmarkManyMounts")
	outlastTerm = 10 * time.Second
)

func sourcePath(i int) string { return fmt.Sprintf("src/p%d/q%d/f%d.c", i/1000, i/25%40, i) }

// sourceTree is C files of log-normal size around median, 25 to a directory.
func sourceTree(count int, median float64) func(func(client.File) bool) {
	return func(yield func(client.File) bool) {
		random := rand.New(rand.NewPCG(1, 0))
		for i := range count {
			line := fmt.Sprintf("/* %x */\n", random.Uint64())
			padding := strings.Repeat(line, int(median*math.Exp(random.NormFloat64()))/len(line))
			text := fmt.Sprintf("#include <stdio.h>\n%sint f%d(void) { return puts(\"%[2]d\"); }\n", padding, i)
			if !yield(client.File{Path: sourcePath(i), Data: []byte(text)}) {
				return
			}
		}
	}
}

func plainTree(b *testing.B, count int, median float64) string {
	dir := b.TempDir()
	for file := range sourceTree(count, median) {
		require.NoError(b, os.MkdirAll(filepath.Dir(dir+"/"+file.Path), 0o755))
		write(b, dir+"/"+file.Path, string(file.Data))
	}
	return dir
}

// race times a script on the disk and in a mount by turns, and prints the medians.
func race(b *testing.B, name, plain, mount string, runs int, rest time.Duration, script string) {
	var times [2][]time.Duration
	for range runs {
		time.Sleep(rest)
		for i, dir := range []string{plain, mount} {
			start := time.Now()
			sh(b, dir, script)
			times[i] = append(times[i], time.Since(start))
		}
	}
	disk, tine := slices.Sorted(slices.Values(times[0]))[runs/2], slices.Sorted(slices.Values(times[1]))[runs/2]
	fmt.Printf("%-34s disk %8.3fs  mount %8.3fs  %6.2fx\n", name, disk.Seconds(), tine.Seconds(), float64(tine)/float64(disk))
}

func BenchmarkRepository(b *testing.B) {
	plain, prepared := plainTree(b, *treeFiles, 1000), fork(b, "main")
	files := filesOf(prepared)
	require.NoError(b, files.WriteFiles(b.Context(), sourceTree(*treeFiles, 1000)))
	sh(b, plain, `git init -q; git add .; git -c user.name=n -c user.email=e -c gc.auto=0 commit -qm all; git repack -adq --window=0
		printf 'prog.a: $(patsubst %%.c,%%.o,$(wildcard src/p0/q[0-7]/*.c))\n\tar rcs $@ $^\n' > Makefile; sync -f .`)
	sh(b, mounted(b, prepared), `cp -a $PLAIN/.git $PLAIN/Makefile .; git status -s`, "PLAIN="+plain)

	group, err := shared.Client.Branches(b.Context(), api.ForkRequest{From: prepared.Name, Count: 2})
	require.NoError(b, err)
	dir := mounted(b, group[0])
	race(b, "git status, first in a fork", plain, dir, 1, 0, "git status -s")
	race(b, "git status, first in its sibling", plain, mounted(b, group[1]), 1, 0, "git status -s")
	race(b, "git status, warm", plain, dir, 7, 0, "git status -s")
	race(b, "git status, after 10 s idle", plain, dir, 3, outlastTerm, "git status -s")
	race(b, "make -j8, 200 C files, first", plain, dir, 1, 0, "make -sj8 CFLAGS=-O2")
	race(b, "make -j8, 200 C files, again", plain, dir, 5, 0, "make -Bsj8 CFLAGS=-O2")
	race(b, "grep 10,000 files, first", plain, dir, 1, 0, "grep -rc puts src/p?")
	race(b, "grep 10,000 files, warm", plain, dir, 3, 0, "grep -rc puts src/p?")
	race(b, "edit 20 files and commit", plain, dir, 3, 0,
		"sed -i '$a//' src/p1/q1?/f*[05]0.c src/p2/q1?/f*00.c; git -c user.name=n -c user.email=e -c gc.auto=0 commit -qam edit")
}

func BenchmarkUnpack(b *testing.B) {
	archive := b.TempDir() + "/src.tar"
	sh(b, plainTree(b, *tarFiles, 1000), `tar -cf $TAR src`, "TAR="+archive)
	plain, dir := b.TempDir(), mounted(b, fork(b, "main"))
	race(b, "tar -x", plain, dir, 1, 0, "tar -xf "+archive)
	race(b, "rename the directory", plain, dir, 3, 0, "mv src* src$RANDOM")
	race(b, "rm -r", plain, dir, 1, 0, "rm -r src*")
}

func BenchmarkLargeFile(b *testing.B) {
	branch := fork(b, "main")
	plain, dir := b.TempDir(), mounted(b, branch)
	race(b, "write 1 GiB and fsync", plain, dir, 1, 0, "dd if=/dev/zero of=big bs=1M count=1024 conv=fsync status=none")
	branch = fork(b, branch.Name)
	dir = mounted(b, branch)
	race(b, "read 1 GiB, first in a fork", plain, dir, 1, 0, "dd if=big of=/dev/null bs=1M status=none")
	race(b, "edit one byte and fsync", plain, dir, 5, 0, "echo | dd of=big bs=1 seek=$((RANDOM * 30000)) conv=notrunc,fsync status=none")
	extents := stored(b, branch, "big").Extents
	fmt.Printf("each edit stores its byte, and a list of up to %d extents in %d bytes\n", len(extents), len(codec.Marshal(extents)))
	race(b, "SQLite, 200 commits", plain, dir, 3, 0,
		"{ echo 'CREATE TABLE IF NOT EXISTS t (n);'; seq -f 'INSERT INTO t VALUES (%g);' 200; } | sqlite3 db")
}

func cpuOf(b *testing.B, pids ...int) (total time.Duration) {
	for _, pid := range pids {
		fields := strings.Fields(read(b, fmt.Sprintf("/proc/%d/stat", pid)))
		for _, field := range fields[13:15] {
			ticks, err := strconv.Atoi(field)
			require.NoError(b, err)
			total += time.Duration(ticks) * 10 * time.Millisecond
		}
	}
	return total
}

func ownCPU(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// rollout makes the standard rollout's 900 file reads and 100 file writes.
func rollout(seed uint64, dir string) (err error) {
	random := rand.New(rand.NewPCG(seed, 0))
	zipf := rand.NewZipf(random, 1.1, 1, uint64(*treeFiles-1))
	for i := 0; i < 1000 && err == nil; i++ {
		path := dir + "/" + sourcePath(int(zipf.Uint64()*7919)%*treeFiles)
		switch n := random.IntN(10); {
		case n == 0:
			err = os.WriteFile(path, make([]byte, 8000), 0o644)
		case n == 1:
			_, err = os.ReadDir(filepath.Dir(path))
		case n < 6:
			_, err = os.Stat(path)
		default:
			_, err = os.ReadFile(path)
		}
	}
	return err
}

// BenchmarkManyMounts mounts thousands of branches in one process, and then does a rollout's file work in some.
func BenchmarkManyMounts(b *testing.B) {
	prepared := fork(b, "main")
	require.NoError(b, filesOf(prepared).WriteFiles(b.Context(), sourceTree(*treeFiles, 5000)))
	var dirs []string
	var pid int
	var mounting time.Duration
	for len(dirs) < *manyMounts {
		// Each group inherits a tree of its own, as in training.
		require.NoError(b, filesOf(prepared).WriteFile(b.Context(), "task", fmt.Append(nil, len(dirs)), 0o644))
		group, err := shared.Client.Branches(b.Context(), api.ForkRequest{From: prepared.Name, Count: 16})
		require.NoError(b, err)
		for _, branch := range group {
			start := time.Now()
			m := mountedAs(b, branch)
			mounting += time.Since(start)
			write(b, m.Dir+"/mine", branch.Name)
			require.Equal(b, branch.Name, committed(b, branch, "mine"))
			dirs, pid = append(dirs, m.Dir), m.PID
		}
	}
	idle := cpuOf(b, pid)
	time.Sleep(outlastTerm)
	fmt.Printf("%d mounts: %v each; %v of CPU in %v idle; %s\n", len(dirs), mounting/time.Duration(len(dirs)), cpuOf(b, pid)-idle, outlastTerm,
		strings.Fields(sh(b, "/", fmt.Sprintf("grep -E 'VmRSS|Threads' /proc/%d/status", pid))))

	var nodes, stores []int
	for i := range 3 {
		nodes, stores = append(nodes, shared.PID(b, fmt.Sprint("node", i+1))), append(stores, shared.PID(b, fmt.Sprint("files", i+1)))
	}
	spent := func() []time.Duration {
		return []time.Duration{ownCPU(b), cpuOf(b, pid), cpuOf(b, nodes...), cpuOf(b, stores...)}
	}
	dirs = dirs[:min(len(dirs), 320)]
	before := spent()
	var group errgroup.Group
	group.SetLimit(32)
	for i, dir := range dirs {
		group.Go(func() error { return rollout(uint64(i), dir) })
	}
	require.NoError(b, group.Wait())
	for i, after := range spent() {
		fmt.Printf("CPU for a rollout's files, %-8s %v\n", []string{"caller", "mount", "nodes", "stores"}[i], (after-before[i])/time.Duration(len(dirs)))
	}
}
