package s3_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/base/quickhttp"
	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/door/pace"
	s3door "github.com/tinedb/tine/internal/door/s3"
	"github.com/tinedb/tine/internal/index"
	"github.com/tinedb/tine/internal/index/indextest"
	"github.com/tinedb/tine/internal/objects/bucket"
)

var name = aws.String("tine")

// world is a door over real shards and a directory of blobs.
type world struct {
	*indextest.Cluster
	t      *testing.T
	server *httptest.Server
	driver *hooked
	views  sync.Map // by user
}

// hooked lets a test make the reads of blobs fail.
type hooked struct {
	blob.Driver
	beforeGet atomic.Pointer[func(off int64) error]
}

func (h *hooked) Get(ctx context.Context, id blob.ID, off, n int64) ([]byte, error) {
	if hook := h.beforeGet.Load(); hook != nil {
		if err := (*hook)(off); err != nil {
			return nil, err
		}
	}
	return h.Driver.Get(ctx, id, off, n)
}

// start serves HTTP, over which the SDK signs bodies, or HTTPS, over which it
// sends them aws-chunked with trailing checksums.
func start(t *testing.T, secure bool) *world {
	t.Parallel()
	driver, err := blob.OpenDir(t.TempDir())
	require.NoError(t, err)
	w := &world{Cluster: indextest.Start(t, 1, index.Config{}), t: t, driver: &hooked{Driver: driver}}
	w.server = httptest.NewUnstartedServer(s3door.New(w, bucket.New(w.Index(0), blob.NewStore(w.driver)), s3door.Config{Name: *name, Region: "us-east-1", Pacer: new(pace.Pacer)}))
	if secure {
		w.server.StartTLS()
	} else {
		w.server.Start()
	}
	t.Cleanup(w.server.Close)
	// That server only lends its certificate and its client to the one that nodes run.
	listener, quick := must(net.Listen("tcp", "127.0.0.1:0")), quickhttp.NewServer(w.server.Config.Handler)
	w.server.URL = strings.Replace(w.server.URL, w.server.Listener.Addr().String(), listener.Addr().String(), 1)
	if secure {
		listener = tls.NewListener(listener, w.server.TLS)
	}
	go func() { _ = quick.Serve(listener) }()
	t.Cleanup(func() { quick.Shutdown(context.Background()) })
	return w
}

func secretOf(user string) string { return "secret of " + user }

func (w *world) Open(_ context.Context, user string) (branch.Access, error) {
	view, ok := w.views.Load(user)
	if !ok {
		return branch.Access{}, branch.ErrDenied
	}
	return branch.Access{View: view.(*branch.View), Secret: secretOf(user)}, nil
}

func (*world) Follow(context.Context, *branch.View) (branch.Access, error) {
	return branch.Access{}, branch.ErrDiscarded
}

type client struct {
	*s3.Client
	t    *testing.T
	view *branch.View
}

func (w *world) client(view *branch.View) client {
	user := view.Branch.User()
	w.views.Store(user, view)
	return client{w.connect(user, secretOf(user)), w.t, view}
}

func (w *world) connect(user, secret string) *s3.Client {
	return s3.New(s3.Options{
		Region: "us-east-1", BaseEndpoint: &w.server.URL, HTTPClient: w.server.Client(), RetryMaxAttempts: 1,
		Credentials:                credentials.NewStaticCredentialsProvider(user, secret, ""),
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenSupported,
		ResponseChecksumValidation: aws.ResponseChecksumValidationWhenSupported, DisableLogOutputChecksumValidationSkipped: true,
	})
}

func (w *world) fork() client { return w.client(w.Fork(w.Main)) }

// code returns the S3 code of a call's error: "" for none.
func code(_ any, err error) string {
	if failure, ok := errors.AsType[smithy.APIError](err); ok {
		return failure.ErrorCode()
	} else if err != nil {
		return err.Error()
	}
	return ""
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func (c client) put(key, contents string) *s3.PutObjectOutput {
	out, err := c.PutObject(c.t.Context(), &s3.PutObjectInput{Bucket: name, Key: &key, Body: strings.NewReader(contents)})
	require.NoError(c.t, err, key)
	return out
}

// read returns an object's contents, or else "!" and the error's code.
func (c client) read(in s3.GetObjectInput) string {
	in.Bucket = name
	out, err := c.GetObject(c.t.Context(), &in)
	if err != nil {
		return "!" + code(nil, err)
	}
	defer out.Body.Close()
	var contents bytes.Buffer
	if _, err := io.Copy(&contents, out.Body); err != nil {
		return "!" + err.Error()
	}
	return contents.String()
}

func (c client) get(key string) string { return c.read(s3.GetObjectInput{Key: &key}) }

func TestCredentialsOpenOnlyTheirBranch(t *testing.T) {
	w := start(t, false)
	a, b, ctx := w.fork(), w.fork(), t.Context()
	a.put("k", "of a")
	require.Equal(t, "!NoSuchKey", b.get("k"))
	require.Equal(t, "!NoSuchKey", w.client(w.Main).get("k"))

	as := func(user, secret string) string {
		return client{w.connect(user, secret), t, nil}.get("k")
	}
	require.Equal(t, "!SignatureDoesNotMatch", as(a.view.Branch.User(), secretOf(b.view.Branch.User())))
	require.Equal(t, "!InvalidAccessKeyId", as("tine999", "x"))
	unsigned := must(w.server.Client().Get(w.server.URL + "/tine/k"))
	require.NoError(t, unsigned.Body.Close())
	require.Equal(t, 403, unsigned.StatusCode)

	upload := must(a.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: name, Key: new("k")}))
	for _, other := range []client{b, w.client(w.Fork(a.view))} {
		require.Equal(t, "NoSuchUpload", code(other.AbortMultipartUpload(ctx, &s3.AbortMultipartUploadInput{Bucket: name, Key: new("k"), UploadId: upload.UploadId})))
	}

	view := w.Fork(a.view)
	view.ReadOnly = true
	snapshot := w.client(view)
	require.Equal(t, "AccessDenied", code(snapshot.PutObject(ctx, &s3.PutObjectInput{Bucket: name, Key: new("k")})))
	require.Equal(t, "AccessDenied", code(snapshot.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: name, Key: new("k")})))
	require.NoError(t, w.Index(0).Fence(ctx, a.view.Shard, []branch.ID{a.view.Branch}))
	require.Equal(t, "!InvalidAccessKeyId", a.get("k"))
	require.Equal(t, "of a", snapshot.get("k"))
}

func TestWhatCannotBeDoneIsRefusedAndChangesNothing(t *testing.T) {
	c, ctx, key := start(t, false).fork(), t.Context(), new("k")
	c.put(*key, "kept")
	put := func(in s3.PutObjectInput) string {
		in.Bucket, in.Body = name, strings.NewReader("new")
		if in.Key == nil {
			in.Key = key
		}
		return code(c.PutObject(ctx, &in))
	}
	copyFrom := func(source string) string {
		return code(c.CopyObject(ctx, &s3.CopyObjectInput{Bucket: name, Key: key, CopySource: &source}))
	}
	for i, test := range [][2]string{
		{"AccessDenied", put(s3.PutObjectInput{Key: new(".tine/x")})},
		{"KeyTooLongError", put(s3.PutObjectInput{Key: new(strings.Repeat("k", 1025))})},
		{"InvalidArgument", put(s3.PutObjectInput{Key: new("\xff")})},
		{"MetadataTooLarge", put(s3.PutObjectInput{Metadata: map[string]string{"a": strings.Repeat("x", 2048)}})},
		{"BadDigest", put(s3.PutObjectInput{ContentMD5: new("1B2M2Y8AsgTpgAmY7PhCfg==")})},
		{"InvalidDigest", put(s3.PutObjectInput{ContentMD5: new("md5")})},
		{"BadDigest", put(s3.PutObjectInput{ChecksumCRC32: new("AAAAAA==")})},
		{"InvalidTag", put(s3.PutObjectInput{Tagging: new("a=1&a=2")})},
		{"InvalidStorageClass", put(s3.PutObjectInput{StorageClass: "GLACIER"})},
		{"AccessControlListNotSupported", put(s3.PutObjectInput{ACL: "public-read"})},
		{"NotImplemented", put(s3.PutObjectInput{ServerSideEncryption: "aws:kms"})},
		{"NotImplemented", put(s3.PutObjectInput{WriteOffsetBytes: new(int64(4))})},
		{"NotImplemented", put(s3.PutObjectInput{IfNoneMatch: new(`"abc"`)})},
		{"NotImplemented", code(c.PutObjectAcl(ctx, &s3.PutObjectAclInput{Bucket: name, Key: key, ACL: "private"}))},
		{"NotImplemented", code(c.DeleteBucket(ctx, &s3.DeleteBucketInput{Bucket: name}))},
		{"NotImplemented", code(c.GetBucketPolicy(ctx, &s3.GetBucketPolicyInput{Bucket: name}))},
		{"InvalidArgument", code(c.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: name, Key: key, VersionId: new("7")}))},
		{"NoSuchBucket", code(c.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: new("other"), Key: key}))},
		{"AccessDenied", code(c.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: new("other")}))},
		{"NoSuchBucket", copyFrom("other/k")},
		{"NoSuchKey", copyFrom("tine/../tine/k")},
		{"InvalidRequest", copyFrom("tine/k")},
		{"InvalidArgument", code(c.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: name, ContinuationToken: new("?")}))},
	} {
		require.Equal(t, test[0], test[1], "case %d", i)
	}
	require.Equal(t, "kept", c.get(*key))
}

func TestConditionalReads(t *testing.T) {
	c, key := start(t, false).fork(), new("k")
	etag, other := c.put(*key, "v").ETag, new(`"other"`)
	at := must(c.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: name, Key: key})).LastModified
	before := new(at.Add(-time.Second))
	for i, test := range []struct {
		want string
		in   s3.GetObjectInput
	}{
		{"v", s3.GetObjectInput{IfMatch: etag, IfUnmodifiedSince: before}},
		{"v", s3.GetObjectInput{IfNoneMatch: other, IfModifiedSince: at}},
		{"v", s3.GetObjectInput{IfModifiedSince: before, IfUnmodifiedSince: at}},
		{"!PreconditionFailed", s3.GetObjectInput{IfMatch: other}},
		{"!PreconditionFailed", s3.GetObjectInput{IfUnmodifiedSince: before}},
		{"!NotModified", s3.GetObjectInput{IfNoneMatch: new(*other + ", " + *etag), IfModifiedSince: before}},
		{"!NotModified", s3.GetObjectInput{IfModifiedSince: at}},
	} {
		test.in.Key = key
		require.Equal(t, test.want, c.read(test.in), "case %d", i)
	}
}

func TestConditionalWritesLoseNoUpdate(t *testing.T) {
	c, ctx, key := start(t, false).fork(), t.Context(), new("counter")
	var writers sync.WaitGroup
	for range 6 {
		writers.Go(func() {
			for done := 0; done < 5; {
				in := s3.PutObjectInput{Bucket: name, Key: key, Body: strings.NewReader("x"), IfNoneMatch: new("*")}
				if out, err := c.GetObject(ctx, &s3.GetObjectInput{Bucket: name, Key: key}); err == nil {
					in.Body, in.IfMatch, in.IfNoneMatch = bytes.NewReader(append(must(io.ReadAll(out.Body)), 'x')), out.ETag, nil
				}
				if failure := code(c.PutObject(ctx, &in)); failure == "" {
					done++
				} else if failure != "PreconditionFailed" {
					t.Error(failure)
					return
				}
			}
		})
	}
	writers.Wait()
	require.Len(t, c.get(*key), 30)
}

func TestAReadThatLosesItsBlobsGivesTheNextVersionOrFails(t *testing.T) {
	w := start(t, false)
	c := w.fork()
	for lostFrom, want := range map[int64]string{0: "new", 1: "!unexpected EOF"} {
		c.put("k", strings.Repeat("o", 3<<20))
		replace := sync.OnceFunc(func() { c.put("k", "new") })
		w.driver.beforeGet.Store(new(func(off int64) error {
			if off < lostFrom {
				return nil
			}
			replace()
			return blob.ErrMissing
		}))
		require.Equal(t, want, c.get("k"))
	}
}
