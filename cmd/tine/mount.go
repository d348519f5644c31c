package main

import (
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/base/procs"
	"github.com/tinedb/tine/internal/files/mount"
)

func init() {
	var foreground, allowOther, local bool
	cmd := &cobra.Command{
		Use:   "mount BRANCH DIR",
		Short: "Mount a branch's tree",
		Long: "Mount a branch's tree on an empty or new directory, and return once it can be used.\n" +
			"One background process serves all your mounts of a cluster, and ends after the last.",
		Args: arguments(2, 2),
		ValidArgsFunction: func(cmd *cobra.Command, args []string, prefix string) ([]string, cobra.ShellCompDirective) {
			if len(args) > 0 {
				return nil, cobra.ShellCompDirectiveFilterDirs
			}
			return completeBranches(cmd, args, prefix)
		},
		RunE: func(cmd *cobra.Command, args []string) error {
			b, err := openBranch(cmd.Context(), args[0])
			if err != nil {
				return err
			}
			request := mountRequest(b, args[1])
			request.AllowOther, request.Local = allowOther, local
			quiet := func(io.Writer) {}
			if foreground {
				go procs.Follow(cmd.Context())
				return mount.NewHost().Serve(cmd.Context(), request, func() {
					_ = report(cmd, mount.Mounted{Dir: request.Dir, PID: os.Getpid()}, quiet)
				})
			}
			mounted, err := mountShared(cmd, request)
			if err != nil {
				return err
			}
			return report(cmd, mounted, quiet)
		},
	}
	// --foreground gains a mount that a service manager can watch and stop. It is off so that mounts share one process and its cache; the
	// difference was not measured. Turn it on under a service manager, or in a container with one mount. See journal/mount-cpu.md for the shared
	// process.
	cmd.Flags().BoolVar(&foreground, "foreground", false, "serve the mount from this process, until it is unmounted or interrupted")
	// --allow-other lets other accounts use the mount; there is nothing to measure. It is off because they would act with the branch's
	// credentials. Turn it on when the work runs as another user. No journal entry covers it.
	cmd.Flags().BoolVar(&allowOther, "allow-other", false, "let other users in, as far as the files' modes do")
	localFlag(cmd, &local)
	jsonFlag(cmd)

	root.AddCommand(cmd, &cobra.Command{
		Use:     "unmount DIR...",
		Aliases: []string{"umount"},
		Short:   "Unmount trees, and fail if a write to one was dropped",
		Args:    arguments(1, many),
		RunE: func(_ *cobra.Command, dirs []string) (err error) {
			for _, dir := range dirs {
				err = errors.Join(err, mount.Unmount(dir))
			}
			return err
		},
	}, &cobra.Command{
		Use:    mount.ServerCommand,
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			logToCache()
			go procs.Follow(cmd.Context())
			return mount.NewHost().ServeShared(cmd.Context())
		},
	}, &cobra.Command{
		Use:    mount.ScoutCommand,
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE:   func(*cobra.Command, []string) error { return mount.Scout() },
	}, &cobra.Command{
		Use:    mount.HeirCommand,
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE:   func(*cobra.Command, []string) error { return mount.Inherit() },
	})
}

func localFlag(cmd *cobra.Command, local *bool) {
	// --local gains speed: on 3,000 files, tar -x took 6 times a disk's time against 174, and rm -r 2.2 against 123. It is off because close no
	// longer saves a file, and nobody else can write the branch's files. Turn it on for a branch that one sandbox works in. See
	// journal/local-mounts.md.
	cmd.Flags().BoolVar(local, "local", false, "own the branch's files, and acknowledge writes only at fsync, 'tine sync', the mount's end, or a fork, diff or merge")
}

func mountRequest(b client.Branch, dir string) mount.Request {
	return mount.Request{Branch: b.Name, Credentials: b.Credentials, Doors: b.Doors, Dir: dir}
}

func mountShared(cmd *cobra.Command, request mount.Request) (*mount.Mounted, error) {
	program, err := os.Executable()
	if err != nil {
		return nil, err
	}
	return mount.Mount(cmd.Context(), program, client.WithoutAdmin(os.Environ()), request)
}

// logToCache gives the background process somewhere to explain an errno, if the user has a cache directory.
func logToCache() {
	cache, err := os.UserCacheDir()
	if err != nil || os.MkdirAll(filepath.Join(cache, "tine"), 0o700) != nil {
		return
	}
	if log, err := os.OpenFile(filepath.Join(cache, "tine", "mount.log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600); err == nil {
		slog.SetDefault(slog.New(slog.NewTextHandler(log, nil)))
		_ = debug.SetCrashOutput(log, debug.CrashOptions{})
	}
}
