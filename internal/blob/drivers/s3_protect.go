package drivers

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/tinedb/tine/internal/blob"
)

// A put starts an object afresh, with the bucket's defaults. So whatever protected
// the object that it replaces has to be asked for again.

// headersFor returns the headers with which to put an item.
func (b *s3Bucket) headersFor(ctx context.Context, item blob.Item, replaces bool) (map[string]string, error) {
	headers := map[string]string{}
	for name, value := range item.Meta {
		if blob.ObjectHeader(name) || blob.ProtectionHeader(name) || name == blob.TagsMeta {
			headers[name] = value
		}
	}
	if until, err := time.Parse(time.RFC3339, headers[blob.LockUntil]); err == nil && time.Now().After(until) {
		delete(headers, blob.LockMode) // S3 refuses a retention that has ended
		delete(headers, blob.LockUntil)
	}
	if !replaces {
		return headers, nil
	}
	grants, err := b.grants(ctx, item.Path)
	maps.Copy(headers, grants)
	return headers, err
}

// grants returns an object's ACL as headers, or none if only its owner has rights.
func (b *s3Bucket) grants(ctx context.Context, key string) (map[string]string, error) {
	acl, err := b.client.GetObjectAcl(ctx, &s3.GetObjectAclInput{Bucket: b.name, Key: &key})
	if isCode(err, "NotImplemented") { // so there are none to lose
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("reading the ACL of %q, which replacing it would drop: %w", key, err)
	}
	headers, shared := map[string]string{}, false
	for _, grant := range acl.Grants {
		grantee := granteeOf(grant.Grantee)
		if grantee == "" {
			continue
		}
		name := "x-amz-grant-" + strings.ReplaceAll(strings.ToLower(string(grant.Permission)), "_", "-")
		headers[name] = strings.TrimPrefix(headers[name]+", "+grantee, ", ")
		shared = shared || acl.Owner == nil || grant.Grantee.ID == nil || *grant.Grantee.ID != aws.ToString(acl.Owner.ID)
	}
	if !shared {
		return nil, nil
	}
	return headers, nil
}

func granteeOf(g *types.Grantee) string {
	switch {
	case g == nil:
	case aws.ToString(g.URI) != "":
		return fmt.Sprintf("uri=%q", *g.URI)
	case aws.ToString(g.ID) != "":
		return fmt.Sprintf("id=%q", *g.ID)
	case aws.ToString(g.EmailAddress) != "":
		return fmt.Sprintf("emailAddress=%q", *g.EmailAddress)
	}
	return ""
}

func withHeaders(headers map[string]string) func(*s3.Options) {
	return func(o *s3.Options) {
		for name, value := range headers {
			o.APIOptions = append(o.APIOptions, smithyhttp.SetHeaderValue(name, value))
		}
	}
}

// encryptedBucket puts its blobs with some encryption headers.
type encryptedBucket struct {
	*s3Bucket
	headers map[string]string
}

func (b *s3Bucket) EncryptingAs(meta map[string]string) blob.Driver {
	return encryptedBucket{b, blob.Encryption(meta)}
}

func (b encryptedBucket) Put(ctx context.Context, id blob.ID, stored []byte) error {
	_, err := b.client.PutObject(ctx, &s3.PutObjectInput{Bucket: b.name, Key: objectKey(id), Body: bytes.NewReader(stored)}, withHeaders(b.headers))
	return err
}
