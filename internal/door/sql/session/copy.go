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

// copyIn passes the client's data to the backend, until either ends the COPY. It is
// the one time that a session has two goroutines, since both ends may write at once.
func (p *pipe) copyIn() {
	done := make(chan struct{})
	go func() {
		defer close(done)
		if bug := mishap.Run(p.relayNotices); bug != nil {
			p.Interrupt(Crashed(bug))
		}
		_ = p.client.SetReadDeadline(clock.Past)
	}()
	clientErr, backendErr := pump(p.client.Conn, p.backend.Conn)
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
func (p *pipe) relayNotices() {
	for p.client.Flush() == nil {
		kind, _, err := p.backend.Peek()
		if err != nil || kind != 'N' {
			return
		}
		_, body, err := p.backend.Next(math.MaxInt32)
		if err != nil {
			return
		}
		p.onNotice(nil, body)
	}
}

func pump(client, backend *wire.Conn) (clientErr, backendErr error) {
	for {
		kind, body, err := client.Next(maxMessage)
		switch {
		case err != nil:
			return err, backend.Flush()
		case kind == 'H', kind == 'S': // ignored during a COPY
		case kind == 'd':
			backend.Put(kind, body)
		case kind == 'c', kind == 'f':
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
