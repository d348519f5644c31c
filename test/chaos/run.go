package main

import (
	"context"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/tinedb/tine/test/chaos/history"
	"github.com/tinedb/tine/test/chaos/rig"
	"github.com/tinedb/tine/test/chaos/workload"
)

const medleyFaults = "merge-point,merge-point,merge-point,merge-point,point,no-database,no-database,adrift,freeze,one-way,pause:node,pause:mount,partition:node," +
	"bridge:node,reset:node,restart,kill:node,kill:primary,strand,power-loss:node,power-loss:all,power-loss:all,empty-disk:node,double:node"

// usualFaults is what each scenario gets unless told otherwise.
var usualFaults = map[string]string{
	"mixed":     "all",
	"merges":    "merge-point,merge-point,merge-point,merge-point,merge-point,merge-point,kill:primary,double:node",
	"discards":  "point,point,pause:node,kill:node,partition:node",
	"commits":   "strand",
	"edits":     "restart,kill:node,pause:mount,reset:mount",
	"answers":   "pause:node,freeze:node,partition:node,one-way:node,no-database,restart,kill:node,kill:primary",
	"anywhere":  "merge-point,merge-point,merge-point,merge-point,merge-point,merge-point,kill:primary,double:node",
	"combine":   "merge-point,merge-point,merge-point,merge-point,merge-point,merge-point,kill:primary,double:node",
	"appends":   "restart,kill:node,freeze:node,power-loss:all,pause:mount,reset:mount,reset:node",
	"owned":     "pause:mount,partition:mount,reset:mount,restart,kill:node,freeze:node,partition:node,kill:primary,power-loss:all",
	"medley":    medleyFaults,
	"throng":    "point,pause:node,freeze:node,one-way:node,no-database,reset:node,kill:node,kill:primary,reset:primary,strand,power-loss:all",
	"pages":     "point,restart,kill:node,freeze:node,pause:mount,reset:mount,power-loss:files,power-loss:all",
	"shortcuts": medleyFaults + ",partition:mount,reset:mount,reset:primary,power-loss:files",
}

// hostFaults are added to those if there are row hosts.
var hostFaults = map[string]string{
	"merges":    ",kill:host,host-point",
	"discards":  ",kill:host,partition:host,host-point",
	"anywhere":  ",kill:host,host-point",
	"combine":   ",kill:host,host-point",
	"medley":    ",power-loss:host,host-point,both",
	"throng":    ",kill:host,reset:host",
	"shortcuts": ",power-loss:host,host-point,both",
}

func runCommand() *cobra.Command {
	var (
		r        recording
		faults   string
		machines rig.Config
		schedule rig.Schedule
	)
	cmd := &cobra.Command{
		Use:   "run --tine PATH",
		Short: "Start a cluster, inject faults, record and check",
		Long:  "Start a cluster, inject faults, record and check. It needs root, and a tine built with the tag \"faults\".",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if !cmd.Flags().Changed("faults") {
				faults = usualFaults[r.scenario]
				if machines.RowHosts > 0 || machines.Turnover {
					faults += hostFaults[r.scenario]
				}
			}
			schedule.Seed = r.Seed
			if schedule.Deck, err = machines.Deck(faults); err != nil {
				return err
			}
			if err := rig.Enter(cmd.Context()); err != nil {
				return err
			}
			return r.record(cmd.Context(), func(ctx context.Context) error {
				machines.Tine, machines.Dir, machines.Log = r.Tine, r.out, r.Log
				cluster, err := rig.Start(ctx, machines)
				defer cluster.Stop()
				if err != nil {
					return err
				}
				r.Client, r.DatabaseURL, r.HostURLs, r.BlobURLs = cluster.Client, cluster.DatabaseURL, cluster.HostURLs, cluster.BlobURLs
				r.Scratch, r.StartMount, r.PlainBucket = cluster.Scratch, cluster.StartMount, cluster.PlainBucket
				r.FoundShared = cluster.FoundShared
				ctx, giveUp := context.WithCancel(ctx)
				defer giveUp()
				recovers := func(err error) {
					if err != nil && ctx.Err() == nil {
						r.Log.Add(history.Entry{Crash: &history.Span{Name: err.Error(), On: "the cluster", From: r.Log.Now()}})
						giveUp()
					}
				}
				var turning sync.WaitGroup
				defer turning.Wait()
				return workload.Run(ctx, r.Config, func() error {
					during, stop := context.WithCancel(ctx)
					var group errgroup.Group
					group.Go(func() error { defer stop(); return r.pass(during) })
					group.Go(func() error { defer stop(); recovers(cluster.Inflict(ctx, during, schedule)); return nil })
					turning.Go(func() { recovers(cluster.Turn(ctx, during, r.Seed)) })
					group.Go(func() error { cluster.CountShortcuts(during); return nil })
					cluster.Harass(during, r.Seed, r.scenario)
					return group.Wait()
				})
			})
		},
	}
	r.flags(cmd)
	cmd.Flags().StringVar(&faults, "faults", "", "a `list` of KIND or KIND:ROLE, or all (default: by scenario)")
	cmd.Flags().DurationVar(&schedule.Gap, "gap", 2*time.Second, "the mean calm between faults")
	cmd.Flags().DurationVar(&schedule.Longest, "longest-fault", 12*time.Second, "the longest that one lasts; the default outlasts every lease")
	cmd.Flags().IntVar(&schedule.Rounds, "rounds", 0, "stop sooner, once each fault has been dealt this many times")
	// --directory and --bucket also check write-back, and found a leak of markers; their cost was not measured. They are off because one real
	// store does not survive the loss of a machine, as stand-ins do. Turn them on after changing write-back. See journal/checker-runs.md.
	cmd.Flags().BoolVar(&machines.Directory, "directory", false, "keep files in a real directory, and check write-back to it")
	cmd.Flags().BoolVar(&machines.Bucket, "bucket", false, "keep objects in SeaweedFS, and check write-back to it")
	cmd.Flags().IntVar(&machines.RowHosts, "row-hosts", 0, "how many, of three servers each")
	// --turnover has found bugs in adding and removing row hosts; its cost was not measured. It is off because it needs another server. Turn it on
	// after changing row hosts. See journal/bugs-found.md.
	cmd.Flags().BoolVar(&machines.Turnover, "turnover", false, "keep adding and removing one more row host")
	cmd.Flags().Int64Var(&machines.Memory, "memory-bytes", 2<<30, "each node's budget")
	cmd.Flags().StringVar(&machines.Planted, "plant", "", "`bugs` to plant, to see them caught")
	_ = cmd.MarkFlagRequired("tine")
	return cmd
}
