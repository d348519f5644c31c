package consensus

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// Each of these rises once for a batch, so that counting costs a command nothing.
var (
	commandsApplied = counter("commands", "Commands that this node applied, in all its groups.")
	keyReads        = counter("key_reads", "Keys and ranges that those commands read.")
	keyWrites       = counter("key_writes", "Keys and ranges that those commands set or deleted.")
	logSyncs        = counter("log_syncs", "Synced appends to this node's log.")
	logBytes        = counter("log_bytes", "The size of those appends.")
)

func counter(name, help string) prometheus.Counter {
	return promauto.NewCounter(prometheus.CounterOpts{Name: "tine_raft_" + name + "_total", Help: help})
}
