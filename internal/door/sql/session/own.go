package session

// The statements that the door runs on its own account.

import (
	_ "embed"
	"strings"

	"github.com/tinedb/tine/internal/door/metric"
	"github.com/tinedb/tine/internal/door/sql/pool"
	"github.com/tinedb/tine/internal/rows/sql/rewrite"
)

var (
	//go:embed sql/apply_settings.sql
	applySettingsSQL string
	//go:embed sql/backends.sql
	backendsSQL string
	//go:embed sql/baking_code.sql
	bakingCodeSQL string
	//go:embed sql/blocked.sql
	blockedSQL string
	//go:embed sql/capture.sql
	captureText string
	//go:embed sql/code_uses.sql
	codeUsesSQL string
	//go:embed sql/database_option.sql
	databaseOptionSQL string
	//go:embed sql/drawing_code.sql
	drawingCodeSQL string
	//go:embed sql/force_durability.sql
	forceDurabilitySQL string
	//go:embed sql/functions_stamp.sql
	functionsStampSQL string
	//go:embed sql/harmless_functions.sql
	harmlessFunctionsSQL string
	//go:embed sql/held_locks.sql
	heldLocksSQL string
	//go:embed sql/littering_code.sql
	litteringCodeSQL string
	//go:embed sql/lookout.sql
	lookoutSQL string
	//go:embed sql/main_stamps.sql
	mainStampsText string
	//go:embed sql/schema_stamp.sql
	schemaStampSQL string
	//go:embed sql/stateful_code.sql
	statefulCodeSQL string
	//go:embed sql/overgrown.sql
	overgrownSQL string
	//go:embed sql/temporary.sql
	temporarySQL string
	//go:embed sql/wrote_unseen.sql
	wroteUnseenSQL string
)

var captureSQL, mainStampsSQL = stamped(captureText), stamped(mainStampsText)

func stamped(sql string) string {
	return strings.Replace(sql, ":functions_stamp", functionsStampSQL, 1)
}

// ownPortal keeps the door's statements from replacing the client's unnamed portal.
const ownPortal = "tine's own"

// own queues a statement of the door's, whose results the client does not see.
func (p *pipe) own(sql string, args ...string) { p.ownInto(nil, sql, args...) }

func (p *pipe) ownInto(rows *[][]string, sql string, args ...string) { p.ownFor(nil, rows, sql, args) }

// ownFor makes the statement's failure the call's.
func (p *pipe) ownFor(c *call, rows *[][]string, sql string, args []string) {
	if !p.acquire() {
		return
	}
	metric.SQLOwn.Inc()
	b, key := p.backend, pool.Key{SQL: sql, Settings: ownPortal}
	prepared := b.Find(key)
	if prepared == nil {
		prepared = p.parseNamed(key, nil)
	}
	if b.PortalLeft {
		p.closeOwnPortal()
	}
	bind := b.Begin('B').String(ownPortal).String(prepared.Name).Int16(0).Int16(len(args))
	for _, arg := range args {
		bind.Value(arg)
	}
	bind.Int16(0).End()
	b.Begin('E').String(ownPortal).Int32(0).End()
	p.expect(reply{to: 'B', hidden: true})
	p.expect(reply{to: 'E', hidden: true, call: c, rows: rows})
	p.closeOwnPortal()
}

func (p *pipe) closeOwnPortal() {
	b := p.backend
	b.PortalLeft = false
	b.Begin('C').Byte('P').String(ownPortal).End()
	p.expect(reply{to: 'C', hidden: true, undo: func() { b.PortalLeft = true }})
}

// query runs a statement of the door's, and returns its rows: none if it failed.
func (p *pipe) query(sql string, args ...string) [][]string {
	var rows [][]string
	alone := p.betweenTransactions()
	p.ownInto(&rows, sql, args...)
	if alone {
		p.queueSync()
	}
	if !p.drain() {
		return nil
	}
	return rows
}

// parseNamed prepares key afresh, in place of any earlier statement for it. c is nil for the door's own.
func (p *pipe) parseNamed(key pool.Key, c *call) *pool.Prepared {
	b := p.backend
	prepared := b.Add(key)
	for _, name := range b.Evicted {
		b.Begin('C').Byte('S').String(name).End()
		p.expect(reply{to: 'C', hidden: true, undo: func() { b.Evicted = append(b.Evicted, name) }})
	}
	b.Evicted = nil

	forget := func() { b.Evict(key, prepared) }
	p.parse(prepared.Name, key, reply{call: c, undo: forget})
	if c != nil {
		b.Begin('D').Byte('S').String(prepared.Name).End()
		p.expect(reply{to: 'D', hidden: true, call: c, describe: prepared, undo: forget})
	}
	return prepared
}

func (p *pipe) parse(name string, key pool.Key, r reply) {
	if c := r.call; c != nil && c.plan.Calls && p.status == open {
		p.own(rewrite.CatchUpSQL)
	}
	p.backend.Begin('P').String(name).String(key.SQL).Int16(len(key.Types) / 4).Bytes([]byte(key.Types)).End()
	r.to, r.hidden = 'P', true
	p.expect(r)
}
