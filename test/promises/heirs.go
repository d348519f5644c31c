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

// huntedProgram is tine at another path, which gets a mount process that no other work uses.
var huntedProgram = sync.OnceValue(func() string {
	program, err := exec.LookPath("tine")
	must(err)
	link := filepath.Join(*mounts, "tine-"+nonce())
	must(os.Symlink(program, link))
	return link
})

// huntedMount is ownMount for a mount that must outlive its process.
func (b *branch) huntedMount(flags ...string) *mountProcess {
	m := &mountProcess{dir: filepath.Join(*mounts, b.Name+"-"+nonce())}
	must(try("mount", b.Name, 0, 0, func(Ctx) error {
		m.Cmd = exec.Command(huntedProgram(), slices.Concat([]string{"mount"}, flags, []string{b.Name, m.dir})...)
		m.Stderr = os.Stderr
		return m.Run()
	}))
	return m
}

// hunt kills whichever process serves the mount, until stop is called. That returns when each died, and when the next answered.
func (m *mountProcess) hunt() (stop func() []M) {
	server := func() (int, error) {
		answer := make([]byte, 32)
		n, err := syscall.Getxattr(m.dir, "system.tine.process", answer)
		if err != nil {
			return 0, err
		}
		return strconv.Atoi(string(answer[:n]))
	}
	var kills []M
	var stopped atomic.Bool
	var hunter sync.WaitGroup
	hunter.Go(func() {
		const most = 50
		for pid, err := server(); err == nil && !stopped.Load() && len(kills) < most; nap(1500) {
			kill := M{"s": now()}
			_ = syscall.Kill(pid, syscall.SIGKILL)
			pid, err = server()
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
