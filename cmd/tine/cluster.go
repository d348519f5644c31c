package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
)

func init() {
	cluster := &cobra.Command{
		Use:   "cluster",
		Short: "Drain, resume and remove nodes, or wait for the cluster to settle",
		Long:  "Drain, resume and remove nodes, or wait for the cluster to settle.\nTo add a node, start 'tine node' with a new name and the cluster's peers.",
		Args:  cobra.NoArgs,
		RunE:  func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cluster.AddCommand(
		nodeCommand("drain", "Move a node's groups and new clients to the others, until it is resumed", (*client.Client).Drain),
		nodeCommand("resume", "Let a drained node take groups and clients again", (*client.Client).Resume),
		nodeCommand("remove", "Drain a node, running or dead, and take it out of the cluster for good", (*client.Client).Remove),
		waitCommand(),
	)
	root.AddCommand(cluster)
}

func nodeCommand(name, short string, call func(*client.Client, context.Context, api.NodeRequest) error) *cobra.Command {
	return &cobra.Command{
		Use: name + " NODE", Short: short, Args: arguments(1, 1), ValidArgsFunction: completeNodes,
		RunE: withClient(func(cmd *cobra.Command, c *client.Client, args []string) error {
			return call(c, cmd.Context(), api.NodeRequest{Node: args[0]})
		}),
	}
}

func completeNodes(cmd *cobra.Command, _ []string, _ string) (names []string, _ cobra.ShellCompDirective) {
	if c, err := connect(); err == nil {
		ctx, cancel := context.WithTimeout(cmd.Context(), 2*time.Second)
		defer cancel()
		status, _ := c.Status(ctx)
		for _, node := range status.Nodes {
			names = append(names, node.Name)
		}
	}
	return names, cobra.ShellCompDirectiveNoFileComp
}

func waitCommand() *cobra.Command {
	var nodes int
	cmd := &cobra.Command{
		Use: "wait", Short: "Wait until every node and row host serves and every group is in place, so that any one node may be stopped", Args: arguments(0, 0),
	}
	timeout := cmd.Flags().Duration("timeout", 10*time.Minute, "how long to wait")
	atLeast(cmd.Flags(), &nodes, "nodes", 1, 1, "wait also until the cluster has at least this many nodes")
	cmd.RunE = withClient(func(cmd *cobra.Command, c *client.Client, _ []string) error {
		ctx, cancel := context.WithTimeout(cmd.Context(), *timeout)
		defer cancel()
		start := time.Now()
		for why, said := "no node has answered", ""; ; time.Sleep(200 * time.Millisecond) {
			if why != said && time.Since(start) > time.Second {
				said = why
				fmt.Fprintln(cmd.ErrOrStderr(), "waiting:", why)
			}
			switch activity, err := c.Activity(ctx); {
			case ctx.Err() != nil:
				return fmt.Errorf("the cluster has not settled: %s", why)
			case err != nil && !errors.Is(err, client.ErrUnavailable):
				return err
			case err != nil:
				why = err.Error()
			case len(activity.Nodes) < nodes:
				why = fmt.Sprintf("it has %s", plural(len(activity.Nodes), "node"))
			case activity.Settled:
				return nil
			default:
				why = unsettled(activity)
			}
		}
	})
	return cmd
}

func unsettled(activity api.Activity) string {
	var problems []string
	for _, node := range activity.Nodes {
		if node.Problem != "" {
			problems = append(problems, node.Name+": "+node.Problem)
		}
	}
	if problems == nil {
		return "groups are still moving"
	}
	return strings.Join(problems, "; ")
}
