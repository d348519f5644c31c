// Command tine forks a PostgreSQL database, a file tree and a bucket together.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	_ "github.com/tinedb/tine/internal/base/headroom"
)

// Each command's file adds it to one of these from an init function.
var (
	root = &cobra.Command{
		Use:           "tine",
		Short:         "Fork a PostgreSQL database, a file tree and a bucket together",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	standin = &cobra.Command{
		Use:   "standin",
		Short: "Run a stand-in store for a test cluster",
		Args:  cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			return errors.New("name the kind of store; see 'tine standin --help'")
		},
	}
)

// exitStatus ends the program with that status and no further message.
type exitStatus int

func (s exitStatus) Error() string { return fmt.Sprintf("exit status %d", int(s)) }

func main() {
	root.AddCommand(standin)
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return fmt.Errorf("%w; see '%s --help'", err, cmd.CommandPath())
	})

	// The first signal ends the command's context; a second ends the process.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)

	cmd, err := root.ExecuteContextC(ctx)
	if status, ok := errors.AsType[exitStatus](err); ok {
		os.Exit(int(status))
	}
	if err != nil {
		if asJSON, _ := cmd.Flags().GetBool("json"); cmd.CommandPath() == "tine env" && !asJSON {
			fmt.Println("false # so that eval fails, and the shell does not go on with another branch")
		}
		fmt.Fprintln(os.Stderr, "tine:", err)
		os.Exit(1)
	}
}
