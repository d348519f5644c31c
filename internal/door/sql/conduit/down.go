package conduit

import (
	"bytes"
	"errors"
	"math"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/tinedb/tine/internal/door/sql/session"
	"github.com/tinedb/tine/internal/door/sql/wire"
	"github.com/tinedb/tine/internal/rows/refusal"
	"github.com/tinedb/tine/internal/rows/sql/syntax"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

// codeDone is that of the notice from tine_done, in walls.sql.
const codeDone = "TN100"

// down is the way from the server to the client.
type down struct {
	*Session
	*stay
	inBlock bool   // the next statement is in a transaction block, and so commits nothing unless it says so
	unsure  bool   // what is queued for the client may tell of a commit that has no witness yet
	settled int64  // where that began in the client's stream
	tag     string // replaces the next
	closes  int    // CloseComplete messages since the last ReadyForQuery
	hiding  hiding
}

func (d *down) run() error {
	defer close(d.drained)
	for {
		if d.server.Buffered() < wire.HeaderSize || d.Client.Full() {
			if err := d.flush(); err != nil {
				return err
			}
			d.server.Rest()
		}
		if err := d.pass(); errors.Is(err, errLeft) {
			return d.flush()
		} else if err != nil {
			if d.unsure {
				d.Client.Retract(d.settled)
			}
			return err
		}
	}
}

func (d *down) flush() error {
	if err := d.settle(); err != nil {
		return err
	}
	if d.Client.Flush() != nil {
		return session.ErrClientGone
	}
	return nil
}

// settle lets the client hear of commits, once no server that lacks them can pass for this one.
func (d *down) settle() error {
	if !d.unsure {
		return nil
	}
	if err := d.Home.Store.Witness(d.ctx, d.timeline); err != nil {
		d.Client.Retract(d.settled)
		return errUnknown(err.Error())
	}
	d.unsure = false
	return nil
}

func errUnknown(why string) error {
	return sqlstate.Hinted(sqlstate.Errorf(sqlstate.OutcomeUnknown, "%s", why), "The commit may or may not last. Reconnect and check before repeating it.")
}

func (d *down) doubt() {
	if !d.unsure {
		d.unsure, d.settled = true, d.Client.Position()
	}
}

func (d *down) pass() error {
	kind, size, err := d.server.Peek()
	if err != nil {
		return session.ErrLost
	}
	if kind == 'A' {
		d.notified.Store(true)
	}
	if d.isOwn(kind) {
		if _, err := d.server.Skip(); err != nil {
			return session.ErrLost
		}
		return nil
	}
	if !strings.ContainsRune("CZSEN", rune(kind)) {
		if err := d.settle(); err != nil { // since Relay may flush
			return err
		}
		if start := d.Client.Position(); d.server.Relay(d.Client, size) != nil {
			if d.Client.Retract(start) {
				return session.ErrLost
			}
			_ = d.Client.Close() // nothing can follow part of a message
			return session.ErrClientGone
		}
		return nil
	}
	_, body, err := d.server.Next(math.MaxInt32)
	if err != nil {
		return session.ErrLost
	}
	switch kind {
	case 'E':
		d.failures.Add(1)
		fallthrough
	case 'N':
		return d.report(kind, body)
	case 'C':
		return d.complete(body)
	case 'S':
		if d.Database.View.ReadOnly && string(body) == "default_transaction_read_only\x00off\x00" {
			return errSnapshot
		}
		if isReported.MatchString(string(body)) {
			d.restated.Store(true)
		}
		if value, is := bytes.CutPrefix(body, []byte("standard_conforming_strings\x00")); is {
			d.backslashes.Store(string(value) == "off\x00")
		}
	case 'Z':
		if job := d.job.Swap(nil); job != nil {
			return (*job)()
		}
		d.inBlock, d.tag = body[0] != 'I', ""
		d.closes, d.hiding = 0, hideNothing
		if d.hides.Swap(false) {
			d.ownCloses.Clear()
		}
		if !d.inBlock {
			d.doubt()
		}
		d.status.Store(int32(body[0]))
		d.stirred.Store(true)
		if d.owed.Add(-1) <= 0 {
			d.sent.Clear()
		}
	}
	d.Client.Put(kind, body)
	return nil
}

func (d *down) complete(body []byte) error {
	switch string(bytes.TrimSuffix(body, []byte{0})) {
	case "PREPARE TRANSACTION": // in a text that the door misread. Reclaim rolls it back.
		return outside(syntax.Unsupported("PREPARE TRANSACTION"))
	case "BEGIN", "START TRANSACTION":
		d.inBlock = true
	case "ROLLBACK":
		d.inBlock = false
	case "COMMIT":
		d.inBlock = false
		d.doubt()
	default:
		if !d.inBlock {
			d.doubt()
		}
	}
	if d.tag != "" {
		body, d.tag = append([]byte(d.tag), 0), ""
	}
	d.Client.Put('C', body)
	return nil
}

func (d *down) report(kind byte, body []byte) error {
	said := &pgproto3.ErrorResponse{}
	if said.Decode(body) != nil {
		return session.ErrLost
	}
	said.Message = strings.ReplaceAll(said.Message, d.backend.Name, d.Name)
	if strings.Contains(said.Where, "tine_refuse(") {
		said.Where = ""
		if said.Message == session.ErrResultChanged.Message {
			said.Routine = session.ErrResultChanged.Routine
		}
	}
	var meant *pgproto3.ErrorResponse
	switch {
	case said.Routine == "SyncRepWaitForLSN":
		return errUnknown("the commit was interrupted before a standby confirmed it")
	case kind == 'N' && said.Code == codeDone:
		d.tag = said.Message
		return nil
	case kind == 'N':
		d.Client.Send((*pgproto3.NoticeResponse)(said))
		return nil
	case said.SeverityUnlocalized != "ERROR":
		return pgconn.ErrorResponseToPgError(said)
	case said.Code == sqlstate.UnknownStatement:
		meant = d.provoked.Swap(nil)
	case said.Code == sqlstate.Canceled:
		meant = d.canceled.Swap(nil)
	default:
		d.provoked.Store(nil) // the server will skip what was to fail
	}
	if meant != nil {
		said = meant
	}
	if said.Code == sqlstate.Unsupported {
		said.Detail = refusal.Detail(said.Message, said.Detail)
	}
	d.Client.Send(said)
	return nil
}
