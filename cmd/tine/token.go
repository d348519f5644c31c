package main

import (
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
)

func init() {
	token := &cobra.Command{
		Use:   "token",
		Short: "Create, list and revoke tokens with fewer rights than the admin's",
		Args:  cobra.NoArgs,
		RunE:  func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	revoke := &cobra.Command{
		Use: "revoke NAME|TOKEN", Short: "End a token at once", Args: arguments(1, 1),
		RunE: withClient(func(cmd *cobra.Command, c *client.Client, args []string) error {
			return c.RevokeToken(cmd.Context(), api.TokenRequest{Name: args[0]})
		}),
	}
	token.AddCommand(createTokenCommand(), listTokensCommand(), revoke)
	root.AddCommand(token)
}

func createTokenCommand() *cobra.Command {
	var request api.TokenRequest
	cmd := &cobra.Command{
		Use:     "create [NAME] --can RIGHT,...",
		Short:   "Print a new token, to be used as TINE_TOKEN",
		Example: "  tine token create trainer --can fork,diff,discard\n  tine token create --can fork --under try-1 --max-branches 20 --max-ttl 1h --max-bytes 20GB",
		Args:    arguments(0, 1),
		RunE: withClient(func(cmd *cobra.Command, c *client.Client, args []string) error {
			request.Name = append(args, "")[0]
			reply, err := c.CreateToken(cmd.Context(), request)
			if err != nil {
				return err
			}
			return report(cmd, reply, func(w io.Writer) { fmt.Fprintln(w, reply.Secret) })
		}),
	}
	cmd.Flags().StringSliceVar(&request.Can, "can", nil, "any of "+strings.Join(api.Rights(), ", "))
	branchFlag(cmd, &request.Under, "under", "reach only this branch and its descendants, and have the token's forks go with it")
	atLeast(cmd.Flags(), &request.MaxBranches, "max-branches", 0, 1, "how many of its forks and snapshots can be live at once")
	cmd.Flags().Var((*ttl)(&request.MaxTTLSeconds), "max-ttl", "how long it can keep a branch, such as 1h")
	cmd.Flags().Var((*byteCount)(&request.MaxBytes), "max-bytes", "what the --max-bytes of its forks can add up to, such as 20GB")
	scopeFlags(cmd, &request.Scope)
	jsonFlag(cmd)
	return cmd
}

func listTokensCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "list", Short: "List the tokens, without their secrets", Args: arguments(0, 0),
		RunE: withClient(func(cmd *cobra.Command, c *client.Client, _ []string) error {
			reply, err := c.Tokens(cmd.Context())
			if err != nil {
				return err
			}
			return report(cmd, reply, func(w io.Writer) {
				printTable(w, "TOKEN\tCAN\tUNDER\tAGE\tLIMITS", reply.Tokens, func(t api.Token) []any {
					return []any{t.Name, strings.Join(t.Can, ","), t.Under, time.Since(t.Created).Round(time.Second), formatLimits(t)}
				})
			})
		}),
	}
	jsonFlag(cmd)
	return cmd
}

func formatLimits(t api.Token) string {
	var limits []string
	if t.MaxBranches != 0 {
		limits = append(limits, fmt.Sprintf("%d of %d branches", t.Branches, t.MaxBranches))
	}
	if t.MaxBytes != 0 {
		limits = append(limits, formatBytes(t.ReservedBytes)+" of "+formatBytes(t.MaxBytes))
	}
	if t.MaxTTLSeconds != 0 {
		limits = append(limits, fmt.Sprint(time.Duration(t.MaxTTLSeconds*float64(time.Second)), " each"))
	}
	if t.Path != "" {
		limits = append(limits, fmt.Sprintf("path %q", t.Path))
	}
	if t.Prefix != "" {
		limits = append(limits, fmt.Sprintf("prefix %q", t.Prefix))
	}
	if t.ReadOnly {
		limits = append(limits, "read-only")
	}
	return strings.Join(limits, ", ")
}
