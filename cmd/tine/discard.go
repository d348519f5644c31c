package main

import (
	"io"

	"github.com/spf13/cobra"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
)

func init() {
	cmd := &cobra.Command{
		Use:               "discard BRANCH...",
		Short:             "Discard branches; their descendants live on",
		Args:              arguments(1, many),
		ValidArgsFunction: completeBranches,
		RunE: withClient(func(cmd *cobra.Command, c *client.Client, args []string) error {
			if err := c.Discard(cmd.Context(), api.DiscardRequest{Branches: args}); err != nil {
				return err
			}
			return report(cmd, map[string][]string{"discarded": args}, func(io.Writer) {})
		}),
	}
	jsonFlag(cmd)
	root.AddCommand(cmd)
}
