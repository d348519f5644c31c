package main

import (
	"github.com/prometheus/common/expfmt"
	"github.com/spf13/cobra"

	"github.com/tinedb/tine/internal/files/mount"
)

func init() {
	var pids []int
	cmd := &cobra.Command{
		Use:   "mount-metrics",
		Short: "Print the Prometheus metrics of your mount processes on this machine",
		Args:  arguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			families, missed := mount.GatherMetrics(pids...)
			for _, family := range families {
				if _, err := expfmt.MetricFamilyToText(cmd.OutOrStdout(), family); err != nil {
					return err
				}
			}
			return missed
		},
	}
	cmd.Flags().IntSliceVar(&pids, "pid", nil, "ask only this mount process; repeatable")
	root.AddCommand(cmd)
}
