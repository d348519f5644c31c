package sqldoor

import (
	"errors"
	"math"
	"os"
	"time"

	"github.com/tinedb/tine/internal/door/sql/wire"
)

// relayWhile runs read, which may read from the client and write to the backend,
// while a second goroutine relays the backend's notices and notifications. Any
// other message is left unread, and makes the client's reads time out.
func (s *session) relayWhile(read func()) {
	b := s.backend
	done := make(chan struct{})
	go func() {
		defer close(done)
		for s.client.Flush() == nil {
			kind, _, err := b.Peek()
			if err != nil || kind != 'N' && kind != 'A' {
				break
			}
			_, body, err := b.Next(math.MaxInt32)
			if err != nil {
				break
			}
			s.relayAsync(&reply{}, kind, body)
		}
		_ = s.socket.SetReadDeadline(epoch)
	}()
	read()
	_ = b.SetReadDeadline(epoch)
	<-done

	s.mu.Lock()
	defer s.mu.Unlock()
	if s.interrupted.Load() == nil {
		_ = b.SetReadDeadline(time.Time{})
		_ = s.socket.SetReadDeadline(time.Time{})
	}
}

// readUnprompted handles a message that an idle backend sent: its last words, usually.
func (s *session) readUnprompted() {
	kind, body, err := s.backend.Next(math.MaxInt32)
	if err != nil {
		s.lose(err)
		return
	}
	s.relayMessage(&reply{hidden: true}, kind, body)
	s.flush()
}

// copyIn passes the client's data to the backend, until either ends the COPY.
func (s *session) copyIn() {
	var clientErr, backendErr error
	s.relayWhile(func() { clientErr, backendErr = pump(s.client, s.backend.Conn) })
	switch {
	case backendErr != nil:
		s.lose(backendErr)
	case !errors.Is(clientErr, os.ErrDeadlineExceeded):
		s.checkClient(clientErr)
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
