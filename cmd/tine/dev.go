package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tinedb/tine/internal/base/shell"
	"github.com/tinedb/tine/internal/dev"
)

func init() {
	var config dev.Config
	cmd := &cobra.Command{
		Use:   "dev --dir DIR",
		Short: "Run a whole local cluster in the foreground",
		Long: "Run nodes, PostgreSQL and stand-in stores on free loopback ports, each its own process.\n" +
			"The cluster is empty on first start, and kept in DIR after. Once it is ready, DIR/env points at it.",
		Args: arguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			if config.Dir == "" {
				return errors.New("say where to keep the cluster, with --dir DIR")
			}
			if !cmd.Flags().Changed("nodes") {
				config.Nodes = 0
			}
			config.Ready = func(plan dev.Plan) {
				fmt.Fprintf(cmd.OutOrStdout(), "Tine is ready, with %s. Stop it with Ctrl-C. To use it from another shell:\n\n  source %s\n",
					plural(len(plan.Nodes), "node"), shell.Quote(config.Dir.EnvFile()))
			}
			return dev.Run(cmd.Context(), config)
		},
	}
	cmd.Flags().StringVar((*string)(&config.Dir), "dir", "", "where to keep the cluster")
	atLeast(cmd.Flags(), &config.Nodes, "nodes", 3, 1, "how many nodes a new cluster has")
	// --failover lets the database survive a server's loss: commits went on 1.1 s after a kill, and 5.7 to 5.9 s after a cut. It is off because it
	// triples the servers, and relaying costs 110 to 120 µs of CPU a query. Turn it on to try faults. See journal/database-failover.md.
	cmd.Flags().BoolVar(&config.Failover, "failover", false, "give a new cluster three servers for each database, with automatic failover")
	// --managed tries Tine as it runs on a database service. It is off because it needs a second server. See journal/managed-main.md.
	cmd.Flags().BoolVar(&config.Managed, "managed", false, "give a new cluster a main with no superuser and no prepared transactions, and a row host")
	atLeast(cmd.Flags(), &config.RowHosts, "row-hosts", 0, 0, "run this many row hosts, adding those that the cluster lacks")
	cmd.Flags().StringArrayVar(&config.NodeFlags, "node-flag", nil, "a flag for every 'tine node', such as --node-flag=--shards=4; repeatable")
	cmd.Flags().Var((*pairs)(&config.PostgresSettings), "postgres-set", "a PostgreSQL setting; repeatable")
	_ = cmd.MarkFlagDirname("dir")
	root.AddCommand(cmd)
}
