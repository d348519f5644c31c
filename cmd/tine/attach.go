package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/node"
)

func init() {
	var dryRun bool
	cmd := &cobra.Command{
		Use:   "attach --config FILE",
		Short: "Adopt an existing database, file tree and bucket as main",
		Long: "Check the stores in a node's config, and run that node until they are attached.\n" +
			"No rows or contents are copied. If it is interrupted, run it again.",
		Args: arguments(0, 0),
	}
	load := nodeFlags(cmd.Flags())
	// --dry-run checks and counts the stores, and writes nothing; there is no gain to measure. It is off because the command is meant to attach.
	// Turn it on before a first attach. No journal entry covers it.
	cmd.Flags().BoolVar(&dryRun, "dry-run", false, "check, show what would be added, and change nothing")
	jsonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		config, err := load()
		if err != nil {
			return err
		}
		config.LogLevel = cmp.Or(config.LogLevel, "warn")
		survey, err := node.Inspect(cmd.Context(), config, dryRun)
		if err != nil {
			return err
		}
		if dryRun {
			err = report(cmd, survey, func(w io.Writer) { printSurvey(w, survey) })
		}
		if len(survey.Problems) > 0 {
			return fmt.Errorf("the stores are not ready, and nothing was changed:\n  %s", strings.Join(survey.Problems, "\n  "))
		}
		if dryRun {
			return err
		}
		return attachStores(cmd, config)
	}
	root.AddCommand(cmd)
}

func printSurvey(w io.Writer, survey node.Survey) {
	for _, addition := range survey.Database {
		fmt.Fprintln(w, "database:", addition)
	}
	for _, store := range []api.Store{"files", "objects"} {
		found, reached := survey.Stores[store]
		if !reached {
			continue
		}
		fmt.Fprintf(w, "%s: would index %s (%s) and copy none; new contents would go under %s/\n",
			store, plural(int(found.Paths), "path"), formatBytes(found.Bytes), blob.Reserved)
		if found.Skipped > 0 {
			fmt.Fprintf(w, "%s: would leave out %d pipes, sockets or devices\n", store, found.Skipped)
		}
		if found.Used {
			fmt.Fprintf(w, "%s: a cluster has written under %s/ already, and no other can attach it\n", store, blob.Reserved)
		}
	}
}

func attachStores(cmd *cobra.Command, config node.Config) error {
	if len(config.Peers) > 1 {
		fmt.Fprintln(cmd.ErrOrStderr(), "Start 'tine node' on the other peers, if it is not running.")
	}
	fmt.Fprintln(cmd.ErrOrStderr(), "Attaching the database.")
	var status api.Status
	err := node.RunWhile(cmd.Context(), config, func(ctx context.Context, service api.Service) (err error) {
		shown := time.Now()
		for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
			if status, err = service.Status(ctx); err != nil || status.Attachment == api.Attached {
				return err
			}
			if status.Attachment == api.Detached {
				return errors.New("this node's directory is that of a cluster that was detached; give it an empty one")
			}
			if time.Since(shown) > time.Second {
				shown = time.Now()
				fmt.Fprintf(cmd.ErrOrStderr(), "Indexed %s.\n", formatAdopted(status))
			}
		}
		return ctx.Err()
	})
	if cmd.Context().Err() != nil {
		return errors.New("interrupted; run the same command to go on from here")
	}
	if err != nil {
		return err
	}
	return report(cmd, status.Plain, func(w io.Writer) {
		fmt.Fprintf(w, "Attached the database, %s. Start 'tine node' with the same settings.\n", formatAdopted(status))
	})
}

func formatAdopted(status api.Status) string {
	adopted := map[api.Store]int{}
	for _, plain := range status.Plain {
		adopted[plain.Store] = int(plain.Adopted)
	}
	return plural(adopted["files"], "path") + " and " + plural(adopted["objects"], "object")
}

// printRealPaths is the part of the status that compares main with the real paths.
func printRealPaths(w io.Writer, status api.Status) {
	if len(status.Plain) == 0 {
		return
	}
	var paths []api.PathStatus
	fmt.Fprintln(w)
	printTable(w, "REAL PATHS\tSTATE\tTO WRITE BACK\tLAG\tDIVERGED", status.Plain, func(p api.PlainStatus) []any {
		state := "attached"
		paths = append(paths, p.Paths...)
		if !p.Attached {
			state = fmt.Sprintf("attaching, %d indexed", p.Adopted)
		}
		return []any{p.Store, state, p.Pending, fmt.Sprintf("%.1fs", p.LagSeconds), p.Diverged}
	})
	for _, p := range status.Plain {
		for _, warning := range p.Warnings {
			fmt.Fprintf(w, "Warning: %s.\n", warning)
		}
	}
	if len(paths) > 0 {
		fmt.Fprintln(w)
		printPaths(w, paths)
		fmt.Fprintln(w, "'tine rescan' adopts outside changes into main.")
	}
}

func printPaths(w io.Writer, paths []api.PathStatus) {
	printTable(w, "STORE\tPATH\tWHAT", paths, func(p api.PathStatus) []any {
		if p.Unwritten {
			p.Reason += "; main's change is not written back"
		}
		return []any{p.Store, p.Path, p.Reason}
	})
}
