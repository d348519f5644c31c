package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
)

func init() {
	host := &cobra.Command{
		Use:   "host",
		Short: "Add, list, drain and remove row hosts",
		Long:  "Add, list, drain and remove row hosts: further PostgreSQL servers that follow main, and run the branches' SQL.",
		Args:  cobra.NoArgs,
		RunE:  func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	var removal api.HostRequest
	remove := hostCommand("remove", "Take a row host out of the cluster, and empty its database", &removal, (*client.Client).RemoveHost)
	// --discard lets a removal go on past live branches; there is nothing to measure. It is off because their work is lost. Turn it on when none
	// of them is wanted. See journal/row-hosts.md.
	remove.Flags().BoolVar(&removal.Discard, "discard", false, "discard the live branches on it, and their descendants")
	// --lost ends a removal that would wait for ever; there is nothing to measure. It is off because the host is given up, with whatever only it
	// holds. Turn it on when it will not answer again. See journal/row-hosts.md.
	remove.Flags().BoolVar(&removal.Lost, "lost", false, "do not wait for it, because it will not answer again")
	host.AddCommand(
		addHostCommand(), listHostsCommand(), remove, drainHostCommand(),
		hostCommand("resume", "Let a drained row host take branches again", &api.HostRequest{}, (*client.Client).ResumeHost),
	)
	root.AddCommand(host)
}

func hostCommand(name, short string, request *api.HostRequest, call func(*client.Client, context.Context, api.HostRequest) error) *cobra.Command {
	return &cobra.Command{
		Use: name + " NAME", Short: short, Args: arguments(1, 1),
		RunE: withClient(func(cmd *cobra.Command, c *client.Client, args []string) error {
			request.Name = args[0]
			return call(c, cmd.Context(), *request)
		}),
	}
}

func drainHostCommand() *cobra.Command {
	var request api.EvacuateRequest
	cmd := &cobra.Command{
		Use: "drain NAME", Short: "Move a row host's branches to the others, and give it no more until it is resumed", Args: arguments(1, 1),
		RunE: withClient(func(cmd *cobra.Command, c *client.Client, args []string) error {
			request.Name = args[0]
			if err := c.DrainHost(cmd.Context(), api.HostRequest{Name: request.Name}); err != nil {
				return err
			}
			reply, err := c.EvacuateHost(cmd.Context(), request)
			if err != nil {
				return err
			}
			return report(cmd, reply, func(w io.Writer) {
				fmt.Fprintf(w, "%d moved, %d left on %s\n", reply.Moved, len(reply.Stay), request.Name)
				for _, name := range slices.Sorted(maps.Keys(reply.Stay)) {
					fmt.Fprintf(w, "%s stays: %s\n", name, printable(reply.Stay[name]))
				}
			})
		}),
	}
	// --end-reverts lets go of what those merges replaced up to a day sooner; there is nothing to measure. It is off because they can then
	// never be reverted. Turn it on to keep that out of a removed host's archive. See journal/sharing-a-loss.md.
	cmd.Flags().BoolVar(&request.EndReverts, "end-reverts", false, "give up the reverts of merges into the branches that move")
	jsonFlag(cmd)
	return cmd
}

func addHostCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add NAME [URL]",
		Short: "Make an empty database a row host, and wait until it has copied main",
		Long: "Make an empty database a row host, and wait until it has copied main. The copy goes on if this command is interrupted.\n" +
			"The URL is a superuser's, and may be given as TINE_HOST_DATABASE. For a host that exists, this changes its URL.",
		Args: arguments(1, 2),
	}
	var request api.HostRequest
	// --no-standby saves the standby's machine, and each commit a round trip. It is off because the host's loss is then that of its branches' rows.
	// Turn it on if those can be made again, or the server's storage is replicated. See journal/bugs/a-row-host-with-no-standby-was-taken-in-silence.md.
	cmd.Flags().BoolVar(&request.NoStandby, "no-standby", false, "take a server that has no synchronous standby")
	cmd.RunE = withClient(func(cmd *cobra.Command, c *client.Client, args []string) error {
		request.Name, request.URL = args[0], append(args, os.Getenv("TINE_HOST_DATABASE"))[1]
		if request.URL == "" {
			return errors.New("give the database's URL, as an argument or in TINE_HOST_DATABASE")
		}
		if err := c.AddHost(cmd.Context(), request); err != nil {
			return err
		}
		for said := ""; ; time.Sleep(200 * time.Millisecond) {
			reply, err := c.Hosts(cmd.Context())
			i := slices.IndexFunc(reply.Hosts, func(h api.HostStatus) bool { return h.Name == request.Name })
			switch {
			case err != nil:
				return err
			case i < 0:
				return fmt.Errorf("row host %q was removed before it had copied main", request.Name)
			case reply.Hosts[i].State != "joining":
				return nil
			case reply.Hosts[i].Problem != said && reply.Hosts[i].Problem != "":
				said = reply.Hosts[i].Problem
				fmt.Fprintln(cmd.ErrOrStderr(), "waiting:", printable(said))
			}
		}
	})
	return cmd
}

func listHostsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "list", Short: "List the row hosts", Args: arguments(0, 0),
		RunE: withClient(func(cmd *cobra.Command, c *client.Client, _ []string) error {
			reply, err := c.Hosts(cmd.Context())
			if err != nil {
				return err
			}
			return report(cmd, reply, func(w io.Writer) { printHosts(w, reply.Hosts) })
		}),
	}
	jsonFlag(cmd)
	return cmd
}

func printHosts(w io.Writer, hosts []api.HostStatus) {
	printTable(w, "ROW HOST\tSTATE\tBRANCHES\tLAG\tVERSIONS HELD\tSIZE\tPROBLEM", hosts, func(h api.HostStatus) []any {
		lag := time.Duration(h.LagSeconds * float64(time.Second)).Round(time.Millisecond)
		if h.Strained {
			h.Problem = cmp.Or(h.Problem, "strained")
		}
		return []any{h.Name, h.State, h.Branches, lag, h.Held.Versions, formatBytes(h.Held.Bytes), cmp.Or(h.Problem, "-")}
	})
	for _, h := range hosts {
		if h.NoStandby {
			fmt.Fprintf(w, "Warning: %s has no synchronous standby, so its branches' rows would be lost with it.\n", h.Name)
		}
		if h.LodgesWith != "" {
			fmt.Fprintf(w, "Warning: %[1]s has failed over to the machine of %[2]s, so its branches go to the other hosts. Switch it back, or run 'tine host resume %[1]s'.\n", h.Name, h.LodgesWith)
		}
	}
}
