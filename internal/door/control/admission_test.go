package control_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/door/control"
)

func TestAQueueOfMergesIsBoundedAndKeepsNoForkOut(t *testing.T) {
	entered, release := make(chan int), make(chan struct{})
	door := control.Admit(4<<20, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/merge" {
			select {
			case entered <- http.StatusOK:
				<-release
			case <-release:
			}
		}
	}))
	post := func(path string) *httptest.ResponseRecorder {
		w := httptest.NewRecorder()
		door.ServeHTTP(w, httptest.NewRequest(http.MethodPost, path, strings.NewReader("{}")))
		return w
	}
	var queued sync.WaitGroup
	admitted := 0
	for status := http.StatusOK; status == http.StatusOK && admitted < 1000; admitted++ {
		queued.Go(func() {
			if w := post("/v1/merge"); w.Code != http.StatusOK {
				entered <- w.Code
			}
		})
		status = <-entered
	}
	require.InDelta(t, 20, admitted, 10)
	refusal := post("/v1/merge")
	require.Equal(t, http.StatusTooManyRequests, refusal.Code)
	require.Equal(t, "1", refusal.Header().Get("Retry-After"))
	require.Equal(t, http.StatusOK, post("/v1/fork").Code)

	close(release)
	queued.Wait()
	require.Equal(t, http.StatusOK, post("/v1/merge").Code)
}
