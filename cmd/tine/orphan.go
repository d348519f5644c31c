package main

import (
	"github.com/spf13/cobra"

	"github.com/tinedb/tine/internal/base/daemon"
)

func init() {
	root.AddCommand(&cobra.Command{
		Use: daemon.OrphanCommand, Hidden: true,
		RunE: func(_ *cobra.Command, args []string) error { return daemon.Orphan(args) },
	})
}
