package main

import (
	"fmt"
	"net"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/base/procs"
	"github.com/tinedb/tine/internal/door/relay"
)

func init() {
	root.AddCommand(&cobra.Command{
		Use: relay.ServerCommand, Hidden: true, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			logToCache()
			go procs.Follow(cmd.Context())
			return relay.Serve(cmd.Context())
		},
	}, &cobra.Command{
		Use: relay.StandbyCommand, Hidden: true, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			logToCache()
			return relay.StandBy(cmd.Context(), os.Args[0])
		},
	})
}

func doorsFlag(cmd *cobra.Command) {
	cmd.Flags().String("doors", "auto", "where SQL and S3 clients connect: relayed, through a process on this machine that moves them off a dead node; direct; or auto, which relays to other machines")
}

// environment returns a branch's variables, by way of the relay if the --doors flag calls for it.
func environment(cmd *cobra.Command, b client.Branch) ([]string, error) {
	switch way, _ := cmd.Flags().GetString("doors"); {
	case way == "direct", way == "auto" && !slices.ContainsFunc(b.Doors.SQL, isRemote):
		return b.Env(), nil
	case way != "auto" && way != "relayed":
		return nil, fmt.Errorf("--doors takes auto, relayed or direct, not %q", way)
	}
	program, err := os.Executable()
	if err != nil {
		return nil, err
	}
	sql, s3, err := relay.RoutesTo(b.Doors)
	if err != nil {
		return nil, err
	}
	local, err := relay.Ask(program, client.WithoutAdmin(os.Environ()), sql, s3)
	if err != nil {
		return nil, fmt.Errorf("the relay process: %w", err)
	}
	return b.RelayedEnv(local[0], local[1]), nil
}

func isRemote(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	return host != "localhost" && !net.ParseIP(host).IsLoopback()
}
