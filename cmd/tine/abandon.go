package main

import (
	"errors"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	rowstore "github.com/tinedb/tine/internal/rows/store"
)

func init() {
	cmd := &cobra.Command{
		Use:   "abandon --config FILE --discard-branches",
		Short: "Remove Tine from a database whose cluster cannot be brought back",
		Long: "Remove Tine from a database that was restored without Tine's state, or whose cluster has lost that state.\n" +
			"Main's rows stay, and every branch is lost. It takes a node's settings, of which only the database counts.",
		Args: arguments(0, 0),
	}
	load := nodeFlags(cmd.Flags())
	cmd.Flags().VisitAll(func(f *pflag.Flag) { f.Hidden = f.Name != "config" && f.Name != "database" })
	// --discard-branches only confirms; there is nothing to measure. It is off because every branch is lost. Turn it on to start over. No journal
	// entry covers it.
	sure := cmd.Flags().Bool("discard-branches", false, "confirm that every branch is to be lost")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		switch config, err := load(); {
		case err != nil:
			return err
		case config.Database == "":
			return errors.New("name the database, with --config, --database or TINE_DATABASE")
		case !*sure:
			return errors.New("this loses every branch but main; add --discard-branches to go on")
		default:
			return rowstore.Abandon(cmd.Context(), config.Database)
		}
	}
	root.AddCommand(cmd)
}
