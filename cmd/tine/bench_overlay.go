package main

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/bench/commands"
	filecache "github.com/tinedb/tine/internal/files/cache"
	"github.com/tinedb/tine/internal/files/overlay"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

// overlayWay gives all the forks of a branch one lower: a mount of another such fork, which nobody writes.
func overlayWay(cmd *cobra.Command) commands.Way {
	lowers, caches, ctx := map[string]string{}, filecache.NewHost(8 << 30), cmd.Context()
	lowerOf := func(parent string) (string, error) {
		if lowers[parent] != "" {
			return lowers[parent], nil
		}
		c, err := connect()
		if err != nil {
			return "", err
		}
		forks, err := c.Fork(ctx, api.ForkRequest{From: parent, TTLSeconds: 3600})
		if err != nil {
			return "", err
		}
		twin, err := c.Branch(ctx, forks.Branches[0].Name)
		if err != nil {
			return "", err
		}
		dir, err := os.MkdirTemp("", "tine-lower-")
		if err != nil {
			return "", err
		}
		request := mountRequest(twin, dir)
		request.Temporary, request.Local, request.Lower, lowers[parent] = true, true, true, dir
		_, err = mountShared(cmd, request)
		return dir, err
	}
	return commands.Way{Name: "overlay", Mount: func(b client.Branch) (string, func() error, func(), error) {
		lower, err := lowerOf(b.Parent)
		if err != nil {
			return "", nil, nil, err
		}
		work, err := os.MkdirTemp("", "tine-overlay-")
		if err != nil {
			return "", nil, nil, err
		}
		o, err := overlay.Mount(ctx, caches, filewire.Open(b.Doors.File, b.Doors.TLS, b.Credentials.User, b.Credentials.Secret), lower, work)
		if err != nil {
			return "", nil, nil, err
		}
		return o.Dir, o.Sync, func() { _ = o.Close(ctx) }, nil
	}}
}
