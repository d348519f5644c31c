package drivers

import (
	"bytes"
	"context"
	"fmt"
	"net/http"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"

	"github.com/tinedb/tine/internal/base/codec"
	"github.com/tinedb/tine/internal/base/s3wire"
	"github.com/tinedb/tine/internal/base/socket"
	"github.com/tinedb/tine/internal/blob"
)

// s3Standin is the S3 driver for one stand-in. It makes its own PutObject and
// GetObject requests: there are three for each blob, and the SDK would spend
// more on each than the server does.
type s3Standin struct {
	*s3Bucket
	transport   *http.Transport
	idle        chan *link
	url, secret string
}

func newS3Standin(addr, secret string) s3Standin {
	transport := &http.Transport{DialContext: socket.Dial}
	tuneTransport(transport)
	bucket := newS3Bucket(aws.Config{
		Region: StandinRegion, BaseEndpoint: aws.String("http://" + addr), HTTPClient: &http.Client{Transport: transport}, RetryMaxAttempts: 1,
		Credentials: credentials.NewStaticCredentialsProvider(StandinUser, secret, ""),
	}, StandinBucket)
	bucket.lanes = 0
	return s3Standin{bucket, transport, make(chan *link, maxIdleLinks), "http://" + addr + "/" + StandinBucket + "/", secret}
}

// call returns the response's status, and at most limit bytes of its body.
func (s s3Standin) call(ctx context.Context, method, path string, header http.Header, body []byte, limit int64) (int, []byte, error) {
	for {
		request, err := http.NewRequestWithContext(ctx, method, s.url+path, bytes.NewReader(body))
		if err != nil {
			return 0, nil, err
		}
		request.Header = header
		s3wire.Sign(request, StandinUser, s.secret, StandinRegion)
		var l *link
		kept := false
		select {
		case l, kept = <-s.idle:
		default:
			l, err = dialLink(ctx, request.Host)
			if err != nil {
				return 0, nil, err
			}
		}
		status, answer, open, err := l.exchange(request, max(limit, 1<<10))
		if open {
			select {
			case s.idle <- l:
			default:
				_ = l.Close()
			}
		}
		if err == nil || !kept || ctx.Err() != nil { // a kept connection may have died, and any call can be repeated
			return status, answer, err
		}
	}
}

func (s s3Standin) Put(ctx context.Context, id blob.ID, stored []byte) error {
	return accepted(s.call(ctx, http.MethodPut, KeyPrefix+string(id), http.Header{}, stored, 0))
}

// The queries of three POSTs, in CBOR, that a stand-in needs as one of a set, and a real bucket does not have.
const (
	StandinBatch    = "blobs"    // puts several
	StandinStretch  = "stretch"  // lists a Stretch
	StandinArrivals = "arrivals" // lists what follows a Bookmark
)

func (s s3Standin) ask(ctx context.Context, query string, question, into any) error {
	status, answer, err := s.call(ctx, http.MethodPost, "?"+query, http.Header{}, codec.Marshal(question), blob.MaxSize)
	if err := accepted(status, answer, err); err != nil {
		return err
	}
	return codec.Unmarshal(answer, into)
}

func (s s3Standin) page(ctx context.Context, stretch *Stretch) (ids []blob.ID, err error) {
	err = s.ask(ctx, StandinStretch, stretch, &ids)
	return ids, err
}

func (s s3Standin) arrivals(ctx context.Context, since *Bookmark) (*Arrivals, error) {
	arrivals := new(Arrivals)
	return arrivals, s.ask(ctx, StandinArrivals, since, arrivals)
}

func (s s3Standin) PutAll(ctx context.Context, blobs []Piece) error {
	if len(blobs) == 1 {
		return s.Put(ctx, blobs[0].ID, blobs[0].Stored)
	}
	return accepted(s.call(ctx, http.MethodPost, "?"+StandinBatch, http.Header{}, codec.Marshal(blobs), 0))
}

func accepted(status int, answer []byte, err error) error {
	if err == nil && status != http.StatusOK {
		return fmt.Errorf("status %d: %s", status, answer)
	}
	return err
}

func (s s3Standin) Get(ctx context.Context, id blob.ID, off, n int64) ([]byte, error) {
	status, answer, err := s.call(ctx, http.MethodGet, KeyPrefix+string(id), http.Header{"Range": {*byteRange(off, n)}}, nil, n)
	switch {
	case err != nil || status == http.StatusPartialContent:
		return answer, err
	case status == http.StatusNotFound:
		return nil, blob.ErrMissing
	case status == http.StatusRequestedRangeNotSatisfiable:
		return nil, nil
	}
	return nil, fmt.Errorf("status %d: %s", status, answer)
}

func (s s3Standin) Close() error {
	s.transport.CloseIdleConnections()
	for {
		select {
		case l := <-s.idle:
			_ = l.Close()
		default:
			return nil
		}
	}
}
