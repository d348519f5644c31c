// Package node wires one Tine process: its Raft groups, stores, protocols and doors.
package node

import (
	"cmp"
	"log/slog"
	"net/url"
	"os"
	"time"

	"github.com/tinedb/tine/internal/branch"
)

// Addresses holds one host:port for each of a node's listeners.
type Addresses struct {
	Peer    string `toml:"peer"` // other nodes
	Control string `toml:"control"`
	SQL     string `toml:"sql"`
	S3      string `toml:"s3"`
	File    string `toml:"file"`
}

// Config is everything that a node needs to start. A zero field takes its default.
type Config struct {
	Name      string            `toml:"name"`
	Dir       string            `toml:"dir"`
	Listen    Addresses         `toml:"listen"`
	Advertise string            `toml:"advertise"` // the host that others reach; default: each listener's own
	Peers     map[string]string `toml:"peers"`     // the founding nodes' peer addresses, by name
	Token     string            `toml:"token"`     // the admin token, which nodes also prove to each other
	// Insecure spares the certificates; what TLS costs was not measured. It is off because tokens and data would cross the network in the clear.
	// Turn it on only on a network that no rollout or stranger can read. No journal entry covers it.
	Insecure  bool   `toml:"insecure"`   // listen beyond loopback without TLS
	Restore   string `toml:"restore"`    // a backup to found the cluster from, if Dir is empty
	LogFormat string `toml:"log_format"` // text or json
	LogLevel  string `toml:"log_level"`
	// SlowRequestMS is how long a request must take to be logged; default 1000.
	SlowRequestMS uint32 `toml:"slow_request_ms"`

	StandinsCopied bool `toml:"standins_copied"` // they were copied with Restore, which one from before 0.5.0 cannot tell

	Database string `toml:"database"` // a PostgreSQL URL
	Files    string `toml:"files"`    // a drivers.Open URL
	Objects  string `toml:"objects"`  // a drivers.Open URL
	Bucket   string `toml:"bucket"`   // the name that S3 clients use
	Region   string `toml:"region"`

	Shards      int   `toml:"shards"` // fixed when the cluster is founded
	PoolSize    int   `toml:"pool_size"`
	MemoryBytes int64 `toml:"memory_bytes"`
	// YoungBytes is how much of forks' small contents the shards may hold between them, or -1 for none. That spares a rollout nearly all
	// of its writes to the stores. See journal/young-blobs.md.
	YoungBytes int64 `toml:"young_bytes"`

	// RealDatabasesOnMain lets forks with no row host run their tests at PostgreSQL's own speed. It is off because those databases take
	// the disk, connections and checkpoints of main's server. Turn it on if that serves no production. See journal/real-databases.md.
	RealDatabasesOnMain bool `toml:"real_databases_on_main"`

	RevertWindow string `toml:"revert_window"` // how long a merge can be reverted, such as "24h"
	revertWindow time.Duration

	TLS       TLS       `toml:"tls"`
	SQLLimits SQLLimits `toml:"sql_limits"`
}

// Defaults for the fields of Config that have one.
const (
	DefaultBucket      = "tine"
	DefaultRegion      = "us-east-1"
	DefaultShards      = 6
	DefaultPoolSize    = 32
	DefaultMemoryBytes = 2 << 30
	// A shard's share of young blobs is what a new copy of it must be sent, so their default grows with the shards and not that share.
	defaultShardYoung, leastDefaultYoung = 1 << 30, 4 << 30
)

// complete fills in the defaults, and checks what has none.
func (c Config) complete() (Config, error) {
	window, invalid := time.ParseDuration(cmp.Or(c.RevertWindow, DefaultRevertWindow.String()))
	if invalid != nil || checkTTL(window.Seconds()) != nil {
		return c, branch.ErrInvalid.Withf("the revert window must be a duration such as 24h, or 0 to keep nothing, not %q", c.RevertWindow)
	}
	c.revertWindow = window
	for _, required := range [][2]string{
		{"name", c.Name}, {"dir", c.Dir}, {"token", c.Token}, {"database", c.Database}, {"files", c.Files}, {"objects", c.Objects},
	} {
		if required[1] == "" {
			return c, branch.ErrInvalid.Withf("a node needs its %s; set it by flag or in the config file", required[0])
		}
	}
	if c.Shards < 0 || c.PoolSize < 0 || c.MemoryBytes < 0 {
		return c, branch.ErrInvalid.Withf("shards, pool_size and memory_bytes cannot be negative")
	}
	c.Listen = Addresses{
		Peer:    cmp.Or(c.Listen.Peer, "127.0.0.1:7400"),
		Control: cmp.Or(c.Listen.Control, "127.0.0.1:7401"),
		SQL:     cmp.Or(c.Listen.SQL, "127.0.0.1:7402"),
		S3:      cmp.Or(c.Listen.S3, "127.0.0.1:7403"),
		File:    cmp.Or(c.Listen.File, "127.0.0.1:7404"),
	}
	if len(c.Peers) == 0 {
		c.Peers = map[string]string{c.Name: c.Listen.Peer}
	}
	if u, err := url.Parse(c.Objects); err == nil && u.Scheme == "s3" { // a real bucket keeps its name
		c.Bucket, c.Region = cmp.Or(c.Bucket, u.Host), cmp.Or(c.Region, u.Query().Get("region"))
	}
	c.Bucket, c.Region = cmp.Or(c.Bucket, DefaultBucket), cmp.Or(c.Region, DefaultRegion)
	c.Shards, c.PoolSize = cmp.Or(c.Shards, DefaultShards), cmp.Or(c.PoolSize, DefaultPoolSize)
	c.MemoryBytes = cmp.Or(c.MemoryBytes, DefaultMemoryBytes)
	c.YoungBytes = cmp.Or(c.YoungBytes, max(leastDefaultYoung, int64(c.Shards)*defaultShardYoung))
	return c, cmp.Or(c.checkExposure(), c.checkApart())
}

func (c Config) logger() (*slog.Logger, error) {
	var level slog.Level
	if level.UnmarshalText([]byte(cmp.Or(c.LogLevel, "info"))) != nil {
		return nil, branch.ErrInvalid.Withf("the log level is debug, info, warn or error, not %q", c.LogLevel)
	}
	switch options := (&slog.HandlerOptions{Level: level}); c.LogFormat {
	case "", "text":
		return slog.New(slog.NewTextHandler(os.Stderr, options)), nil
	case "json":
		return slog.New(slog.NewJSONHandler(os.Stderr, options)), nil
	}
	return nil, branch.ErrInvalid.Withf("the log format is text or json, not %q", c.LogFormat)
}
