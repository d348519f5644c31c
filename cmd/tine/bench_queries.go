package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/tinedb/tine/internal/bench/queries"
)

func benchQueries(shared *benchFlags) *cobra.Command {
	var config queries.Config
	cmd := &cobra.Command{
		Use:   "queries",
		Short: "Time scans, joins and aggregates in forks beside main, and compare every answer",
		Args:  arguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if config.Client, err = connect(); err != nil {
				return err
			}
			config.Seed, config.Progress = shared.config.Size.Seed, cmd.ErrOrStderr()
			timings, err := queries.Run(cmd.Context(), config)
			if err != nil {
				return err
			}
			return report(cmd, timings, func(w io.Writer) { printQueries(w, timings) })
		},
	}
	atLeast(cmd.Flags(), &config.Orders, "orders", 300_000, 1, "orders to generate, each with four lines on average")
	atLeast(cmd.Flags(), &config.Rounds, "rounds", 5, 1, "timed runs of each query in each place")
	return cmd
}

func printQueries(w io.Writer, timings []queries.Timing) {
	all := queries.Timing{Name: "all"}
	for _, t := range timings {
		all.Main, all.Fresh, all.Written = all.Main+t.Main, all.Fresh+t.Fresh, all.Written+t.Written
	}
	printTable(w, "MEDIAN MS\tMAIN\tFRESH FORK\tWRITTEN FORK\tFRESH/MAIN\tWRITTEN/MAIN", append(timings, all), func(t queries.Timing) []any {
		cells := []any{t.Name}
		for _, figure := range []float64{t.Main, t.Fresh, t.Written, t.Fresh / t.Main, t.Written / t.Main} {
			cells = append(cells, fmt.Sprintf("%.2f", figure))
		}
		return cells
	})
}
