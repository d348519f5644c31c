// Chaos checks Tine's promises under faults. See docs/checker.md.
//
//	chaos run --tine PATH    starts a cluster, breaks it, records and checks
//	chaos record             records and checks $TINE_URL, while something else breaks it
//	chaos check FILE         checks a history again
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/tinedb/tine/test/chaos/check"
	"github.com/tinedb/tine/test/chaos/history"
	"github.com/tinedb/tine/test/chaos/workload"
)

var errViolated = errors.New("a promise was broken")

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	root := &cobra.Command{Use: "chaos", Short: "Check Tine's promises under faults", SilenceUsage: true}
	root.AddCommand(runCommand(), recordCommand(), &cobra.Command{
		Use: "check FILE", Short: "Check a history again", Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			report := check.NewReport(printViolation)
			return errors.Join(history.Replay(args[0], report.Add), conclude(report))
		},
	}, &cobra.Command{
		Use: workload.HandCommand, Hidden: true, Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error { return workload.Hand(args[0]) },
	})
	if root.ExecuteContext(ctx) != nil {
		os.Exit(1)
	}
}

func printViolation(v check.Violation) { fmt.Printf("VIOLATION of %s: %s\n", v.Promise, v.Detail) }

func conclude(report *check.Report) error {
	report.Print(os.Stdout)
	switch totals, violations := report.Totals(); {
	case violations > 0:
		return errViolated
	case totals.Ops == 0:
		return errors.New("nothing was recorded")
	}
	return nil
}
