// Command tine-csi gives Kubernetes pods branches. It is apart from tine, whose every start would otherwise set up gRPC.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/csi"
)

func main() {
	root := &cobra.Command{Use: "tine-csi", Short: "Give Kubernetes pods branches", Version: api.Version, SilenceUsage: true, SilenceErrors: true}
	dir := root.PersistentFlags().String("dir", "/var/lib/kubelet/plugins/"+csi.Name, "the keeper's socket and records")
	root.AddCommand(driverCommand(dir), keeperCommand(dir))

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "tine-csi:", err)
		os.Exit(1)
	}
}

func driverCommand(dir *string) *cobra.Command {
	var node, socket string
	cmd := &cobra.Command{
		Use: "driver --node NAME", Short: "Answer the kubelet; this can restart at any time", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if node == "" {
				return errors.New("give this machine's name with --node")
			}
			return csi.NewDriver(node, *dir).Serve(cmd.Context(), socket)
		},
	}
	cmd.Flags().StringVar(&node, "node", "", "this machine's name in Kubernetes")
	cmd.Flags().StringVar(&socket, "socket", "/var/lib/kubelet/plugins_registry/"+csi.Name+".sock", "where to listen, by the path that the kubelet sees")
	return cmd
}

func keeperCommand(dir *string) *cobra.Command {
	return &cobra.Command{
		Use: "keeper", Short: "Serve this machine's volumes from the cluster in $TINE_URL; they end with this process", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			program, err := exec.LookPath("tine")
			if err != nil {
				return err
			}
			keeper := csi.Keeper{URL: os.Getenv("TINE_URL"), Dir: *dir, Program: program}
			if keeper.URL == "" {
				return errors.New("no cluster given: set TINE_URL")
			}
			return keeper.Serve(cmd.Context())
		},
	}
}
