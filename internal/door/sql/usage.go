package sqldoor

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/base/retry"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/door/sql/sqltext"
	"github.com/tinedb/tine/internal/door/sql/wire"
	"github.com/tinedb/tine/internal/door/usage"
	"github.com/tinedb/tine/internal/rows/sqlstate"
	rowstore "github.com/tinedb/tine/internal/rows/store"
)

// sampleEvery is how often the server is asked what the statements wait for that have run at least as long.
const sampleEvery = 500 * time.Millisecond

// A runner is either kind of session. Any goroutine may ask it.
type runner interface {
	// Running returns the client's latest text, and the server process that the session has now, or zero.
	Running() (text string, server *rowstore.Store, pid uint32)
}

// meter counts one client's use at its socket, and so however a statement is answered, and by whatever fails it.
//
// A pooled session reads its client only when it has nothing else to do, so it is at work from one read to the next.
// A conduit is always reading, and is at work until it has passed on all that the server owes.
type meter struct {
	*usage.Request
	output  wire.Follower
	runner  atomic.Value
	settled func() bool // set for a conduit, before it serves
	excused bool        // the error that ends the session is of the branch's own making
	broken  atomic.Bool
}

// startMeter counts the rest of a login and its session, until the caller stops it.
func (d *Door) startMeter(client *wire.Conn, handle branch.ID) (_ *meter, stop func()) {
	account := d.config.Usage.Of(handle)
	m, leave := &meter{Request: account.Request(usage.SQL)}, account.Connect()
	m.Begin(m, 0)
	client.Tap = m
	d.meters.Store(m, nil)
	return m, func() {
		d.meters.Delete(m)
		m.End()
		leave()
	}
}

func (m *meter) Reading() {
	if m.settled == nil {
		m.End()
	}
}

func (m *meter) Read(bytes int) { m.Begin(m, bytes) }

// repliesEnd has the messages after which the server may be waiting for the client.
const repliesEnd = "Z123nTCIsEG"

func (m *meter) Writing(b []byte) {
	m.Count(m.output.Follow(b, m.failed), 0, len(b))
	if m.settled != nil && strings.IndexByte(repliesEnd, m.output.Last()) >= 0 && m.settled() {
		m.End()
	}
}

func (m *meter) failed(start []byte) {
	if !m.excused {
		m.Caught(codeAndMessage(start))
	}
}

// Caught implements session.Meter.
func (m *meter) Caught(state, message string) {
	if kind, code := classify(state, message); kind != "" {
		m.Refuse(kind, code)
	}
}

// Differs implements session.Meter.
func (m *meter) Differs(name string) { m.Refuse(api.RefusalDiffers, name) }

// Broken cannot tell a client that was killed from one that the network, a relay or its own timeout has cut off.
func (m *meter) Broken() {
	if !m.broken.Swap(true) {
		m.Refuse(api.RefusalDoubtful, sqlstate.ConnectionFailure)
	}
}

// Describe implements usage.Subject.
func (m *meter) Describe() (string, uint32) {
	r, ok := m.runner.Load().(runner)
	if !ok {
		return "login", 0
	}
	text, _, pid := r.Running()
	return sqltext.Redact(text), pid
}

// sampleWaits costs the servers nothing while every statement is quick.
func (d *Door) sampleWaits() {
	for retry.Sleep(d.ctx, sampleEvery) {
		slow := map[*rowstore.Store]map[uint32]*meter{}
		for key := range d.meters.Range {
			m := key.(*meter)
			r, ok := m.runner.Load().(runner)
			if !ok || m.Age() < sampleEvery {
				continue
			}
			if _, server, pid := r.Running(); pid != 0 {
				if slow[server] == nil {
					slow[server] = map[uint32]*meter{}
				}
				slow[server][pid] = m
			}
		}
		for server, meters := range slow {
			d.running.Go(func() { d.sample(server, meters) })
		}
	}
}

const waitsSQL = `SELECT pid, coalesce(wait_event_type, '') FROM pg_stat_get_activity(NULL) WHERE pid = ANY ($1::int8[])`

// sample skips a turn if the server has yet to answer the last.
func (d *Door) sample(server *rowstore.Store, meters map[uint32]*meter) {
	if _, busy := d.sampling.LoadOrStore(server, nil); busy {
		return
	}
	defer d.sampling.Delete(server)
	ctx, cancel := context.WithTimeout(d.ctx, 10*time.Second)
	defer cancel()
	var pid uint32
	var waitsFor string
	rows, _ := server.Lookout().Query(ctx, waitsSQL, slices.Collect(maps.Keys(meters)))
	_, _ = pgx.ForEachRow(rows, []any{&pid, &waitsFor}, func() error {
		meters[pid].Sample(waitsFor, sampleEvery)
		return nil
	})
}
