package main

import (
	"context"
	"errors"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
)

// scopeFlags adds the flags that limit credentials. An empty value is refused, since it would mean no limit.
func scopeFlags(cmd *cobra.Command, scope *api.Scope) {
	text := func(target *string, name, suffix, usage string) {
		cmd.Flags().Func(name, usage, func(value string) error {
			if *target != "" {
				return errors.New("give only one")
			}
			*target = strings.TrimSuffix(value, suffix)
			if *target == "" {
				return errors.New("it would limit nothing")
			}
			return scope.Check()
		})
	}
	text(&scope.Path, "path", "/", "open only this `directory` of the tree, as its root")
	text(&scope.Prefix, "prefix", "", "open only the objects whose keys start with this `text`")
	cmd.Flags().BoolVar(&scope.ReadOnly, "read-only", false, "allow no write to rows, files or objects")
}

// openPart is openBranch for a command with scopeFlags.
func openPart(ctx context.Context, name string, scope api.Scope) (client.Branch, error) {
	b, err := openBranch(ctx, name)
	if err != nil {
		return b, err
	}
	return b.Limit(scope)
}
