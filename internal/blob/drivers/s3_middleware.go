package drivers

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
)

// classifyErrors gives the error of each call's last try the kind that a door passes on to its client.
func classifyErrors(stack *middleware.Stack) error {
	handle := func(ctx context.Context, in middleware.InitializeInput, next middleware.InitializeHandler) (middleware.InitializeOutput, middleware.Metadata, error) {
		out, metadata, err := next.HandleInitialize(ctx, in)
		if kind := kindOf(err); kind != nil {
			err = fmt.Errorf("%w: %w", kind, err)
		}
		return out, metadata, err
	}
	return stack.Initialize.Add(middleware.InitializeMiddlewareFunc("ClassifyErrors", handle), middleware.Before)
}

func kindOf(err error) error {
	status := 0
	if response, answered := errors.AsType[*smithyhttp.ResponseError](err); answered {
		status = response.HTTPStatusCode()
	}
	_, exhausted := errors.AsType[*retry.MaxAttemptsError](err)
	switch {
	case err == nil:
		return nil
	case isCode(err, "InvalidObjectState"):
		return blob.ErrArchived
	case status == http.StatusTooManyRequests, retry.IsErrorThrottles(retry.DefaultThrottles).IsErrorThrottle(err) == aws.TrueTernary:
		return branch.ErrBusy.Withf("the bucket is throttling")
	case exhausted:
		return branch.ErrUnavailable.Withf("the bucket is failing")
	}
	return nil
}

// unsignEncoding keeps Accept-Encoding out of the signature, since Google's front end and some proxies rewrite it.
func unsignEncoding(stack *middleware.Stack) error {
	identity, err := stack.Finalize.Remove("DisableAcceptEncodingGzip")
	if err != nil {
		return err
	}
	return stack.Finalize.Add(identity, middleware.After)
}
