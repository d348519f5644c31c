package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
)

func init() {
	cmd := &cobra.Command{
		Use:               "accept-loss BRANCH...",
		Short:             "Take branches that may have lost writes as they are",
		Long:              "Clear the mark of branches that may have lost writes, so that they can be merged and exported. Their forks keep their own marks.",
		Args:              arguments(1, many),
		ValidArgsFunction: completeBranches,
		RunE: withClient(func(cmd *cobra.Command, c *client.Client, args []string) error {
			if err := c.AcceptLoss(cmd.Context(), api.AcceptLossRequest{Branches: args}); err != nil {
				return err
			}
			return report(cmd, map[string][]string{"accepted": args}, func(io.Writer) {})
		}),
	}
	jsonFlag(cmd)
	root.AddCommand(cmd)
}

func printIncomplete(w io.Writer, branches []api.Branch) {
	if len(branches) == 0 {
		return
	}
	fmt.Fprintln(w, "\nThese branches may have lost writes. Discard them, or check them and run 'tine accept-loss'.")
	printTable(w, "INCOMPLETE\tBECAUSE", branches, func(b api.Branch) []any { return []any{b.Name, b.Losses[0].Detail} })
}
