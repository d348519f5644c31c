package main

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"time"
)

// A slowLink is an HTTPS proxy to some doors. It can hold a request back until long after its sender has died, as a network may.
type slowLink struct {
	*httptest.Server
	doors []string

	mu      sync.Mutex
	stalls  func() bool
	stalled func()
	held    map[net.Conn][]byte
}

func newSlowLink(doors []string) *slowLink {
	l := &slowLink{doors: doors, held: map[net.Conn][]byte{}}
	l.Server = httptest.NewServer(l)
	return l
}

// stall holds all that the next client sends once something is so. The channel is closed at the first of that.
func (l *slowLink) stall(once func() bool) <-chan struct{} {
	l.mu.Lock()
	defer l.mu.Unlock()
	stalled := make(chan struct{})
	l.stalls, l.stalled = once, sync.OnceFunc(func() { close(stalled) })
	return stalled
}

// deliver sends all that is held, and gives the doors time to act on it before it hangs up.
func (l *slowLink) deliver() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for door, data := range l.held {
		time.AfterFunc(5*time.Second, func() { door.Close() })
		_, _ = door.Write(data)
	}
	clear(l.held)
}

func (l *slowLink) close() {
	l.deliver()
	l.Close()
}

func (l *slowLink) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.Method != http.MethodConnect || !slices.Contains(l.doors, r.Host) {
		w.WriteHeader(http.StatusForbidden)
		return
	}
	door, err := net.DialTimeout("tcp", r.Host, 2*time.Second)
	if err != nil {
		w.WriteHeader(http.StatusBadGateway)
		return
	}
	defer l.hangUp(door)
	client, _, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return
	}
	defer client.Close()
	_, err = io.WriteString(client, "HTTP/1.1 200 OK\r\n\r\n")
	go func() { _, _ = io.Copy(client, door); client.Close() }()
	for buffer := make([]byte, 64<<10); err == nil; {
		var n int
		if n, err = client.Read(buffer); n > 0 && !l.holds(door, buffer[:n]) {
			_, err = door.Write(buffer[:n])
		}
	}
}

func (l *slowLink) holds(door net.Conn, data []byte) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.held[door] != nil || l.stalls() {
		l.held[door] = append(l.held[door], data...)
		l.stalled()
	}
	return l.held[door] != nil
}

func (l *slowLink) hangUp(door net.Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.held[door] == nil {
		door.Close()
	}
}
