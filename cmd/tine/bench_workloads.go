package main

import (
	"cmp"
	"errors"
	"io"
	"os"
	"os/exec"
	"time"

	"github.com/spf13/cobra"

	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/bench"
)

func benchLoad(shared *benchFlags) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "load",
		Short: "Generate the data in main, or in plain stores, and run nothing",
		Args:  arguments(0, 0),
	}
	plain := plainFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if plain.Database == "" {
			return shared.run(func(*cobra.Command, *bench.Bench) error { return nil })(cmd, args)
		}
		if err := shared.complete(cmd); err != nil {
			return err
		}
		return bench.LoadPlain(cmd.Context(), shared.config, *plain)
	}
	return cmd
}

func benchSum(shared *benchFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "sum FILE...",
		Short: "Add up what the parts of a run printed with --json",
		Args:  arguments(1, many),
		RunE: func(cmd *cobra.Command, files []string) error {
			result, err := bench.Sum(files)
			return conclude(cmd, result, result.Outcome, err, func(w io.Writer) { printRollouts(w, result, *shared) })
		},
	}
}

func paceFlags(cmd *cobra.Command, pace *bench.Pace, defaults bench.Pace) {
	atLeast(cmd.Flags(), &pace.Count, "count", defaults.Count, 1, "how many calls to make")
	atLeast(cmd.Flags(), &pace.Over, "over", defaults.Over, 0, "spread the calls evenly over this long; 0 for as fast as --clients can")
	atLeast(cmd.Flags(), &pace.Clients, "clients", defaults.Clients, 1, "with --over 0, how many calls at once")
}

func benchForks(shared *benchFlags) *cobra.Command {
	var (
		pace  bench.Pace
		ready bool
	)
	cmd := &cobra.Command{
		Use:   "forks",
		Short: "Time a burst of forks, with one call for each",
		Args:  arguments(0, 0),
		RunE: shared.run(func(cmd *cobra.Command, b *bench.Bench) error {
			program, err := os.Executable()
			if err != nil {
				return err
			}
			forker := exec.CommandContext(cmd.Context(), program, "bench", "forks", "forker")
			forker.Cancel = func() error { return forker.Process.Signal(os.Interrupt) } // so that it still names the forks that it has made
			forker.Stderr = cmd.ErrOrStderr()
			result, err := b.RunForks(cmd.Context(), pace, ready, forker)
			return conclude(cmd, result, result.Outcome, err, func(w io.Writer) { printRate(w, "fork", result) })
		}),
	}
	cmd.AddCommand(&cobra.Command{
		Use: "forker", Hidden: true, Args: cobra.NoArgs,
		RunE: withClient(func(cmd *cobra.Command, c *client.Client, _ []string) error {
			return bench.ServeForks(cmd.Context(), c, cmd.InOrStdin(), cmd.OutOrStdout())
		}),
	})
	paceFlags(cmd, &pace, bench.Pace{Count: 8192, Over: 5 * time.Second, Clients: 256})
	// --ready times a fork up to its first reads and writes, and makes nothing faster. It is off so that the fork alone is timed. Turn it on to
	// see how soon a rollout can work. See journal/readiness.md.
	cmd.Flags().BoolVar(&ready, "ready", false, "fork a prepared branch, and read and write each store of each fork once")
	return cmd
}

func benchMerges(shared *benchFlags) *cobra.Command {
	var (
		pace bench.Pace
		calm time.Duration
	)
	cmd := &cobra.Command{
		Use:   "merges",
		Short: "Time merges of standard rollouts, and main's writes beside them",
		Args:  arguments(0, 0),
		RunE: shared.run(func(cmd *cobra.Command, b *bench.Bench) error {
			result, err := b.RunMerges(cmd.Context(), pace, calm)
			return conclude(cmd, result, result.Outcome, err, func(w io.Writer) { printRate(w, "merge", result) })
		}),
	}
	paceFlags(cmd, &pace, bench.Pace{Count: 50, Over: time.Minute, Clients: 4})
	atLeast(cmd.Flags(), &calm, "calm", 10*time.Second, 0, "first time main's writes for this long with no merges")
	return cmd
}

func benchReads(shared *benchFlags) *cobra.Command {
	var reads bench.Reads
	cmd := &cobra.Command{
		Use:   "reads",
		Short: "Time each shape of read in main, and in shallow, deep and old forks",
		Args:  arguments(0, 0),
	}
	plain := plainFlags(cmd)
	cmd.RunE = shared.run(func(cmd *cobra.Command, b *bench.Bench) error {
		if plain.Database != "" {
			reads.Plain = plain
		}
		result, err := b.RunReads(cmd.Context(), reads)
		return conclude(cmd, result, result.Outcome, err, func(w io.Writer) { printComparison(w, result) })
	})
	atLeast(cmd.Flags(), &reads.Branches, "branches", 1000, 0, "other live branches, each with writes")
	atLeast(cmd.Flags(), &reads.Depth, "depth", 30, 1, "the depth of the deep fork")
	atLeast(cmd.Flags(), &reads.Churn, "churn", 10*time.Second, 0, "how long writers change main between the old fork and the others")
	atLeast(cmd.Flags(), &reads.Count, "count", 2000, 1, "reads of each shape in each place")
	return cmd
}

func benchPlain(shared *benchFlags) *cobra.Command {
	var count, clients int
	cmd := &cobra.Command{
		Use:   "plain",
		Short: "Make the same reads and writes on plain stores, with no Tine",
		Args:  arguments(0, 0),
	}
	plain := plainFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if plain.Database == "" || plain.Dir == "" {
			return errors.New("name the stores, with --plain-database, --plain-dir, --plain-s3 and --plain-bucket")
		}
		if err := shared.complete(cmd); err != nil {
			return err
		}
		result, err := bench.RunPlain(cmd.Context(), shared.config, *plain, count, clients)
		return conclude(cmd, result, result.Outcome, err, func(w io.Writer) { printPlain(w, result) })
	}
	atLeast(cmd.Flags(), &count, "rollouts", 256, 1, "how many to run")
	atLeast(cmd.Flags(), &clients, "clients", 32, 1, "how many at once")
	return cmd
}

func plainFlags(cmd *cobra.Command) *bench.Plain {
	plain := &bench.Plain{
		Region: cmp.Or(os.Getenv("AWS_REGION"), "us-east-1"), Key: os.Getenv("AWS_ACCESS_KEY_ID"), Secret: os.Getenv("AWS_SECRET_ACCESS_KEY"),
	}
	cmd.Flags().StringVar(&plain.Database, "plain-database", "", "the `URL` of a PostgreSQL with no Tine")
	cmd.Flags().StringVar(&plain.Dir, "plain-dir", "", "a local directory")
	cmd.Flags().StringVar(&plain.Endpoint, "plain-s3", "", "the `URL` of an S3 server, opened with $AWS_ACCESS_KEY_ID and $AWS_SECRET_ACCESS_KEY")
	cmd.Flags().StringVar(&plain.Bucket, "plain-bucket", "", "a bucket on that server")
	cmd.MarkFlagsRequiredTogether("plain-dir", "plain-s3", "plain-bucket")
	return plain
}
