package main

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/checkout"
	"github.com/tinedb/tine/internal/files/mount"
)

func init() {
	release := &cobra.Command{
		Use:   "release BRANCH",
		Short: "Take a branch back from a local mount that is gone",
		Long: "Take a branch back from the local mount that owns its files. A mount that still answers sends its changes first.\n" +
			"Otherwise all that it had not acknowledged is lost, and the branch is marked incomplete. Either way the mount can no longer be used.",
		Args:              arguments(1, 1),
		ValidArgsFunction: completeBranches,
		RunE: func(cmd *cobra.Command, args []string) error {
			b, err := openBranch(cmd.Context(), args[0])
			if err != nil {
				return err
			}
			released, err := client.OpenFiles(b.Doors, b.Credentials).Release(cmd.Context())
			if err != nil {
				return err
			}
			return report(cmd, released, func(w io.Writer) {
				switch {
				case released.From == "":
					fmt.Fprintf(w, "%s has no local mount\n", b.Name)
				case released.Synced:
					fmt.Fprintf(w, "took %s from %s, which had sent its changes\n", b.Name, released.From)
				default:
					fmt.Fprintf(w, "took %s from %s, without what it had not acknowledged; see 'tine status' and 'tine accept-loss'\n", b.Name, released.From)
				}
			})
		},
	}
	jsonFlag(release)

	root.AddCommand(release, syncCommand())
}

func syncCommand() *cobra.Command {
	var state string
	var options checkout.Options
	cmd := &cobra.Command{
		Use:   "sync DIR...",
		Short: "Acknowledge all that has been written in mounts or checkouts",
		Long: "Acknowledge all that has been written in mounts or checkouts. A checkout's changes go as one commit,\n" +
			"which is refused if the branch has changed any of the same paths meanwhile, or has been reset or rebased.",
		Args: arguments(1, many),
		RunE: func(cmd *cobra.Command, dirs []string) (err error) {
			if state != "" && len(dirs) > 1 {
				return errors.New("--state goes with one directory")
			}
			for _, dir := range dirs {
				if place := (checkout.Place{Dir: dir, State: state}); state != "" || place.Exists() {
					err = errors.Join(err, syncCheckout(cmd, place, options))
				} else {
					err = errors.Join(err, mount.Sync(dir))
				}
			}
			return err
		},
	}
	stateFlag(cmd, &state)
	// --reapply gains a way to land a checkout's edits after a reset or a rebase; there is nothing to measure. It is off because the directory lacks what
	// the move brought, and has what it took back. Turn it on once, when the edits are still wanted. See journal/checkouts-and-moves.md.
	cmd.Flags().BoolVar(&options.Reapply, "reapply", false, "for a checkout: send its edits though the branch has been reset, rebased or restored")
	// --overwrite gains a way past a conflict; there is nothing to measure. It is off because another client's writes are lost. Turn it on once
	// you have looked at them. See journal/checkouts.md.
	cmd.Flags().BoolVar(&options.Overwrite, "overwrite", false, "for a checkout: as --reapply, and replace what others have changed at the same paths")
	// --in-parts gains any number of names, where one commit holds 100,000. It is off because others can see some of the changes without the rest.
	// Turn it on when a sync is refused for its size. See journal/checkouts.md.
	cmd.Flags().BoolVar(&options.InParts, "in-parts", false, "for a checkout: send several commits, if one cannot hold all the names")
	// --moved gains a way on for a checkout that was copied and then edited, away from its state; there is nothing to measure. It is off because
	// in any other directory the branch loses every file. Turn it on once, when you know that this is the copy. See journal/checkouts.md.
	cmd.Flags().BoolVar(&options.Moved, "moved", false, "for a checkout with --state: take this directory for it, after a copy or a restore")
	jsonFlag(cmd)
	return cmd
}
