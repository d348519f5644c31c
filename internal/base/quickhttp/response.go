package quickhttp

import (
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http/httpguts"
)

const (
	// A response of up to gatherBytes leaves in one write, once its handler has returned. The largest is two frames of a blob.
	gatherBytes = 132 << 10
	// headRoom comes before the body, so that a usual head joins it without moving it.
	headRoom = 1 << 10
	// maxDiscard is the most of a body that is read only to keep its connection.
	maxDiscard = 256 << 10
)

// exchange is a request's http.ResponseWriter.
type exchange struct {
	*parts
	conn    *conn
	expects bool // its client waits to be asked for the body

	status          int
	length, written int64 // of the body; the first is -1 if the handler has not said
	typed           bool  // it has a Content-Type
	gathered        *[headRoom + gatherBytes]byte
	held            int  // bytes of the body in gathered
	sent, chunked   bool // of the head
	closes          bool
	hasDeadline     atomic.Bool // for writes
	err             error
}

// parts are those of an exchange that later ones use again.
type parts struct {
	request http.Request
	values  []string // of its headers
	header  http.Header
	head    []byte // as of WriteHeader
}

var (
	spareParts = sync.Pool{New: func() any { return &parts{header: http.Header{}, request: http.Request{Header: http.Header{}}} }}
	gatherings = sync.Pool{New: func() any { return new([headRoom + gatherBytes]byte) }}
)

func (p *parts) recycle() {
	clear(p.request.Header)
	clear(p.header)
	p.values, p.head = p.values[:0], p.head[:0]
	spareParts.Put(p)
}

func (x *exchange) Header() http.Header { return x.header }

// SetReadDeadline is for http.ResponseController.
func (x *exchange) SetReadDeadline(t time.Time) error { return x.conn.SetReadDeadline(t) }

// SetWriteDeadline is for http.ResponseController.
func (x *exchange) SetWriteDeadline(t time.Time) error {
	x.hasDeadline.Store(true)
	return x.conn.SetWriteDeadline(t)
}

func (x *exchange) sendContinue() {
	x.expects = false
	x.send([]byte("HTTP/1.1 100 Continue\r\n\r\n"))
}

func (x *exchange) send(p []byte) {
	if x.err != nil || len(p) == 0 {
		return
	}
	_, x.err = x.conn.Write(p)
	if x.err != nil {
		x.conn.cancel()
	}
}

func (x *exchange) hasBody() bool {
	return x.status != http.StatusNoContent && x.status != http.StatusNotModified
}

var newlines = strings.NewReplacer("\r", " ", "\n", " ")

func (x *exchange) WriteHeader(status int) {
	switch {
	case x.status != 0:
		return
	case status < http.StatusOK:
		x.sendContinue()
		return
	}
	x.status, x.length = status, -1
	head := strconv.AppendInt(append(x.head, "HTTP/1.1 "...), int64(status), 10)
	head = append(append(append(head, ' '), http.StatusText(status)...), "\r\n"...)
	for name, values := range x.header {
		switch {
		case name == "Content-Length":
			if length, err := strconv.ParseUint(x.header.Get(name), 10, 63); err == nil {
				x.length = int64(length)
			}
			continue
		case name == "Content-Type" && status == http.StatusNotModified, !httpguts.ValidHeaderFieldName(name):
			continue
		case name == "Content-Type", name == "Content-Encoding":
			x.typed = true
		case name == "Connection":
			x.closes = x.closes || x.header.Get(name) == "close"
			continue
		}
		for _, value := range values {
			if strings.IndexByte(value, '\n') >= 0 || strings.IndexByte(value, '\r') >= 0 {
				value = newlines.Replace(value)
			}
			head = appendField(head, name, value)
		}
	}
	x.head = appendField(head, "Date", date())
}

func appendField(head []byte, name, value string) []byte {
	return append(append(append(append(head, name...), ": "...), value...), "\r\n"...)
}

type stamp struct {
	second int64
	text   string
}

var lastStamp atomic.Pointer[stamp]

func date() string {
	now, last := time.Now(), lastStamp.Load()
	if last == nil || last.second != now.Unix() {
		last = &stamp{now.Unix(), now.UTC().Format(http.TimeFormat)}
		lastStamp.Store(last)
	}
	return last.text
}

func (x *exchange) Write(p []byte) (int, error) {
	x.WriteHeader(http.StatusOK)
	switch {
	case len(p) == 0:
		return 0, nil
	case !x.hasBody():
		return 0, http.ErrBodyNotAllowed
	case x.length >= 0 && x.written+int64(len(p)) > x.length:
		x.closes = true
		return 0, http.ErrContentLength
	}
	if !x.typed {
		x.head, x.typed = appendField(x.head, "Content-Type", http.DetectContentType(p)), true
	}
	x.written += int64(len(p))
	if x.request.Method == http.MethodHead {
		return len(p), nil
	}
	if x.held+len(p) > gatherBytes {
		x.flush()
	}
	if len(p) > gatherBytes || x.sent && len(p) >= gatherBytes/4 && x.held == 0 {
		x.sendBody(p)
	} else {
		if x.gathered == nil {
			x.gathered = gatherings.Get().(*[headRoom + gatherBytes]byte)
		}
		x.held += copy(x.gathered[headRoom+x.held:], p)
	}
	if x.err != nil {
		return 0, x.err
	}
	return len(p), nil
}

func (x *exchange) sendBody(p []byte) {
	if !x.chunked || len(p) == 0 {
		x.send(p)
		return
	}
	x.send(append(strconv.AppendInt(nil, int64(len(p)), 16), "\r\n"...))
	x.send(p)
	x.send([]byte("\r\n"))
}

// flush sends the head, if it has not gone, and what has been gathered.
func (x *exchange) flush() {
	var head, held []byte
	if !x.sent {
		head, x.sent = x.endHead(), true
	}
	if x.gathered != nil {
		defer gatherings.Put(x.gathered)
		held = x.gathered[headRoom : headRoom+x.held]
		if len(head) <= headRoom && !x.chunked {
			held = x.gathered[headRoom-len(head) : headRoom+x.held]
			head = head[copy(held, head):]
		}
		x.gathered, x.held = nil, 0
	}
	x.send(head)
	x.sendBody(held)
}

// endHead first reads what is left of the request, since a client that is still sending may not be reading.
func (x *exchange) endHead() []byte {
	if unread := x.conn.unread.Load(); unread > 0 {
		if x.expects || unread > maxDiscard {
			x.closes = true
		} else if !x.closes {
			_, _ = io.Copy(io.Discard, (*body)(x)) // a failure sets closes
		}
	}
	head := x.head
	if x.closes || x.conn.server.closing.Load() {
		head = appendField(head, "Connection", "close")
	}
	switch {
	case !x.hasBody():
	case x.length >= 0:
		head = append(strconv.AppendInt(append(head, "Content-Length: "...), x.length, 10), "\r\n"...)
	case x.request.Method != http.MethodHead:
		head, x.chunked = appendField(head, "Transfer-Encoding", "chunked"), true
	}
	x.head = append(head, "\r\n"...)
	return x.head
}

// finish ends the response, and reports whether another may follow it.
func (x *exchange) finish() bool {
	x.WriteHeader(http.StatusOK)
	isHead := x.request.Method == http.MethodHead
	if x.length < 0 && !x.sent && (!isHead || x.written > 0) {
		x.length = x.written
	}
	x.flush()
	if x.chunked {
		x.send([]byte("0\r\n\r\n"))
	}
	if x.hasDeadline.Load() {
		_ = x.conn.SetWriteDeadline(time.Time{})
	}
	short := x.hasBody() && !isHead && x.written < x.length
	return x.err == nil && !x.closes && !short
}
