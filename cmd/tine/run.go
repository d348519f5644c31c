package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime"
	"syscall"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/tinedb/tine/client"
)

func init() {
	var local bool
	var cwd string
	cmd := &cobra.Command{
		Use:     "run BRANCH -- COMMAND...",
		Short:   "Run a command in a branch's tree, with its environment and no admin token",
		Example: `  tine run fix-42 -- sh -c 'psql -f migrate.sql && make test'`,
		Args: func(cmd *cobra.Command, args []string) error {
			return arguments(2, 2)(cmd, head(withoutDashes(args), 2))
		},
		ValidArgsFunction: completeBranches,
		RunE: func(cmd *cobra.Command, args []string) error {
			local = local || len(args) > 1 && args[1] == "--local"
			args = withoutDashes(args)
			b, err := openBranch(cmd.Context(), args[0])
			if err != nil {
				return err
			}
			environ, err := environment(cmd, b)
			if err != nil {
				return err
			}
			dir, err := os.MkdirTemp("", "tine-run-")
			if err != nil {
				return err
			}
			defer os.Remove(dir)
			request := mountRequest(b, dir)
			request.Temporary, request.Local = true, local
			mounted, err := mountShared(cmd, request)
			if err != nil {
				return err
			}
			defer mounted.Close()
			ended := runIn(environ, mounted.Dir, cwd, args[1:])
			return cmp.Or(mounted.Finish(), ended)
		},
	}
	doorsFlag(cmd)
	localFlag(cmd, &local)
	cmd.Flags().StringVar(&cwd, "cwd", "", "where to start, from the tree's root; for the Python client")
	cmd.Flags().Lookup("cwd").Hidden = true
	cmd.Flags().SetInterspersed(false)
	root.AddCommand(cmd)
}

func head(args []string, n int) []string { return args[:min(n, len(args))] }

// withoutDashes drops what may stand between the branch and the command.
func withoutDashes(args []string) []string {
	if len(args) > 1 && args[1] == "--local" {
		args = append([]string{args[0]}, args[2:]...)
	}
	if len(args) > 1 && args[1] == "--" {
		return append([]string{args[0]}, args[2:]...)
	}
	return args
}

// runIn ends as the command does, with a shell's statuses for one that is killed or cannot be run.
func runIn(environ []string, dir, cwd string, args []string) error {
	if cwd != "" {
		// Not filepath.Join, which would take ".." before the link that it follows.
		var err error
		if dir, err = filepath.EvalSymlinks(dir + "/" + cwd + "/"); err != nil {
			fmt.Fprintf(os.Stderr, "tine: cannot enter %s: %v\n", cwd, err)
			return exitStatus(126)
		}
	}
	command := &exec.Cmd{Args: args}
	command.Path, command.Err = lookPath(dir, args[0])
	command.Dir, command.Env = dir, append(append(client.WithoutAdmin(os.Environ()), environ...), "PWD="+dir)
	command.Stdin, command.Stdout, command.Stderr = os.Stdin, os.Stdout, os.Stderr
	// The kernel's idea of the parent is the thread that forked.
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()

	signals := make(chan os.Signal, 8)
	signal.Notify(signals, syscall.SIGINT, syscall.SIGQUIT, syscall.SIGTERM, syscall.SIGUSR1, syscall.SIGUSR2)
	if !signal.Ignored(syscall.SIGHUP) { // as under nohup, which the command then inherits
		signal.Notify(signals, syscall.SIGHUP)
	}
	if err := command.Start(); err != nil {
		fmt.Fprintln(os.Stderr, "tine:", err)
		if errors.Is(err, exec.ErrNotFound) || errors.Is(err, os.ErrNotExist) {
			return exitStatus(127)
		}
		return exitStatus(126)
	}
	go func() {
		for received := range signals {
			if !fromTerminal(received) {
				_ = command.Process.Signal(received)
			}
		}
	}()
	if err := command.Wait(); !errors.As(err, new(*exec.ExitError)) {
		return err
	}
	if status := command.ProcessState.Sys().(syscall.WaitStatus); status.Signaled() {
		return exitStatus(128 + status.Signal())
	}
	return exitStatus(command.ProcessState.ExitCode())
}

// fromTerminal reports whether a signal is one that the command gets from the keyboard as well.
func fromTerminal(received os.Signal) bool {
	foreground, err := unix.IoctlGetInt(int(os.Stdin.Fd()), unix.TIOCGPGRP)
	return err == nil && foreground == unix.Getpgrp() && (received == syscall.SIGINT || received == syscall.SIGQUIT)
}
