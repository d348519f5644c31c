package main

// A ladder's mount may be in a background process, which is killed again and again while the ladder is climbed and cut.

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
)

// huntedProgram is a copy of tine, which gets a mount process that no other work uses. A symbolic link would share the original's.
var huntedProgram = sync.OnceValue(func() string {
	program, err := exec.LookPath("tine")
	must(err)
	copied := filepath.Join(*mounts, "tine-"+nonce())
	must(exec.Command("cp", program, copied).Run()) // were it written here, a child that is starting could keep it busy
	return copied
})

// server returns the process that serves a mount.
func server(dir string) (int, error) {
	answer := make([]byte, 32)
	n, err := syscall.Getxattr(dir, "system.tine.process", answer)
	if err != nil {
		return 0, err
	}
	return strconv.Atoi(string(answer[:n]))
}

// huntedMount is ownMount for a mount that must outlive its process.
func (b *branch) huntedMount(flags ...string) *mountProcess {
	m := &mountProcess{dir: filepath.Join(*mounts, b.Name+"-"+nonce())}
	must(try("mount", b.Name, 0, 0, func(Ctx) error {
		m.Cmd = exec.Command(huntedProgram(), slices.Concat([]string{"mount"}, flags, []string{b.Name, m.dir})...)
		m.Stderr = os.Stderr
		return m.Run()
	}))
	shared, _ := server(b.dir)
	if own, err := server(m.dir); err == nil && own == shared {
		emit(M{"k": "unsettled", "s": now(), "why": "the mount process that is to be killed serves other work too"})
	}
	return m
}

// hunt kills whichever process serves the mount, until stop is called. That returns when each died, and when the next answered.
func (m *mountProcess) hunt() (stop func() []M) {
	var kills []M
	var stopped atomic.Bool
	var hunter sync.WaitGroup
	hunter.Go(func() {
		const most = 50
		for pid, err := server(m.dir); err == nil && !stopped.Load() && len(kills) < most; nap(1500) {
			kill := M{"s": now()}
			_ = syscall.Kill(pid, syscall.SIGKILL)
			pid, err = server(m.dir)
			kill["e"], kill["survived"] = now(), err == nil
			kills = append(kills, kill)
		}
	})
	return func() []M {
		stopped.Store(true)
		hunter.Wait()
		return kills
	}
}
