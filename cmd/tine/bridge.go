package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/tinedb/tine/internal/base/shell"
	"github.com/tinedb/tine/internal/sandbox"
)

func init() { root.AddCommand(bridgeCommand()) }

func bridgeCommand() *cobra.Command {
	var bridge sandbox.Bridge
	var variables string
	var detach bool
	cmd := &cobra.Command{
		Use:   "bridge [-- COMMAND...]",
		Short: "Inside a sandbox, offer its doors on loopback, for clients that want TCP",
		Long: "Inside a sandbox, pass 127.0.0.1:7402 and 7403 to its SQL and S3 sockets. It lasts while COMMAND runs, with the\n" +
			"branch's environment, or else until this is interrupted.",
		Example: "  tine bridge --any-login --database shop_development -- bin/rails test\n" +
			`  eval "$(tine bridge --detach)"`,
		RunE: func(cmd *cobra.Command, command []string) error {
			if len(bridge.Databases) > 0 && !bridge.AnyLogin {
				return errors.New("--database needs --any-login")
			}
			if err := setVariables(variables); err != nil {
				return err
			}
			b, err := bridge.Load()
			if err != nil {
				return err
			}
			if detach {
				err = keepBridge(&bridge)
			} else {
				err = bridge.Open(context.WithoutCancel(cmd.Context()))
			}
			switch {
			case err != nil:
				return err
			case detach && len(command) == 0:
				_, err = io.WriteString(cmd.OutOrStdout(), shell.Exports(b.Env()))
				return err
			case len(command) == 0:
				signal.Ignore(syscall.SIGPIPE) // whoever started it may stop reading
			}
			return runOrWait(cmd, b.Env(), command, bridge.Dir)
		},
	}
	cmd.Flags().StringVar(&bridge.Dir, "dir", sandbox.Home, "where the sandbox sees what 'tine sandbox' made")
	// --any-login lets an application's own config work unchanged. It is off because from inside gVisor, or a pod, the bridge cannot always tell
	// that it shares the machine's network. Turn it on wherever the sandbox has its own. See journal/any-container.md.
	cmd.Flags().BoolVar(&bridge.AnyLogin, "any-login", false, "also listen on 5432, and take any user and password; only in a network of the sandbox's own")
	cmd.Flags().StringArrayVar(&bridge.Databases, "database", nil, "with --any-login, take `NAME` for the branch's first database")
	cmd.Flags().BoolVar(&detach, "detach", false, "leave a bridge running, unless there is one; with no command, print the variables for a shell")
	cmd.Flags().StringVar(&variables, "env-file", "", "also set the variables in `FILE`, which is as 'env -0' prints; unlike arguments, it does not show in ps")
	jsonFlag(cmd)
	cmd.Flags().SetInterspersed(false)
	return cmd
}

// keepBridge returns once a bridge is open in a process that outlasts this one, and holds none of its descriptors.
func keepBridge(bridge *sandbox.Bridge) error {
	if bridge.IsOpen() {
		return nil
	}
	args := []string{"bridge", "--dir=" + bridge.Dir, fmt.Sprint("--any-login=", bridge.AnyLogin)}
	for _, name := range bridge.Databases {
		args = append(args, "--database="+name)
	}
	program, err := os.Executable()
	if err != nil {
		return err
	}
	lasting := exec.Command(program, args...)
	output, err := lasting.StdoutPipe()
	if err != nil {
		return err
	}
	lasting.Env, lasting.Stderr, lasting.SysProcAttr = []string{}, lasting.Stdout, &syscall.SysProcAttr{Setsid: true}
	if err := lasting.Start(); err != nil {
		return err
	}
	said, _ := bufio.NewReader(output).ReadString('\n') // that it is ready, or why not
	if bridge.IsOpen() {
		return nil
	}
	return errors.Join(errors.New(strings.TrimPrefix(strings.TrimSpace(said), "tine: ")), lasting.Wait())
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
