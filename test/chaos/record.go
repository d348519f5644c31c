package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/base/child"
	"github.com/tinedb/tine/test/chaos/check"
	"github.com/tinedb/tine/test/chaos/history"
	"github.com/tinedb/tine/test/chaos/workload"
)

// recording is one run of the workload.
type recording struct {
	workload.Config
	scenario, out    string
	stopAt           []string
	duration         time.Duration
	merges, discards int
	report           *check.Report
}

func (r *recording) flags(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&r.scenario, "scenario", "mixed", "mixed, merges, discards, commits, edits, answers, anywhere, combine, appends, owned, throng, pages, medley or shortcuts")
	// These three widen a run: --stock found relayed clients that hung, --schemas wrong answers after DDL, and --shared-mounts covers the usual
	// mount process. Their cost was not measured. They are off because --stock needs root, and a plain run is easier to trace. Turn them on after
	// changing what they cover, and before a release. See journal/checker-runs.md.
	flags.BoolVar(&r.Stock, "stock", false, "add clients that have only what tine env gives them, and no timeout; needs --tine and root")
	flags.BoolVar(&r.SharedMounts, "shared-mounts", false, "have the shared mount process serve half the mounts, which otherwise have a process each")
	flags.BoolVar(&r.Schemas, "schemas", false, "change the schema too, in branches and in main")
	flags.Uint64Var(&r.Seed, "seed", 1, "of the workload and the faults")
	flags.DurationVar(&r.duration, "duration", 5*time.Minute, "stop after this long")
	flags.IntVar(&r.merges, "merges", 0, "stop sooner, once this many merges have been interrupted")
	flags.IntVar(&r.discards, "discards", 0, "stop sooner, once this many discards have raced a read and a fork")
	flags.StringSliceVar(&r.stopAt, "stop-at", nil, "stop at the first violation of these `promises`")
	flags.IntVar(&r.Episodes, "episodes", 4, "episodes at once, each with about ten clients")
	flags.DurationVar(&r.Think, "think", 10*time.Millisecond, "a client's mean pause")
	flags.DurationVar(&r.Linger, "linger", 20*time.Second, "how long a branch may wait to be read again")
	flags.DurationVar(&r.Patience, "patience", time.Minute, "a rollout fails if one operation takes longer")
	flags.DurationVar(&r.LongestPatience, "longest-patience", 5*time.Minute, "what is still unreadable or still held after this is a violation")
	flags.StringVar(&r.Tine, "tine", "", "the `path` of tine; record mounts nothing without it")
	flags.StringVar(&r.out, "out", "chaos-out", "the `directory` for the history and logs")
}

// record calls body with the history open, and judges it.
func (r *recording) record(ctx context.Context, body func(context.Context) error) error {
	r.Scenario = workload.Scenarios[r.scenario]
	if r.Scenario == nil {
		return fmt.Errorf("no scenario is called %q", r.scenario)
	}
	if r.Linger <= 0 || r.Think < 0 {
		return errors.New("--linger must be positive, and --think cannot be negative")
	}
	if err := os.MkdirAll(r.out, 0o755); err != nil {
		return err
	}
	mountLog, err := os.OpenFile(filepath.Join(r.out, "mounts.log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer mountLog.Close()
	r.MountLog = mountLog
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r.report = check.NewReport(func(v check.Violation) {
		printViolation(v)
		if slices.Contains(r.stopAt, string(v.Promise)) {
			cancel()
		}
	})
	if r.Log, err = history.Create(filepath.Join(r.out, "history.gz"), r.Seed, r.report.Add); err != nil {
		return err
	}
	return errors.Join(body(ctx), r.Log.Close(), conclude(r.report))
}

// pass shows progress until the run has done enough, and fails if it falls short of a count.
func (r *recording) pass(ctx context.Context) error {
	for second, end := 1, time.Now().Add(r.duration); ; second++ {
		t, violations := r.report.Totals()
		counted := r.merges+r.discards > 0
		switch {
		case ctx.Err() != nil, counted && t.Interrupted >= r.merges && t.ForkRaced >= r.discards:
			return nil
		case time.Now().After(end) && counted:
			return errors.New("the time ran out before the count was reached")
		case time.Now().After(end):
			return nil
		case second%15 == 0:
			slog.Info("checked", "operations", t.Ops, "rollouts", t.Rollouts, "interrupted merges", t.Interrupted, "raced discards", t.ForkRaced, "violations", violations)
		}
		time.Sleep(time.Second)
	}
}

func recordCommand() *cobra.Command {
	var r recording
	cmd := &cobra.Command{
		Use:   "record",
		Short: "Record and check a running cluster, and inject no faults",
		Long: "Record and check the cluster in $TINE_URL and $TINE_TOKEN, whose database is $TINE_DATABASE.\n" +
			"With $TINE_FILES and $TINE_OBJECTS it also counts leaked blobs, and with $TINE_ROW_HOSTS, URLs between spaces, leaked rows there.\n" +
			"It adds tables and a sequence to main, whose names start with \"chaos\".\n" +
			"Give the nodes a short --revert-window, or what merges keep counts as leaked.\n" +
			"Start faults once it prints \"recording\", and end them within --duration.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if r.Client, err = client.FromEnv(); err != nil {
				return err
			}
			r.DatabaseURL = os.Getenv("TINE_DATABASE")
			if r.DatabaseURL == "" {
				return errors.New("set TINE_DATABASE to the URL of the cluster's PostgreSQL")
			}
			r.HostURLs = strings.Fields(os.Getenv("TINE_ROW_HOSTS"))
			for _, name := range []string{"TINE_FILES", "TINE_OBJECTS"} {
				if url := os.Getenv(name); url != "" {
					r.BlobURLs = append(r.BlobURLs, url)
				}
			}
			r.StartMount = func(cmd *exec.Cmd, _ int) (*child.Process, error) { return child.Start(cmd, syscall.SIGTERM) }
			r.FoundShared = func(int) {}
			return r.record(cmd.Context(), func(ctx context.Context) error {
				return workload.Run(ctx, r.Config, func() error {
					slog.Info("recording")
					return r.pass(ctx)
				})
			})
		},
	}
	r.flags(cmd)
	return cmd
}
