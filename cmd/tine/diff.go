package main

import (
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
)

func init() {
	var (
		request api.DiffRequest
		patch   string
		exclude []string
	)
	cmd := &cobra.Command{
		Use:               "diff BRANCH [PATH]...",
		Short:             "Show what a branch changed in each store",
		Args:              arguments(1, math.MaxInt),
		ValidArgsFunction: completeBranches,
		RunE: withClient(func(cmd *cobra.Command, c *client.Client, args []string) (err error) {
			request.Branch, request.Paths, request.Patch = args[0], args[1:], patch != ""
			if request.Exclude, err = parseExclusions(exclude); err != nil {
				return err
			}
			if !slices.Contains([]string{"", "all", "files", "objects"}, patch) {
				return fmt.Errorf("cannot make a patch of %q; use --patch, --patch=files or --patch=objects", patch)
			}
			reply, err := c.Diff(cmd.Context(), request)
			if err != nil {
				return err
			}
			for i, change := range reply.Changes {
				if patch != "all" && patch != string(change.Store) {
					reply.Changes[i].Patch = ""
				}
			}
			if len(reply.Unlisted) > 0 && request.Patch { // whose output often goes to a program
				fmt.Fprintln(cmd.ErrOrStderr(), "tine: the patch is incomplete, since the limit has cut the diff")
			}
			return report(cmd, reply, func(w io.Writer) { printDiff(w, reply) })
		}),
	}
	branchFlag(cmd, &request.Against, "against", "the branch or snapshot to compare with (default the nearest live ancestor)")
	atLeast(cmd.Flags(), &request.Limit, "limit", 1000, 1, "the most changes to list for each store")
	excludeFlag(cmd, &exclude)
	// --patch shows the changed lines. It is off because it reads both sides' contents, whose cost was not measured. Turn it on to review a
	// branch. No journal entry covers it.
	cmd.Flags().StringVar(&patch, "patch", "", "add a unified diff of the listed text files and objects, or of one `store`")
	cmd.Flags().Lookup("patch").NoOptDefVal = "all"
	jsonFlag(cmd)
	root.AddCommand(cmd)
}

func printDiff(w io.Writer, diff api.DiffReply) {
	for _, change := range diff.Changes {
		fmt.Fprintf(w, "%-8s %-9s %s\n", change.Store, change.Op, formatKey(change.Table, change.Key))
	}
	unlisted, leftOut := total(diff.Unlisted), total(diff.LeftOut)
	if unlisted > 0 {
		fmt.Fprintf(w, "and %d more; raise --limit to list them\n", unlisted)
	}
	if leftOut > 0 {
		fmt.Fprintf(w, "left out: %d files and objects\n", leftOut)
	}
	fmt.Fprintf(w, "against %s: %s\n", diff.Against, formatCounts(diff.Counts))
	printOtherDatabases(w, diff.OtherDatabases)
	for _, change := range diff.Changes {
		fmt.Fprint(w, change.Patch)
	}
}

func total(counts map[api.Store]int) (sum int) {
	for _, n := range counts {
		sum += n
	}
	return sum
}
