package session

import (
	"cmp"
	"time"

	"github.com/tinedb/tine/internal/rows/sql/rewrite"
)

// Limits bound what one branch can take of a node. Main has none. A zero field takes its default.
type Limits struct {
	Connections     int
	Running         int   // statements at once, not counting those that wait for a lock or sleep
	Bytes           int64 // of rows written over the branch's life, and temporary tables; also of each statement's temporary files
	Memory          int64 // by which one session's process on the server may grow
	Statement       time.Duration
	IdleTransaction time.Duration
	Transaction     time.Duration
	Wait            time.Duration // for a backend; it binds main's clients too
}

// WithDefaults fills in the zero fields.
func (l Limits) WithDefaults() Limits {
	return Limits{
		Connections:     cmp.Or(l.Connections, 1000),
		Running:         cmp.Or(l.Running, 4),
		Bytes:           cmp.Or(l.Bytes, rewrite.DefaultMaxBytes),
		Memory:          cmp.Or(l.Memory, 1<<30),
		Statement:       cmp.Or(l.Statement, 10*time.Minute),
		IdleTransaction: cmp.Or(l.IdleTransaction, 10*time.Minute),
		Transaction:     cmp.Or(l.Transaction, time.Hour),
		Wait:            cmp.Or(l.Wait, 30*time.Second),
	}
}
