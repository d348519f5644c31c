package main

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/tinedb/tine/client"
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

	root.AddCommand(release, &cobra.Command{
		Use:   "sync DIR...",
		Short: "Acknowledge all that has been written in mounts",
		Args:  arguments(1, many),
		RunE: func(_ *cobra.Command, dirs []string) (err error) {
			for _, dir := range dirs {
				err = errors.Join(err, mount.Sync(dir))
			}
			return err
		},
	})
}
