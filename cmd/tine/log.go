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
	var request api.LogRequest
	cmd := &cobra.Command{
		Use:               "log [BRANCH]",
		Short:             "List the merges that a branch has taken, newest first",
		Args:              arguments(0, 1),
		ValidArgsFunction: completeBranches,
		RunE: withClient(func(cmd *cobra.Command, c *client.Client, args []string) error {
			if len(args) > 0 {
				request.Branch = args[0]
			}
			reply, err := c.Log(cmd.Context(), request)
			if err != nil {
				return err
			}
			return report(cmd, reply, func(w io.Writer) {
				printTable(w, "ID\tTIME\tFROM\tACTOR\tCHANGES\tREVERT\tLABELS", reply.Merges, logCells)
				if reply.Next != 0 {
					fmt.Fprintf(w, "there are earlier ones; list them with --before %d\n", reply.Next)
				}
			})
		}),
	}
	cmd.Flags().Var((*pairs)(&request.Labels), "label", "list only merges with this label; repeatable")
	cmd.Flags().Uint64Var(&request.Before, "before", 0, "list only merges before the one with this `id`")
	atLeast(cmd.Flags(), &request.Limit, "limit", 100, 1, "the most merges to list")
	jsonFlag(cmd)
	root.AddCommand(cmd)
}

func logCells(e api.LogEntry) []any {
	from, revert := e.Branch, "-"
	if e.Reverts != 0 {
		from = fmt.Sprint("revert of ", e.Reverts)
	} else if e.Move != "" {
		from = fmt.Sprint(e.Move, " to ", e.Branch)
	} else if e.Since != "" {
		from += " since " + e.Since
	}
	if e.RevertedBy != 0 {
		revert = fmt.Sprint("done by ", e.RevertedBy)
	} else if !e.RevertibleUntil.IsZero() {
		revert = "within " + max(0, time.Until(e.RevertibleUntil)).Round(time.Second).String()
	}
	changes := formatCounts(e.Counts)
	for _, store := range []api.Store{"files", "objects"} {
		if _, shown := e.Counts[store]; !shown && len(e.Counts) > 0 { // a part of it is hidden from the token
			changes = strings.Replace(changes, " 0 "+string(store), " ? "+string(store), 1)
		}
	}
	return []any{e.ID, e.Time.Format(time.RFC3339), from, e.Actor, changes, revert, cmp.Or(formatPairs(e.Labels), "-")}
}
