package s3_test

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"mime/multipart"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
)

// sample is a sound request: a method, a target, headers and a body, each on a line or more.
type sample struct{ method, target, headers, body string }

var awkward = []string{"", "-1", "0", "99999999999999999999", "\x00", "\xff", "%", "%zz", "<", "]]>", "&#0;", "\r\n", ";", "=", ",", "/", "-", `"`, "*"}

// damage changes some text in one place.
func damage(random *rand.Rand, text string) string {
	from := random.IntN(len(text) + 1)
	to := min(from+random.IntN(6), len(text))
	switch random.IntN(4) {
	case 0:
		return text[:from]
	case 1:
		return text[:to] + text[from:]
	}
	return text[:from] + awkward[random.IntN(len(awkward))] + text[to:]
}

func samples(c client, upload string) []sample {
	var form bytes.Buffer
	fields := multipart.NewWriter(&form)
	_ = fields.SetBoundary("edge")
	policy := fmt.Sprintf(`{"expiration":%q,"conditions":[["starts-with","$key",""]]}`, time.Now().Add(time.Hour).Format(time.RFC3339))
	for _, field := range [][2]string{{"key", "k"}, {"AWSAccessKeyId", c.view.Branch.User()}, {"policy", base64.StdEncoding.EncodeToString([]byte(policy))}, {"file", "text"}} {
		_ = fields.WriteField(field[0], field[1])
	}
	_ = fields.Close()
	return []sample{
		{"PUT", "/tine/k", "X-Amz-Tagging: a=b&c=d\nIf-None-Match: *\nX-Amz-Meta-A: b\nX-Amz-Checksum-Crc32: NhCmhg==", "hello"},
		{
			"PUT", "/tine/k", "X-Amz-Content-Sha256: STREAMING-UNSIGNED-PAYLOAD-TRAILER\nX-Amz-Trailer: x-amz-checksum-crc32\nX-Amz-Decoded-Content-Length: 5",
			"2\r\nhe\r\n3\r\nllo\r\n0\r\nx-amz-checksum-crc32:NhCmhg==\r\n\r\n",
		},
		{"PUT", "/tine/copy", "X-Amz-Copy-Source: /tine/k?versionId=null\nX-Amz-Metadata-Directive: REPLACE\nX-Amz-Checksum-Algorithm: SHA1", ""},
		{"PUT", "/tine/k?tagging", "", "<Tagging><TagSet><Tag><Key>a</Key><Value>b</Value></Tag></TagSet></Tagging>"},
		{"PUT", "/tine/big?partNumber=1&uploadId=" + upload, "X-Amz-Copy-Source: tine/k\nX-Amz-Copy-Source-Range: bytes=1-3", ""},
		{"PUT", "/tine/any", "X-Amz-Meta-Tine-Unpack: tar", strings.Repeat("\x00", 1024)},
		{"PUT", "/tine", "", "<CreateBucketConfiguration><LocationConstraint>us-east-1</LocationConstraint></CreateBucketConfiguration>"},
		{"POST", "/tine/big?uploadId=" + upload, "X-Amz-Mp-Object-Size: 3", "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>e</ETag></Part></CompleteMultipartUpload>"},
		{"POST", "/tine?delete", "", "<Delete><Quiet>false</Quiet><Object><Key>copy</Key><Size>5</Size></Object></Delete>"},
		{"POST", "/tine", "Content-Type: multipart/form-data; boundary=edge", form.String()},
		{"GET", "/tine/k?response-content-type=a", "Range: bytes=1-3\nIf-Modified-Since: Mon, 01 Jan 2001 00:00:00 GMT", ""},
		{"GET", "/tine/k?partNumber=1", "X-Amz-Checksum-Mode: ENABLED", ""},
		{"GET", "/tine/k?attributes", "X-Amz-Object-Attributes: ETag,ObjectParts\nX-Amz-Max-Parts: 1\nX-Amz-Part-Number-Marker: 1", ""},
		{"GET", "/tine/big?max-parts=1&part-number-marker=1&uploadId=" + upload, "", ""},
		{"GET", "/tine?list-type=2&max-keys=1&delimiter=/&prefix=k&continuation-token=aw&encoding-type=url", "", ""},
		{"GET", "/tine?uploads&key-marker=b&upload-id-marker=1&max-uploads=1", "", ""},
	}
}

// Damaged requests are signed as they are, so that they reach the parsers. None leaves the process.
func TestDamagedRequestsCrashNothing(t *testing.T) {
	w := start(t, false)
	c, random := w.fork(), rand.New(rand.NewPCG(1, 0))
	c.put("k", "hello")
	all := samples(c, *must(c.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: name, Key: new("big")})).UploadId)
	user := aws.Credentials{AccessKeyID: c.view.Branch.User(), SecretAccessKey: secretOf(c.view.Branch.User())}
	signer := v4.NewSigner(func(o *v4.SignerOptions) { o.DisableURIPathEscaping = true })
	accepted := 0
	for range 4000 {
		s := all[random.IntN(len(all))]
		part := []*string{&s.target, &s.headers, &s.body, &s.body}[random.IntN(4)]
		*part = damage(random, *part)
		r, err := http.NewRequestWithContext(t.Context(), s.method, "http://127.0.0.1/"+strings.TrimPrefix(s.target, "/"), strings.NewReader(s.body))
		if err != nil {
			continue
		}
		r.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
		for line := range strings.SplitSeq(s.headers, "\n") {
			if name, value, ok := strings.Cut(line, ": "); ok {
				r.Header.Set(name, value)
			}
		}
		require.NoError(t, signer.SignHTTP(t.Context(), user, r, r.Header.Get("X-Amz-Content-Sha256"), "s3", "us-east-1", time.Now()))
		r.Header.Set("Content-Length", fmt.Sprint(len(s.body)))
		if random.IntN(10) == 0 {
			r.Header.Set("Authorization", damage(random, r.Header.Get("Authorization")))
		}
		response := httptest.NewRecorder()
		w.server.Config.Handler.ServeHTTP(response, r)
		require.NotEqual(t, http.StatusInternalServerError, response.Code, "%q: %s", s, response.Body)
		if response.Code < 300 {
			accepted++
		}
	}
	require.Greater(t, accepted, 400, "too few requests were accepted to show much")
}
