package workload

import (
	"bytes"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"

	"github.com/tinedb/tine/client"
	h "github.com/tinedb/tine/test/chaos/history"
)

var web = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 256}}

// BucketOf returns a client that makes one attempt, since each needs a record of its own.
func BucketOf(b client.Branch) *s3.Client {
	return s3.New(s3.Options{
		Region:       b.Doors.Region,
		BaseEndpoint: aws.String(b.S3Endpoint()),
		UsePathStyle: true,
		Credentials:  credentials.NewStaticCredentialsProvider(b.Credentials.User, b.Credentials.Secret, ""),
		Retryer:      aws.NopRetryer{},
		HTTPClient:   web,
	})
}

func (s *session) viaS3(ctx context.Context, op *h.Op) error {
	op.Door = "s3"
	err := s.request(ctx, BucketOf(s.branch.Via(s.turn)), op)
	refusal, ok := errors.AsType[smithy.APIError](err)
	if !ok {
		return err
	}
	switch code := refusal.ErrorCode(); {
	case code == "NoSuchKey" && op.Kind == h.Read:
		return nil
	case (code == "NoSuchKey" || code == "PreconditionFailed") && op.Kind == h.Swap:
		op.Outcome = h.Refused
		return nil
	case code == "SlowDown":
		op.Outcome = h.Failed
	case code == "InvalidAccessKeyId":
		op.Gone = true
	}
	return refusal
}

func (s *session) request(ctx context.Context, objects *s3.Client, op *h.Op) (err error) {
	c, v := first(op)
	bucket, key := &s.branch.Doors.Bucket, aws.String(pathOf(s.area, c))
	switch {
	case len(op.Values) > 1:
		page, err := objects.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: bucket, Prefix: aws.String(path.Dir(*key) + "/")})
		if err != nil {
			return err
		}
		for _, object := range page.Contents {
			listed(op, h.Objects, path.Base(*object.Key))
		}
	case op.Kind == h.Read:
		object, err := objects.GetObject(ctx, &s3.GetObjectInput{Bucket: bucket, Key: key})
		if err != nil {
			return err
		}
		defer object.Body.Close()
		data, err := io.ReadAll(object.Body)
		if err != nil {
			return err
		}
		s.saw(op, c, data)
	case v == h.Absent:
		_, err = objects.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: bucket, Key: key})
	case c.Key() != swapKey && s.branch.Name != h.Main && s.rand.IntN(6) == 0:
		err = s.upload(ctx, objects, op)
	default:
		put := &s3.PutObjectInput{Bucket: bucket, Key: key, Body: bytes.NewReader(s.contents(c, v))}
		if op.Kind == h.Swap {
			put.IfMatch = aws.String(fmt.Sprintf(`"%x"`, md5.Sum(contents(s.area, c, op.Expect))))
		}
		_, err = objects.PutObject(ctx, put)
	}
	return err
}

var errLeftOpen = errors.New("upload left open on purpose")

// upload writes an object in one part. It leaves some uploads for the discard to clear away.
func (s *session) upload(ctx context.Context, objects *s3.Client, op *h.Op) error {
	c, v := first(op)
	bucket, key := &s.branch.Doors.Bucket, aws.String(pathOf(s.area, c))
	op.Outcome = h.Failed // until it is completed
	upload, err := objects.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: bucket, Key: key})
	if err != nil {
		return err
	}
	part, err := objects.UploadPart(ctx, &s3.UploadPartInput{
		Bucket: bucket, Key: key, UploadId: upload.UploadId, PartNumber: aws.Int32(1), Body: bytes.NewReader(s.contents(c, v)),
	})
	if err != nil {
		return err
	}
	if s.rand.IntN(4) == 0 {
		return errLeftOpen
	}
	op.Outcome = ""
	_, err = objects.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
		Bucket: bucket, Key: key, UploadId: upload.UploadId,
		MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{ETag: part.ETag, PartNumber: aws.Int32(1)}}},
	})
	return err
}
