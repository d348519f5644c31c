package mount

import (
	"errors"
	"log/slog"
	"os"
	"sync"
)

// program is the file that this process was started from, which an upgrade replaces.
type program struct {
	mu      sync.Mutex
	path    string
	running os.FileInfo // which nobody can write, so a new time means nothing
	unfit   os.FileInfo // a later one that cannot take over
}

func (p *program) find() {
	p.path, _ = os.Executable() // without /proc there is no upgrade
	p.running, _ = os.Stat("/proc/self/exe")
}

// upgrade passes all mounts to the program that has replaced this one, if any has, and then does not return.
// It is for when a caller has come, since that shows that the new file is whole. The caller tries again, as after a kill.
func (s *server) upgrade() {
	p := &s.program
	p.mu.Lock()
	defer p.mu.Unlock()
	now, err := os.Stat(p.path)
	if err != nil || p.running == nil || os.SameFile(now, p.running) || os.SameFile(now, p.unfit) && now.ModTime().Equal(p.unfit.ModTime()) {
		return
	}
	p.unfit = now
	err = errors.New("some have no journal")
	if s.store != nil && s.shares.Load() == 0 && s.store.Whole() {
		err = s.estate.PassTo(p.path)
	}
	slog.Warn("the new program cannot take the mounts over, so the old one goes on serving them", "error", err)
}
