package relay

// The relay's part in the protocol of package handover.

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/tinedb/tine/internal/base/codec"
	"github.com/tinedb/tine/internal/base/retry"
	sock "github.com/tinedb/tine/internal/base/socket"
	"github.com/tinedb/tine/internal/door/sql/handover"
)

const (
	// shunFor is how long a door that has handed a session over comes last for new clients.
	shunFor = 2 * time.Second
	// resumeWait is how long a session looks for a door to take it over.
	resumeWait = 30 * time.Second
)

var errLeaving = errors.New("the door is leaving")

// An uplink takes a client's bytes to whichever door has its session.
type uplink struct {
	mu    sync.Mutex // held while the session is between doors
	conn  net.Conn
	to    io.Writer
	ended bool // the client has sent its last
}

func (u *uplink) point(conn net.Conn) { u.conn, u.to = conn, sock.Wrap(conn) }

func (u *uplink) Write(b []byte) (int, error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.to.Write(b)
}

func (u *uplink) end() {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.ended = true
	closeWrite(u.conn)
}

func closeWrite(conn net.Conn) { _ = conn.(interface{ CloseWrite() error }).CloseWrite() }

// A downlink takes an SQL door's messages to a client, and fails with errLeaving where that comes in the place of one.
type downlink struct {
	to      io.Writer
	lookout handover.Lookout
	greeted bool // the answer to the relay's hello has been dropped
}

func (d *downlink) Write(b []byte) (int, error) {
	if !d.greeted && len(b) > 0 {
		d.greeted, b = true, b[1:]
	}
	at := d.lookout.Find(b)
	if at < 0 {
		return d.to.Write(b)
	}
	if _, err := d.to.Write(b[:at]); err != nil {
		return 0, err
	}
	return at, errLeaving
}

// follow takes a session from a door that is leaving to another, and returns that one with the uplink pointing there.
func (r *Relay) follow(e *entrance, from *door, up *uplink) (*door, error) {
	from.shun()
	up.mu.Lock()
	to, unread, err := r.transfer(e, from, up)
	if err != nil {
		up.mu.Unlock()
		return nil, fmt.Errorf("%s is leaving, and no other door has taken its session over: %w", from.address, err)
	}
	go func() { // the door may answer the start of this before it reads the end
		defer up.mu.Unlock()
		if _, err := up.to.Write(unread); err != nil || up.ended {
			closeWrite(up.conn)
		}
	}()
	return to, nil
}

func (r *Relay) transfer(e *entrance, from *door, up *uplink) (_ *door, unread []byte, _ error) {
	closeWrite(up.conn)
	last, _ := io.ReadAll(up.conn) // one that is cut short does not decode
	from.release(up.conn)
	var parting handover.Parting
	if err := codec.Unmarshal(last, &parting); err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithTimeout(r.ctx, resumeWait)
	defer cancel()
	e.led.add(parting.User)
	for refused := []*door{from}; ; {
		doors := *e.doors.Load()
		if g := e.guide.Load(); g != nil {
			doors = g.preferring(r.ask(g, parting.User, doors), doors)
		}
		untried := slices.DeleteFunc(slices.Clone(doors), func(d *door) bool { return slices.Contains(refused, d) })
		d, conn, err := r.connect(untried, doors)
		if err == nil {
			if err = resume(ctx, conn, parting.Ticket); err == nil {
				up.point(conn)
				return d, parting.Unread, nil
			}
			d.release(conn)
			refused = append(refused, d)
		} else {
			refused = nil
		}
		if errors.Is(err, errRefused) || !retry.Sleep(ctx, probeEvery) {
			return nil, nil, err
		}
	}
}

var errRefused = errors.New("its branch or its credentials have gone")

// resume returns once a door has taken a session over.
func resume(ctx context.Context, conn net.Conn, ticket []byte) error {
	deadline, _ := ctx.Deadline()
	_ = conn.SetDeadline(deadline)
	defer conn.SetDeadline(time.Time{}) //nolint:errcheck // it fails only for a closed connection
	if _, err := ask(conn, append([]byte(handover.RelayHello), ticket...)); err != nil {
		return err
	}
	for { // without a buffer, which could take in what follows
		var header [handover.HeaderSize]byte
		if _, err := io.ReadFull(conn, header[:]); err != nil {
			return err
		}
		body, err := io.ReadAll(io.LimitReader(conn, int64(binary.BigEndian.Uint32(header[1:]))-4))
		switch {
		case err != nil, header[0] == 'Z':
			return err
		case header[0] == 'E' && bytes.Contains(body, []byte("\x00C28000\x00")):
			return errRefused
		}
	}
}
