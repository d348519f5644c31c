package control

import (
	"io"
	"net/http"
	"sync"

	"github.com/tinedb/tine/internal/branch"
)

// callBytes is roughly the memory that a waiting call holds. A body takes several times its size once decoded.
const callBytes, bodyFactor = 48 << 10, 8

// Admit refuses a call, with a hint to retry, if those in progress might already
// hold the given memory. Each class of call has a share of its own, so that a
// queue of merges or a flood of listings cannot keep forks out.
func Admit(memory int64, next http.Handler) http.Handler {
	newClass := func(size, reply int64) *class {
		return &class{size: size, reply: reply, free: size, tokens: map[string]int64{}}
	}
	changes, merges, reports := newClass(memory/2, 0), newClass(memory/4, 0), newClass(memory/4, 4<<20)
	classes := map[string]*class{
		"/v1/fork": changes, "/v1/open": changes, "/v1/renew": changes, "/v1/accept-loss": changes, "/v1/discard": changes,
		"/v1/merge": merges, "/v1/list": reports, "/v1/diff": reports, "/v1/tree": reports,
		"/v1/revert": merges, "/v1/log": reports, "/v1/reset": changes, "/v1/rebase": merges,
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if c, limited := classes[r.URL.Path]; limited {
			body := &charged{ReadCloser: r.Body, class: c}
			if !body.take(callBytes + c.reply) {
				fail(w, errCrowded)
				return
			}
			defer body.release()
			r.Body = body
		}
		next.ServeHTTP(w, r)
	})
}

var errCrowded = branch.ErrBusy.Withf("this node has too many such calls in progress; try again, or on another node")

type class struct {
	size  int64
	reply int64 // the most that its reply is likely to take

	mu     sync.Mutex
	free   int64
	tokens map[string]int64 // what the calls of each scoped token hold
}

// charged is a body that takes room as it arrives, so that one which is only announced takes none.
type charged struct {
	io.ReadCloser
	*class
	held  int64
	token string // if it is a scoped one
}

// take lets a scoped token's calls hold no more than they leave free, so that it cannot keep others out. Its only call may.
func (c *charged) take(more int64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	more = min(more, c.size-c.held)
	if all := c.tokens[c.token]; more > c.free || all > c.held && all+more > c.free-more {
		return false
	}
	c.held, c.free = c.held+more, c.free-more
	c.credit(more)
	return true
}

// chargeTo counts the call as a scoped token's, and reports whether that has room for it.
func (c *charged) chargeTo(token string) bool {
	c.mu.Lock()
	c.token = token
	c.credit(c.held)
	c.mu.Unlock()
	return c.take(0)
}

func (c *charged) release() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.free += c.held
	c.credit(-c.held)
}

func (c *charged) credit(bytes int64) {
	c.tokens[c.token] += bytes
	if c.token == "" || c.tokens[c.token] == 0 {
		delete(c.tokens, c.token)
	}
}

func (c *charged) Read(p []byte) (int, error) {
	n, err := c.ReadCloser.Read(p)
	if n > 0 && !c.take(bodyFactor*int64(n)) {
		return n, errCrowded
	}
	return n, err
}
