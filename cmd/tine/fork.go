package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
)

func init() {
	root.AddCommand(
		forkCommand("fork [NAME]", "Fork a branch in all three stores, and print each new name", false),
		forkCommand("snapshot [NAME]", "Make a read-only fork, and print its name", true),
	)
}

func forkCommand(use, short string, snapshot bool) *cobra.Command {
	request := api.ForkRequest{From: "main", Count: 1, Snapshot: snapshot}
	var realDatabases bool
	cmd := &cobra.Command{
		Use:   use,
		Short: short,
		Args:  arguments(0, 1),
		RunE: withClient(func(cmd *cobra.Command, c *client.Client, args []string) error {
			if len(args) == 1 {
				request.Name = args[0]
			}
			if cmd.Flags().Changed("real-databases") {
				request.RealDatabases = &realDatabases
			}
			reply, err := c.Fork(cmd.Context(), request)
			if err != nil {
				return err
			}
			return report(cmd, reply, func(w io.Writer) {
				for _, fork := range reply.Branches {
					fmt.Fprintln(w, fork.Name)
				}
			})
		}),
	}
	branchFlag(cmd, &request.From, "from", "the parent")
	if !snapshot {
		atLeast(cmd.Flags(), &request.Count, "count", 1, 1, "how many forks to make of one cut; they are called NAME-1, NAME-2 and so on")
	}
	cmd.Flags().Var((*ttl)(&request.TTLSeconds), "ttl", "discard the branch after this long, such as 15m (default never)")
	cmd.Flags().Var((*byteCount)(&request.MaxBytes), "max-bytes", "how much it may write to files and objects, and to rows, such as 2GB (default: as in the parent)")
	cmd.Flags().Var((*pairs)(&request.Labels), "label", "a label to find the branch by; repeatable")
	cmd.Flags().StringVar(&request.Host, "host", "", "the row host to run its SQL (default: Tine chooses)")
	cmd.Flags().BoolVar(&realDatabases, "real-databases", false, "have CREATE DATABASE always make real ones, or with =false never (default: as in the parent, or where the server suits)")
	requestIDFlag(cmd, &request.RequestID)
	jsonFlag(cmd)
	return cmd
}
