package main

import (
	"cmp"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
)

func init() {
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show nodes, stores, merges in progress and storage held",
		Args:  arguments(0, 0),
		RunE: withClient(func(cmd *cobra.Command, c *client.Client, _ []string) error {
			status, err := c.Status(cmd.Context())
			if err != nil {
				return err
			}
			return report(cmd, status, func(w io.Writer) { printStatus(w, status) })
		}),
	}
	jsonFlag(cmd)
	root.AddCommand(cmd)
}

func printStatus(w io.Writer, status api.Status) {
	if status.Attachment == api.Detached {
		fmt.Fprintln(w, "Detached. Stop the nodes and delete their directories.")
		return
	}
	printTable(w, "NODE\tADDRESS\tSTATE\tGROUPS\tLEADS", status.Nodes, func(n api.NodeStatus) []any {
		state := "down"
		if n.Up {
			state = "up"
		}
		if n.Draining {
			state += ", draining"
		}
		if n.Up && len(n.Lacks) > 0 {
			state += ", without " + strings.Join(n.Lacks, ", ")
		}
		if n.Up && len(n.Failing) > 0 {
			state += ", failing to " + strings.Join(n.Failing, ", ")
		}
		return []any{n.Name, n.Address, state, n.Groups, n.Leads}
	})
	fmt.Fprintln(w)
	printTable(w, "STORE\tVERSIONS HELD\tSIZE\tSTATE", status.Stores, func(s api.StoreStatus) []any {
		return []any{s.Store, s.Held.Versions, formatBytes(s.Held.Bytes), cmp.Or(s.Error, "up")}
	})
	if len(status.Hosts) > 0 {
		fmt.Fprintln(w)
		printHosts(w, status.Hosts)
	}
	printRealPaths(w, status)
	printIncomplete(w, status.Incomplete)
	fmt.Fprintf(w, "\nbranches: %d live, %d kept for descendants, %d awaiting reclaim\n", status.Branches, status.Retired, status.Discarded)
	fmt.Fprintf(w, "merges in progress: %d\n", len(status.Merges))
	if len(status.Merges) > 0 {
		printTable(w, "MERGE\tBRANCH\tINTO\tSTATE\tCOORDINATOR\tAGE", status.Merges, func(m api.MergeStatus) []any {
			return []any{m.ID, m.Branch, m.Into, m.State, m.Coordinator, time.Since(m.Started).Round(time.Millisecond)}
		})
	}
}
