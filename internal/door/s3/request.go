package s3

import (
	"net/http"
	"strings"

	"github.com/tinedb/tine/internal/objects/bucket"
)

// nameWrite has a write applied once, if its client is one of the AWS SDKs, which send one id with all of a call's attempts.
func (c *call) nameWrite() {
	id := c.Header.Get("Amz-Sdk-Invocation-Id")
	if id == "" {
		return
	}
	object := c.key
	if c.Query.Has("partNumber") || c.Query.Has("uploads") || c.Header.Get(unpackHeader) != "" || c.Method == http.MethodDelete {
		object = ""
	}
	c.ctx = bucket.WithRequest(c.ctx, bucket.Request{
		Key:    object,
		ID:     bucket.Quote(id, c.operation.name, c.key, c.Query.Get("uploadId"), c.Query.Get("partNumber"), c.Header.Get(copySourceHeader)),
		Repeat: !c.isFirstAttempt(),
		Signed: c.Header.Get("X-Amz-Date"),
	})
}

// isFirstAttempt and isRetry are both false if the client does not say.
func (c *call) isFirstAttempt() bool {
	for part := range strings.SplitSeq(c.Header.Get("Amz-Sdk-Request"), ";") { // "attempt=2; max=3"
		if strings.ReplaceAll(part, " ", "") == "attempt=1" {
			return true
		}
	}
	return false
}

func (c *call) isRetry() bool { return c.Header.Get("Amz-Sdk-Request") != "" && !c.isFirstAttempt() }
