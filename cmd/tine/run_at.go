package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"syscall"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/files/mount"
	"github.com/tinedb/tine/internal/sandbox"
)

// runAtCommand is the second half of 'tine run --at' for a user who is not root, inside a new user namespace.
const runAtCommand = "run-at"

func init() {
	root.AddCommand(&cobra.Command{
		Use: runAtCommand + " DIR DEVICE PLACE COVER CWD COMMAND...", Hidden: true, DisableFlagParsing: true, Args: cobra.MinimumNArgs(6),
		RunE: func(_ *cobra.Command, args []string) error {
			device, err := strconv.ParseUint(args[1], 10, 64)
			if err != nil {
				return err
			}
			return place{dir: args[0], device: device, at: args[2]}.enter(args[3] == "true", func() error {
				if err := unix.Prctl(unix.PR_CAP_AMBIENT, unix.PR_CAP_AMBIENT_CLEAR_ALL, 0, 0, 0); err != nil { // so the command has no capability
					return err
				}
				return runIn(os.Environ(), args[2], args[4], args[5:])
			})
		},
	})
}

func placeFlag(cmd *cobra.Command, at *string) {
	// --at gains one path for the tree in every run and fork, which virtualenvs and git worktrees record. It is off for all but root, because others
	// need a user namespace for it, in which sudo fails, and which some systems forbid. Turn it on where neither matters. See journal/a-turn.md.
	usual := ""
	if os.Geteuid() == 0 {
		usual = filepath.Join(sandbox.Home, sandbox.TreeName)
	}
	cmd.Flags().StringVar(at, "at", usual, "show the tree at this empty or new `DIR`, in a mount namespace of the command's own; '' for no namespace, and a path that varies")
}

// place says where a tree is mounted, and where a command is to see it.
type place struct {
	program string // this one
	dir     string
	device  uint64
	at      string // empty for dir itself
}

// runAt is runIn, with a branch's tree at its place.
func runAt(p place, b client.Branch, environ []string, cwd string, command []string) (err error) {
	if p.at == "" {
		return runIn(environ, p.dir, cwd, command)
	}
	if p.at, err = filepath.Abs(p.at); err != nil {
		return err
	}
	// A run within a run of the same branch hides nothing that it does not show.
	const shownVariable = "TINE_SHOWN"
	shown := b.Credentials.User + ":" + p.at
	cover := os.Getenv(shownVariable) == shown
	environ = append(environ, shownVariable+"="+shown)
	if os.Geteuid() == 0 {
		return p.enter(cover, func() error { return runIn(environ, p.at, cwd, command) })
	}
	// A process with several threads cannot enter a user namespace, but it can start one there.
	self := func(id int) []syscall.SysProcIDMap {
		return []syscall.SysProcIDMap{{ContainerID: id, HostID: id, Size: 1}}
	}
	return runWith(syscall.SysProcAttr{
		Cloneflags: unix.CLONE_NEWUSER, UidMappings: self(os.Geteuid()), GidMappings: self(os.Getegid()), AmbientCaps: []uintptr{unix.CAP_SYS_ADMIN},
	}, environ, "/", "", append([]string{p.program, runAtCommand, p.dir, fmt.Sprint(p.device), p.at, fmt.Sprint(cover), cwd}, command...))
}

func (p place) enter(cover bool, run func() error) error {
	err := mount.Apart(p.dir, p.device, p.at, cover, run)
	if _, ran := errors.AsType[exitStatus](err); err == nil || ran {
		return err
	}
	return fmt.Errorf("%w; name another place for the tree with --at DIR, or none with --at ''", err)
}
