package node

import (
	"cmp"
	"time"

	sqldoor "github.com/tinedb/tine/internal/door/sql"
	"github.com/tinedb/tine/internal/protocol/fork"
	"github.com/tinedb/tine/internal/protocol/reclaim"
)

// SQLLimits bound what one branch can take of a node's SQL door. A zero field takes its default.
type SQLLimits struct {
	Connections            uint32 `toml:"connections"`
	Running                uint32 `toml:"running"`
	Megabytes              uint32 `toml:"megabytes"`
	MemoryMegabytes        uint32 `toml:"memory_megabytes"`
	StatementSeconds       uint32 `toml:"statement_seconds"`
	IdleTransactionSeconds uint32 `toml:"idle_transaction_seconds"`
	TransactionSeconds     uint32 `toml:"transaction_seconds"`
	WaitSeconds            uint32 `toml:"wait_seconds"`
	RealConnections        uint32 `toml:"real_connections"`
	RealDatabases          uint32 `toml:"real_databases"` // of all branches, on one server
}

func (l SQLLimits) door() sqldoor.Limits {
	seconds := func(n uint32) time.Duration { return time.Duration(n) * time.Second }
	return sqldoor.Limits{
		Connections: int(l.Connections), Running: int(l.Running), Bytes: int64(l.Megabytes) << 20, Memory: int64(l.MemoryMegabytes) << 20, Wait: seconds(l.WaitSeconds),
		Statement: seconds(l.StatementSeconds), IdleTransaction: seconds(l.IdleTransactionSeconds), Transaction: seconds(l.TransactionSeconds),
	}
}

const defaultRealConnections, defaultRealDatabases = 32, 4000

func (c Config) realLimits() fork.RealLimits {
	return fork.RealLimits{
		OnMain: c.RealDatabasesOnMain, PerServer: int(cmp.Or(c.SQLLimits.RealDatabases, defaultRealDatabases)), Bytes: c.SQLLimits.door().WithDefaults().Bytes,
		Memory: c.SQLLimits.door().WithDefaults().Memory,
	}
}

func (l SQLLimits) vacuums() reclaim.VacuumLimits {
	limits := l.door().WithDefaults()
	return reclaim.VacuumLimits{Memory: limits.Memory, Bytes: limits.Bytes}
}
