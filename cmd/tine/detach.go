package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
)

func init() {
	var request api.DetachRequest
	cmd := &cobra.Command{
		Use:   "detach",
		Short: "Finish write-back and remove Tine from its stores",
		Args:  arguments(0, 0),
		RunE: withClient(func(cmd *cobra.Command, c *client.Client, _ []string) error {
			reply, err := c.Detach(cmd.Context(), request)
			if err != nil {
				return err
			}
			return report(cmd, reply, func(w io.Writer) {
				if reply.Replaced == 0 {
					fmt.Fprintf(w, "Detached; branches ended: %d. The stores hold main and nothing of Tine.\n", reply.Discarded)
				} else {
					fmt.Fprintf(w, "Detached; branches ended: %d. The stores hold main, and %s that write-back replaced, in .tine/replaced/.\n", reply.Discarded, plural(reply.Replaced, "old file"))
					fmt.Fprintln(w, "A program that still has one open writes there. Restart such programs, keep any file that is newer than its .note, which names its path, and remove .tine/.")
				}
				fmt.Fprintln(w, "Stop the nodes and delete their directories.")
			})
		}),
	}
	// --discard lets a detach go on past unmerged work; there is nothing to measure. It is off because that work is lost. Turn it on once no
	// branch is wanted. See journal/write-back.md.
	cmd.Flags().BoolVar(&request.Discard, "discard", false, "discard branches even if they hold unmerged work")
	jsonFlag(cmd)
	root.AddCommand(cmd)
}
