package quickhttp_test

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/base/quickhttp"
	"github.com/tinedb/tine/internal/base/socket"
)

func serve(t *testing.T, secure *tls.Config, handler http.HandlerFunc) (*quickhttp.Server, string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	listener = socket.Listener(listener)
	if secure != nil {
		listener = tls.NewListener(listener, secure)
	}
	server := quickhttp.NewServer(handler)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { server.Shutdown(t.Context()) })
	return server, listener.Addr().String()
}

func dial(t *testing.T, addr, text string) (*net.TCPConn, *bufio.Reader) {
	conn, err := net.Dial("tcp", addr)
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	require.NoError(t, conn.SetDeadline(time.Now().Add(time.Minute)))
	_, err = io.WriteString(conn, text)
	require.NoError(t, err)
	return conn.(*net.TCPConn), bufio.NewReader(conn)
}

// echo says what it was asked, and answers as the query has it.
func echo(w http.ResponseWriter, r *http.Request) {
	query := r.URL.Query()
	number := func(name string) int { n, _ := strconv.Atoi(query.Get(name)); return n }
	var body []byte
	var err error
	if !query.Has("deaf") {
		body, err = io.ReadAll(r.Body)
	}
	w.Header()["x-asked"] = []string{fmt.Sprintf("%s %#v %q %q %q %d %q %v", r.Method, *r.URL, r.RequestURI, r.Host, r.Header, r.ContentLength, body, err)}
	w.Header()["X-Lines"] = []string{"one\r\ntwo", "three"}
	if query.Has("length") {
		w.Header().Set("Content-Length", query.Get("length"))
	}
	w.WriteHeader(max(number("status"), http.StatusOK))
	contents := make([]byte, number("size"))
	_, _ = rand.NewChaCha8([32]byte{}).Read(contents)
	for step := max(number("step"), 1000); len(contents) > 0; contents = contents[min(step, len(contents)):] {
		_, _ = w.Write(contents[:min(step, len(contents))])
	}
}

// transcript sends some requests at once, and returns what a client makes of all that comes back.
func transcript(t *testing.T, addr, text string) (seen []string) {
	conn, replies := dial(t, addr, text)
	defer conn.Close()
	require.NoError(t, conn.CloseWrite())
	method, _, _ := strings.Cut(text, " ")
	for {
		response, err := http.ReadResponse(replies, &http.Request{Method: method})
		if err != nil {
			return seen
		}
		body, err := io.ReadAll(response.Body)
		for _, free := range []string{"Date", "Content-Length"} { // the lengths that the two state of their own accord differ
			response.Header.Del(free)
		}
		seen = append(seen, fmt.Sprintf("%d %q %d %x %v %v", response.StatusCode, response.Header, len(body), body[max(len(body)-16, 0):], err != nil, response.Body.Close() != nil))
		if response.StatusCode >= http.StatusOK {
			method = http.MethodGet
		}
	}
}

func TestEveryRequestIsAnsweredAsByNetHTTP(t *testing.T) {
	t.Parallel()
	general := httptest.NewServer(http.HandlerFunc(echo))
	defer general.Close()
	_, addr := serve(t, nil, echo)
	compare := func(request string) {
		const next = "GET /next HTTP/1.1\r\nHost: h\r\n\r\n"
		require.Equal(t, transcript(t, general.Listener.Addr().String(), request+next), transcript(t, addr, request+next), "%q", request)
	}
	requests := []string{
		"GET /b/a-Z_0.9?size=5&x=%20+ HTTP/1.1\r\nHost: h:80\r\nx-amz-DATE:  a  b \r\nEmpty:\r\nConnection: Keep-Alive\r\n\r\n",
		"PUT /b/%2F%c3%a9+(~)//..? HTTP/1.1\r\nhost: h\r\nContent-Length: 5\r\nX-Text: caf\xc3\xa9\r\n\r\nhello",
		"PUT /k HTTP/1.1\r\nHost: h\r\nExpect: 100-continue\r\nContent-Length: 05\r\n\r\nhello",
		"POST /k?deaf HTTP/1.1\r\nHost: h\r\nContent-Length: 5\r\n\r\nhello",
		"PUT /k HTTP/1.1\r\nHost: h\r\nTransfer-Encoding: chunked\r\nContent-Length: 3\r\n\r\n2\r\nhi\r\n0\r\n\r\n",
		"DELETE /k?status=204&size=3 HTTP/1.1\r\nHost: h\r\nA: 1\r\nA: 2\r\nB: 1\r\n 2\r\n\r\n",
	}
	for _, request := range requests {
		compare(request)
	}
	compare("GET /k HTTP/1.1\r\nHost: h\r\nLong: " + strings.Repeat("x", 5000) + "\r\n\r\n")
	compare("PUT /k?deaf HTTP/1.1\r\nHost: h\r\nExpect: 100-continue\r\nContent-Length: 5\r\n\r\nhello")
	compare("PUT /k HTTP/1.1\r\nHost: h\r\nContent-Length: 5\r\nContent-Length: 6\r\n\r\nhello")
	for _, query := range []string{"status=304&length=5", "status=204", "size=5&length=6", "size=0&length=0", "status=404&size=9"} {
		compare("GET /k?" + query + " HTTP/1.1\r\nHost: h\r\n\r\n")
	}
	for _, size := range []int{8000, 135_168, 135_169, 600_000} {
		for _, form := range []string{"GET /k?size=%d", "GET /k?size=%d&length=%[1]d", "GET /k?size=%d&step=200000", "GET /k?size=%d&length=%[1]d&step=65536", "HEAD /k?size=%d&length=%[1]d"} {
			compare(fmt.Sprintf(form, size) + " HTTP/1.1\r\nHost: h\r\n\r\n")
		}
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range 1500 {
		const odd = "\r\n \t:\x00\x7f\xff%?#/*_+-1aZ"
		request := []byte(requests[random.IntN(3)])
		at, with := random.IntN(len(request)), odd[random.IntN(len(odd)):][:random.IntN(2)]
		compare(string(request[:at]) + with + string(request[at+random.IntN(2):]))
	}
}

func TestUsualRequestsStayHereAndAllKnowOfTLS(t *testing.T) {
	t.Parallel()
	lender := httptest.NewTLSServer(nil)
	defer lender.Close()
	_, addr := serve(t, lender.TLS, func(w http.ResponseWriter, r *http.Request) {
		_, _ = fmt.Fprint(w, r.TLS != nil, r.Context().Value(http.ServerContextKey) != nil)
	})
	for _, step := range []struct {
		body io.Reader
		want string
	}{{bytes.NewReader([]byte("sized")), "true false"}, {io.MultiReader(strings.NewReader("chunked")), "true true"}} {
		response, err := lender.Client().Post("https://"+addr, "", step.body)
		require.NoError(t, err)
		got, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, step.want, string(got))
	}
}

const get = "GET / HTTP/1.1\r\nHost: h\r\n\r\n"

func requireAnswer(t *testing.T, replies *bufio.Reader) {
	response, err := http.ReadResponse(replies, nil)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusOK, response.StatusCode)
}

func TestAHangUpEndsARequestAndAnEarlyRequestDoesNot(t *testing.T) {
	t.Parallel()
	began, outcomes := make(chan struct{}), make(chan bool, 1)
	_, addr := serve(t, nil, func(_ http.ResponseWriter, r *http.Request) {
		wait, _ := time.ParseDuration(r.URL.RawQuery)
		began <- struct{}{}
		select {
		case <-r.Context().Done():
		case <-time.After(wait):
		}
		outcomes <- r.Context().Err() != nil && quickhttp.Abandoned(r.Context())
	})
	conn, replies := dial(t, addr, "GET /?200ms HTTP/1.1\r\nHost: h\r\n\r\n")
	<-began
	_, err := io.WriteString(conn, "GET /?1m HTTP/1.1\r\nHost: h\r\n\r\n")
	require.NoError(t, err)
	require.False(t, <-outcomes)
	requireAnswer(t, replies)
	<-began
	require.NoError(t, conn.Close())
	require.True(t, <-outcomes)
}

func TestShutdownFinishesRequestsAndDropsIdleConnections(t *testing.T) {
	t.Parallel()
	began, proceed := make(chan struct{}), make(chan struct{})
	server, addr := serve(t, nil, func(_ http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodDelete {
			close(began)
			<-proceed
		}
	})
	_, idle := dial(t, addr, get)
	requireAnswer(t, idle)
	_, busy := dial(t, addr, "DELETE / HTTP/1.1\r\nHost: h\r\n\r\n")
	<-began
	stopped := make(chan struct{})
	go func() {
		server.Shutdown(context.Background())
		close(stopped)
	}()
	_, err := idle.ReadByte()
	require.ErrorIs(t, err, io.EOF)
	close(proceed)
	requireAnswer(t, busy)
	<-stopped
}

func TestAnAbortedAnswerIsShort(t *testing.T) {
	t.Parallel()
	_, addr := serve(t, nil, func(w http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(w, "the start")
		panic(http.ErrAbortHandler)
	})
	_, replies := dial(t, addr, get)
	response, err := http.ReadResponse(replies, nil)
	require.NoError(t, err)
	defer response.Body.Close()
	_, err = io.ReadAll(response.Body)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
}
