package drivers

import (
	"context"
	"slices"

	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
)

// bucketsKey is the encryption under a key that S3 manages. It gives that to every object that asks for none.
const bucketsKey = "AES256"

// demandedHeaders returns those that the bucket's policy wants with each new object, or nil.
func (b *s3Bucket) demandedHeaders(c S3Config) (map[string]string, error) {
	kms := c.Encryption == "aws:kms" || c.Encryption == "aws:kms:dsse"
	switch {
	case c.KMSKey != "" && !kms:
		return nil, branch.ErrInvalid.Withf("kms-key needs encryption=aws:kms or encryption=aws:kms:dsse")
	case c.Encryption == "":
		return nil, nil
	case !kms && c.Encryption != bucketsKey:
		return nil, branch.ErrInvalid.Withf("encryption is AES256, aws:kms or aws:kms:dsse, not %q", c.Encryption)
	case kms && c.KMSContext == nil:
		return nil, branch.ErrInvalid.Withf("encryption=%s needs kms-context=none, or kms-context=KEY=VALUE for each pair", c.Encryption)
	}
	headers := map[string]string{blob.EncryptionHeader: c.Encryption}
	if c.KMSKey != "" {
		headers[blob.EncryptionHeader+"-aws-kms-key-id"] = c.KMSKey
	}
	return headers, b.addContext(headers)
}

// encrypt gives the demanded headers to each request that makes an object, unless that has a KMS key of its own. S3 refuses them on any other.
func (b *s3Bucket) encrypt(stack *middleware.Stack) error {
	if b.demanded == nil || !slices.Contains([]string{"PutObject", "CopyObject", "CreateMultipartUpload"}, stack.ID()) {
		return nil
	}
	add := func(ctx context.Context, in middleware.FinalizeInput, next middleware.FinalizeHandler) (middleware.FinalizeOutput, middleware.Metadata, error) {
		header := in.Request.(*smithyhttp.Request).Header
		if own := header.Get(blob.EncryptionHeader); own == "" || own == bucketsKey {
			for name, value := range b.demanded {
				header.Set(name, value)
			}
		}
		return next.HandleFinalize(ctx, in)
	}
	return stack.Finalize.Add(middleware.FinalizeMiddlewareFunc("encrypt", add), middleware.Before) // so before it is signed
}
