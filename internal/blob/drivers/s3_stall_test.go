package drivers

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws/retry"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/stretchr/testify/require"
)

// dawdler pauses before each byte, unless its request is given up.
type dawdler struct {
	io.Reader
	request *http.Request
	pause   time.Duration
}

func (d dawdler) Read(p []byte) (int, error) {
	select {
	case <-time.After(d.pause):
		return iotest.OneByteReader(d.Reader).Read(p)
	case <-d.request.Context().Done():
		return 0, d.request.Context().Err()
	}
}

func TestStalledTransfersAreGivenUp(t *testing.T) {
	const slow, stuck = 20 * time.Second, time.Hour
	for name, c := range map[string]struct {
		caller, taking, sending time.Duration
		want                    error
	}{
		"slow server": {0, slow, slow, nil}, "slow caller": {stuck, 0, 0, nil}, "upload": {0, stuck, 0, stalled{}}, "download": {0, 0, stuck, stalled{}},
	} {
		synctest.Test(t, func(t *testing.T) {
			echo := smithyhttp.ClientDoFunc(func(r *http.Request) (*http.Response, error) {
				text, err := io.ReadAll(dawdler{r.Body, r, c.taking})
				return &http.Response{Body: io.NopCloser(dawdler{strings.NewReader(string(text)), r, c.sending})}, err
			})
			request := new(http.Request)
			request.Body = io.NopCloser(dawdler{strings.NewReader("contents"), request, c.caller})
			response, err := watchful{echo, sendingStall, receivingStall}.Do(request)
			if err == nil {
				defer response.Body.Close()
				_, err = io.ReadAll(dawdler{response.Body, request, c.caller})
			}
			require.Equal(t, c.want, err, name)
		})
	}
	require.True(t, retry.NewStandard().IsErrorRetryable(stalled{}))
}

func TestOnlyAQuickAndHarmlessRequestIsRepeatedEarly(t *testing.T) {
	for _, c := range []struct {
		method, path string
		attempt      int
		want         time.Duration
	}{
		{"GET", "/shop/small", 1, 2 * time.Second}, {"HEAD", "/shop/small", 2, 4 * time.Second}, {"GET", "/shop/small", 3, sendingStall},
		{"PUT", "/shop/.tine/lane-00/blob?x-id=PutObject", 1, 2 * time.Second},
		{"PUT", "/shop/users?x-id=PutObject", 1, sendingStall}, {"DELETE", "/shop/users", 1, sendingStall},
	} {
		synctest.Test(t, func(t *testing.T) {
			silent := smithyhttp.ClientDoFunc(func(r *http.Request) (*http.Response, error) {
				<-r.Context().Done()
				return nil, r.Context().Err()
			})
			request, began := httptest.NewRequest(c.method, c.path, nil), time.Now()
			request.Header.Set("Amz-Sdk-Request", fmt.Sprintf("attempt=%d; max=10", c.attempt))
			_, err := watchful{silent, sendingStall, receivingStall}.Do(request) //nolint:bodyclose // there is no reply
			require.Equal(t, []any{stalled{}, c.want}, []any{err, time.Since(began)}, c)
		})
	}
}
