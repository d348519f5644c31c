package main

import (
	"cmp"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
)

func init() {
	var labels pairs
	cmd := &cobra.Command{
		Use:   "list",
		Short: "List live branches, oldest first",
		Args:  arguments(0, 0),
		RunE: withClient(func(cmd *cobra.Command, c *client.Client, _ []string) error {
			branches, err := c.ListAll(cmd.Context(), labels)
			if err != nil {
				return err
			}
			return report(cmd, api.ListReply{Branches: branches}, func(w io.Writer) {
				printTable(w, "NAME\tKIND\tPARENT\tDEPTH\tAGE\tEXPIRES IN\tLABELS", branches, branchCells)
			})
		}),
	}
	cmd.Flags().Var(&labels, "label", "list only branches with this label; repeatable")
	jsonFlag(cmd)
	root.AddCommand(cmd)
}

func branchCells(b api.Branch) []any {
	kind, age, expires := "branch", "-", "-"
	if b.Snapshot {
		kind = "snapshot"
	}
	if len(b.Losses) > 0 {
		kind += ",incomplete"
	}
	if !b.Created.IsZero() {
		age = time.Since(b.Created).Round(time.Second).String()
	}
	if !b.Expires.IsZero() {
		expires = max(0, time.Until(b.Expires)).Round(time.Second).String()
	}
	return []any{b.Name, kind, cmp.Or(b.Parent, "-"), b.Depth, age, expires, cmp.Or(formatPairs(b.Labels), "-")}
}
