package control_test

import (
	"context"
	"io"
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

func TestOneScopedTokenCannotKeepOthersOut(t *testing.T) {
	for _, size := range []int{2, 100 << 10} {
		outcomes, release := make(chan int, 1), make(chan struct{})
		admit := func(ctx context.Context, secret, _ string) (context.Context, bool, error) {
			return ctx, secret != "admin", nil
		}
		door := control.Admit(16<<20, control.Scoped(admit, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if _, err := io.Copy(io.Discard, r.Body); err != nil {
				w.WriteHeader(http.StatusTooManyRequests)
				return
			}
			outcomes <- http.StatusOK
			<-release
		})))
		var calls sync.WaitGroup
		post := func(token string) int {
			calls.Go(func() {
				w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/v1/fork", strings.NewReader(strings.Repeat(" ", size)))
				r.Header.Set("Authorization", "Bearer "+token)
				door.ServeHTTP(w, r)
				if w.Code != http.StatusOK {
					outcomes <- w.Code
				}
			})
			return <-outcomes
		}
		for _, token := range []string{"greedy", "another", "admin"} {
			admitted := 0
			for post(token) == http.StatusOK {
				admitted++
			}
			require.Positive(t, admitted, "calls of %d bytes by %s", size, token)
		}
		close(release)
		calls.Wait()
		require.Equal(t, http.StatusOK, post("greedy"))
		calls.Wait()
	}
}
