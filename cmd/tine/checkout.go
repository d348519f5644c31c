package main

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tinedb/tine/internal/checkout"
)

func init() {
	var place checkout.Place
	var path string
	cmd := &cobra.Command{
		Use:   "checkout BRANCH DIR",
		Short: "Copy a branch's tree to a plain directory, with no FUSE",
		Long: "Copy a branch's tree to an empty or new directory, over HTTP or HTTPS. It needs no privileges.\n" +
			"The branch has none of the changes that are made there until 'tine sync DIR' sends them.",
		Example:           "  tine checkout try /work --path services/api && make -C /work && tine sync /work",
		Args:              arguments(2, 2),
		ValidArgsFunction: completeBranches,
		RunE: func(cmd *cobra.Command, args []string) error {
			b, err := openBranch(cmd.Context(), args[0])
			if err != nil {
				return err
			}
			place.Dir = args[1]
			names, err := checkout.Get(cmd.Context(), b, strings.TrimSuffix(path, "/"), place)
			if err != nil {
				return err
			}
			return report(cmd, map[string]any{"dir": place.Dir, "names": names}, func(io.Writer) {})
		},
	}
	cmd.Flags().StringVar(&path, "path", "", "copy only what is in this `directory` of the tree")
	stateFlag(cmd, &place.State)
	jsonFlag(cmd)
	root.AddCommand(cmd)
}

func stateFlag(cmd *cobra.Command, dir *string) {
	cmd.Flags().StringVar(dir, "state", "", "the `directory` in which a checkout remembers what it copied (default DIR/.tine)")
}

func syncCheckout(cmd *cobra.Command, place checkout.Place, options checkout.Options) error {
	c, err := checkout.Open(place)
	if err != nil {
		return err
	}
	defer c.Close()
	b, err := openBranch(cmd.Context(), c.Branch)
	if err != nil {
		return err
	}
	changed, err := c.Sync(cmd.Context(), b, options)
	if err != nil {
		return fmt.Errorf("the changes in %s are not acknowledged: %w", place.Dir, err)
	}
	return report(cmd, map[string]any{"dir": place.Dir, "changed": changed}, func(w io.Writer) {
		fmt.Fprintf(w, "paths changed in %s: %d\n", b.Name, changed)
	})
}
