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

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/files/fsmonitor"
	"github.com/tinedb/tine/internal/files/mount"
)

func init() {
	var flags mount.Request
	var command []string
	var cwd, at string
	var scope api.Scope
	cmd := &cobra.Command{
		Use:     "run BRANCH -- COMMAND...",
		Short:   "Run a command in a branch's tree, with its environment and no admin token",
		Example: `  tine run fix-42 -- sh -c 'psql -f migrate.sql && make test'`,
		Args: func(cmd *cobra.Command, args []string) (err error) {
			if command, err = splitCommand(cmd, args, 1); err != nil {
				return err
			}
			return arguments(1, 1)(cmd, command[:min(1, len(command))])
		},
		ValidArgsFunction: completeBranches,
		RunE: func(cmd *cobra.Command, args []string) error {
			b, err := openPart(cmd.Context(), args[0], scope)
			if err != nil {
				return err
			}
			environ, err := environment(cmd, b)
			if err != nil {
				return err
			}
			program, err := os.Executable()
			if err != nil {
				return err
			}
			environ = append(client.WithoutAdmin(os.Environ()), environ...)
			visit, err := mount.Enter(cmd.Context(), program, client.WithoutAdmin(os.Environ()), mountOf(flags, b, ""))
			if err != nil {
				return err
			}
			if visit.Local {
				environ = fsmonitor.Configure(environ, program)
			}
			ended := runAt(place{program, visit.Dir, visit.Device, at}, b, environ, cwd, command)
			return cmp.Or(visit.Leave(), ended)
		},
	}
	doorsFlag(cmd)
	scopeFlags(cmd, &scope)
	mountFlags(cmd, &flags)
	placeFlag(cmd, &at)
	cmd.Flags().StringVar(&cwd, "cwd", "", "where to start, from the tree's root; for the Python client")
	cmd.Flags().Lookup("cwd").Hidden = true
	cmd.Flags().SetInterspersed(false)
	root.AddCommand(cmd)
}

// splitCommand returns the arguments that follow the first few and any flags after those, which it parses.
// The command must not have interspersed flags, so that those of the program that it runs are left alone.
func splitCommand(cmd *cobra.Command, args []string, few int) (command []string, err error) {
	if err := arguments(few, few)(cmd, args[:min(few, len(args))]); err != nil {
		return nil, err
	}
	if err := cmd.Flags().Parse(args[few:]); err != nil {
		return nil, cmd.FlagErrorFunc()(cmd, err)
	}
	return cmd.Flags().Args(), nil
}

// runIn ends as the command does, with a shell's statuses for one that is killed or cannot be run.
func runIn(environ []string, dir, cwd string, args []string) error {
	return runWith(syscall.SysProcAttr{}, environ, dir, cwd, args)
}

func runWith(attributes syscall.SysProcAttr, environ []string, dir, cwd string, args []string) error {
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
	command.Dir, command.Env = dir, append(environ, "PWD="+dir)
	command.Stdin, command.Stdout, command.Stderr = os.Stdin, os.Stdout, os.Stderr
	// The kernel's idea of the parent is the thread that forked.
	attributes.Pdeathsig, command.SysProcAttr = syscall.SIGKILL, &attributes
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
