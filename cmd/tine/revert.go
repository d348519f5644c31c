package main

import (
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
)

func init() {
	var flags landingFlags
	cmd := &cobra.Command{
		Use:   "revert MERGE",
		Short: "Undo a merge, in every store or in none",
		Long:  "Undo the merge with an id that 'tine log' shows, in every store or in none.\nExits 0 if it landed, 3 if later writes conflict with it, and 1 on any other failure.",
		Args:  arguments(1, 1),
		RunE: withClient(func(cmd *cobra.Command, c *client.Client, args []string) error {
			id, err := strconv.ParseUint(args[0], 10, 64)
			if err != nil {
				return fmt.Errorf("%q is not the id of a merge; 'tine log' shows those", args[0])
			}
			return flags.land(cmd, func(exclude []api.Exclusion, choices []api.Choice) (api.MergeReply, error) {
				return c.Revert(cmd.Context(), api.RevertRequest{
					RequestID: flags.requestID, Merge: id, DryRun: flags.dryRun, Exclude: exclude, Choices: choices, Labels: flags.labels,
					KeepSeconds: flags.keepSeconds(cmd), LockLimitMiB: flags.lockLimit,
				})
			})
		}),
	}
	flags.declare(cmd)
	root.AddCommand(cmd)
}
