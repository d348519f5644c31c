package s3_test

import (
	"crypto/md5"
	"fmt"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/base/s3wire"
	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/blob/blobtest"
)

func TestMultipart(t *testing.T) {
	w := start(t, true)
	c, ctx, key := w.fork(), t.Context(), new("big")
	source := string(blobtest.Contents(1, 6<<20))
	c.put("source", source)
	contents := []string{source[7 : 5<<20+7], source[:5<<20+1], "the end"}

	for _, algorithm := range []types.ChecksumAlgorithm{"CRC32", "CRC32C", "CRC64NVME"} {
		id := must(c.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{
			Bucket: name, Key: key, ChecksumAlgorithm: algorithm, ChecksumType: "FULL_OBJECT", ContentEncoding: new("identity"),
		})).UploadId
		send := func(number int32, contents string) types.CompletedPart {
			out := must(c.UploadPart(ctx, &s3.UploadPartInput{
				Bucket: name, Key: key, UploadId: id, PartNumber: &number, Body: strings.NewReader(contents), ChecksumAlgorithm: algorithm,
			}))
			return types.CompletedPart{PartNumber: &number, ETag: out.ETag, ChecksumCRC32: out.ChecksumCRC32}
		}
		complete := func(parts ...types.CompletedPart) string {
			return code(c.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
				Bucket: name, Key: key, UploadId: id, MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
			}))
		}
		last, replaced, small := send(9, contents[2]), send(4, "replaced"), send(5, "left out")
		second := send(4, contents[1])
		before := len(blobtest.List(t, w.driver, "", blob.EndID))
		first := types.CompletedPart{PartNumber: new(int32(1))}
		first.ETag = must(c.UploadPartCopy(ctx, &s3.UploadPartCopyInput{
			Bucket: name, Key: key, UploadId: id, PartNumber: first.PartNumber, CopySource: new("tine/source"), CopySourceRange: new("bytes=7-5242886"),
		})).CopyPartResult.ETag

		listed := must(c.ListParts(ctx, &s3.ListPartsInput{Bucket: name, Key: key, UploadId: id, PartNumberMarker: new("1"), MaxParts: new(int32(2))}))
		require.Equal(t, []any{*second.ETag, "5", true}, []any{*listed.Parts[0].ETag, *listed.NextPartNumberMarker, *listed.IsTruncated})
		require.Equal(t, "InvalidPartOrder", complete(second, first))
		require.Equal(t, "InvalidPart", complete(first, replaced))
		require.Equal(t, "EntityTooSmall", complete(small, last))
		require.Equal(t, "MalformedXML", complete())
		require.Empty(t, complete(first, second, last))
		require.Empty(t, complete(first, second, last), "a retry after a lost reply")
		require.Equal(t, "NoSuchUpload", code(c.ListParts(ctx, &s3.ListPartsInput{Bucket: name, Key: key, UploadId: id})))

		must(c.CopyObject(ctx, &s3.CopyObjectInput{Bucket: name, Key: new("copy"), CopySource: new("tine/big")}))
		require.Len(t, blobtest.List(t, w.driver, "", blob.EndID), before, "copies store nothing")
		require.True(t, strings.Join(contents, "") == c.get("copy"), "the SDK checks the joined checksum")
	}

	digests := md5.New()
	for i, part := range contents {
		sum := md5.Sum([]byte(part))
		digests.Write(sum[:])
		require.True(t, part == c.read(s3.GetObjectInput{Key: key, PartNumber: new(int32(i + 1))}))
	}
	require.Equal(t, "!InvalidPartNumber", c.read(s3.GetObjectInput{Key: key, PartNumber: new(int32(4))}))
	head := must(c.HeadObject(ctx, &s3.HeadObjectInput{Bucket: name, Key: key, ChecksumMode: "ENABLED"}))
	require.Equal(t, []string{fmt.Sprintf(`"%x-3"`, digests.Sum(nil)), "identity"}, []string{*head.ETag, *head.ContentEncoding})
	whole := must(c.CopyObject(ctx, &s3.CopyObjectInput{Bucket: name, Key: new("copy"), CopySource: new("tine/big"), ChecksumAlgorithm: "SHA1"}))
	require.Equal(t, fmt.Sprintf(`"%x"`, md5.Sum([]byte(strings.Join(contents, "")))), *whole.CopyObjectResult.ETag)
	attributes := must(c.GetObjectAttributes(ctx, &s3.GetObjectAttributesInput{
		Bucket: name, Key: key, ObjectAttributes: []types.ObjectAttributes{"Checksum", "ObjectParts"},
	}))
	require.Equal(t, []any{*head.ChecksumCRC64NVME, int32(3)}, []any{*attributes.Checksum.ChecksumCRC64NVME, *attributes.ObjectParts.TotalPartsCount})
}

func TestPartsAndChecksumsAreAsOnS3(t *testing.T) {
	c, ctx, key := start(t, true).fork(), t.Context(), new("big")
	contents := []string{string(blobtest.Contents(2, 5<<20)), "the end"}
	sumOf := func(algorithm, contents string) *string {
		sum := must(s3wire.FindAlgorithm(algorithm)).New()
		sum.Write([]byte(contents))
		return new(s3wire.Encode(sum))
	}
	upload := func(algorithm types.ChecksumAlgorithm) {
		id := must(c.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: name, Key: key, ChecksumAlgorithm: algorithm})).UploadId
		var parts []types.CompletedPart
		for i, part := range contents {
			number := new(int32(i + 1))
			parts = append(parts, types.CompletedPart{PartNumber: number, ETag: must(c.UploadPart(ctx, &s3.UploadPartInput{
				Bucket: name, Key: key, UploadId: id, PartNumber: number, Body: strings.NewReader(part), ChecksumAlgorithm: algorithm,
			})).ETag})
		}
		must(c.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
			Bucket: name, Key: key, UploadId: id, MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
		}))
	}
	describe := func(key, after string) *s3.GetObjectAttributesOutput {
		return must(c.GetObjectAttributes(ctx, &s3.GetObjectAttributesInput{
			Bucket: name, Key: &key, MaxParts: new(int32(1)), PartNumberMarker: &after, ObjectAttributes: []types.ObjectAttributes{"ETag", "Checksum", "ObjectParts"},
		}))
	}
	whole := strings.Join(contents, "")

	upload("")
	require.Equal(t, sumOf("CRC64NVME", whole), describe("big", "0").Checksum.ChecksumCRC64NVME)
	require.Empty(t, describe("big", "0").ObjectParts.Parts)

	upload("SHA256")
	for i, part := range contents {
		page, number := describe("big", fmt.Sprint(i)).ObjectParts, new(int32(i+1))
		require.Equal(t, []types.ObjectPart{{PartNumber: number, Size: new(int64(len(part))), ChecksumSHA256: sumOf("SHA256", part)}}, page.Parts)
		require.Equal(t, i == 0, *page.IsTruncated)
		head := must(c.HeadObject(ctx, &s3.HeadObjectInput{Bucket: name, Key: key, PartNumber: number, ChecksumMode: "ENABLED"}))
		require.Equal(t, sumOf("SHA256", part), head.ChecksumSHA256)
	}

	must(c.CopyObject(ctx, &s3.CopyObjectInput{Bucket: name, Key: new("copy"), CopySource: new("tine/big")}))
	copied := describe("copy", "0")
	require.Equal(t, []any{fmt.Sprintf("%x", md5.Sum([]byte(whole))), sumOf("SHA256", whole)}, []any{*copied.ETag, copied.Checksum.ChecksumSHA256})
	require.Nil(t, copied.ObjectParts)

	must(c.PutObject(ctx, &s3.PutObjectInput{Bucket: name, Key: key, Body: strings.NewReader("bare")}, func(o *s3.Options) {
		o.RequestChecksumCalculation = aws.RequestChecksumCalculationWhenRequired
	}))
	require.Equal(t, sumOf("CRC64NVME", "bare"), describe("big", "0").Checksum.ChecksumCRC64NVME)
}
