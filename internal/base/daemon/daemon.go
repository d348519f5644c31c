// Package daemon starts the processes that serve all of one user's commands on a machine.
//
// Each is found at an abstract socket, which leaves nothing behind when its process dies.
package daemon

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/tinedb/tine/internal/base/socket"
)

// OrphanCommand is the argument that makes the tine program call Orphan with the rest.
const OrphanCommand = "orphan"

// Start runs a program in a session of its own, with the listening socket as descriptor 3. It does so through
// a process that ends at once, since a harness may kill the caller with all its descendants.
// It binds the socket first, so of several callers only one starts it; the rest get EADDRINUSE.
func Start(addr *net.UnixAddr, env []string, program string, args ...string) error {
	listener, err := net.ListenUnix(addr.Net, addr)
	if err != nil {
		return err
	}
	defer listener.Close()
	socket, err := listener.File()
	if err != nil {
		return err
	}
	defer socket.Close()
	return command(socket, env, program, append([]string{OrphanCommand}, args...)).Run()
}

// The limits that are meant for one caller, and would harm a process that serves several.
var (
	pooled    = []int{unix.RLIMIT_CPU, unix.RLIMIT_AS, unix.RLIMIT_DATA}
	inherited = append([]int{unix.RLIMIT_FSIZE}, pooled...)
)

// Orphan starts this program again with the socket that Start passed, and does not wait for it.
// It passes on neither the first caller's other descriptors nor its soft limits.
func Orphan(args []string) error {
	open, _ := os.ReadDir("/proc/self/fd") // as far as /proc shows them
	for _, entry := range open {
		if fd, err := strconv.Atoi(entry.Name()); err == nil && fd > 3 {
			unix.CloseOnExec(fd)
		}
	}
	for _, resource := range inherited {
		hard := hardLimit(resource)
		if err := unix.Setrlimit(resource, &unix.Rlimit{Cur: hard, Max: hard}); err != nil {
			return err
		}
	}
	return command(os.NewFile(3, "socket"), os.Environ(), os.Args[0], args).Start()
}

func command(socket *os.File, env []string, program string, args []string) *exec.Cmd {
	cmd := exec.Command(program, args...)
	cmd.Dir, cmd.Env, cmd.ExtraFiles = "/", env, []*os.File{socket}
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	return cmd
}

func hardLimit(resource int) uint64 {
	var limit unix.Rlimit
	_ = unix.Getrlimit(resource, &limit) // it fails only for a resource that does not exist
	return limit.Max
}

func namespace(kind string) string {
	name, _ := os.Readlink("/proc/self/ns/" + kind) // as far as /proc shows it
	return name
}

// Confines describes what is sure to end a process that this one starts: its PID namespace, and its hard limits.
func Confines() string {
	confines := namespace("pid")
	for _, resource := range inherited {
		confines += fmt.Sprint(" ", hardLimit(resource))
	}
	return confines
}

// Sandbox adds the control groups and namespaces whose end may be that process's too.
func Sandbox() string {
	groups, _ := os.ReadFile("/proc/self/cgroup")
	return Confines() + string(groups) + namespace("cgroup") + namespace("user")
}

// Rationed reports whether a process that this one starts has a limit which several callers would use up together.
func Rationed() bool {
	return slices.ContainsFunc(pooled, func(resource int) bool { return hardLimit(resource) != unix.RLIM_INFINITY })
}

// CheckPeer makes sure that the other end is this user's, since anyone can bind or reach an abstract socket.
// The error ends with the advice.
func CheckPeer(conn *net.UnixConn, advice string) (pid int, err error) {
	peer, err := socket.Peer(conn)
	if err != nil {
		return 0, err
	}
	if int(peer.Uid) != os.Geteuid() {
		return 0, fmt.Errorf("user %d holds the socket; %s", peer.Uid, advice)
	}
	return int(peer.Pid), nil
}
