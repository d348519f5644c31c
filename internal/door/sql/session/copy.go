package session

import (
	"errors"
	"math"
	"os"
	"time"

	"github.com/tinedb/tine/internal/base/mishap"
	"github.com/tinedb/tine/internal/door/sql/clock"
	"github.com/tinedb/tine/internal/door/sql/wire"
)

// copied is what a client has sent to a COPY, for its next attempt.
type copied struct {
	keeps    bool
	asked    bool   // the client has been told to send
	messages []byte // that it has sent
	ended    bool   // with the last
	lost     bool   // there were too many to keep
}

func (k *copied) keep(kind byte, body []byte) {
	k.lost, k.ended = k.lost || !k.keeps || len(k.messages)+len(body) > maxHeld, kind != 'd'
	if k.lost {
		k.messages = nil
	} else {
		k.messages = wire.Append(k.messages, kind, body)
	}
}

// copyIn passes the client's data to the backend, until either ends the COPY. It is
// the one time that a session has two goroutines, since both ends may write at once.
func (p *pipe) copyIn(c *call, response []byte) {
	if c == nil { // no statement of the door's copies, and no portal that the door has lost track of
		p.end(errMalformed)
		return
	}
	if !c.copied.asked {
		c.copied.asked = true
		p.client.Put('G', response)
	}
	c.start = p.client.Position()
	done := make(chan struct{})
	go func() {
		defer close(done)
		if bug := mishap.Run(func() { p.relayNotices(c) }); bug != nil {
			p.Interrupt(Crashed(bug))
		}
		_ = p.client.SetReadDeadline(clock.Past)
	}()
	clientErr, backendErr := pump(p.client.Conn, p.backend.Conn, &c.copied)
	_ = p.backend.SetReadDeadline(clock.Past)
	<-done

	p.mu.Lock()
	if p.client.rearm() {
		_ = p.backend.SetReadDeadline(time.Time{})
	}
	p.mu.Unlock()
	switch {
	case backendErr != nil:
		p.lose(backendErr)
	case !errors.Is(clientErr, os.ErrDeadlineExceeded):
		p.checkClient(clientErr)
	}
}

// relayNotices returns at any other message, which it leaves unread.
func (p *pipe) relayNotices(c *call) {
	for p.client.Flush() == nil {
		kind, _, err := p.backend.Peek()
		if err != nil || kind != 'N' {
			return
		}
		_, body, err := p.backend.Next(math.MaxInt32)
		if err != nil {
			return
		}
		p.onNotice(c, body)
	}
}

func pump(client, backend *wire.Conn, sent *copied) (clientErr, backendErr error) {
	backend.Raw(sent.messages)
	if sent.ended {
		backend.Put('H', nil)
	}
	if err := backend.Flush(); err != nil || sent.ended {
		return nil, err
	}
	for {
		kind, body, err := client.Next(maxMessage)
		switch {
		case err != nil:
			return err, backend.Flush()
		case kind == 'H', kind == 'S': // ignored during a COPY
		case kind == 'd':
			sent.keep(kind, body)
			backend.Put(kind, body)
		case kind == 'c', kind == 'f':
			sent.keep(kind, body)
			backend.Put(kind, body)
			backend.Put('H', nil)
			return nil, backend.Flush()
		default:
			return errMalformed, nil
		}
		if client.Buffered() == 0 || backend.Unflushed() >= wire.BufferSize/2 {
			if err := backend.Flush(); err != nil {
				return nil, err
			}
		}
	}
}
