package relay

// The relay dies with the control group that started it, which it has no right to leave. So each other group that
// uses it keeps a standby: a process that waits for the relay's end, and starts it again on the addresses which that
// group was given. A standby leaves once nothing else runs in its group, and so keeps no group alive.

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/tinedb/tine/internal/base/daemon"
	"github.com/tinedb/tine/internal/base/retry"
)

// StandbyCommand is the argument that makes the tine program call StandBy.
const StandbyCommand = "relay-standby"

func standbySocket() *net.UnixAddr {
	return &net.UnixAddr{Net: "unix", Name: fmt.Sprintf("@tine-standby1-%d-%.8x", os.Geteuid(), sha256.Sum256([]byte(daemon.Sandbox())))}
}

// sharesGroup takes a process's directory in /proc.
func sharesGroup(process string) bool {
	own, _ := os.ReadFile("/proc/self/cgroup") // without /proc all seem to be in one group
	other, _ := os.ReadFile(process + "/cgroup")
	return bytes.Equal(own, other)
}

// elsewhere reports whether the relay that gave a reply can be killed without this process.
func (r reply) elsewhere() bool { return r.PID != 0 && !sharesGroup(fmt.Sprint("/proc/", r.PID)) }

type standby struct {
	mu     sync.Mutex
	routes map[string]Route // by At
}

// StandBy takes routes on the socket that the process was started with, and keeps a relay running for them until it is not needed.
func StandBy(ctx context.Context, program string) error {
	ctx, leave := context.WithCancel(ctx)
	defer leave()
	s := &standby{routes: map[string]Route{}}
	var watching sync.Once
	err := answerAll(ctx, func(route Route) (string, error) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.routes[route.At] = route
		watching.Do(func() { go s.watch(ctx, program, leave) })
		return route.At, nil
	})
	if err == nil {
		awaitSolitude(ctx)
	}
	return err
}

func (s *standby) watch(ctx context.Context, program string, leave func()) {
	defer leave()
	for pause := time.Duration(0); retry.Sleep(ctx, pause); pause = time.Second {
		if conn, err := net.DialUnix("unix", nil, socket()); err == nil {
			_, _ = conn.Read(make([]byte, 1)) // the relay says nothing unasked
			_ = conn.Close()
		}
		retry.Sleep(ctx, 100*time.Millisecond) // it may close its ports after its socket
		for !s.revive(program) {
			if !retry.Sleep(ctx, time.Second) {
				return
			}
		}
		if answer, err := consult(socket(), program, ServerCommand, os.Environ(), nil); err == nil && !answer.elsewhere() {
			return
		}
	}
}

func (s *standby) revive(program string) bool {
	s.mu.Lock()
	routes := slices.Collect(maps.Values(s.routes))
	s.mu.Unlock()
	_, err := consult(socket(), program, ServerCommand, os.Environ(), routes)
	if err != nil {
		slog.Warn("could not start the relay again", "error", err)
	}
	return err == nil
}

// awaitSolitude returns once only standbys are left in this control group, or ctx has ended.
func awaitSolitude(ctx context.Context) {
	isCompany := func(process string) bool {
		if !sharesGroup(process) {
			return false
		}
		command, _ := os.ReadFile(process + "/cmdline") // empty once it has ended
		return len(command) > 0 && !bytes.HasSuffix(command, []byte("\x00"+StandbyCommand+"\x00"))
	}
	for company := ""; retry.Sleep(ctx, time.Second); {
		if company != "" && isCompany(company) {
			continue
		}
		processes, _ := filepath.Glob("/proc/[0-9]*")
		i := slices.IndexFunc(processes, isCompany)
		if i < 0 {
			return
		}
		company = processes[i]
	}
}
