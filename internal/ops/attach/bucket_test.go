package attach

import (
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/blob/drivers"
	"github.com/tinedb/tine/internal/index"
	"github.com/tinedb/tine/internal/index/indextest"
	"github.com/tinedb/tine/internal/objects/bucket"
)

const contextHeader = "X-Amz-Server-Side-Encryption-Context" // which S3 never sends back

// fakeBucket keeps the headers with which each object was put, as S3 keeps its settings.
type fakeBucket struct {
	sync.Mutex
	objects   map[string]fakeObject
	throttles func() bool
	onPut     func(key string)
	onACL     func(key string)
	onUpload  func(key string) // a put that replaces an object has begun, and none of its body has been read
	rule      string           // of its lifecycle
	options   string           // of its URL
}

type fakeObject struct {
	text   string
	header http.Header
}

func (o fakeObject) etag() string { return fmt.Sprintf(`"%x"`, md5.Sum([]byte(o.text))) }

func (b *fakeBucket) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	b.Lock()
	if b.onUpload != nil && r.Method == http.MethodPut && r.Header.Get("If-Match") != "" {
		b.onUpload(strings.TrimPrefix(r.URL.Path, "/real/"))
	}
	b.Unlock()
	body, err := io.ReadAll(r.Body)
	if err != nil {
		return
	}
	b.Lock()
	defer b.Unlock()
	key, query := strings.TrimPrefix(r.URL.Path[len("/real"):], "/"), r.URL.Query()
	object, exists := b.objects[key]
	refuse := func(status int, code string) {
		w.WriteHeader(status)
		fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", code)
	}
	switch match := r.Header.Get("If-Match"); {
	case r.Method == http.MethodHead && b.throttles != nil && b.throttles():
		refuse(http.StatusServiceUnavailable, "SlowDown")
	case query.Has("lifecycle"):
		fmt.Fprintf(w, "<LifecycleConfiguration><Rule>%s</Rule></LifecycleConfiguration>", b.rule)
	case key == "":
		fmt.Fprint(w, "<ListBucketResult>")
		for _, key := range slices.Sorted(maps.Keys(b.objects)) {
			if key > query.Get("start-after") && strings.HasPrefix(key, query.Get("prefix")) {
				fmt.Fprintf(w, "<Contents><Key>%s</Key><ETag>%s</ETag></Contents>", key, b.objects[key].etag())
			}
		}
		fmt.Fprint(w, "</ListBucketResult>")
	case match != "" && match != object.etag(), exists && r.Header.Get("If-None-Match") != "":
		refuse(http.StatusPreconditionFailed, "PreconditionFailed")
	case r.Method == http.MethodPut:
		maps.DeleteFunc(r.Header, func(name string, _ []string) bool { return !strings.HasPrefix(name, "X-Amz-") })
		b.objects[key] = fakeObject{string(body), r.Header}
		w.Header().Set("ETag", b.objects[key].etag())
		if b.onPut != nil {
			b.onPut(key)
		}
	case !exists:
		refuse(http.StatusNotFound, "NoSuchKey")
	case r.Method == http.MethodDelete:
		delete(b.objects, key)
	case query.Has("annotation") && object.header.Get("Annotated") != "":
		fmt.Fprint(w, "<ListObjectAnnotationsOutput><Annotations><AnnotationEntry><AnnotationName>a</AnnotationName></AnnotationEntry></Annotations></ListObjectAnnotationsOutput>")
	case query.Has("acl"):
		if b.onACL != nil {
			b.onACL(key)
		}
		const grant = "<Grant><Grantee>%s</Grantee><Permission>%s</Permission></Grant>"
		fmt.Fprintf(w, "<AccessControlPolicy><Owner><ID>me</ID></Owner><AccessControlList>"+grant, "<ID>me</ID>", "FULL_CONTROL")
		if object.header.Get("X-Amz-Grant-Read") != "" {
			fmt.Fprintf(w, grant, "<URI>everyone</URI>", "READ")
		}
		fmt.Fprint(w, "</AccessControlList></AccessControlPolicy>")
	default:
		maps.Copy(w.Header(), object.header)
		w.Header().Del(contextHeader)
		w.Header().Set("ETag", object.etag())
		w.Header().Set("Content-Type", bucket.DefaultContentType)
		http.ServeContent(w, r, "", time.Time{}, strings.NewReader(object.text))
	}
}

func attachedBucket(t *testing.T, outer *fakeBucket) *mirror {
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	server := httptest.NewServer(outer)
	t.Cleanup(server.Close)
	driver, err := drivers.Open(t.Context(), "s3://test:test@real?region=us-east-1&endpoint="+server.URL+outer.options)
	require.NoError(t, err)
	m := newMirror(indextest.Start(t, 1, index.Config{Shards: 1}).Index(0), index.Objects, blob.NewStore(driver))
	require.NoError(t, m.adoptAll(t.Context()))
	return m
}

func TestBucketWhoseRuleWouldExpireBlobsIsRefused(t *testing.T) {
	server := httptest.NewServer(&fakeBucket{rule: "<ID>tidy</ID><Status>Enabled</Status><Expiration><Days>30</Days></Expiration>"})
	defer server.Close()
	store := blob.NewStore(drivers.OpenDoor(drivers.S3Config{Bucket: "real", Endpoint: server.URL, Region: "us-east-1", AccessKey: "test", Secret: "test"}))
	_, err := Check(t.Context(), "objects", store, true, false)
	require.ErrorContains(t, err, `rule "tidy"`)
	m := newMirror(indextest.Start(t, 1, index.Config{Shards: 1}).Index(0), index.Objects, store)
	require.True(t, isRefusal(m.adoptAll(t.Context())))
}

func TestThrottledBucketIsAttachedInOneGo(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	outer := &fakeBucket{objects: map[string]fakeObject{}, throttles: func() bool { return random.IntN(10) < 3 }}
	for i := range 600 {
		outer.objects[fmt.Sprint(i)] = fakeObject{}
	}
	status, err := attachedBucket(t, outer).status(t.Context())
	require.NoError(t, err)
	require.True(t, status.Attached)
	require.EqualValues(t, 600, status.Adopted)
}

func TestWriteBackKeepsWhatProtectsAnObject(t *testing.T) {
	encrypted := http.Header{"X-Amz-Server-Side-Encryption": {"aws:kms"}, "X-Amz-Server-Side-Encryption-Aws-Kms-Key-Id": {"payroll"}}
	encrypted.Set(contextHeader, base64.StdEncoding.EncodeToString([]byte(`{"team":"hr"}`)))
	protected := http.Header{
		"X-Amz-Object-Lock-Mode": {"COMPLIANCE"}, "X-Amz-Object-Lock-Retain-Until-Date": {"2200-01-01T00:00:00Z"},
		"X-Amz-Object-Lock-Legal-Hold": {"ON"}, "X-Amz-Grant-Read": {`uri="everyone"`},
	}
	maps.Copy(protected, encrypted)
	outer := &fakeBucket{objects: map[string]fakeObject{"secret": {"old", protected}, "relabeled": {"old", http.Header{}}}, options: "&kms-context=team=hr"}
	m, ctx := attachedBucket(t, outer), t.Context()
	outer.Lock()
	outer.objects["relabeled"].header.Set("X-Amz-Meta-Set", "outside")
	outer.Unlock()

	objects := bucket.New(m.index, m.blobs)
	source, err := objects.Get(ctx, mainView, "secret")
	require.NoError(t, err)
	_, err = objects.Copy(ctx, mainView, source, "copy", source.Entry, nil)
	require.NoError(t, err)
	for _, key := range []string{"secret", "relabeled", "fresh"} {
		entry, err := objects.Store(ctx, mainView, strings.NewReader("new"))
		require.NoError(t, err)
		require.NoError(t, objects.Put(ctx, mainView, key, entry, nil))
	}
	require.NoError(t, m.follow(ctx))

	outer.Lock()
	defer outer.Unlock()
	require.Equal(t, "new", outer.objects["secret"].text)
	require.Equal(t, "old", outer.objects["relabeled"].text, "an outside change to its headers is not overwritten")
	preserved := drivers.KeyOf(source.Entry.Extents[0].Blob)
	for key, want := range map[string]http.Header{"secret": protected, "copy": encrypted, preserved: encrypted, "fresh": nil} {
		require.Contains(t, outer.objects, key)
		for name := range protected {
			require.Equal(t, want[name], outer.objects[key].header[name], "%s of %s", name, key)
		}
	}
}

func TestWriteBackLeavesAnObjectThatIsRelabeledWhileItIsPreserved(t *testing.T) {
	outer := &fakeBucket{objects: map[string]fakeObject{"replaced": {"old", http.Header{}}, "removed": {"older", http.Header{}}}}
	m, ctx := attachedBucket(t, outer), t.Context()
	objects, copies := bucket.New(m.index, m.blobs), map[string]string{}
	for _, key := range []string{"replaced", "removed"} {
		original, err := objects.Get(ctx, mainView, key)
		require.NoError(t, err)
		copies[drivers.KeyOf(original.Entry.Extents[0].Blob)] = key
	}
	entry, err := objects.Store(ctx, mainView, strings.NewReader("new"))
	require.NoError(t, err)
	require.NoError(t, objects.Put(ctx, mainView, "replaced", entry, nil))
	require.NoError(t, m.update(ctx, func(txn index.Txn) error { txn.Put(index.Objects, "removed", nil); return nil }))
	outer.Lock()
	outer.onPut = func(key string) {
		if original, ok := outer.objects[copies[key]]; ok {
			original.header.Set("X-Amz-Meta-Scan", "clean")
		}
	}
	outer.Unlock()
	require.NoError(t, m.follow(ctx))

	outer.Lock()
	defer outer.Unlock()
	for _, key := range copies {
		require.Equal(t, "clean", outer.objects[key].header.Get("X-Amz-Meta-Scan"), key)
	}
}

func TestWriteBackLeavesAnObjectThatIsRelabeledJustBeforeItsUpload(t *testing.T) {
	outer := &fakeBucket{objects: map[string]fakeObject{"changed": {"old", http.Header{}}, "same": {"new", http.Header{}}}}
	m, ctx := attachedBucket(t, outer), t.Context()
	objects, keys := bucket.New(m.index, m.blobs), []string{"changed", "same"}
	for _, key := range keys {
		entry, err := objects.Store(ctx, mainView, strings.NewReader("new"))
		require.NoError(t, err)
		require.NoError(t, objects.Put(ctx, mainView, key, entry, nil))
	}
	outer.Lock()
	outer.onACL = func(key string) { outer.objects[key].header.Set("X-Amz-Meta-Scan", "clean") }
	outer.Unlock()
	for range 2 {
		require.NoError(t, m.follow(ctx))
	}

	outer.Lock()
	defer outer.Unlock()
	for _, key := range keys {
		require.Equal(t, "clean", outer.objects[key].header.Get("X-Amz-Meta-Scan"), key)
	}
}

// The body is longer than the sockets' buffers, so its end is not sent before the server has begun to read.
func TestWriteBackLeavesAnObjectThatIsRelabeledDuringItsUpload(t *testing.T) {
	outer := &fakeBucket{objects: map[string]fakeObject{"relabeled": {"old", http.Header{}}, "left alone": {"old", http.Header{}}}}
	m, ctx := attachedBucket(t, outer), t.Context()
	objects, long := bucket.New(m.index, m.blobs), strings.Repeat("new ", 8<<20)
	entry, err := objects.Store(ctx, mainView, strings.NewReader(long))
	require.NoError(t, err)
	require.NoError(t, objects.Put(ctx, mainView, "relabeled", entry, nil))
	require.NoError(t, objects.Put(ctx, mainView, "left alone", entry, nil))
	outer.Lock()
	outer.onUpload = func(key string) {
		if key == "relabeled" {
			outer.objects[key].header.Set("X-Amz-Meta-Scan", "clean")
		}
	}
	outer.Unlock()
	require.NoError(t, m.writeThrough(ctx, []string{"relabeled", "left alone"}))

	outer.Lock()
	defer outer.Unlock()
	require.Equal(t, "clean", outer.objects["relabeled"].header.Get("X-Amz-Meta-Scan"))
	require.Equal(t, len("old"), len(outer.objects["relabeled"].text))
	require.Equal(t, len(long), len(outer.objects["left alone"].text))
}

func TestWriteBackKeepsAnACLOrAnAnnotationThatIsSetDuringItsUpload(t *testing.T) {
	outer := &fakeBucket{objects: map[string]fakeObject{"closed": {"old", http.Header{"X-Amz-Grant-Read": {`uri="everyone"`}}}, "annotated": {"old", http.Header{}}}}
	m, ctx := attachedBucket(t, outer), t.Context()
	objects, long, keys := bucket.New(m.index, m.blobs), strings.Repeat("new ", 8<<20), []string{"closed", "annotated"}
	entry, err := objects.Store(ctx, mainView, strings.NewReader(long))
	require.NoError(t, err)
	for _, key := range keys {
		require.NoError(t, objects.Put(ctx, mainView, key, entry, nil))
	}
	outer.Lock()
	outer.onUpload = func(key string) {
		if key == "closed" {
			outer.objects[key].header.Del("X-Amz-Grant-Read")
		} else {
			outer.objects[key].header.Set("Annotated", "yes")
		}
	}
	outer.Unlock()
	for range 2 {
		require.NoError(t, m.writeThrough(ctx, keys))
	}

	outer.Lock()
	defer outer.Unlock()
	require.Empty(t, outer.objects["closed"].header.Get("X-Amz-Grant-Read"))
	require.Equal(t, len(long), len(outer.objects["closed"].text))
	require.Equal(t, "yes", outer.objects["annotated"].header.Get("Annotated"))
}

func TestWriteBackLeavesAnObjectWhoseSettingsItCannotKeep(t *testing.T) {
	outer := &fakeBucket{objects: map[string]fakeObject{
		"encryption context": {"old", http.Header{"X-Amz-Server-Side-Encryption": {"aws:kms"}}},
		"annotations":        {"old", http.Header{"Annotated": {"yes"}}},
		"no legal HTTP":      {"old", http.Header{"X-Amz-Missing-Meta": {"1"}}},
		"XXHASH64":           {"old", http.Header{"X-Amz-Checksum-Xxhash64": {"AAAAAAAAAAA="}}},
		"summed":             {"old", http.Header{"X-Amz-Checksum-Sha256": {sumOf("old")}}},
	}}
	keys := slices.Collect(maps.Keys(outer.objects))
	m, ctx := attachedBucket(t, outer), t.Context()
	objects := bucket.New(m.index, m.blobs)
	for _, key := range keys {
		entry, err := objects.Store(ctx, mainView, strings.NewReader("new"))
		require.NoError(t, err)
		require.NoError(t, objects.Put(ctx, mainView, key, entry, nil))
	}
	require.NoError(t, m.follow(ctx))
	status, err := m.status(ctx)
	require.NoError(t, err)
	require.Len(t, status.Paths, 4)

	outer.Lock()
	defer outer.Unlock()
	for _, problem := range status.Paths {
		require.Regexp(t, "it (has|is) .*"+problem.Path, problem.Reason)
		require.Equal(t, "old", outer.objects[problem.Path].text)
	}
	require.Equal(t, sumOf("new"), outer.objects["summed"].header.Get("X-Amz-Checksum-Sha256"))
}

func sumOf(text string) string {
	sum := sha256.Sum256([]byte(text))
	return base64.StdEncoding.EncodeToString(sum[:])
}
