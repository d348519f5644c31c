package client_test

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/client"
	"github.com/tinedb/tine/internal/door/control"
)

// script is a cluster whose forks fail in turn with the given errors, and then succeed.
type script struct {
	api.Service
	mu     sync.Mutex
	errors []error
	ids    []string
}

func (s *script) Fork(_ context.Context, request api.ForkRequest) (reply api.ForkReply, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.ids = append(s.ids, request.RequestID)
	if len(s.ids) <= len(s.errors) {
		return reply, s.errors[len(s.ids)-1]
	}
	return api.ForkReply{Branches: []api.Fork{{Branch: api.Branch{Name: request.Name}}}}, nil
}

func serve(t *testing.T, handler http.Handler) string {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.URL
}

func door(s *script) http.Handler { return control.New(s, "token") }

func connect(t *testing.T, retryFor time.Duration, urls ...string) *client.Client {
	c, err := client.New(client.Config{URL: strings.Join(urls, "/, "), Token: "token", RetryFor: retryFor})
	require.NoError(t, err)
	return c
}

func TestRetriesKeepTheRequestID(t *testing.T) {
	cluster := &script{errors: []error{client.ErrUnavailable, client.ErrBusy, client.ErrUnavailable}}
	forks, err := connect(t, time.Minute, serve(t, door(cluster)), serve(t, door(cluster))).Branches(t.Context(), api.ForkRequest{Name: "a"})
	require.NoError(t, err)
	require.Equal(t, "a", forks[0].Name)
	id := cluster.ids[0]
	require.NotEmpty(t, id)
	require.Equal(t, []string{id, id, id, id}, cluster.ids)
}

func TestARefusalIsNotRetried(t *testing.T) {
	cluster := &script{errors: []error{client.ErrExists.Withf("a is taken")}}
	_, err := connect(t, time.Minute, serve(t, door(cluster))).Fork(t.Context(), api.ForkRequest{})
	require.ErrorIs(t, err, client.ErrExists)
	require.EqualError(t, err, "a is taken")
	require.Len(t, cluster.ids, 1)
}

func TestOverloadIsWaitedOutOrReportedAtOnce(t *testing.T) {
	cluster := &script{errors: []error{&api.OverloadError{RetryAfter: time.Second}, &api.OverloadError{RetryAfter: time.Hour}}}
	began := time.Now()
	_, err := connect(t, time.Minute, serve(t, door(cluster)), serve(t, door(cluster))).Fork(t.Context(), api.ForkRequest{})
	require.ErrorIs(t, err, client.ErrBusy)
	overload, ok := errors.AsType[*api.OverloadError](err)
	require.True(t, ok)
	require.Equal(t, time.Hour, overload.RetryAfter)
	require.GreaterOrEqual(t, time.Since(began), time.Second)
}

func TestAnUnknownOutcomeIsNeverReportedAsBusy(t *testing.T) {
	cluster := &script{errors: []error{client.ErrUnavailable, client.ErrBusy, client.ErrBusy, client.ErrBusy, client.ErrBusy, client.ErrBusy}}
	_, err := connect(t, time.Nanosecond, serve(t, door(cluster)), serve(t, door(cluster))).Fork(t.Context(), api.ForkRequest{})
	require.ErrorIs(t, err, client.ErrUnavailable)
}

func TestMovesOnFromNodesThatDropOrHang(t *testing.T) {
	drops := serve(t, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	hangs := serve(t, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { <-t.Context().Done() }))
	c := connect(t, time.Minute, drops, hangs, serve(t, door(new(script))))
	for range 3 { // each call starts at another node
		_, err := c.Fork(t.Context(), api.ForkRequest{})
		require.NoError(t, err)
	}
}

func TestAnElectionDoesNotSendACallToAnotherNode(t *testing.T) {
	cluster, elected := new(script), time.Now().Add(3*time.Second)
	var asked atomic.Int32
	electing := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			asked.Add(1)
			defer door(cluster).ServeHTTP(w, r)
		}
		time.Sleep(time.Until(elected))
	})
	hangs := serve(t, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { <-t.Context().Done() }))
	_, err := connect(t, time.Minute, serve(t, electing), hangs).Fork(t.Context(), api.ForkRequest{})
	require.NoError(t, err)
	require.EqualValues(t, 1, asked.Load())
}

func TestMalformedRequestsNeverReachTheService(t *testing.T) {
	cluster := new(script)
	for body, want := range map[string]int{
		`{"nane": "a"}`:        http.StatusBadRequest,
		`{"count": 1.5}`:       http.StatusBadRequest,
		`{"name": "a"}{}`:      http.StatusBadRequest,
		`null`:                 http.StatusBadRequest,
		"{\"name\": \"\xff\"}": http.StatusBadRequest,
		`{"name": "` + strings.Repeat("a", control.MaxRequestBytes) + `"}`: http.StatusRequestEntityTooLarge,
	} {
		request, response := httptest.NewRequest(http.MethodPost, "/v1/fork", strings.NewReader(body)), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer token")
		door(cluster).ServeHTTP(response, request)
		require.Equal(t, want, response.Code, "%.40s", body)
	}
	require.Empty(t, cluster.ids)
}
