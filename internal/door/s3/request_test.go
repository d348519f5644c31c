package s3_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
)

// mishap is a network that spoils a call's first attempt, so that the SDK makes a second.
type mishap struct {
	next    s3.HTTPClient
	first   *http.Request
	between func() // if set, the first attempt arrives, its reply is lost, and this runs; otherwise it is held back
}

func (m *mishap) Do(r *http.Request) (*http.Response, error) {
	if m.first != nil {
		return m.next.Do(r)
	}
	m.first = r.Clone(context.WithoutCancel(r.Context()))
	if r.Body != nil {
		m.first.Body = io.NopCloser(bytes.NewReader(must(io.ReadAll(r.Body))))
	}
	if m.between != nil {
		m.deliver()
		m.between()
	}
	return nil, errors.New("connection reset")
}

func (m *mishap) deliver() int {
	response := must(m.next.Do(m.first))
	defer response.Body.Close()
	must(io.Copy(io.Discard, response.Body))
	return response.StatusCode
}

func (m *mishap) option(o *s3.Options) {
	m.next, o.HTTPClient, o.RetryMaxAttempts = o.HTTPClient, m, 2
	o.Retryer = retry.NewStandard(func(o *retry.StandardOptions) { o.MaxBackoff = 1 })
}

func TestEachWriteIsAppliedOnce(t *testing.T) {
	w := start(t, false)
	ctx, key := t.Context(), new("key")
	type write = func(client, func(*s3.Options)) error
	put := func(unless *string) write {
		return func(c client, network func(*s3.Options)) error {
			_, err := c.PutObject(ctx, &s3.PutObjectInput{Bucket: name, Key: key, Body: strings.NewReader("once"), IfNoneMatch: unless}, network)
			return err
		}
	}
	remove := func(c client, network func(*s3.Options)) error {
		_, err := c.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: name, Key: key}, network)
		return err
	}
	copyIt := func(c client, network func(*s3.Options)) error {
		want := aws.ToString(orEmpty(c.HeadObject(ctx, &s3.HeadObjectInput{Bucket: name, Key: new("source")})).ETag)
		out, err := c.CopyObject(ctx, &s3.CopyObjectInput{Bucket: name, Key: key, CopySource: new("tine/source")}, network)
		if err == nil {
			require.Equal(t, want, *out.CopyObjectResult.ETag)
		}
		return err
	}
	writes := map[string]write{
		"put": put(nil), "put if absent": put(new("*")), "delete": remove, "copy": copyIt,
		"batch delete": func(c client, network func(*s3.Options)) error {
			out, err := c.DeleteObjects(ctx, &s3.DeleteObjectsInput{Bucket: name, Delete: &types.Delete{Objects: []types.ObjectIdentifier{{Key: key}}}}, network)
			require.True(t, err != nil || len(out.Deleted) == 1)
			return err
		},
		"tag": func(c client, network func(*s3.Options)) error {
			_, err := c.PutObjectTagging(ctx, &s3.PutObjectTaggingInput{Bucket: name, Key: key, Tagging: &types.Tagging{TagSet: []types.Tag{{Key: key, Value: key}}}}, network)
			return err
		},
		"complete if absent": func(c client, network func(*s3.Options)) error {
			id := must(c.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: name, Key: key})).UploadId
			part := must(c.UploadPart(ctx, &s3.UploadPartInput{Bucket: name, Key: key, UploadId: id, PartNumber: new(int32(1)), Body: strings.NewReader("once")}))
			out, err := c.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
				Bucket: name, Key: key, UploadId: id, IfNoneMatch: new("*"),
				MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: new(int32(1)), ETag: part.ETag}}},
			}, network)
			require.True(t, err != nil || strings.HasSuffix(*out.ETag, `-1"`))
			return err
		},
	}
	// Each state has both keys or neither, so that every write is refused, or changes nothing, in one of them.
	set := func(c client, text string) {
		for _, key := range []string{"key", "source"} {
			if text == "" {
				must(c.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: name, Key: &key}))
			} else {
				c.put(key, text)
			}
		}
	}
	shows := func(c client) string {
		return c.get("key") + strings.Repeat("+tag", len(orEmpty(c.GetObjectTagging(ctx, &s3.GetObjectTaggingInput{Bucket: name, Key: key})).TagSet))
	}
	for _, view := range []*branch.View{w.Main, w.Fork(w.Main)} {
		c := w.client(view)
		for what, write := range writes {
			for _, texts := range [][2]string{{"", "later"}, {"earlier", ""}, {"earlier", "later"}} {
				set(c, texts[0])
				answer := code(nil, write(c, func(*s3.Options) {}))
				made := shows(c)
				set(c, texts[1])
				want := shows(c)

				set(c, texts[0])
				held := new(mishap)
				require.Equal(t, answer, code(nil, write(c, held.option)), what)
				set(c, texts[1])
				switch late := held.deliver(); {
				case answer != "":
					require.GreaterOrEqual(t, late, http.StatusBadRequest, "%s, %q", what, texts)
				case made == want:
					require.Less(t, late, http.StatusMultipleChoices, "%s, %q", what, texts)
				default:
					require.Equal(t, http.StatusConflict, late, "%s, %q", what, texts)
				}
				require.Equal(t, want, shows(c), "%s came after its repeat, %q", what, texts)

				set(c, texts[0])
				if answer == "" && (texts[0] != "" || !strings.Contains(what, "delete")) { // the first attempt writes
					require.NoError(t, write(c, (&mishap{between: func() {}}).option), "%s was repeated after its reply was lost, %q", what, texts)
					require.Equal(t, made, shows(c), what)

					// Once it is overtaken, a retry cannot be told from a new call whose id was drawn again.
					set(c, texts[0])
					outcome := code(nil, write(c, (&mishap{between: func() { set(c, texts[1]) }}).option))
					require.Equal(t, want, shows(c), "%s was overtaken and repeated, %q", what, texts)
					require.Equal(t, map[bool]string{true: "", false: "OperationAborted"}[made == want], outcome, "%s, %q", what, texts)
				}
			}
		}
	}
}

// orEmpty returns a call's output, which is empty if it failed.
func orEmpty[T any](out *T, err error) *T {
	if err != nil {
		return new(T)
	}
	return out
}

func TestRepeatedBeginMakesOneUpload(t *testing.T) {
	c := start(t, false).fork()
	held := new(mishap)
	begun := must(c.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: name, Key: new("key")}, held.option))
	held.deliver()
	uploads := must(c.ListMultipartUploads(t.Context(), &s3.ListMultipartUploadsInput{Bucket: name})).Uploads
	require.Len(t, uploads, 1)
	require.Equal(t, begun.UploadId, uploads[0].UploadId)
}

func TestArchivedObjectIsRefusedAsOnS3(t *testing.T) {
	w := start(t, false)
	c := w.fork()
	c.put("cold", strings.Repeat("x", 1<<20))
	w.driver.beforeGet.Store(new(func(int64) error { return blob.ErrArchived }))
	require.Equal(t, "!InvalidObjectState", c.get("cold"))
}
