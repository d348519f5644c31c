package main

import (
	"io"

	"github.com/spf13/cobra"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
)

func init() {
	var request api.RenewRequest
	cmd := &cobra.Command{
		Use:               "renew BRANCH... --ttl DURATION",
		Short:             "Give branches a new time to live, counted from now",
		Args:              arguments(1, many),
		ValidArgsFunction: completeBranches,
		RunE: withClient(func(cmd *cobra.Command, c *client.Client, args []string) error {
			request.Branches = args
			if err := c.Renew(cmd.Context(), request); err != nil {
				return err
			}
			return report(cmd, map[string][]string{"renewed": args}, func(io.Writer) {})
		}),
	}
	cmd.Flags().Var((*ttl)(&request.TTLSeconds), "ttl", "such as 15m; 0 keeps them for ever")
	_ = cmd.MarkFlagRequired("ttl")
	jsonFlag(cmd)
	root.AddCommand(cmd)
}
