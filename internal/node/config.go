// Package node wires one Tine process: its Raft groups, stores, protocols and doors.
package node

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

	Database string `toml:"database"` // a PostgreSQL URL
	Files    string `toml:"files"`    // a blob.Open URL
	Objects  string `toml:"objects"`  // a blob.Open URL
	Bucket   string `toml:"bucket"`   // the name that S3 clients use
	Region   string `toml:"region"`

	Shards      int   `toml:"shards"` // fixed when the cluster is founded
	PoolSize    int   `toml:"pool_size"`
	MemoryBytes int64 `toml:"memory_bytes"`
}
