package control

import (
	"io"
	"net/http"

	"golang.org/x/sync/semaphore"

	"github.com/tinedb/tine/internal/branch"
)

// callBytes is roughly the memory that a waiting call holds. A body takes several times its size once decoded.
const callBytes, bodyFactor = 48 << 10, 8

// Admit refuses a call, with a hint to retry, if those in progress might already
// hold the given memory. Each class of call has a share of its own, so that a
// queue of merges or a flood of listings cannot keep forks out.
func Admit(memory int64, next http.Handler) http.Handler {
	type class struct {
		share *semaphore.Weighted
		size  int64
		reply int64 // the most that its reply is likely to take
	}
	newClass := func(size, reply int64) class { return class{semaphore.NewWeighted(size), size, reply} }
	changes, merges, reports := newClass(memory/2, 0), newClass(memory/4, 0), newClass(memory/4, 4<<20)
	classes := map[string]class{
		"/v1/fork": changes, "/v1/open": changes, "/v1/renew": changes, "/v1/discard": changes,
		"/v1/merge": merges, "/v1/list": reports, "/v1/diff": reports, "/v1/tree": reports,
		"/v1/revert": merges, "/v1/log": reports,
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if c, limited := classes[r.URL.Path]; limited {
			weight := min(callBytes+c.reply, c.size)
			if !c.share.TryAcquire(weight) {
				fail(w, errCrowded)
				return
			}
			body := &charged{ReadCloser: r.Body, share: c.share, held: weight, most: c.size}
			defer func() { c.share.Release(body.held) }()
			r.Body = body
		}
		next.ServeHTTP(w, r)
	})
}

var errCrowded = branch.ErrBusy.Withf("this node has too many such calls in progress; try again, or on another node")

// charged is a body that takes room as it arrives, so that one which is only announced takes none.
type charged struct {
	io.ReadCloser
	share      *semaphore.Weighted
	held, most int64
}

func (c *charged) Read(p []byte) (int, error) {
	n, err := c.ReadCloser.Read(p)
	more := min(bodyFactor*int64(n), c.most-c.held)
	if !c.share.TryAcquire(more) {
		return n, errCrowded
	}
	c.held += more
	return n, err
}
