package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
)

func init() {
	var request api.RescanRequest
	cmd := &cobra.Command{
		Use:   "rescan",
		Short: "Adopt into main the files and objects that were changed outside Tine",
		Args:  arguments(0, 0),
		RunE: withClient(func(cmd *cobra.Command, c *client.Client, _ []string) error {
			reply, err := c.Rescan(cmd.Context(), request)
			if err != nil && !request.DryRun {
				return fmt.Errorf("%w; the next rescan lists whatever this one adopted", err)
			} else if err != nil {
				return err
			}
			return report(cmd, reply, func(w io.Writer) {
				if len(reply.Paths) > 0 {
					printPaths(w, reply.Paths)
				}
				verb := "Adopted"
				if request.DryRun {
					verb = "Would adopt"
				}
				fmt.Fprintf(w, "%s %s and %s.\n", verb, plural(reply.Counts["files"], "path"), plural(reply.Counts["objects"], "object"))
				for _, name := range reply.Snapshots {
					fmt.Fprintf(w, "Main's own changes to some of them are kept in the snapshot %s; discard it when you have what you need.\n", name)
				}
			})
		}),
	}
	// --dry-run lists outside changes and adopts none; there is no gain to measure. It is off because the command is meant to adopt them. Turn it
	// on when they may be mistakes. See journal/write-back.md.
	cmd.Flags().BoolVar(&request.DryRun, "dry-run", false, "list the changes and adopt none")
	jsonFlag(cmd)
	root.AddCommand(cmd)
}
