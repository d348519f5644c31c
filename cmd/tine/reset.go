package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
)

func init() {
	var request api.ResetRequest
	cmd := &cobra.Command{
		Use:   "reset BRANCH --to SNAPSHOT",
		Short: "Take a branch back to a snapshot, in place",
		Long: "Make a branch's rows, files and objects those of a snapshot, all at one instant.\n" +
			"It keeps its name, credentials, labels, time to live, connections and mounts. Open transactions fail, and can be repeated.",
		Args:              arguments(1, 1),
		ValidArgsFunction: completeBranches,
		RunE: withClient(func(cmd *cobra.Command, c *client.Client, args []string) error {
			request.Branch = args[0]
			reply, err := c.Reset(cmd.Context(), request)
			if err != nil {
				return err
			}
			return report(cmd, reply, func(w io.Writer) { fmt.Fprintf(w, "reset %s to %s\n", reply.Name, request.To) })
		}),
	}
	branchFlag(cmd, &request.To, "to", "the snapshot")
	requestIDFlag(cmd, &request.RequestID)
	jsonFlag(cmd)
	root.AddCommand(cmd)
}
