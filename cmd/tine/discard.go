package main

import (
	"io"

	"github.com/spf13/cobra"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
)

func init() {
	var descendants bool
	cmd := &cobra.Command{
		Use:               "discard BRANCH...",
		Short:             "Discard branches",
		Args:              arguments(1, many),
		ValidArgsFunction: completeBranches,
		RunE: withClient(func(cmd *cobra.Command, c *client.Client, args []string) error {
			if err := c.Discard(cmd.Context(), api.DiscardRequest{Branches: args, Descendants: descendants}); err != nil {
				return err
			}
			return report(cmd, map[string][]string{"discarded": args}, func(io.Writer) {})
		}),
	}
	cmd.Flags().BoolVar(&descendants, "descendants", false, "also discard all that was forked from them")
	jsonFlag(cmd)
	root.AddCommand(cmd)
}
