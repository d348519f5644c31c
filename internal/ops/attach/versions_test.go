package attach

import (
	"bytes"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/base/s3wire"
	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/blob/blobtest"
	"github.com/tinedb/tine/internal/blob/drivers"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/index"
	"github.com/tinedb/tine/internal/index/indextest"
	"github.com/tinedb/tine/internal/objects/bucket"
)

// versioned is a real S3 server's bucket that keeps versions, attached through a proxy.
type versioned struct {
	*testing.T
	*mirror
	*bucket.Bucket
	cluster *indextest.Cluster
	client  *s3.Client
	name    *string
	before  atomic.Pointer[func(*http.Request)] // each request of Tine's
	denies  atomic.Pointer[string]              // the requests that have this parameter
}

func attachVersioned(t *testing.T, keys ...string) *versioned {
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	config, client := blobtest.Seaweed(t)
	v := &versioned{T: t, client: client, name: &config.Bucket, cluster: indextest.Start(t, 1, index.Config{Shards: 1})}
	v.outside("from before versions", "original")
	_, err := client.PutBucketVersioning(t.Context(), &s3.PutBucketVersioningInput{
		Bucket: v.name, VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled},
	})
	require.NoError(t, err)
	for _, key := range keys {
		v.outside(key, "original")
	}
	target, _ := url.Parse(config.Endpoint)
	forward := httputil.NewSingleHostReverseProxy(target)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if hook := v.before.Load(); hook != nil {
			(*hook)(r)
		}
		if denied := v.denies.Load(); denied != nil && r.URL.Query().Has(*denied) {
			http.Error(w, "<Error><Code>AccessDenied</Code></Error>", http.StatusForbidden)
			return
		}
		forward.ServeHTTP(w, r)
	}))
	t.Cleanup(proxy.Close)
	config.Endpoint = proxy.URL
	driver, err := drivers.OpenS3(t.Context(), config)
	require.NoError(t, err)
	v.mirror = newMirror(v.cluster.Index(0), index.Objects, blob.NewStore(driver))
	v.blobs.SetCacheBytes(0)
	v.Bucket = bucket.New(v.index, v.blobs)
	require.NoError(t, v.adoptAll(t.Context()))
	return v
}

func (v *versioned) outside(key, text string) {
	_, err := v.client.PutObject(v.Context(), &s3.PutObjectInput{Bucket: v.name, Key: &key, Body: strings.NewReader(text)})
	require.NoError(v, err)
}

func (v *versioned) write(key, text string) {
	entry, err := v.Store(v.Context(), mainView, strings.NewReader(text))
	require.NoError(v, err)
	require.NoError(v, v.Put(v.Context(), mainView, key, entry, nil))
}

func (v *versioned) read(view *branch.View, key string) string {
	record, err := v.Get(v.Context(), view, key)
	require.NoError(v, err)
	var text bytes.Buffer
	require.NoError(v, v.Read(v.Context(), view, &text, record, s3wire.Range{Length: record.Entry.Size}), key)
	return text.String()
}

// expire does what a lifecycle rule would to the versions that are not current.
func (v *versioned) expire(key string) {
	all, err := v.client.ListObjectVersions(v.Context(), &s3.ListObjectVersionsInput{Bucket: v.name, Prefix: &key})
	require.NoError(v, err)
	for _, version := range all.Versions {
		if *version.Key == key && !aws.ToBool(version.IsLatest) {
			_, err := v.client.DeleteObject(v.Context(), &s3.DeleteObjectInput{Bucket: v.name, Key: &key, VersionId: version.VersionId})
			require.NoError(v, err)
		}
	}
}

func TestForkReadsAnObjectThatWasChangedOutside(t *testing.T) {
	const busy = "busy + é"
	keys := []string{"from before versions", "removed", busy, "audited", "rescanned", "rewritten"}
	v, ctx := attachVersioned(t, append(keys[1:], busy+" too")...), t.Context()
	fork := v.cluster.Fork(v.cluster.Main)
	remove := func(key string) {
		_, err := v.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: v.name, Key: &key})
		require.NoError(t, err)
	}
	remove("removed")
	v.outside(keys[0], "outside!")
	for range 40 { // more than a page of versions
		v.outside(busy, "outside!")
	}
	for _, key := range keys[:3] {
		require.Equal(t, "original", v.read(fork, key))
	}

	// Whatever notices the change copies the version, which may then expire.
	stores := &Stores{index: v.index, mirrors: []*mirror{v.mirror}}
	for _, notice := range []struct {
		key string
		run func(context.Context) error
	}{
		{"audited", v.audit},
		{"rewritten", func(ctx context.Context) error { v.write("rewritten", "main's"); return v.follow(ctx) }},
		{"rescanned", func(ctx context.Context) error { _, err := stores.Rescan(ctx, api.RescanRequest{}, nil); return err }},
	} {
		remove(notice.key)
		require.NoError(t, notice.run(ctx))
		v.expire(notice.key)
		require.Equal(t, "original", v.read(fork, notice.key))
	}
	require.Equal(t, "outside!", v.read(mainView, busy))
}

func TestCopyThatWasDeniedOutlastsARescan(t *testing.T) {
	parameters := []string{"versions", "versionId"}
	v, ctx := attachVersioned(t, parameters...), t.Context()
	fork := v.cluster.Fork(v.cluster.Main)
	for _, key := range parameters {
		v.denies.Store(&key)
		v.outside(key, "outside!")
		_, err := (&Stores{index: v.index, mirrors: []*mirror{v.mirror}}).Rescan(ctx, api.RescanRequest{}, nil)
		require.NoError(t, errors.Join(err, v.copyOwed(ctx)))

		v.denies.Store(nil)
		v.rescues = newRescues() // as on another node
		require.NoError(t, v.copyOwed(ctx))
		v.expire(key)
		require.Equal(t, "original", v.read(fork, key))
		debts, err := v.page(ctx, owed, "")
		require.NoError(t, err)
		require.Empty(t, debts)
	}
}

func TestWriteBackIsTakenBackIfATagWasSetOnItsWay(t *testing.T) {
	v, ctx := attachVersioned(t, "replaced", "removed", "calm"), t.Context()
	v.before.Store(new(func(r *http.Request) {
		if key := strings.TrimPrefix(r.URL.Path, "/plain/"); strings.HasPrefix(key, "re") && r.Method != http.MethodGet && r.Header.Get("If-Match") != "" {
			v.tag(key, "clean")
		}
	}))
	v.write("replaced", "main's")
	v.write("calm", "main's")
	_, err := v.Delete(ctx, mainView, []bucket.Deletion{{Key: "removed"}})
	require.NoError(t, errors.Join(err, v.follow(ctx), v.retry(ctx)))

	for _, key := range []string{"replaced", "removed"} {
		item, err := v.plain.Stat(ctx, key)
		require.NoError(t, err, key)
		require.Equal(t, "scan=clean", item.Meta[blob.TagsMeta], key)
		require.EqualValues(t, len("original"), item.Size)
	}
	status, err := v.status(ctx)
	require.NoError(t, err)
	require.Len(t, status.Paths, 2)
	for _, path := range status.Paths {
		require.Equal(t, errRelabeled.Error(), path.Reason)
	}
}

func (v *versioned) tag(key, value string) {
	tags := &types.Tagging{TagSet: []types.Tag{{Key: new("scan"), Value: &value}}}
	_, err := v.client.PutObjectTagging(v.Context(), &s3.PutObjectTaggingInput{Bucket: v.name, Key: &key, Tagging: tags})
	assert.NoError(v, err)
}

func (v *versioned) versionsOf(key string) int {
	all, err := v.client.ListObjectVersions(v.Context(), &s3.ListObjectVersionsInput{Bucket: v.name, Prefix: &key})
	require.NoError(v, err)
	return len(all.Versions)
}

func TestTakingBackLosesNothingOfAnotherWriters(t *testing.T) {
	v, ctx := attachVersioned(t, "both tagged", "new tagged", "put again"), t.Context()
	for i, c := range []struct {
		key        string
		earlyTag   bool // the old version is tagged as the put is on its way
		putAgain   bool // just after the put, the old contents are put again; then whatever is current is tagged
		versionsOf int
	}{{"both tagged", true, false, 2}, {"new tagged", false, false, 2}, {"put again", true, true, 3}} {
		var late sync.Once
		v.before.Store(new(func(r *http.Request) {
			if c.earlyTag && r.Method == http.MethodPut && r.URL.Path == "/plain/"+c.key {
				v.tag(c.key, "early")
			}
			if r.URL.Query().Has("versions") {
				late.Do(func() {
					if c.putAgain {
						v.outside(c.key, "original")
					}
					v.tag(c.key, "late")
				})
			}
		}))
		for _, text := range []string{"main's", "main's next"} {
			v.write(c.key, text)
			require.NoError(t, errors.Join(v.follow(ctx), v.retry(ctx)))
		}
		item, err := v.plain.Stat(ctx, c.key)
		require.NoError(t, err)
		assert.Equal(t, "scan=late", item.Meta[blob.TagsMeta], c.key)
		assert.Equal(t, c.versionsOf, v.versionsOf(c.key), c.key)
		status, err := v.status(ctx)
		require.NoError(t, err)
		assert.Len(t, status.Paths, i+1, c.key)
	}
}

func TestWriteBackOfLabelsStands(t *testing.T) {
	v, ctx := attachVersioned(t, "key"), t.Context()
	tags := url.Values{"A b": {"c+d é/=:@"}, "empty": {""}}.Encode()
	label := func(key, text, kind string) {
		entry, err := v.Store(ctx, mainView, strings.NewReader(text))
		require.NoError(t, err)
		entry.Meta = map[string]string{blob.TagsMeta: tags, "content-type": kind, "x-amz-meta-by": "main"}
		require.NoError(t, errors.Join(v.Put(ctx, mainView, key, entry, nil), v.follow(ctx), v.audit(ctx)))
		item, err := v.plain.Stat(ctx, key)
		require.NoError(t, err)
		require.Equal(t, []string{tags, kind}, []string{item.Meta[blob.TagsMeta], item.Meta["content-type"]})
		status, err := v.status(ctx)
		require.NoError(t, err)
		require.Empty(t, status.Paths)
	}
	for _, key := range []string{"key", "from before versions"} {
		label(key, "original", "text/a")
		label(key, "other", "text/b")
	}
	// The same contents keep their ETag, so a put whose reply was lost passes its condition again, and displaces itself.
	var repeated atomic.Bool
	v.before.Store(new(func(r *http.Request) {
		if r.URL.Path == "/plain/key" && r.Method == http.MethodPut && repeated.CompareAndSwap(false, true) {
			_, err := v.client.PutObject(ctx, &s3.PutObjectInput{
				Bucket: v.name, Key: new("key"), Body: strings.NewReader("other"), ContentType: new("text/c"), Tagging: &tags, Metadata: map[string]string{"by": "main"},
			})
			assert.NoError(t, err)
		}
	}))
	label("key", "other", "text/c")
}

func TestTagThatIsSetDuringTheTakingBackIsKept(t *testing.T) {
	v, ctx := attachVersioned(t, "key"), t.Context()
	values := []string{"early", "late"} // one for each request that changes the key
	v.before.Store(new(func(r *http.Request) {
		if r.URL.Path == "/plain/key" && (r.Method == http.MethodPut || r.Method == http.MethodDelete) {
			v.tag("key", values[0])
			values = values[1:]
		}
	}))
	v.write("key", "main's")
	require.NoError(t, v.follow(ctx))
	require.Empty(t, values)

	all, err := v.client.ListObjectVersions(ctx, &s3.ListObjectVersionsInput{Bucket: v.name, Prefix: new("key")})
	require.NoError(t, err)
	var tags []string
	for _, version := range all.Versions {
		out, err := v.client.GetObjectTagging(ctx, &s3.GetObjectTaggingInput{Bucket: v.name, Key: version.Key, VersionId: version.VersionId})
		require.NoError(t, err)
		tags = append(tags, *out.TagSet[0].Value)
	}
	require.Equal(t, []string{"early", "late", "early"}, tags)
	status, err := v.status(ctx)
	require.NoError(t, err)
	require.Contains(t, status.Paths[0].Reason, *all.Versions[1].VersionId)
}

func TestWriteBackMakesFewRequests(t *testing.T) {
	v, ctx := attachVersioned(t, "first", "original"), t.Context()
	requests := func(key string) (made []string) {
		v.write(key, "main's")
		v.before.Store(new(func(r *http.Request) { made = append(made, r.Method+" "+r.URL.String()) }))
		defer v.before.Store(nil)
		require.NoError(t, v.follow(ctx))
		return made
	}
	v.blobs.SetCacheBytes(1 << 20)
	requests("first") // which also tests the server
	assert.Len(t, requests("new"), 3)
	assert.Len(t, requests("new"), 8)
	assert.Len(t, requests("original"), 10, "two are for the bucket's versions")
}

func TestAHotOriginalIsFetchedOnceAndStaysRight(t *testing.T) {
	v := attachVersioned(t, "hot")
	v.blobs.SetCacheBytes(1 << 20)
	var gets atomic.Int64
	v.before.Store(new(func(*http.Request) { gets.Add(1) }))
	fork := v.cluster.Fork(v.cluster.Main)
	for range 20 {
		require.Equal(t, "original", v.read(fork, "hot"))
	}
	require.EqualValues(t, 1, gets.Load())

	v.outside("hot", "outside!")
	require.Equal(t, "original", v.read(mainView, "hot"))
	_, err := (&Stores{index: v.index, mirrors: []*mirror{v.mirror}}).Rescan(t.Context(), api.RescanRequest{}, nil)
	require.NoError(t, err)
	require.Equal(t, "outside!", v.read(mainView, "hot"))
	require.Equal(t, "original", v.read(fork, "hot"))
}

// To put such an object again gives it another ETag.
func TestTakingBackKeepsAnObjectThatWasUploadedInParts(t *testing.T) {
	v, ctx, key := attachVersioned(t), t.Context(), new("key")
	text := strings.Repeat("original", 100_000)
	upload, err := v.client.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: v.name, Key: key, ContentType: new("text/kept")})
	require.NoError(t, err)
	part, err := v.client.UploadPart(ctx, &s3.UploadPartInput{Bucket: v.name, Key: key, UploadId: upload.UploadId, PartNumber: new(int32(1)), Body: strings.NewReader(text)})
	require.NoError(t, err)
	_, err = v.client.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
		Bucket: v.name, Key: key, UploadId: upload.UploadId,
		MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{ETag: part.ETag, PartNumber: new(int32(1))}}},
	})
	require.NoError(t, err)
	_, err = (&Stores{index: v.index, mirrors: []*mirror{v.mirror}}).Rescan(ctx, api.RescanRequest{}, nil)
	require.NoError(t, err)
	fork := v.cluster.Fork(v.cluster.Main)

	v.before.Store(new(func(r *http.Request) {
		if r.URL.Path == "/plain/key" && r.Method == http.MethodPut {
			v.before.Store(nil)
			v.tag("key", "outside")
		}
	}))
	v.write("key", "main's")
	require.NoError(t, v.follow(ctx))
	v.write("key", "main's again")
	require.NoError(t, v.follow(ctx))

	got, err := v.client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: v.name, Key: key})
	require.NoError(t, err)
	require.Equal(t, fmt.Sprintf(`"%x"`, md5.Sum([]byte(text))), *got.ETag)
	require.Equal(t, "text/kept", *got.ContentType)
	require.EqualValues(t, 1, aws.ToInt32(got.TagCount))
	require.True(t, text == v.read(fork, "key"))
	require.Equal(t, "main's again", v.read(mainView, "key"))
}
