package drivers

import (
	"bytes"
	"context"
	"io"
	"iter"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/tinedb/tine/internal/blob"
)

func recordKey(name blob.Record) *string { return new(KeyPrefix + string(name)) }

func (b *s3Bucket) Reserved(ctx context.Context) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		for object, err := range b.objects(ctx, KeyPrefix, "") {
			if !yield(strings.TrimPrefix(aws.ToString(object.Key), KeyPrefix), err) {
				return
			}
		}
	}
}

func (b *s3Bucket) ReadRecord(ctx context.Context, name blob.Record) (contents []byte, _ error) {
	err := b.get(ctx, &s3.GetObjectInput{Bucket: b.name, Key: recordKey(name)}, func(out *s3.GetObjectOutput) (err error) {
		contents, err = io.ReadAll(io.LimitReader(out.Body, blob.MaxRecord))
		return err
	})
	if isCode(err, "NoSuchKey") {
		return nil, blob.ErrMissing
	}
	return contents, err
}

func (b *s3Bucket) WriteRecord(ctx context.Context, name blob.Record, contents []byte, replace bool) error {
	put := &s3.PutObjectInput{Key: recordKey(name)}
	if !replace {
		put.IfNoneMatch = new("*")
	}
	_, err := b.put(ctx, put, bytes.NewReader(contents))
	switch {
	case replace:
	case isCode(err, "PreconditionFailed"):
		return nil
	case isCode(err, "NotImplemented"): // of two clusters that race here, one then finds that it is not the owner
		return b.WriteRecord(ctx, name, contents, true)
	}
	return err
}

func (b *s3Bucket) RemoveRecord(ctx context.Context, name blob.Record) error {
	return b.deleteObjects(ctx, []types.ObjectIdentifier{{Key: recordKey(name)}})
}

func (b *s3Bucket) Purge(ctx context.Context) error {
	err := b.deleteUnder(ctx, KeyPrefix, func(name string) bool {
		return name != string(blob.OwnerRecord) && blob.KindOf(name) != blob.Foreign
	})
	if err != nil {
		return err
	}
	return b.RemoveRecord(ctx, blob.OwnerRecord)
}

// deleteUnder deletes the objects under a prefix that are chosen by the rest of their keys.
func (b *s3Bucket) deleteUnder(ctx context.Context, prefix string, chosen func(name string) bool) error {
	var batch []types.ObjectIdentifier
	for object, err := range b.objects(ctx, prefix, "") {
		if err != nil {
			return err
		}
		if name, under := strings.CutPrefix(*object.Key, prefix); under && chosen(name) {
			batch = append(batch, types.ObjectIdentifier{Key: object.Key})
		}
		if len(batch) == maxDeleteBatch {
			if err := b.deleteObjects(ctx, batch); err != nil {
				return err
			}
			batch = nil
		}
	}
	if len(batch) == 0 {
		return nil
	}
	return b.deleteObjects(ctx, batch)
}
