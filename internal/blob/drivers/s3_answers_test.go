package drivers

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
)

func bucketThatAnswers(t *testing.T, answer http.HandlerFunc) *s3Bucket {
	server := httptest.NewServer(answer)
	t.Cleanup(server.Close)
	bucket := OpenDoor(S3Config{Bucket: "b", Endpoint: server.URL, Region: "us-east-1", AccessKey: "key", Secret: "secret"}).(*s3Bucket)
	bucket.client = s3.New(bucket.client.Options(), func(o *s3.Options) { o.RetryMaxAttempts = 2 })
	return bucket
}

func TestBucketsRefusalKeepsItsKind(t *testing.T) {
	for _, c := range []struct {
		status int
		code   string
		want   error
	}{
		{503, "SlowDown", branch.ErrBusy}, {429, "TooManyRequests", branch.ErrBusy},
		{500, "InternalError", branch.ErrUnavailable}, {403, "InvalidObjectState", blob.ErrArchived},
	} {
		bucket := bucketThatAnswers(t, func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(c.status)
			fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", c.code)
		})
		require.ErrorIs(t, bucket.Put(t.Context(), blob.NewID(1, 1), []byte("x")), c.want)
		_, err := bucket.ReadOriginal(t.Context(), blob.Original{Path: "k", Tag: "t"}, 0, 1)
		require.ErrorIs(t, err, c.want)
	}
}

func TestAcceptEncodingIsSentAndNotSigned(t *testing.T) {
	bucket := bucketThatAnswers(t, func(_ http.ResponseWriter, r *http.Request) {
		assert.Equal(t, "identity", r.Header.Get("Accept-Encoding"))
		assert.Contains(t, r.Header.Get("Authorization"), "SignedHeaders=")
		assert.NotContains(t, r.Header.Get("Authorization"), "accept-encoding")
	})
	id := blob.NewID(1, 1)
	require.NoError(t, bucket.Put(t.Context(), id, []byte("x")))
	require.NoError(t, bucket.Delete(t.Context(), []blob.ID{id}))
	_, err := bucket.Get(t.Context(), id, 0, 1)
	require.NoError(t, err)
}

func TestRulesThatCannotBeReadAreAdvisedOf(t *testing.T) {
	found, err := bucketThatAnswers(t, func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, "<Error><Code>AccessDenied</Code></Error>", http.StatusForbidden)
	}).Lifecycle(t.Context())
	require.NoError(t, err)
	require.Len(t, found.Advised, 2)
}

func TestLifecycleRulesAreJudged(t *testing.T) {
	const (
		markers = "<Expiration><ExpiredObjectDeleteMarker>true</ExpiredObjectDeleteMarker></Expiration>"
		clears  = "<NoncurrentVersionExpiration><NoncurrentDays>7</NoncurrentDays></NoncurrentVersionExpiration>" + markers
		expires = "<Expiration><Days>30</Days></Expiration>"
		on      = "<Status>Enabled</Status>"
	)
	under := func(prefix string) string { return on + "<Filter><Prefix>" + prefix + "</Prefix></Filter>" }
	moves := func(class string) string {
		return "<Transition><Days>1</Days><StorageClass>" + class + "</StorageClass></Transition>"
	}
	for _, c := range []struct {
		versioning, rule string
		harmful, advised int
	}{
		{"", "", 0, 0},
		{on, "", 0, 1},
		{on, under(".tine/") + clears, 0, 0},
		{on, on + "<Filter/>" + clears, 0, 0},
		{on, under("logs/") + clears, 0, 1},
		{on, under(".tine/") + markers, 0, 1},
		{on, "<Status>Disabled</Status>" + clears, 0, 1},
		{on, under("") + strings.Replace(clears, "<NoncurrentDays>", "<NewerNoncurrentVersions>1</NewerNoncurrentVersions><NoncurrentDays>", 1), 0, 1},
		{"", under("") + expires, 1, 0},
		{"", under(".tine/1") + expires, 1, 0},
		{"", under("logs/") + expires, 0, 0},
		{"", on + "<Prefix>logs/</Prefix>" + expires, 0, 0},
		{"", on + "<Filter><Tag><Key>a</Key><Value>b</Value></Tag></Filter>" + expires, 0, 0},
		{"", on + "<Filter><ObjectSizeGreaterThan>1000</ObjectSizeGreaterThan></Filter>" + expires, 1, 0},
		{"", on + "<Filter><ObjectSizeGreaterThan>100000000</ObjectSizeGreaterThan></Filter>" + expires, 0, 0},
		{"", under("") + moves("DEEP_ARCHIVE"), 1, 0},
		{"", under("") + moves("STANDARD_IA"), 0, 0},
	} {
		found, err := bucketThatAnswers(t, func(w http.ResponseWriter, r *http.Request) {
			switch query := r.URL.Query(); {
			case query.Has("versioning"):
				fmt.Fprintf(w, "<VersioningConfiguration>%s</VersioningConfiguration>", c.versioning)
			case query.Has("lifecycle") && c.rule == "":
				http.Error(w, "<Error><Code>NoSuchLifecycleConfiguration</Code></Error>", http.StatusNotFound)
			case query.Has("lifecycle"):
				fmt.Fprintf(w, "<LifecycleConfiguration><Rule>%s</Rule></LifecycleConfiguration>", c.rule)
			}
		}).Lifecycle(t.Context())
		require.NoError(t, err)
		require.Equal(t, [2]int{c.harmful, c.advised}, [2]int{len(found.Harmful), len(found.Advised)}, "%+v", c)
	}
}
