package session

// On a busy door, a transaction that only reads and writes rows by their keys needs no backend. The door answers its BEGIN and each
// statement, and keeps the writes as an answers.Draft. Its commit waits for the beat, and is stored together with other branches' (depot.go).
// A write outside a block is such a transaction too.
//
// Until then the transaction is parked (park.go). Its writes are run on a backend after all, unseen by the client, as soon as
// it needs one for another statement, somebody else wants to write to the branch, or it has been open for draftFor and the pool has room.

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tinedb/tine/internal/base/fault"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/door/metric"
	"github.com/tinedb/tine/internal/door/sql/clock"
	"github.com/tinedb/tine/internal/door/sql/sqltext"
	"github.com/tinedb/tine/internal/rows/answers"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

const (
	// After draftFor a transaction takes its locks, so that a merge into its branch waits for it.
	draftFor = 100 * time.Millisecond
	// A draft takes no more writes once their texts and values come to maxDraftBytes.
	maxDraftBytes = 16 << 10
	// A writer waits overruleAfter for a draft, and askingTime for a door to say whether it has one.
	overruleAfter, askingTime = 2 * time.Second, 250 * time.Millisecond
)

var errDisplaced = sqlstate.Hinted(sqlstate.Errorf(sqlstate.Serialization, "could not serialize access, since another writer came to the branch before the transaction had its locks"),
	"Repeat the transaction.")

// drafting is a transaction's draft, and what it takes to do without.
type drafting struct {
	answers.Draft
	calls     []*call // that have made it, each with what it was told
	bytes     int
	since     clock.Instant
	timer     *time.Timer
	replaying bool
	failure   error // that befell it while the client was away

	// A door begins a block only for a session whose last could have done without a backend.
	fits, fitted bool
}

func (d *drafting) drop() {
	if len(d.calls) > 0 {
		d.timer.Stop()
		clear(d.calls)
		d.calls, d.bytes = d.calls[:0], 0
	}
	d.Drop()
}

// conclude follows each transaction.
func (d *drafting) conclude() {
	d.drop()
	d.failure = nil
}

// note follows the planning of each call that runs.
func (d *drafting) note(c *call, inBlock bool) {
	switch kind := c.statement.Kind; {
	case d.replaying:
	case kind == sqltext.Begin && !inBlock: // or else it only warns
		d.fitted, d.fits = d.fits, plainControl(c.statement.Text) != ""
	case inBlock && kind != sqltext.Commit && kind != sqltext.Rollback:
		d.fits = d.fits && (c.change() != nil || c.plan.Read != nil)
	}
	c.typical = !inBlock || d.fits
}

// change returns the call's, if it has one.
func (c *call) change() *answers.Change {
	if c.plan.Write == nil {
		return nil
	}
	return c.plan.Write.Change
}

// plainControls has the tag of each way to begin or end a block that asks for nothing special.
var plainControls = map[string]string{
	"begin": "BEGIN", "begin transaction": "BEGIN", "begin isolation level read committed": "BEGIN", "start transaction": "START TRANSACTION",
	"commit": "COMMIT", "commit transaction": "COMMIT", "end": "COMMIT", "rollback": "ROLLBACK", "rollback transaction": "ROLLBACK",
}

func plainControl(text string) string {
	var room [40]byte
	text = strings.Trim(text, " ;\n")
	if len(text) > len(room) {
		return ""
	}
	for i := range len(text) {
		room[i] = text[i]
		if 'A' <= text[i] && text[i] <= 'Z' {
			room[i] += 'a' - 'A'
		}
	}
	return plainControls[string(room[:len(text)])]
}

// mayDraft reports whether a call could be part of a transaction that has no backend.
func (s *Session) mayDraft(c *call) bool {
	p, t := &s.pipe, &s.transaction
	switch kind := c.statement.Kind; {
	case !kind.Controls() && c.change() == nil, t.draft.replaying:
	case !p.watching(), !p.branch.KeepsDefaults(), p.backend != nil, p.implicit, p.watches:
	case !c.isWhole(), c.preamble != "", len(c.values) > maxQuestion:
	case t.defaultIsolation() != "read committed", s.state.settings.timesTransactions, s.state.settings.readsOnly:
	case kind == sqltext.Begin: // which a driver may send together with the first statement
		return p.status == idle && t.draft.fitted && !t.runsClock && (c.last || !c.simple) && p.home.freight.gate.Busy(uint64(s.Database()))
	case !c.last:
	case p.status == idle:
		return !kind.Controls() && p.home.freight.gate.Busy(uint64(s.Database()))
	default:
		return t.seesLatest() && plainControl(t.begun) != "" && (kind.Controls() || len(t.draft.calls) < maxDirect && t.draft.bytes < maxDraftBytes)
	}
	return false
}

// draft reports whether it has dealt with a call. If it has not, the call must be run, unless the session has failed.
func (s *Session) draft(c *call) bool {
	p, t := &s.pipe, &s.transaction
	if !c.statement.Kind.Controls() {
		done := s.draftWrite(c)
		if len(t.draft.calls) == 0 && !p.ended() { // or else it may be being stored
			t.draft.drop()
		}
		return done
	}
	tag := plainControl(c.statement.Text)
	if _, ok := c.values.ResultFormats(0); tag == "" || !ok || c.values.Count() > 0 || c.statement.types != "" {
		return false
	}
	switch c.statement.Kind {
	case sqltext.Begin:
		t.opening, t.begun, t.fresh, t.began.unasked = c.statement.Text, c.statement.Text, true, s.asked
		p.status = open
	case sqltext.Rollback:
		s.state.draws.doubt()
		p.status = idle
	default:
		if t.draft.HasRows() && !s.store(c) {
			p.implicit = p.failed() // so that the block ends all the same
			return false
		}
		p.status = idle
	}
	p.acknowledge(c)
	if c.describe && !c.simple {
		p.client.Put('n', nil)
	}
	p.client.Begin('C').String(tag).End()
	c.statement.parsed = true
	return true
}

func (s *Session) draftWrite(c *call) bool {
	p, t, change := &s.pipe, &s.transaction, c.change()
	asking, ok := c.asking(&change.Walk, s.state.settings.parsing)
	if !ok || !c.plan.Direct && c.plan.Directly() == nil || c.namesClock() {
		return false
	}
	heading, known := change.Heading(asking)
	if !known {
		return false
	}
	if !t.claim() {
		return false
	}
	start := p.client.Position()
	p.acknowledge(c)
	p.client.Raw(heading)
	told := p.client.Position()
	outcome := p.known.Draft(&t.draft.Draft, change, c, s.state.style(), asking.Formats, p.client.Conn)
	if outcome.Fetches > 0 {
		metric.SQLFetched.Add(float64(outcome.Fetches))
	}
	if !outcome.Done {
		p.client.Retract(start)
		return false
	}
	p.client.Begin('C').String(string(change.Verb) + " " + strconv.Itoa(outcome.Rows)).End()
	if outcome.Use.Sequence != 0 {
		s.state.draws.hearDrafted(c, outcome.Use)
	}
	switch {
	case p.status == open:
		c.told, t.recalled = bytes.Clone(p.client.Since(told)), true
		t.draft.keep(c)
	case t.draft.HasRows() && !s.store(c):
		p.client.Retract(start)
		s.state.draws.doubt()
		if !p.failed() {
			s.plan(c) // with any key that it has drawn
		}
		return false
	}
	c.statement.parsed = true
	metric.SQLDrafted.Inc()
	return true
}

func (d *drafting) keep(c *call) {
	d.calls, d.bytes = append(d.calls, c), d.bytes+len(c.statement.Text)+len(c.values)
	if len(d.calls) > 1 {
		return
	}
	d.since = clock.Now()
	if wait := fault.Wait("draft", draftFor); d.timer == nil {
		d.timer = time.AfterFunc(wait, d.Ask)
	} else {
		d.timer.Reset(wait)
	}
}

// store reports whether the draft has been committed. If it has not and the session has not failed, its writes must be run.
func (s *Session) store(c *call) bool {
	p, t := &s.pipe, &s.transaction
	d := &t.draft.Draft
	if !t.beginWrite() || !p.mayCommit() {
		return false
	}
	d.Discards, d.MaxBytes = s.state.scope.Discards, p.home.Limits.Bytes
	sent := &parcel{branch: s.Database(), call: c, draft: d, news: make(chan struct{}, 1)}
	p.home.freight.deposit(sent)
	switch p.await(sent) {
	case delivered:
		d.Learn()
		return true
	case aboard:
		p.synced = false
		p.end(ErrLost)
	case lost:
		p.synced = false
		if errors.Is(sent.reason, answers.ErrUnreplicated) {
			p.end(errUnreplicated)
		}
		p.end(ErrLost)
	case refused:
		if failure, ok := errors.AsType[*pgconn.PgError](sent.reason); ok {
			p.branch.NoteFailure(response("ERROR", failure))
		}
	}
	return false
}

// replay runs a draft's writes on a backend, and reports whether they have done there what the client was told.
func (s *Session) replay() bool {
	p, t := &s.pipe, &s.transaction
	d := &t.draft
	defer d.drop()
	metric.SQLReplayed.Inc()
	d.replaying, t.directs = true, 0
	defer func() { d.replaying = false }()
	differs := false
	for _, first := range d.calls {
		p.flush()
		if p.failed() {
			break
		}
		start := p.client.Position()
		s.run(&call{statement: first.statement, values: first.values, spare: first.spare, execute: true, last: true})
		if p.backend != nil {
			p.finish()
		}
		differs = differs || !p.failed() && !bytes.HasSuffix(p.client.Since(start), first.told)
		if !p.client.Retract(start) {
			p.end(ErrLost)
		}
	}
	if p.ended() || p.failure != nil && p.failure.Code == sqlstate.Canceled {
		return false
	}
	switch alone, err := d.Confirm(p.waitContext); {
	case p.failed():
		if !alone && err == nil { // with its locks the write would have succeeded, as the client was told
			p.failure, p.culprit = response("ERROR", errDisplaced), nil
		}
	case errors.Is(err, branch.ErrDiscarded):
		p.fail(ErrDiscarded)
	case !alone:
		p.fail(errDisplaced)
	case differs:
		slog.Error("PostgreSQL has run a transaction's writes otherwise than the door had", "branch", s.Database())
		p.fail(errDisplaced)
	}
	return !p.failed()
}

// replayBefore precedes a planned call that needs a backend.
func (s *Session) replayBefore(c *call) {
	p := &s.pipe
	switch kind := c.statement.Kind; {
	case len(s.transaction.draft.calls) == 0, s.transaction.draft.replaying:
	case !p.drain(): // or the replay would take earlier messages' answers, and their failure, for its own
	case p.status != open, kind == sqltext.Rollback && c.execute:
		s.transaction.draft.drop()
	case s.replay():
		s.plan(c)
	case kind == sqltext.Commit && c.execute:
		p.implicit = true // so that the block ends all the same
	}
}

// replayAtRest serves a session that rests, and reports whether it has had to take a backend. The client hears of a failure with its next statement.
func (s *Session) replayAtRest() bool {
	p, t := &s.pipe, &s.transaction
	d := &t.draft
	switch {
	case len(d.calls) == 0, p.status != open:
		return false
	case d.Wanted():
	case d.since.Age() < fault.Wait("draft", draftFor), !p.home.pool.HasRoom(p.lease.Share):
		return false
	}
	if !s.replay() && !p.ended() {
		p.translate(p.culprit, p.failure)
		d.failure = p.why()
		if p.backend != nil {
			p.finish()
		}
		p.recover()
		p.loose.abort()
	}
	p.known.PauseWrite(&t.writer)
	return true
}

// refuseLostDraft fails the first call after replayAtRest has failed, unless that gives the transaction up anyway.
func (s *Session) refuseLostDraft(c *call) {
	p, d := &s.pipe, &s.transaction.draft
	kind := c.statement.Kind
	if d.failure == nil || p.failed() || kind == sqltext.Commit && !c.execute {
		return
	}
	if kind != sqltext.Rollback {
		p.fail(d.failure)
		p.implicit = kind == sqltext.Commit
	}
	d.failure = nil
}

// displaceDrafts precedes this door's claim of a branch that another has written alone.
func (p *pipe) displaceDrafts(ctx context.Context) {
	wanted := &Wanted{Owner: p.owner, Branch: p.current.Load().Branch, Drafts: true}
	for began := time.Now(); ctx.Err() == nil && time.Since(began) < overruleAfter; time.Sleep(time.Millisecond) {
		asking, cancel := context.WithTimeout(ctx, fault.Wait("asking", askingTime))
		held, _ := p.home.Census.Obstructs(asking, wanted)
		cancel()
		if !held {
			return
		}
	}
}

// beginWrite waits for any other session's draft, and reports whether this one is still serving.
func (t *transaction) beginWrite() bool {
	p := t.pipe
	for {
		ended := p.known.BeginWrite(&t.writer, &t.draft.Draft)
		if ended == nil {
			return true
		}
		ctx, cancel := p.waitContext()
		var stopped error
		select {
		case <-ended:
		case <-time.After(overruleAfter):
			p.known.Overrule(ended)
		case <-ctx.Done():
			stopped = context.Cause(ctx)
		}
		cancel()
		if stopped != nil {
			p.fail(stopped)
			return false
		}
	}
}
