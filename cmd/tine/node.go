package main

import (
	"cmp"
	"errors"
	"log/slog"
	"os"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/tinedb/tine/internal/base/procs"
	"github.com/tinedb/tine/internal/consensus"
	"github.com/tinedb/tine/internal/node"
)

func init() {
	cmd := &cobra.Command{
		Use:   "node",
		Short: "Run one node of a cluster",
		Long: "Run one node of a cluster. Flags outrank the config file.\n" +
			"To keep secrets off the command line, put them in the file, or in\n" +
			"$TINE_TOKEN, $TINE_DATABASE, $TINE_FILES and $TINE_OBJECTS, which fill what is left unset.",
		Args: arguments(0, 0),
	}
	load := nodeFlags(cmd.Flags())
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		config, err := load()
		if err != nil {
			return err
		}
		go procs.Follow(cmd.Context())
		if err = node.Run(cmd.Context(), config); errors.Is(err, consensus.ErrRemoved) {
			slog.Warn("stopping", "cause", err)
			return nil // so that a service manager does not start it again
		}
		return err
	}
	root.AddCommand(cmd)
}

// nodeFlags declares a node's flags. Once they are parsed, load combines them with the file and the environment.
func nodeFlags(flags *pflag.FlagSet) (load func() (node.Config, error)) {
	var c node.Config
	file := flags.String("config", "", "a TOML `file` of settings")
	flags.StringVar(&c.Name, "name", "", "this node's name, unique in the cluster")
	flags.StringVar(&c.Dir, "dir", "", "where to keep this node's state")
	flags.StringVar(&c.Listen.Peer, "listen-peer", "", "host:port for other nodes")
	flags.StringVar(&c.Listen.Control, "listen-control", "", "host:port for the control API")
	flags.StringVar(&c.Listen.SQL, "listen-sql", "", "host:port for the SQL door")
	flags.StringVar(&c.Listen.S3, "listen-s3", "", "host:port for the S3 door")
	flags.StringVar(&c.Listen.File, "listen-file", "", "host:port for the file door")
	flags.StringVar(&c.Advertise, "advertise", "", "the `host` that others reach this node at (default each listener's own)")
	peers := flags.StringToString("peers", nil, "the founding nodes, as NAME=HOST:PORT,...")
	flags.StringVar(&c.TLS.Cert, "tls-cert", "", "a PEM certificate `file`, for every listener")
	flags.StringVar(&c.TLS.Key, "tls-key", "", "its key `file`")
	flags.StringVar(&c.TLS.CA, "tls-ca", "", "the `file` of the authority that signed the other nodes' certificates (default the system's)")
	// See node.Config.Insecure for what this gains, and why it is off.
	flags.BoolVar(&c.Insecure, "insecure", false, "listen beyond loopback without TLS")
	flags.StringVar(&c.Restore, "restore", "", "found the cluster from this `file` of 'tine backup', if the directory is empty")
	flags.BoolVar(&c.StandinsCopied, "standins-copied", false, "with --restore of a backup from before 0.5.0: the stand-ins are its copies, and not the live ones")
	flags.StringVar(&c.LogFormat, "log-format", "", "text or json (default text)")
	flags.StringVar(&c.LogLevel, "log-level", "", "debug, info, warn or error (default info)")
	flags.Uint32Var(&c.SlowRequestMS, "slow-request-ms", 0, "log requests that take this long (default 1000)")
	flags.StringVar(&c.Database, "database", "", "the PostgreSQL `URL`")
	flags.StringVar(&c.Files, "files", "", "the file store's directory or `URL`")
	flags.StringVar(&c.Objects, "objects", "", "the object store's `URL`")
	flags.StringVar(&c.Bucket, "bucket", "", "the bucket's name, as S3 clients give it")
	flags.StringVar(&c.Region, "region", "", "the bucket's region, as S3 clients give it")
	flags.StringVar(&c.RevertWindow, "revert-window", "", "the `duration` for which a merge can be reverted (default $TINE_REVERT_WINDOW, or 24h)")
	flags.IntVar(&c.Shards, "shards", 0, "index shards; fixed when the cluster is founded")
	flags.IntVar(&c.PoolSize, "pool-size", 0, "connections to PostgreSQL for branch SQL")
	flags.BoolVar(&c.RealDatabasesOnMain, "real-databases-on-main", false, "let forks make real databases on main's server")
	flags.Int64Var(&c.MemoryBytes, "memory-bytes", 0, "this node's memory budget")
	flags.Int64Var(&c.YoungBytes, "young-bytes", 0, "how much of forks' small contents the cluster holds on its own disks, or -1 for none")

	return func() (node.Config, error) {
		// The file and the flags fill the same fields, so the flags that were given are set again after it.
		given := map[pflag.Value]string{}
		flags.Visit(func(f *pflag.Flag) {
			if f.Name != "peers" {
				given[f.Value] = f.Value.String()
			}
		})
		if *file != "" {
			if err := readTOML(*file, &c); err != nil {
				return c, err
			}
		}
		for value, text := range given {
			if err := value.Set(text); err != nil {
				return c, err
			}
		}
		if len(*peers) > 0 {
			c.Peers = *peers
		}
		c.Token = cmp.Or(c.Token, os.Getenv("TINE_TOKEN"))
		c.Database = cmp.Or(c.Database, os.Getenv("TINE_DATABASE"))
		c.Files = cmp.Or(c.Files, os.Getenv("TINE_FILES"))
		c.Objects = cmp.Or(c.Objects, os.Getenv("TINE_OBJECTS"))
		c.RevertWindow = cmp.Or(c.RevertWindow, os.Getenv("TINE_REVERT_WINDOW"))
		return c, nil
	}
}
