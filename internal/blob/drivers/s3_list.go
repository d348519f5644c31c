package drivers

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"iter"
	"net/http"
	"net/url"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

// objects yields the objects under prefix whose keys follow after.
func (b *s3Bucket) objects(ctx context.Context, prefix, after string) iter.Seq2[types.Object, error] {
	return func(yield func(types.Object, error) bool) {
		pages := s3.NewListObjectsV2Paginator(b.client, &s3.ListObjectsV2Input{
			Bucket: b.name, Prefix: &prefix, StartAfter: &after, EncodingType: types.EncodingTypeUrl,
		})
		for pages.HasMorePages() {
			page, err := pages.NextPage(ctx, requireListing)
			if err == nil && aws.ToBool(page.IsTruncated) && !pages.HasMorePages() {
				err = errors.New("the S3 server cut a listing short, and did not say where it goes on")
			}
			if err != nil {
				yield(types.Object{}, err)
				return
			}
			for _, object := range page.Contents {
				if page.EncodingType == types.EncodingTypeUrl {
					*object.Key, err = url.QueryUnescape(*object.Key)
				}
				if !yield(object, err) || err != nil {
					return
				}
			}
		}
	}
}

type noListingError struct{}

func (noListingError) Error() string {
	return "the S3 server answered with something other than a listing"
}
func (noListingError) RetryableError() bool { return true }

// requireListing asks again after a 200 with an empty body or a proxy's page, which the SDK takes for an empty last page.
func requireListing(o *s3.Options) {
	check := func(ctx context.Context, in middleware.DeserializeInput, next middleware.DeserializeHandler) (middleware.DeserializeOutput, middleware.Metadata, error) {
		out, metadata, err := next.HandleDeserialize(ctx, in)
		response, answered := out.RawResponse.(*smithyhttp.Response)
		if err != nil || !answered || response.StatusCode != http.StatusOK {
			return out, metadata, err
		}
		body := bufio.NewReader(response.Body)
		if start, _ := body.Peek(body.Size()); !bytes.Contains(start, []byte("<ListBucket")) {
			return out, metadata, errors.Join(noListingError{}, response.Body.Close())
		}
		response.Body = struct {
			io.Reader
			io.Closer
		}{body, response.Body}
		return out, metadata, nil
	}
	o.APIOptions = append(o.APIOptions, func(stack *middleware.Stack) error {
		return stack.Deserialize.Add(middleware.DeserializeMiddlewareFunc("RequireListing", check), middleware.After)
	})
}
