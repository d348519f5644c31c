package main

import (
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/base/shell"
)

func init() {
	var scope api.Scope
	cmd := &cobra.Command{
		Use:               "env BRANCH",
		Short:             "Print the environment that points stock clients at a branch",
		Example:           `  eval "$(tine env main)" && psql`,
		Args:              arguments(1, 1),
		ValidArgsFunction: completeBranches,
		RunE: func(cmd *cobra.Command, args []string) error {
			b, err := openPart(cmd.Context(), args[0], scope)
			if err != nil {
				return err
			}
			environ, err := environment(cmd, b)
			if err != nil {
				return err
			}
			variables := map[string]string{}
			for _, entry := range environ {
				name, value, _ := strings.Cut(entry, "=")
				variables[name] = value
			}
			return report(cmd, variables, func(w io.Writer) {
				fmt.Fprint(w, shell.Exports(environ))
				for _, name := range client.Overriding() {
					if _, set := os.LookupEnv(name); set {
						fmt.Fprintln(w, "unset", name)
					}
				}
			})
		},
	}
	scopeFlags(cmd, &scope)
	doorsFlag(cmd)
	jsonFlag(cmd)
	root.AddCommand(cmd)
}
