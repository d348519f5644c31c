package procs

import (
	"os"
	"runtime"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

var restFor, resters, capProcs atomic.Int64

func lab() {
	for i := range 32 {
		go rest(int64(i))
	}
	for range time.Tick(time.Second) {
		text, _ := os.ReadFile(os.Getenv("TINE_REST_FILE"))
		var n, c int
		for _, f := range strings.Fields(string(text)) {
			k, v, _ := strings.Cut(f, "=")
			if strings.HasPrefix(os.Args[1], k) {
				n, _ = strconv.Atoi(v)
			}
			if k == "cap" {
				c, _ = strconv.Atoi(v)
			}
		}
		restFor.Store(int64(n) * 1000)
		capProcs.Store(int64(c))
	}
}

func rest(i int64) {
	fd, _ := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	raw, _ := os.NewFile(uintptr(fd), "rest").SyscallConn()
	one, rung := uint64(1), false
	poll := func(fd uintptr) bool {
		if rung = !rung; rung {
			syscall.RawSyscall(syscall.SYS_WRITE, fd, uintptr(unsafe.Pointer(&one)), 8)
		}
		return !rung
	}
	empty := 0
	for {
		if i >= resters.Load() || restFor.Load() == 0 || empty > 20 {
			time.Sleep(window)
			empty = 0
			continue
		}
		_ = raw.Read(poll)
		empty++
		for {
			t := time.Now()
			runtime.Gosched()
			if time.Since(t) < 3*time.Microsecond {
				break
			}
			empty = 0
		}
		nap := unix.NsecToTimespec(restFor.Load())
		syscall.RawSyscall(syscall.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&nap)), 0, 0)
	}
}
