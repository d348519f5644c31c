package drivers

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/blob"
)

func TestABucketGetsTheEncryptionThatItDemands(t *testing.T) {
	t.Parallel()
	sent := make(chan http.Header, 1)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		sent <- r.Header
	}))
	defer server.Close()
	location, ctx := "s3://key:secret@bucket?region=r&endpoint="+server.URL, t.Context()
	driver, err := Open(ctx, location+"&encryption=aws:kms&kms-key=ours&kms-context=none")
	require.NoError(t, err)
	b, key := driver.(*s3Bucket), new("key")
	encryption := func(_ any, err error) string {
		require.NoError(t, err)
		header := <-sent
		kind := header.Get(blob.EncryptionHeader)
		require.Equal(t, kind != "", strings.Contains(header.Get("Authorization"), blob.EncryptionHeader), "it is signed")
		return strings.TrimSpace(kind + " " + header.Get(blob.EncryptionHeader+"-aws-kms-key-id"))
	}
	put := func(headers map[string]string) string {
		return encryption(b.put(ctx, &s3.PutObjectInput{Key: key}, strings.NewReader("text"), withHeaders(headers)))
	}
	require.Equal(t, "aws:kms ours", put(nil))
	require.Equal(t, "aws:kms ours", put(map[string]string{blob.EncryptionHeader: "AES256"}))
	require.Equal(t, "aws:kms its", put(map[string]string{blob.EncryptionHeader: "aws:kms", blob.EncryptionHeader + "-aws-kms-key-id": "its"}))
	require.Equal(t, "aws:kms ours", encryption(b.client.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: b.name, Key: key})))
	require.Empty(t, encryption(b.client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: b.name, Key: key})))

	for query, refusal := range map[string]string{"encryption=aes": "encryption is AES256", "kms-key=k": "kms-key needs", "encryption=aws:kms": "needs kms-context"} {
		_, err := Open(ctx, location+"&"+query)
		require.ErrorContains(t, err, refusal)
	}
}
