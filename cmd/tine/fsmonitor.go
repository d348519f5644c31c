package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tinedb/tine/internal/files/fsmonitor"
)

func init() {
	root.AddCommand(&cobra.Command{
		Use:     fsmonitor.Command + " VERSION TOKEN",
		Short:   "Tell git which files of a local mount have changed",
		Example: "  git config --global core.fsmonitor 'tine fsmonitor'\n  git config --global core.untrackedCache true",
		Args:    cobra.ExactArgs(2), // git passes an empty token after a hook has failed
		RunE: func(cmd *cobra.Command, args []string) error {
			if args[0] != "2" {
				return errors.New("only version 2 of git's hook is supported, which takes git 2.26 or later")
			}
			_, err := fmt.Fprint(cmd.OutOrStdout(), fsmonitor.Answer(args[1]))
			return err
		},
	})
}
