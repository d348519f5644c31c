package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
)

func init() {
	var request api.RebaseRequest
	flags := landingFlags{print: printRebase}
	cmd := &cobra.Command{
		Use:   "rebase BRANCH",
		Short: "Put a branch's changes on today's main, in place",
		Long: "Put a branch's changes on today's main, in every store or in none. It keeps its name, credentials, connections and mounts, and its writers wait meanwhile.\n" +
			"Exits 0 if it was rebased, 3 if that was refused for conflicts, and 1 on any other failure.",
		Args:              arguments(1, 1),
		ValidArgsFunction: completeBranches,
		RunE: withClient(func(cmd *cobra.Command, c *client.Client, args []string) error {
			request.RequestID, request.Branch, request.DryRun, request.Labels = flags.requestID, args[0], flags.dryRun, flags.labels
			return flags.land(cmd, func(exclude []api.Exclusion, choices []api.Choice) (api.MergeReply, error) {
				request.Exclude, request.Choices = exclude, choices
				return c.Rebase(cmd.Context(), request)
			})
		}),
	}
	branchFlag(cmd, &request.Since, "since", "keep only what changed after this ancestor or snapshot")
	// --drop-left-out lets a branch be rebased after a partial or reverted merge. It is off because the branch then loses what main
	// did not keep. Turn it on if that is not wanted any more. See journal/rebase.md.
	cmd.Flags().BoolVar(&request.DropLeftOut, "drop-left-out", false, "drop the branch's changes that a merge into main left out, or that main has reverted")
	combineFlags(cmd, &request.Combine, &request.Greatest)
	flags.declareChoices(cmd)
	root.AddCommand(cmd)
}

func printRebase(w io.Writer, merge api.MergeReply) {
	switch {
	case merge.Landed:
		fmt.Fprintf(w, "rebased %s onto main, with %s\n", merge.Branch, formatCounts(merge.Counts))
	case len(merge.Conflicts) == 0:
		fmt.Fprintf(w, "%s would rebase onto main, with %s\n", merge.Branch, formatCounts(merge.Counts))
	default:
		fmt.Fprintf(w, "refused: %s has %s with main, and is unchanged\n", merge.Branch, plural(len(merge.Conflicts), "conflict"))
	}
	printDetails(w, merge)
}
