package branching_test

import (
	"crypto/rand"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws/retry"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/branch"
)

// sender stands between an SDK and the network.
type sender func(*http.Request) (*http.Response, error)

func (s sender) Do(r *http.Request) (*http.Response, error) { return s(r) }

// putTwice writes "first" to a file and an object. It returns attempts at the same writes that have yet to arrive.
// The object's is the SDK's first if late is set, and otherwise its second.
func (s *site) putTwice(key string, late bool) (resend func()) {
	var attempts []*http.Request
	_, err := s.s3.PutObject(s.t.Context(), &s3.PutObjectInput{Bucket: &s.Doors.Bucket, Key: new(s.path(key)), Body: strings.NewReader("first")}, func(o *s3.Options) {
		o.Retryer = retry.NewStandard(func(o *retry.StandardOptions) {
			o.MaxAttempts, o.Backoff = 2, retry.BackoffDelayerFunc(func(int, error) (time.Duration, error) { return 0, nil })
		})
		o.HTTPClient = sender(func(r *http.Request) (*http.Response, error) {
			attempts = append(attempts, r.Clone(s.t.Context()))
			return nil, io.ErrUnexpectedEOF
		})
	})
	require.Error(s.t, err)
	if late {
		attempts[0], attempts[1] = attempts[1], attempts[0]
	}
	file, err := http.NewRequestWithContext(s.t.Context(), http.MethodPut, "http://"+s.Doors.S3[0]+"/.tine/file?path="+s.path(key), nil)
	require.NoError(s.t, err)
	file.SetBasicAuth(s.Credentials.User, s.Credentials.Secret)
	file.Header.Set("Tine-Request-Id", rand.Text())
	send := func(r *http.Request) (status int) {
		r.Body = io.NopCloser(strings.NewReader("first"))
		reply, err := http.DefaultClient.Do(r)
		require.NoError(s.t, err)
		require.NoError(s.t, reply.Body.Close())
		return reply.StatusCode
	}
	require.Less(s.t, max(send(file), send(attempts[0])), http.StatusMultipleChoices)
	s.put(place{branch.Rows, key}, "first")
	return func() {
		require.Less(s.t, send(file), http.StatusMultipleChoices)
		require.Equal(s.t, http.StatusConflict, send(attempts[1]), "the object has changed since, so this may be a new call")
	}
}

func TestAWriteThatIsRepeatedAcrossMovesHappensOnce(t *testing.T) {
	main := newSite(t)
	for _, late := range []bool{false, true} {
		b := main.fork()
		empty := b.checkpoint()
		b.reset(empty)
		resend := b.putTwice("k", late)
		require.Equal(t, everywhere("k", "first"), b.read())

		_, err := shared.Client.Rebase(t.Context(), api.RebaseRequest{Branch: b.Name})
		require.NoError(t, err)
		b.set("k", "second")
		resend()
		require.Equal(t, everywhere("k", "second"), b.read())

		b.reset(empty)
		resend()
		require.Empty(t, b.read())
	}
}
