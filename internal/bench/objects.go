package bench

import (
	"bytes"
	"context"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/tinedb/tine/internal/bench/model"
)

func (s *session) get(ctx context.Context, kind model.Kind, key model.Key) error {
	record, path := s.state.Get(kind, key), s.data.Path(kind, key)
	want := s.data.Contents(record)
	return s.do(ctx, "object get", func(ctx context.Context, _ bool) error {
		object, err := s.route.s3.GetObject(ctx, &s3.GetObjectInput{Bucket: &s.route.bucket, Key: &path})
		got := bytes.NewBuffer(make([]byte, 0, len(want)+bytes.MinRead))
		if err == nil {
			defer object.Body.Close()
			_, err = got.ReadFrom(object.Body)
		}
		return judge(record, path, err, func() error { return sameContents(path, got.Bytes(), want) })
	})
}

func (s *session) head(ctx context.Context, kind model.Kind, key model.Key) error {
	record, path := s.state.Get(kind, key), s.data.Path(kind, key)
	return s.do(ctx, "object head", func(ctx context.Context, _ bool) error {
		object, err := s.route.s3.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &s.route.bucket, Key: &path})
		return judge(record, path, err, func() error { return sameSize(path, aws.ToInt64(object.ContentLength), s.data.Bytes(record)) })
	})
}

func (s *session) list(ctx context.Context, kind model.Kind, key model.Key) error {
	prefix, want := s.data.Dir(kind, key)+"/", s.state.List(kind, key)
	return s.do(ctx, "object list", func(ctx context.Context, _ bool) error {
		page, err := s.route.s3.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: &s.route.bucket, Prefix: &prefix})
		if err != nil {
			return err
		}
		var got []model.Entry
		for _, object := range page.Contents {
			got = append(got, model.Entry{Name: strings.TrimPrefix(aws.ToString(object.Key), prefix), Bytes: aws.ToInt64(object.Size)})
		}
		if !slices.Equal(got, want) {
			return mismatchf("%s\n  lists %v\n  want %v", prefix, got, want)
		}
		return nil
	})
}

func (s *session) writeObject(ctx context.Context, record model.Record) error {
	path := s.data.Path(record.Kind, record.Key)
	if !record.Exists() {
		return s.do(ctx, "object delete", func(ctx context.Context, _ bool) error {
			_, err := s.route.s3.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &s.route.bucket, Key: &path})
			return err
		})
	}
	contents := s.data.Contents(record)
	return s.do(ctx, "object put", func(ctx context.Context, _ bool) error {
		_, err := s.route.s3.PutObject(ctx, &s3.PutObjectInput{Bucket: &s.route.bucket, Key: &path, Body: bytes.NewReader(contents)})
		return err
	})
}
