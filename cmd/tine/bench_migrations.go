package main

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tinedb/tine/internal/bench/migrations"
)

func benchMigrations(shared *benchFlags) *cobra.Command {
	var config migrations.Config
	cmd := &cobra.Command{
		Use:   "migrations",
		Short: "Time an application's migrations in forks beside plain PostgreSQL, and compare every result",
		Args:  arguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if config.Plain == "" || slices.ContainsFunc(config.AtOnce, func(count int) bool { return count < 1 }) {
				return errors.New("name a server with --plain-database, and give --at-once only numbers from 1 up")
			}
			if config.Client, err = connect(); err != nil {
				return err
			}
			config.Seed = shared.config.Size.Seed
			timings, err := migrations.Run(cmd.Context(), config)
			if err != nil {
				return err
			}
			return report(cmd, timings, func(w io.Writer) {
				printTable(w, "AT ONCE\tSTATEMENTS\tPLAIN MS\tFORKS\tAGAIN\tFORKS/PLAIN\tAGAIN/PLAIN", timings, func(t migrations.Timing) []any {
					return []any{t.AtOnce, t.Statements, int(t.Plain), int(t.Forks), int(t.Again), fmt.Sprintf("%.1f", t.Forks/t.Plain), fmt.Sprintf("%.1f", t.Again/t.Plain)}
				})
			})
		},
	}
	cmd.Flags().StringVar(&config.Plain, "plain-database", "", "the `URL` of a PostgreSQL on which to make plain databases")
	atLeast(cmd.Flags(), &config.Tables, "tables", 40, 1, "tables to make")
	cmd.Flags().IntSliceVar(&config.AtOnce, "at-once", []int{1, 8}, "how many databases to migrate together, in each round")
	return cmd
}
