package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/door/relay"
	"github.com/tinedb/tine/internal/sandbox"
)

func init() { root.AddCommand(sandboxCommand()) }

func sandboxCommand() *cobra.Command {
	var config sandbox.Config
	var command []string
	var scope api.Scope
	cmd := &cobra.Command{
		Use:   "sandbox BRANCH DIR [-- COMMAND...]",
		Short: "Put a branch's tree, doors and credentials in a directory, for a container",
		Long: "Put a branch in an empty or new directory: a local mount of its tree, its SQL and S3 doors as Unix sockets, and its credentials.\n" +
			"Bind that into a container at " + sandbox.Home + ". It lasts while COMMAND runs, or else until this is interrupted.",
		Example: "  tine sandbox try /srv/try --owner 1000:1000 -- runc run try",
		Args: func(cmd *cobra.Command, args []string) (err error) {
			command, err = splitCommand(cmd, args, 2)
			return err
		},
		ValidArgsFunction: completeBranches,
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if config.Branch, err = openPart(cmd.Context(), args[0], scope); err != nil {
				return err
			}
			if config.Program, err = os.Executable(); err != nil {
				return err
			}
			// A signal is the command's to act on, and it may need the doors meanwhile.
			config.Dir, config.Relay = args[1], relay.New(context.WithoutCancel(cmd.Context()))
			box, err := sandbox.Open(cmd.Context(), config)
			if err != nil {
				return err
			}
			ended := runOrWait(cmd, box.Env, command, box.Dir)
			return cmp.Or(box.Close(), ended)
		},
	}
	scopeFlags(cmd, &scope)
	ownerFlag(cmd, &config.Owner)
	// --shared gains acknowledgement at close, and lets others write the branch's files. It is off because creating and removing files is then 30 to
	// 50 times slower. Turn it on for main, or for a branch that several sandboxes write. See journal/local-mounts.md.
	cmd.Flags().BoolVar(&config.Shared, "shared", false, "mount as 'tine mount' does without --local")
	jsonFlag(cmd)
	cmd.Flags().SetInterspersed(false)
	return cmd
}

// runOrWait runs a command with more variables and no admin token. With no command, it says that dir is ready, and waits for a signal.
func runOrWait(cmd *cobra.Command, environ, command []string, dir string) error {
	if len(command) == 0 {
		err := report(cmd, map[string]string{"dir": dir}, func(w io.Writer) { fmt.Fprintln(w, dir, "is ready") })
		<-cmd.Context().Done()
		return err
	}
	here, err := os.Getwd()
	if err != nil {
		return err
	}
	return runIn(append(client.WithoutAdmin(os.Environ()), environ...), here, "", command)
}
