package main

import (
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
)

func init() {
	var request api.TopRequest
	cmd := &cobra.Command{
		Use:   "top",
		Short: "List the forks that have used the most",
		Args:  arguments(0, 0),
		RunE: withClient(func(cmd *cobra.Command, c *client.Client, _ []string) error {
			top, err := c.Top(cmd.Context(), request)
			if err != nil {
				return err
			}
			return report(cmd, top, func(w io.Writer) {
				printGaps(w, top.Gaps)
				printTable(w, "NAME\tOWNER\tTIME\tSQL\tWAITS\tRUNNING\tBYTES\tCONNECTIONS\tLAST USED\tVERDICT", top.Branches, topCells)
			})
		}),
	}
	cmd.Flags().StringVar(&request.By, "by", api.TopOrders()[0], "rank by one of "+strings.Join(api.TopOrders(), ", "))
	cmd.Flags().Var((*pairs)(&request.Labels), "label", "consider only forks with this label; repeatable")
	atLeast(cmd.Flags(), &request.Limit, "limit", 20, 1, "list at most this many")
	jsonFlag(cmd)
	root.AddCommand(cmd)
}

func topCells(u api.BranchUsage) []any {
	total, running := u.Total(), "-"
	if len(u.Running) > 0 {
		running = formatSeconds(u.Running[0].Seconds)
	}
	return []any{
		u.Name, u.Owner, formatSeconds(total.Seconds), formatSeconds(u.SQL.Seconds), formatSeconds(total.QueuedSeconds + u.LockSeconds), running,
		formatBytes(total.BytesIn + total.BytesOut), u.Connections, formatLastUse(u), verdictOf(u),
	}
}
