package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/bench/commands"
	"github.com/tinedb/tine/internal/files/mount"
)

func benchCommands(shared *benchFlags) *cobra.Command {
	var (
		config commands.Config
		names  []string
	)
	cmd := &cobra.Command{
		Use:   "commands",
		Short: "Time git, grep, rg, tar, rm and npm in fresh forks beside a local disk, and compare what they leave",
		Args:  arguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if config.Ways, err = waysNamed(cmd, names); err != nil {
				return err
			}
			if config.Client, err = connect(); err != nil {
				return err
			}
			config.Seed, config.Files, config.Progress = shared.config.Size.Seed, max(shared.config.Size.Files, 3), cmd.ErrOrStderr()
			timings, err := commands.Run(cmd.Context(), config)
			if err != nil {
				return err
			}
			return report(cmd, timings, func(w io.Writer) { printCommands(w, names, timings) })
		},
	}
	atLeast(cmd.Flags(), &config.Rounds, "rounds", 3, 1, "timed runs of each command in each place")
	atLeast(cmd.Flags(), &config.Siblings, "siblings", 1, 1, "forks that run each command at once")
	atLeast(cmd.Flags(), &config.Idle, "idle", 0, 0, "the pause between mounting and the command")
	cmd.Flags().StringVar(&config.Dir, "disk", "", "a `directory` on the disk to compare with (default the temporary directory)")
	cmd.Flags().StringSliceVar(&config.Only, "only", nil, "time just these `commands`, such as 'git status,rm -r'")
	cmd.Flags().StringSliceVar(&names, "mounts", []string{"default", "local"}, "the `kinds` of mount to time")
	return cmd
}

func waysNamed(cmd *cobra.Command, names []string) (ways []commands.Way, err error) {
	var server int // the mount process
	var found sync.Once
	cpu := func() time.Duration { return commands.CPU(server) }
	for _, name := range names {
		if name != "default" && name != "local" {
			return nil, fmt.Errorf("--mounts takes default and local, and not %q", name)
		}
		ways = append(ways, commands.Way{Name: name, CPU: cpu, Mount: func(b client.Branch) (string, func() error, func(), error) {
			mounted, unmount, err := mountTemporarily(cmd, b, name == "local")
			if err != nil {
				return "", nil, nil, err
			}
			found.Do(func() { server = mounted.PID })
			return mounted.Dir, func() error { return mount.Sync(mounted.Dir) }, unmount, nil
		}})
	}
	if ways == nil {
		return nil, errors.New("--mounts needs at least one kind")
	}
	return ways, nil
}

func mountTemporarily(cmd *cobra.Command, b client.Branch, local bool) (mounted *mount.Mounted, unmount func(), err error) {
	dir, err := os.MkdirTemp("", "tine-bench-")
	if err != nil {
		return nil, nil, err
	}
	request := mountOf(mount.Request{}, b, dir)
	request.Temporary, request.Local = true, local
	if mounted, err = mountShared(cmd, request); err != nil {
		return nil, nil, errors.Join(err, os.Remove(dir))
	}
	return mounted, func() { _, _ = mounted.Close(), os.Remove(dir) }, nil
}

func printCommands(w io.Writer, ways []string, timings []commands.Timing) {
	header := "MEDIAN MS\tDISK"
	for _, way := range ways {
		header += fmt.Sprintf("\t%s\t/DISK\tMOUNT\tSYNC\tCPU", strings.ToUpper(way))
	}
	printTable(w, header, timings, func(t commands.Timing) []any {
		cells := []any{t.Name, fmt.Sprintf("%.0f", t.Disk)}
		for _, f := range t.Ways {
			cells = append(cells, fmt.Sprintf("%.0f", f.Command), fmt.Sprintf("%.1f", f.Command/t.Disk),
				fmt.Sprintf("%.0f", f.Mount), fmt.Sprintf("%.0f", f.Sync), fmt.Sprintf("%.0f", f.CPU))
		}
		return cells
	})
}
