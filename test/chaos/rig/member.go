package rig

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/base/child"
	h "github.com/tinedb/tine/test/chaos/history"
)

const restartAfter = 500 * time.Millisecond

// member is one machine. While it is up, its process is restarted whenever it ends.
type member struct {
	rig        *Rig
	name, role string
	id         int
	program    string
	args       []string
	disk       disk

	mu      sync.Mutex
	process *child.Process // nil while it is down
	mayExit bool           // its disk is full, and stopping is a fair answer to that
}

func (m *member) host() string { return fmt.Sprint("127.0.1.", m.id) }

func (m *member) address(port int) string { return fmt.Sprint(m.host(), ":", port) }

func addresses(members []*member, port int) (all []string) {
	for _, m := range members {
		all = append(all, m.address(port))
	}
	return all
}

func (m *member) group() uint32 { return uint32(61000 + m.id) }

func (m *member) identity() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Credential: &syscall.Credential{Gid: m.group()}}
}

func (m *member) up() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.launch()
}

func (m *member) launch() error {
	log, err := os.OpenFile(filepath.Join(m.rig.Dir, m.name+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(m.program, m.args...)
	cmd.Env = append(client.WithoutAdmin(os.Environ()), m.rig.environment()...)
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = log, log, m.identity()
	process, err := child.Start(cmd, syscall.SIGKILL)
	m.process = process
	if err != nil {
		return err
	}
	go func() {
		_ = process.Wait()
		time.Sleep(restartAfter)
		m.mu.Lock()
		defer m.mu.Unlock()
		if m.process != process {
			return
		}
		if cmd.ProcessState.Sys().(syscall.WaitStatus).Signal() != syscall.SIGKILL && !m.mayExit {
			m.rig.crashed(m.name, cmd.ProcessState.String()+"; see "+log.Name())
		}
		if err := m.launch(); err != nil {
			m.rig.crashed(m.name, err.Error())
		}
	}()
	return nil
}

func (r *Rig) crashed(who, how string) {
	r.Log.Add(h.Entry{Crash: &h.Span{Name: how, On: who, From: r.Log.Now()}})
}

// down kills the process, and keeps it dead until up.
func (m *member) down() { m.stop(syscall.SIGKILL, 0) }

func (m *member) stop(signal syscall.Signal, grace time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.process != nil {
		m.process.Stop(signal, grace)
	}
	m.process = nil
}

func (m *member) excuse(mayExit bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.mayExit = mayExit
}

func (m *member) signal(signal syscall.Signal) {
	m.mu.Lock()
	defer m.mu.Unlock()
	send(m.process, signal)
}

func send(process *child.Process, signal syscall.Signal) {
	if process != nil && !ended(process) {
		_ = syscall.Kill(process.PID(), signal)
	}
}

func ended(process *child.Process) bool {
	select {
	case <-process.Done():
		return true
	default:
		return false
	}
}
