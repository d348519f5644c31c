package client

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestANodeThatFailedIsPassedOverUntilItPassesACheck(t *testing.T) {
	var well atomic.Bool
	var checks atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if !well.Load() {
			checks.Add(1)
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	defer server.Close()
	n := &node{url: server.URL}
	n.shun()
	shunnedLater := func() bool {
		if failed := n.failed.Load(); failed != nil {
			n.failed.CompareAndSwap(failed, new(failed.Add(-shunFor)))
		}
		return n.shunned(server.Client())
	}
	for checks.Load() < 3 {
		require.True(t, shunnedLater())
		time.Sleep(time.Millisecond)
	}
	well.Store(true)
	// A check that is under way may already have passed.
	shunnedLater()
	for n.shunned(server.Client()) { // which checks again in time, if that check was one from before
		time.Sleep(time.Millisecond)
	}
}
