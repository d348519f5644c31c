package main

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tinedb/tine/internal/bench/queries"
)

func benchQueries(shared *benchFlags) *cobra.Command {
	var config queries.Config
	cmd := &cobra.Command{
		Use:   "queries",
		Short: "Time reports, searches and bulk writes in forks beside main, and compare every answer",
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
	cmd.Flags().StringSliceVar(&config.Only, "only", nil, "time just these groups: "+strings.Join(queries.Groups(), ", "))
	return cmd
}

func printQueries(w io.Writer, timings []queries.Timing) {
	var rows []queries.Timing
	all := queries.Timing{Name: "all"}
	for i, t := range timings {
		rows = append(rows, t)
		all.Group, all.Main, all.Fresh, all.Written = t.Group, all.Main+t.Main, all.Fresh+t.Fresh, all.Written+t.Written
		if i+1 == len(timings) || timings[i+1].Group != t.Group {
			rows, all = append(rows, all), queries.Timing{Name: "all"}
		}
	}
	printTable(w, "GROUP\tMEDIAN MS\tMAIN\tFRESH FORK\tWRITTEN FORK\tFRESH/MAIN\tWRITTEN/MAIN", rows, func(t queries.Timing) []any {
		cells := []any{t.Group, t.Name}
		for _, figure := range []float64{t.Main, t.Fresh, t.Written, t.Fresh / t.Main, t.Written / t.Main} {
			cells = append(cells, fmt.Sprintf("%.2f", figure))
		}
		return cells
	})
}
