package drivers

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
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
	if err := b.addContext(headers); err != nil || !replaces {
		return headers, err
	}
	if err := b.checkAnnotations(ctx, item.Path); err != nil {
		return nil, err
	}
	grants, err := b.grants(ctx, item.Path)
	maps.Copy(headers, grants)
	return headers, err
}

// addContext gives a put under a KMS key its encryption context. S3 tells no client which one an object
// has, so only the bucket's URL can say, and without that nothing is written in an original's place or as its copy.
func (b *s3Bucket) addContext(headers map[string]string) error {
	switch {
	case !strings.HasPrefix(headers[blob.EncryptionHeader], "aws:kms"):
	case b.kmsContext == nil:
		return branch.ErrInvalid.Withf("it is encrypted with a KMS key, and S3 does not tell its encryption context, which writing it would drop; " +
			"add kms-context=none to the bucket's URL, or kms-context=KEY=VALUE for each pair")
	case len(b.kmsContext) > 0:
		pairs, _ := json.Marshal(b.kmsContext)
		headers[blob.EncryptionHeader+"-context"] = base64.StdEncoding.EncodeToString(pairs)
	}
	return nil
}

// checkAnnotations refuses an object that has annotations. They could be put back only after a put had dropped them.
func (b *s3Bucket) checkAnnotations(ctx context.Context, key string) error {
	// A server that knows of none may send the object instead.
	out, err := b.client.ListObjectAnnotations(ctx, &s3.ListObjectAnnotationsInput{Bucket: b.name, Key: &key}, withHeaders(map[string]string{"range": "bytes=0-0"}))
	response, answered := errors.AsType[*smithyhttp.ResponseError](err)
	switch {
	case answered && slices.Contains(unannotated, response.HTTPStatusCode()), isCode(err, "InvalidRequest", "InvalidArgument"):
	case err != nil:
		return fmt.Errorf("listing the annotations of %q, which replacing it would drop: %w", key, err)
	case len(out.Annotations) > 0:
		return branch.ErrInvalid.Withf("it has annotations, which replacing it would drop; delete them first")
	}
	return nil
}

// unannotated are the answers of a server that has no such thing as annotations.
var unannotated = []int{
	http.StatusOK, http.StatusPartialContent, http.StatusRequestedRangeNotSatisfiable, http.StatusMethodNotAllowed, http.StatusNotImplemented,
}

// checksumOf returns the kind of checksum that an object was put with, if any. It refuses an object that has what no put can repeat.
func checksumOf(out *s3.HeadObjectOutput) (types.ChecksumAlgorithm, error) {
	if aws.ToInt32(out.MissingMeta) > 0 {
		return "", branch.ErrInvalid.Withf("it has metadata that is no legal HTTP header, which replacing it would drop")
	}
	for _, kind := range types.ChecksumAlgorithm("").Values() {
		switch {
		case rawResponse(out).Header.Get("x-amz-checksum-"+string(kind)) == "":
		case slices.Contains(computable, kind):
			return kind, nil
		default:
			return "", branch.ErrInvalid.Withf("it has a checksum of kind %s, which Tine cannot compute, and which replacing it would drop", kind)
		}
	}
	return "", nil
}

// computable are the checksums that the SDK makes.
var computable = []types.ChecksumAlgorithm{
	types.ChecksumAlgorithmCrc32, types.ChecksumAlgorithmCrc32c, types.ChecksumAlgorithmCrc64nvme,
	types.ChecksumAlgorithmSha1, types.ChecksumAlgorithmSha256, types.ChecksumAlgorithmSha512,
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
	headers := maps.Clone(b.headers)
	if err := b.addContext(headers); err != nil {
		return err
	}
	_, err := b.put(ctx, &s3.PutObjectInput{Key: b.keyOf(id)}, bytes.NewReader(stored), withHeaders(headers))
	return err
}
