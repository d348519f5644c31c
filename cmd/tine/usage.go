package main

import (
	"cmp"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
)

func init() {
	cmd := &cobra.Command{
		Use:               "usage BRANCH",
		Short:             "Show a branch's time, waits, bytes and refusals, on all nodes",
		Args:              arguments(1, 1),
		ValidArgsFunction: completeBranches,
		RunE: withClient(func(cmd *cobra.Command, c *client.Client, args []string) error {
			used, err := c.Usage(cmd.Context(), api.UsageRequest{Branch: args[0]})
			if err != nil {
				return err
			}
			return report(cmd, used, func(w io.Writer) { printUsage(w, used) })
		}),
	}
	jsonFlag(cmd)
	root.AddCommand(cmd)
}

func printUsage(w io.Writer, u api.BranchUsage) {
	printGaps(w, u.Gaps)
	printTable(w, "Branch\t"+u.Name, [][]any{
		{"Verdict", verdictOf(u)},
		{"Owner", u.Owner},
		{"Local mount", cmp.Or(u.Mount, "-")},
		{"Last used", formatLastUse(u)},
		{"Connections", fmt.Sprintf("%d open, of %d", u.Connections, u.Logins)},
		{"Lock waits", formatSeconds(u.LockSeconds)},
	}, func(cells []any) []any { return cells })

	fmt.Fprintln(w)
	doors := map[string]api.DoorUsage{"sql": u.SQL, "files": u.Files, "objects": u.Objects}
	printTable(w, "DOOR\tREQUESTS\tTIME\tQUEUED\tLONGEST\tIN\tOUT", []string{"sql", "files", "objects"}, func(name string) []any {
		d := doors[name]
		return []any{
			name, d.Requests, formatSeconds(d.Seconds), formatSeconds(d.QueuedSeconds), formatSeconds(d.LongestSeconds),
			formatBytes(d.BytesIn), formatBytes(d.BytesOut),
		}
	})
	if len(u.Refusals) > 0 {
		fmt.Fprintln(w)
		printTable(w, "REFUSAL\tDOOR\tKIND\tCOUNT", u.Refusals, func(r api.Refusal) []any { return []any{r.Code, r.Door, r.Kind, r.Count} })
	}
	if len(u.Running) > 0 {
		fmt.Fprintln(w)
		printTable(w, "RUNNING\tNODE\tDOOR\tWAITS FOR\tSERVER PID\tWHAT", u.Running, func(r api.RunningRequest) []any {
			pid := "-"
			if r.ServerPID != 0 {
				pid = fmt.Sprint(r.ServerPID)
			}
			return []any{formatSeconds(r.Seconds), r.Node, r.Door, cmp.Or(r.WaitsFor, "-"), pid, cmp.Or(r.What, "-")}
		})
	}
}

func printGaps(w io.Writer, gaps []api.UsageGap) {
	if len(gaps) == 0 {
		return
	}
	fmt.Fprintln(w, "These figures may be too low, since they lack a node's share:")
	for _, gap := range gaps {
		fmt.Fprintf(w, "  %s: %s\n", gap.Node, gap.Reason)
	}
	fmt.Fprintln(w)
}

func verdictOf(u api.BranchUsage) string {
	switch {
	case u.Clean:
		return "clean"
	case len(u.Losses) > 0:
		return "incomplete"
	case u.Refused() > 0:
		return plural(int(u.Refused()), "refusal")
	}
	return "unknown"
}

func formatLastUse(u api.BranchUsage) string {
	switch {
	case len(u.Running) > 0:
		return "now"
	case u.LastUsed.IsZero():
		return "-"
	}
	return max(0, time.Since(u.LastUsed)).Round(time.Second).String() + " ago"
}

func formatSeconds(seconds float64) string {
	return time.Duration(seconds * float64(time.Second)).Round(time.Millisecond).String()
}
