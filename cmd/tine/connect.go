package main

import (
	"context"
	"os"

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
	return c.Branch(ctx, name)
}

func connect() (*client.Client, error) { return client.FromEnv() }
