package s3wire

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha1"
	"encoding/base64"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"
)

// SigV2 is accepted in presigned URLs and forms, where boto3 and version 1 of
// the AWS CLI still use it by default.

// signedParameters are the parts of a query that SigV2 covers.
var signedParameters = []string{
	"accelerate", "acl", "analytics", "cors", "defaultObjectAcl", "delete", "inventory", "lifecycle", "location",
	"logging", "metrics", "notification", "object-lock", "partNumber", "policy", "replication", "requestPayment",
	"response-cache-control", "response-content-disposition", "response-content-encoding",
	"response-content-language", "response-content-type", "response-expires", "restore", "select", "select-type",
	"storageClass", "tagging", "torrent", "uploadId", "uploads", "versionId", "versioning", "versions", "website",
}

func (r *Request) checkPresignedV2(secrets Secrets) error {
	expires, err := strconv.ParseInt(r.Query.Get("Expires"), 10, 64)
	if err != nil || time.Now().Unix() > expires {
		return errExpired
	}
	lines := []string{r.Method}
	for _, name := range []string{"content-md5", "content-type"} {
		value := cmp.Or(r.Header.Get(name), r.Query.Get(name))
		lines = append(lines, value)
		if value != "" {
			r.Header.Set(name, value)
		}
	}
	lines = append(lines, r.Query.Get("Expires"))
	for _, name := range slices.Sorted(maps.Keys(r.Header)) {
		if strings.HasPrefix(name, "X-Amz-") {
			lines = append(lines, strings.ToLower(name)+":"+strings.Join(r.Header[name], ","))
		}
	}
	resource, separator := r.URL.EscapedPath(), "?"
	if strings.Count(resource, "/") == 1 && resource != "/" {
		resource += "/" // a bucket is signed with a slash
	}
	for _, name := range signedParameters {
		if r.Query.Has(name) {
			resource, separator = resource+separator+name, "&"
			if value := r.Query.Get(name); value != "" {
				resource += "=" + value
			}
		}
	}
	return checkV2(r.Query.Get("AWSAccessKeyId"), r.Query.Get("Signature"), strings.Join(append(lines, resource), "\n"), secrets)
}

func checkV2(accessKey, signature, text string, secrets Secrets) error {
	secret, err := secrets(accessKey)
	if err != nil {
		return err
	}
	h := hmac.New(sha1.New, []byte(secret))
	h.Write([]byte(text))
	if !hmac.Equal([]byte(signature), base64.StdEncoding.AppendEncode(nil, h.Sum(nil))) {
		return SignatureDoesNotMatch
	}
	return nil
}
