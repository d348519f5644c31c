package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/tinedb/tine/client"
)

func init() {
	root.AddCommand(&cobra.Command{
		Use:   "backup FILE -- COMMAND [ARG...]",
		Short: "Save Tine's own state, while a command backs up the stores",
		Long: "Hold Tine's own state still, run COMMAND to back up the database, the tree and the bucket, and save\n" +
			"that state in FILE. Forks, merges, and writes of files and objects wait while COMMAND runs, so have it\n" +
			"take snapshots, not copies. FILE is of use only with those backups; restore it with 'tine node --restore'.",
		Args: arguments(2, many),
		RunE: withClient(func(cmd *cobra.Command, c *client.Client, args []string) error {
			path := args[0]
			if _, err := os.Lstat(path); err == nil {
				return fmt.Errorf("%s exists; name a new file", path)
			}
			file, err := os.CreateTemp(filepath.Dir(path), ".tine-backup-*")
			if err != nil {
				return err
			}
			defer os.Remove(file.Name())
			defer file.Close()
			err = c.WriteBackup(cmd.Context(), file, func(ctx context.Context) error {
				stores := exec.CommandContext(ctx, args[1], args[2:]...)
				stores.Stdin, stores.Stdout, stores.Stderr = os.Stdin, os.Stdout, os.Stderr
				if err := stores.Run(); err != nil {
					return fmt.Errorf("%s: %w; no backup was saved", args[1], err)
				}
				return nil
			})
			if err != nil {
				return err
			}
			dir, err := os.Open(filepath.Dir(path))
			if err != nil {
				return err
			}
			return errors.Join(file.Sync(), os.Rename(file.Name(), path), dir.Sync(), dir.Close())
		}),
	})
}
