package drivers

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// A proxy whose server has gone keeps its connections open, and background work has no deadline of its own.
const (
	// sendingStall also covers the wait for a reply's headers, and what the kernel has yet to send.
	sendingStall   = time.Minute
	receivingStall = 30 * time.Second
)

// stalled is a timeout, so that the SDK repeats the request.
type stalled struct{}

func (stalled) Error() string { return "the transfer made no progress" }
func (stalled) Timeout() bool { return true }

// watchful gives up a request once the server has kept it waiting too long for its next bytes. A slow
// transfer may take any time, and so may whoever supplies the request's body or takes the reply's.
type watchful struct {
	s3.HTTPClient
	sending, receiving time.Duration
}

func (w watchful) Do(request *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(request.Context())
	request = request.WithContext(ctx)
	// The transport can go on reading the body after the reply has come, so each has an alarm of its own.
	unanswered, answered := context.WithCancel(ctx)
	defer answered()
	w.sending = min(w.sending, patience(request))
	sending := time.AfterFunc(w.sending, func() {
		if unanswered.Err() == nil {
			cancel(stalled{})
		}
	})
	defer sending.Stop()
	if request.Body != nil && request.Body != http.NoBody {
		request.Body = sentBody{request.Body, sending, w.sending}
	}
	response, err := w.HTTPClient.Do(request)
	if err != nil {
		defer cancel(nil)
		return nil, blame(ctx, err)
	}
	response.Body = receivedBody{response.Body, ctx, cancel, w.receiving}
	return response, nil
}

// patience is how long the server may keep an attempt waiting. S3's guide says to repeat a small request after two seconds, and then after four.
// Later attempts wait in full, so that a bucket which is only slow still serves.
func patience(request *http.Request) time.Duration {
	var attempt int
	if _, err := fmt.Sscanf(request.Header.Get("Amz-Sdk-Request"), "attempt=%d", &attempt); err != nil || attempt > 2 || !isQuick(request) {
		return sendingStall
	}
	return time.Second << attempt
}

// isQuick reports whether S3 answers a request in tens of milliseconds, and a late first attempt can do no harm.
func isQuick(request *http.Request) bool {
	switch request.Method {
	case http.MethodGet, http.MethodHead:
		return true
	case http.MethodPut: // of a blob, which never changes
		isBlob := strings.Contains(request.URL.Path, "/"+KeyPrefix+"lane-")
		return isBlob && request.URL.Query().Get("x-id") == "PutObject" && request.ContentLength <= 512<<10
	}
	return false
}

func blame(ctx context.Context, err error) error {
	if err != nil && err != io.EOF && errors.Is(context.Cause(ctx), stalled{}) {
		return stalled{}
	}
	return err
}

// sentBody waits for the server between reads.
type sentBody struct {
	io.ReadCloser
	alarm *time.Timer
	limit time.Duration
}

func (b sentBody) Read(p []byte) (int, error) {
	if b.alarm.Stop() {
		defer b.alarm.Reset(b.limit)
	}
	return b.ReadCloser.Read(p)
}

// receivedBody waits for the server during reads.
type receivedBody struct {
	io.ReadCloser
	ctx    context.Context
	cancel context.CancelCauseFunc
	limit  time.Duration
}

func (b receivedBody) Read(p []byte) (int, error) {
	defer time.AfterFunc(b.limit, func() { b.cancel(stalled{}) }).Stop()
	n, err := b.ReadCloser.Read(p)
	return n, blame(b.ctx, err)
}

func (b receivedBody) Close() error {
	defer b.cancel(nil)
	return b.ReadCloser.Close()
}
