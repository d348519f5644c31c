package main

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tinedb/tine/client"
)

// openBranch finds what opens a branch. A process with no admin token can still
// open the one branch whose environment it has.
func openBranch(ctx context.Context, name string) (client.Branch, error) {
	if b, ok := client.BranchFromEnv(); ok && b.Name == name && os.Getenv("TINE_TOKEN") == "" {
		return b, nil
	}
	c, err := connect()
	if err != nil {
		return client.Branch{}, err
	}
	var id uint64
	if digits, meant := strings.CutPrefix(os.Getenv("TINE_MEANT"), name+"="); meant { // as api.IDs, from Python
		if id, err = strconv.ParseUint(digits, 10, 64); err != nil {
			return client.Branch{}, fmt.Errorf("reading TINE_MEANT: %w", err)
		}
	}
	return openMeant(ctx, c, name, id)
}

// openMeant fails if the branch has another id, unless that is zero.
func openMeant(ctx context.Context, c *client.Client, name string, id uint64) (client.Branch, error) {
	b, err := c.Branch(ctx, name)
	if err == nil && id != 0 && id != b.ID {
		return client.Branch{}, client.ErrNotFound.Withf("the branch %q that was meant is gone, and another has taken its name", name)
	}
	return b, err
}

func connect() (*client.Client, error) {
	config := client.EnvConfig()
	config.ConnectFor = 2 * time.Second
	return client.New(config)
}

// withClient adapts a command that calls the control API.
func withClient(run func(cmd *cobra.Command, c *client.Client, args []string) error) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		c, err := connect()
		if err != nil {
			return err
		}
		return run(cmd, c, args)
	}
}

func completeBranches(cmd *cobra.Command, _ []string, prefix string) ([]string, cobra.ShellCompDirective) {
	c, err := connect()
	if err != nil {
		return nil, cobra.ShellCompDirectiveNoFileComp
	}
	ctx, cancel := context.WithTimeout(cmd.Context(), time.Second)
	defer cancel()
	branches, _ := c.ListAll(ctx, nil)
	var names []string
	for _, b := range branches {
		if strings.HasPrefix(b.Name, prefix) {
			names = append(names, b.Name)
		}
	}
	return names, cobra.ShellCompDirectiveNoFileComp
}
