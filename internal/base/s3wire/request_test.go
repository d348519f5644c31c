package s3wire_test

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/base/s3wire"
)

// The SDK signs these requests, and they never leave the process.

var (
	user   = aws.Credentials{AccessKeyID: "key", SecretAccessKey: "secret"}
	signer = v4.NewSigner(func(o *v4.SignerOptions) { o.DisableURIPathEscaping = true })
)

func request(t *testing.T, payload string, at time.Time, headers ...string) *http.Request {
	r := httptest.NewRequest(http.MethodPut, "http://127.0.0.1/bucket/a%20b%2B?z=1&a=%2F", nil)
	r.Header.Set("X-Amz-Content-Sha256", payload)
	for i := 0; i < len(headers); i += 2 {
		r.Header.Set(headers[i], headers[i+1])
	}
	require.NoError(t, signer.SignHTTP(t.Context(), user, r, payload, "s3", "anywhere", at))
	return r
}

// receive returns the contents of a request, or else "!" and an error's code.
func receive(r *http.Request, sent string) string {
	r.Body, r.ContentLength = io.NopCloser(strings.NewReader(sent)), int64(len(sent))
	var body *s3wire.Body
	var contents []byte
	req, err := s3wire.Authenticate(r, func(string) (string, error) { return user.SecretAccessKey, nil })
	if err == nil {
		body, err = req.OpenBody()
	}
	if err == nil {
		_, _, err = body.Checksum(r.Header, nil)
	}
	if err == nil {
		contents, err = io.ReadAll(body)
	}
	if err != nil {
		return "!" + s3wire.AsError(err).Code
	}
	return string(contents)
}

func TestASignatureCoversTheRequest(t *testing.T) {
	const hashOfHello = "2cf24dba5fb0a30e26e83b2ac5b9e29e1b161e5c1fa7425e73043362938b9824"
	for i, test := range []struct {
		want   string
		change func(*http.Request)
	}{
		{"hello", func(*http.Request) {}},
		{"!SignatureDoesNotMatch", func(r *http.Request) { r.Method = http.MethodDelete }},
		{"!SignatureDoesNotMatch", func(r *http.Request) { r.URL.Path += "/" }},
		{"!SignatureDoesNotMatch", func(r *http.Request) { r.URL.RawQuery += "&acl" }},
		{"!SignatureDoesNotMatch", func(r *http.Request) { r.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD") }},
		{"!AccessDenied", func(r *http.Request) { r.Header.Set("X-Amz-Copy-Source", "bucket/other") }},
		{"!AuthorizationHeaderMalformed", func(r *http.Request) { r.Header.Set("Authorization", "AWS4-HMAC-SHA256 x") }},
	} {
		r := request(t, hashOfHello, time.Now())
		test.change(r)
		require.Equal(t, test.want, receive(r, "hello"), "case %d", i)
	}
	require.Equal(t, "!XAmzContentSHA256Mismatch", receive(request(t, hashOfHello, time.Now()), "jello"))
	require.Equal(t, "!RequestTimeTooSkewed", receive(request(t, hashOfHello, time.Now().Add(-time.Hour)), "hello"))
}

func TestPresignedURLsExpire(t *testing.T) {
	for want, life := range map[string]int{"x": 7200, "!AccessDenied": 60, "!AuthorizationQueryParametersError": 8 * 86400} {
		r := httptest.NewRequest(http.MethodPut, fmt.Sprint("http://127.0.0.1/bucket/k?X-Amz-Expires=", life), nil)
		url, _, err := signer.PresignHTTP(t.Context(), user, r, "UNSIGNED-PAYLOAD", "s3", "anywhere", time.Now().Add(-time.Hour))
		require.NoError(t, err)
		require.Equal(t, want, receive(httptest.NewRequest(http.MethodPut, url, nil), "x"))
	}
}

func TestChunkedBodyWithATrailer(t *testing.T) {
	const sound = "2\r\nhe\r\n3\r\nllo\r\n0\r\nx-amz-checksum-crc32:NhCmhg==\r\n\r\n"
	send := func(length, body string) string {
		return receive(request(t, "STREAMING-UNSIGNED-PAYLOAD-TRAILER", time.Now(),
			"X-Amz-Trailer", "x-amz-checksum-crc32", "X-Amz-Decoded-Content-Length", length), body)
	}
	require.Equal(t, "hello", send("5", sound))
	require.Equal(t, "!IncompleteBody", send("6", sound))
	require.Equal(t, "!EntityTooLarge", send("6000000000", sound))
	require.Equal(t, "!BadDigest", send("5", strings.Replace(sound, "he", "je", 1)))
	require.Equal(t, "!IncompleteBody", send("5", "-"+sound))
	for cut := range len(sound) - len("\r\n\r\n") {
		require.Contains(t, []string{"!IncompleteBody", "!BadDigest"}, send("5", sound[:cut]), "cut at %d", cut)
	}
}

func TestSignedChunks(t *testing.T) {
	now := time.Now()
	send := func(change func([]string) []string) string {
		r := request(t, "STREAMING-AWS4-HMAC-SHA256-PAYLOAD", now)
		_, seedText, _ := strings.Cut(r.Header.Get("Authorization"), "Signature=")
		seed, seedErr := hex.DecodeString(seedText)
		chain := v4.NewStreamSigner(user, "s3", "anywhere", seed)
		var chunks []string
		for _, data := range []string{"he", "llo", ""} {
			signature, err := chain.GetSignature(t.Context(), nil, []byte(data), now)
			require.NoError(t, cmp.Or(seedErr, err))
			chunks = append(chunks, fmt.Sprintf("%x;chunk-signature=%x\r\n%s\r\n", len(data), signature, data))
		}
		return receive(r, strings.Join(change(chunks), ""))
	}
	require.Equal(t, "hello", send(func(c []string) []string { return c }))
	require.Equal(t, "!SignatureDoesNotMatch", send(func(c []string) []string { return []string{c[0], c[2]} }))
	require.Equal(t, "!SignatureDoesNotMatch", send(func(c []string) []string { return append([]string{strings.Replace(c[0], "\nhe", "\nje", 1)}, c[1:]...) }))
	require.Equal(t, "!IncompleteBody", send(func(c []string) []string { return c[:2] }))
}
