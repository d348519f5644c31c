package s3_test

import (
	"context"
	"net/http"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	s3door "github.com/tinedb/tine/internal/door/s3"
)

// unchecked has the SDK send an input that lacks required fields, to the door and nowhere else.
func unchecked(o *s3.Options) {
	o.APIOptions = append(o.APIOptions, func(stack *middleware.Stack) error {
		_, _ = stack.Initialize.Remove("OperationInputValidation") // not every operation has it
		return stack.Initialize.Add(middleware.InitializeMiddlewareFunc("no host prefix",
			func(ctx context.Context, in middleware.InitializeInput, next middleware.InitializeHandler) (middleware.InitializeOutput, middleware.Metadata, error) {
				return next.HandleInitialize(smithyhttp.DisableEndpointHostPrefix(ctx, true), in)
			}), middleware.Before)
	})
}

func TestOtherOperationsAreRefused(t *testing.T) {
	c := start(t, false).fork()
	c.put("key", "contents")
	for _, operation := range s3door.RefusedOperations {
		if operation == "ListDirectoryBuckets" || operation == "WriteGetObjectResponse" {
			continue // the SDK signs these for other services than S3, and the door takes no such signature
		}
		method := reflect.ValueOf(c.Client).MethodByName(operation)
		input := reflect.New(method.Type().In(1).Elem())
		for field, value := range map[string]*string{"Bucket": name, "Key": new("key")} {
			if f := input.Elem().FieldByName(field); f.IsValid() {
				f.Set(reflect.ValueOf(value))
			}
		}
		err, _ := method.Call([]reflect.Value{reflect.ValueOf(t.Context()), input, reflect.ValueOf(unchecked)})[1].Interface().(error)
		assert.Contains(t, []string{"NotImplemented", "NoSuchBucket"}, code(nil, err), operation)
	}
	require.Equal(t, "contents", c.read(s3.GetObjectInput{Key: new("key")}))
}

func TestUnknownPartsAreRefused(t *testing.T) {
	c := start(t, false).fork()
	c.put("key", "contents")
	for _, change := range []func(*http.Request){
		func(r *http.Request) { r.Header.Set("X-Amz-New-Idea", "1") },
		func(r *http.Request) { r.Header.Set("If-Unmodified-Since", "Mon, 01 Jan 2001 00:00:00 GMT") },
		func(r *http.Request) { r.Header.Set("Content-Range", "bytes 0-2/8") },
		func(r *http.Request) { r.URL.RawQuery += "&newIdea=" },
		func(r *http.Request) { r.URL.RawQuery += "&partNumber=1" },
	} {
		alter := middleware.BuildMiddlewareFunc("alter", func(ctx context.Context, in middleware.BuildInput, next middleware.BuildHandler) (middleware.BuildOutput, middleware.Metadata, error) {
			change(in.Request.(*smithyhttp.Request).Request)
			return next.HandleBuild(ctx, in)
		})
		option := s3.WithAPIOptions(func(stack *middleware.Stack) error { return stack.Build.Add(alter, middleware.After) })
		input := &s3.PutObjectInput{Bucket: name, Key: new("key"), Body: strings.NewReader("new")}
		require.Equal(t, "NotImplemented", code(c.PutObject(t.Context(), input, option)))
	}
	require.Equal(t, "AccessDenied", code(c.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: name, Key: new("key"), ExpectedBucketOwner: new("111122223333")})))
	require.Equal(t, "contents", c.read(s3.GetObjectInput{Key: new("key")}))
}

func TestBucketIsCreatedOnlyAsItIs(t *testing.T) {
	c := start(t, false).fork()
	for want, inputs := range map[string][]s3.CreateBucketInput{
		"":                        {{}, {ObjectLockEnabledForBucket: new(false), ObjectOwnership: types.ObjectOwnershipBucketOwnerEnforced}},
		"BucketAlreadyOwnedByYou": {{CreateBucketConfiguration: &types.CreateBucketConfiguration{LocationConstraint: "eu-west-1"}}},
		"NotImplemented": {
			{ObjectLockEnabledForBucket: new(true)},
			{ObjectOwnership: types.ObjectOwnershipObjectWriter},
			{CreateBucketConfiguration: &types.CreateBucketConfiguration{Tags: []types.Tag{{Key: new("a"), Value: new("b")}}}},
		},
	} {
		for _, input := range inputs {
			input.Bucket = name
			require.Equal(t, want, code(c.CreateBucket(t.Context(), &input)))
		}
	}
	require.Len(t, must(c.ListBuckets(t.Context(), &s3.ListBucketsInput{Prefix: new("ti")})).Buckets, 1)
	require.Empty(t, must(c.ListBuckets(t.Context(), &s3.ListBucketsInput{Prefix: new("other")})).Buckets)
}

func TestDeletesHeedSizeAndTime(t *testing.T) {
	c, key := start(t, false).fork(), new("key")
	for _, batch := range []bool{false, true} {
		c.put(*key, "12345")
		written := must(c.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: name, Key: key})).LastModified
		remove := func(size int64, at time.Time) string {
			if !batch {
				return code(c.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: name, Key: key, IfMatchSize: &size, IfMatchLastModifiedTime: &at}))
			}
			objects := []types.ObjectIdentifier{{Key: key, Size: &size, LastModifiedTime: &at}}
			for _, failure := range must(c.DeleteObjects(t.Context(), &s3.DeleteObjectsInput{Bucket: name, Delete: &types.Delete{Objects: objects}})).Errors {
				return *failure.Code
			}
			return ""
		}
		require.Equal(t, "PreconditionFailed", remove(0, *written))
		require.Equal(t, "PreconditionFailed", remove(5, written.Add(time.Second)))
		require.Equal(t, "12345", c.read(s3.GetObjectInput{Key: key}))
		require.Empty(t, remove(5, *written))
		require.Equal(t, "!NoSuchKey", c.read(s3.GetObjectInput{Key: key}))
	}
}
