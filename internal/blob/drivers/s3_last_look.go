package drivers

import (
	"context"
	"io"
	"maps"
	"net/http"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
)

// No condition of S3's covers tags, and a long upload leaves time to set some. But a server applies no put before it
// has the whole body. So the end of that is held back for one more look, and never sent if the object has changed.

const (
	// longUpload is the size from which a put takes longer than the look would.
	longUpload = 256 << 10
	// heldBack is more than the framing that may follow a body's last byte.
	heldBack = 4 << 10
)

// lookAgain is lastLook near the end of an upload, whose headers were made from the ACL at its start. It finds new annotations too.
func (b *s3Bucket) lookAgain(ctx context.Context, item blob.Item, sent map[string]string) error {
	now, err := b.headersFor(ctx, item, true)
	if err != nil {
		return changed(item.Path, err)
	} else if !maps.Equal(now, sent) {
		return branch.ErrBusy.Withf("its ACL or retention changed during the upload, which will be repeated")
	}
	_, err = b.lastLook(ctx, item)
	return err
}

// lookBeforeEnd has look called near the end of each attempt at a request. Its error breaks that off.
func lookBeforeEnd(look func() error) func(*s3.Options) {
	return func(o *s3.Options) { o.HTTPClient = looking{o.HTTPClient, look} }
}

type looking struct {
	s3.HTTPClient
	look func() error
}

func (l looking) Do(request *http.Request) (*http.Response, error) {
	if request.ContentLength >= longUpload {
		request = request.WithContext(request.Context())
		request.Body = &heldBody{ReadCloser: request.Body, free: request.ContentLength - heldBack, look: l.look}
	}
	return l.HTTPClient.Do(request)
}

type heldBody struct {
	io.ReadCloser
	free int64        // the bytes that may still go before the look
	look func() error // nil once it has passed
}

func (b *heldBody) Read(p []byte) (int, error) {
	if b.look != nil && b.free > 0 {
		n, err := b.ReadCloser.Read(p[:min(int64(len(p)), b.free)])
		b.free -= int64(n)
		return n, err
	}
	if b.look != nil {
		if err := b.look(); err != nil {
			return 0, err
		}
		b.look = nil
	}
	return b.ReadCloser.Read(p)
}
