package sqldoor

// The door's part in the protocol of package handover.
//
// A ticket stands for the password that its session has proved, so it is signed with that as well as with the cluster's
// secret, and is void once the credentials are. Whoever holds the password may get one, and gains nothing by it.

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"time"

	"github.com/tinedb/tine/internal/base/codec"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/door/sql/conduit"
	"github.com/tinedb/tine/internal/door/sql/handover"
	"github.com/tinedb/tine/internal/door/sql/session"
	"github.com/tinedb/tine/internal/door/sql/wire"
	"github.com/tinedb/tine/internal/rows/sqlstate"
)

const (
	// resumeRequest begins a ticket. It is no version of the protocol.
	resumeRequest = 80877184
	// partingTimeout is how long a door that closes waits for a relay to close its half, and to take the ticket.
	partingTimeout = 10 * time.Second
	// mostUnread is more than the sockets between a relay and a door hold.
	mostUnread = 64 << 20
)

var errBadTicket = sqlstate.Errorf(sqlstate.InvalidLogin, "the session cannot be taken over")

// A stub is a ticket's startup packet. It lets a door trust the size of the body before reading that.
type stub struct {
	User   string `cbor:"1,keyasint"`
	Size   int    `cbor:"2,keyasint"`
	Digest []byte `cbor:"3,keyasint"`
	Seal   []byte `cbor:"4,keyasint,omitempty"`
}

// A ticket is the body.
type ticket struct {
	Parameters [][2][]byte      `cbor:"1,keyasint"` // of the login
	ID         uint32           `cbor:"2,keyasint"`
	Key        []byte           `cbor:"3,keyasint"`
	Luggage    *session.Luggage `cbor:"4,keyasint"`
	Real       *conduit.Luggage `cbor:"5,keyasint,omitempty"` // in the place of those three, in a real database
}

func (d *Door) seal(s stub, secret string) []byte {
	s.Seal = nil
	return mac(mac([]byte(d.config.Rows.Secret()), "handover "+secret), string(codec.Marshal(s)))
}

// HandOver has the sessions that came by a relay go to other doors as each gets between transactions, or no longer.
// It returns how many have yet to, and can be expected to. A session that begins later is asked by the next call.
func (d *Door) HandOver(leave bool) (awaited int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	awaited = int(d.relayed.Load())
	for _, g := range d.sessions {
		if g.relayed && !g.AskToLeave(leave) {
			awaited--
		}
	}
	for s := range d.conduits.find(func(s *conduit.Session) bool { return s.Relayed }) {
		if !s.AskToLeave(leave) {
			awaited--
		}
	}
	return awaited
}

// greetRelay counts a login among those that HandOver waits for.
func (l *login) greetRelay() {
	if !l.relayed {
		l.relayed = true
		l.door.relayed.Add(1)
	}
}

// forgetRelay undoes that.
func (l *login) forgetRelay() {
	if l.relayed {
		l.relayed = false
		l.door.relayed.Add(-1)
	}
}

// issueTicket precedes the closing of a session that has been handed over.
func (l *login) issueTicket() []byte {
	var t ticket
	if l.conduit != nil {
		t.Real = l.conduit.Pack()
	} else {
		t = ticket{ID: l.guest.id, Key: l.guest.key[:], Luggage: l.guest.Pack()}
	}
	for name, value := range l.parameters {
		t.Parameters = append(t.Parameters, [2][]byte{[]byte(name), []byte(value)})
	}
	body := codec.Marshal(t)
	digest := sha256.Sum256(body)
	s := stub{User: l.parameters["user"], Size: len(body), Digest: digest[:]}
	s.Seal = l.door.seal(s, l.secret)
	packet := codec.Append(binary.BigEndian.AppendUint32(make([]byte, 4), resumeRequest), s)
	binary.BigEndian.PutUint32(packet, uint32(len(packet)))
	return wire.Append(packet, handover.Leaving, body)
}

// part follows it. If it fails, the client loses its connection, as it would to a node that died.
func (l *login) part(ticket []byte) error {
	c := l.client
	_ = c.SetDeadline(time.Time{}) // the relay sees Leaving only once its client has read all that came before
	defer context.AfterFunc(l.door.ctx, func() { _ = c.SetDeadline(time.Now().Add(partingTimeout)) })()
	if err := c.Flush(); err != nil {
		return err
	}
	if _, err := c.Write([]byte{handover.Leaving}); err != nil {
		return err
	}
	later, err := io.ReadAll(io.LimitReader(c.Conn, mostUnread))
	if err != nil || len(later) == mostUnread {
		return errors.Join(err, wire.ErrLength)
	}
	_, err = c.Write(codec.Marshal(handover.Parting{User: l.parameters["user"], Ticket: ticket, Unread: append(c.Unread(), later...)}))
	return err
}

// redeem is authenticate for a session that comes from another door.
func (l *login) redeem(ctx context.Context, s *stub) (branch.Access, error) {
	access, err := l.open(ctx, s.User)
	if err != nil {
		return access, err
	} else if !hmac.Equal(s.Seal, l.door.seal(*s, access.Secret)) {
		return access, errBadTicket
	}
	_, body, err := l.client.Next(s.Size)
	if err != nil {
		return access, session.ErrClientGone
	}
	l.ticket = new(ticket)
	if digest := sha256.Sum256(body); !hmac.Equal(digest[:], s.Digest) || codec.Unmarshal(body, l.ticket) != nil {
		return access, errBadTicket
	}
	l.parameters = map[string]string{}
	for _, pair := range l.ticket.Parameters {
		l.parameters[string(pair[0])] = string(pair[1])
	}
	return access, nil
}
