package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
)

func init() {
	var request api.DiffRequest
	cmd := &cobra.Command{
		Use:               "diff BRANCH",
		Short:             "Show what a branch changed in each store",
		Args:              arguments(1, 1),
		ValidArgsFunction: completeBranches,
		RunE: withClient(func(cmd *cobra.Command, c *client.Client, args []string) error {
			request.Branch = args[0]
			reply, err := c.Diff(cmd.Context(), request)
			if err != nil {
				return err
			}
			return report(cmd, reply, func(w io.Writer) { printDiff(w, reply) })
		}),
	}
	branchFlag(cmd, &request.Against, "against", "the branch or snapshot to compare with (default the nearest live ancestor)")
	atLeast(cmd.Flags(), &request.Limit, "limit", 1000, 1, "the most changes to list for each store")
	jsonFlag(cmd)
	root.AddCommand(cmd)
}

func printDiff(w io.Writer, diff api.DiffReply) {
	for _, change := range diff.Changes {
		fmt.Fprintf(w, "%-8s %-9s %s\n", change.Store, change.Op, formatKey(change.Table, change.Key))
	}
	unlisted := -len(diff.Changes)
	for _, n := range diff.Counts {
		unlisted += n
	}
	if unlisted > 0 {
		fmt.Fprintf(w, "and %d more; raise --limit to list them\n", unlisted)
	}
	fmt.Fprintf(w, "against %s: %s\n", diff.Against, formatCounts(diff.Counts))
}
