package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/door/relay"
	"github.com/tinedb/tine/internal/sandbox"
)

func init() { root.AddCommand(sandboxCommand(), bridgeCommand()) }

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

func bridgeCommand() *cobra.Command {
	var dir, variables string
	cmd := &cobra.Command{
		Use:   "bridge [-- COMMAND...]",
		Short: "Inside a sandbox, offer its doors on loopback, for clients that want TCP",
		Long: "Inside a sandbox, pass 127.0.0.1:7402 and 7403 to its SQL and S3 sockets. It lasts while COMMAND runs, with the\n" +
			"branch's environment, or else until this is interrupted.",
		RunE: func(cmd *cobra.Command, command []string) error {
			if err := setVariables(variables); err != nil {
				return err
			}
			b, err := sandbox.Bridge(context.WithoutCancel(cmd.Context()), dir)
			if err != nil {
				return err
			}
			return runOrWait(cmd, b.Env(), command, dir)
		},
	}
	cmd.Flags().StringVar(&dir, "dir", sandbox.Home, "where the sandbox sees what 'tine sandbox' made")
	cmd.Flags().StringVar(&variables, "env-file", "", "also set the variables in `FILE`, which is as 'env -0' prints; unlike arguments, it does not show in ps")
	jsonFlag(cmd)
	cmd.Flags().SetInterspersed(false)
	return cmd
}

// setVariables sets those in a file, if one is named, for this process and its command.
func setVariables(file string) error {
	if file == "" {
		return nil
	}
	all, err := os.ReadFile(file)
	if err != nil {
		return err
	}
	for variable := range strings.FieldsFuncSeq(string(all), func(r rune) bool { return r == 0 }) {
		if name, value, found := strings.Cut(variable, "="); !found || os.Setenv(name, value) != nil {
			return fmt.Errorf("%s must have NAME=VALUE before each zero byte", file)
		}
	}
	return nil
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
