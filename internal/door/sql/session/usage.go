package session

import rowstore "github.com/tinedb/tine/internal/rows/store"

// Meter is what a session needs of the tap on its client's socket, if that has one. See usage.Request.
type Meter interface {
	Queue() (leave func())
	Branch() string
	// Differs counts an answer that is not PostgreSQL's, and Caught an error that no client hears of, if that is Tine's.
	Differs(name string)
	Caught(code, message string)
}

func (p *pipe) differs(names []string) {
	if len(names) == 0 {
		return
	}
	if meter, ok := p.client.Tap.(Meter); ok {
		for _, name := range names {
			meter.Differs(name)
		}
	}
}

func (p *pipe) caught(code, message string) {
	if meter, ok := p.client.Tap.(Meter); ok {
		meter.Caught(code, message)
	}
}

func (p *pipe) queue() (leave func()) {
	if meter, ok := p.client.Tap.(Meter); ok {
		return meter.Queue()
	}
	return func() {}
}

// Running returns the client's latest text, and the server process that the session has now, or zero.
func (s *Session) Running() (text string, server *rowstore.Store, pid uint32) {
	p := &s.pipe
	if b := p.held(); b != nil {
		pid = b.PID
	}
	p.shown.Lock()
	defer p.shown.Unlock()
	return p.shown.query, p.home.Store, pid
}
