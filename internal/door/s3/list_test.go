package s3_test

import (
	"fmt"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/index"
)

func TestListingCrossesLongRunsOfDeletedKeys(t *testing.T) {
	w := start(t, false)
	fill := func(c client, entry *index.Entry, from, to int) {
		require.NoError(t, w.Index(0).Update(t.Context(), c.view, index.WriteOptions{}, func(txn index.Txn) error {
			for i := from; i < to; i++ {
				txn.Put(index.Objects, fmt.Sprintf("d%02d/%05d", i/1000, i), entry)
			}
			return nil
		}))
	}
	main := w.client(w.Main)
	fill(main, &index.Entry{ETag: "0"}, 0, 12_000)
	c := w.fork()
	fill(c, nil, 1, 11_998)
	require.Equal(t, []string{"d00/", "d11/"}, c.listV2("", "/", "", new(int32(1))))
	require.Equal(t, []string{"d00/00000", "d11/11998", "d11/11999"}, c.listV1("", "", "", new(int32(1))))
	require.Empty(t, c.listV2("d05/", "/", "", nil))
	require.Len(t, main.listV2("d0", "", "", new(int32(5000))), 10_000)

	versions := must(c.ListObjectVersions(t.Context(), &s3.ListObjectVersionsInput{Bucket: name})).Versions
	require.Len(t, versions, 3)
	require.Equal(t, "null", *versions[0].VersionId)
}

func TestListingUploads(t *testing.T) {
	c, ctx := start(t, false).fork(), t.Context()
	var want, got []string
	for _, key := range []string{"a", "a", "a", "a b", "b/1", "b/2", "c"} {
		id := must(c.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: name, Key: &key})).UploadId
		want = append(want, key+*id)
	}
	want = append(want[:4], "b/", want[6])
	pages := s3.NewListMultipartUploadsPaginator(c, &s3.ListMultipartUploadsInput{Bucket: name, Delimiter: new("/"), MaxUploads: new(int32(1))})
	for pages.HasMorePages() {
		page := must(pages.NextPage(ctx))
		for _, upload := range page.Uploads {
			got = append(got, *upload.Key+*upload.UploadId)
		}
		got = append(got, names(nil, page.CommonPrefixes)...)
	}
	require.Equal(t, want, got)
	require.Empty(t, c.listV2("", "", "", nil))
}
