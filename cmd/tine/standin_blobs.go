package main

import (
	"cmp"
	"errors"
	"net"
	"os"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/tinedb/tine/internal/base/procs"
	"github.com/tinedb/tine/internal/standin/blobs"
)

func init() {
	standin.AddCommand(blobStandin("file", "file"), blobStandin("s3", "S3"))
}

func blobStandin(kind, title string) *cobra.Command {
	config := blobs.Config{Kind: kind}
	var listen string
	cmd := &cobra.Command{
		Use:   kind + " --dir DIR --listen HOST:PORT [--peers HOST:PORT,...]",
		Short: "Run one server of a replicated " + title + " store",
		Long: "Run one server of a replicated " + title + " store. The servers and their clients share the secret in $TINE_TOKEN.\n" +
			"Each blob is kept by three servers, and a server with an empty or damaged disk refills it from the others.",
		Args: arguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			config.Secret = os.Getenv("TINE_TOKEN")
			if config.Secret == "" {
				return errors.New("set TINE_TOKEN to the secret that the stand-ins share")
			}
			config.Self = cmp.Or(config.Self, listen)
			if len(config.Peers) == 0 {
				config.Peers = []string{config.Self}
			}
			listener, err := net.Listen("tcp", listen)
			if err != nil {
				return err
			}
			// The live heap is tiny, so without this the collector runs every few hundred blobs.
			defer runtime.KeepAlive(make([]byte, 64<<20))
			go procs.Follow(cmd.Context())
			return blobs.Serve(cmd.Context(), listener, config)
		},
	}
	cmd.Flags().StringVar(&config.Dir, "dir", "", "where to keep the data")
	cmd.Flags().StringVar(&listen, "listen", "", "the address to serve on")
	cmd.Flags().StringVar(&config.Self, "advertise", "", "this server's address in --peers, if it is not --listen")
	cmd.Flags().StringSliceVar(&config.Peers, "peers", nil, "every server of the store, this one included, in the same order everywhere")
	_ = cmd.MarkFlagRequired("dir")
	_ = cmd.MarkFlagRequired("listen")
	return cmd
}
