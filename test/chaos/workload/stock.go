package workload

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
	"syscall"

	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/base/child"
)

// envCommand is `tine env` with its defaults. Those start no relay for nodes on loopback, so there it asks for one.
func (r *run) envCommand(ctx context.Context, b client.Branch, before ...string) *exec.Cmd {
	args := append(before, r.Tine, "env", "--json", b.Name)
	if host, _, _ := net.SplitHostPort(b.Doors.SQL[0]); net.ParseIP(host).IsLoopback() {
		args = append(args, "--doors", "relayed")
	}
	cmd := exec.CommandContext(ctx, args[0], args[1:]...)
	cmd.Env, cmd.Stderr = append(client.WithoutAdmin(os.Environ()), b.Env()...), r.MountLog
	return cmd
}

// startRelay runs the first `tine env` in a process namespace, so that the relay which it leaves behind ends with the run.
func (r *run) startRelay() (stop func(), _ error) {
	cmd := r.envCommand(r.life, r.main, "sh", "-c", `"$@" && exec sleep infinity`, "sh")
	cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWPID}
	out, err := cmd.StdoutPipe()
	if err != nil {
		return nil, err
	}
	keeper, err := child.Start(cmd, syscall.SIGKILL)
	if err != nil {
		return nil, err
	}
	if _, err := bufio.NewReader(out).ReadString('}'); err != nil {
		return nil, fmt.Errorf("tine env: %w", keeper.Wait())
	}
	return func() { keeper.Stop(syscall.SIGKILL, 0) }, nil
}

// takeEnv leaves the session only the addresses that `tine env` prints.
func (s *session) takeEnv() bool {
	var env map[string]string
	ok := s.must("tine env", s.insist(s.life, func(ctx context.Context) error {
		out, err := s.envCommand(ctx, s.branch).Output()
		if err != nil {
			return err
		}
		return json.Unmarshal(out, &env)
	}))
	s.stock, s.direct, s.branch.Doors.TLS = true, false, false
	s.branch.Doors.SQL = []string{net.JoinHostPort(env["PGHOST"], env["PGPORT"])}
	s.branch.Doors.S3 = []string{strings.TrimPrefix(env["AWS_ENDPOINT_URL"], "http://")}
	return ok
}

// addStock adds such a client, if the run has them.
func (c *crowd) addStock(act func(*session) error) {
	if !c.Stock {
		return
	}
	s := c.open(c.branch)
	if s.takeEnv() {
		c.running.Go(func() { s.repeat(c.stop, func() error { return act(s) }) })
	}
}
