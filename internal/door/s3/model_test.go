package s3_test

import (
	"cmp"
	"crypto/md5"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/blob/blobtest"
)

var seeds = flag.Int("seeds", 4, "how many seeds the model test runs")

// fragments make up keys that are awkward in paths, queries and XML.
var fragments = []string{"a", "b", "/", "/", "//", "../", ".", "+", "%", "%2F", " ", "é", "&<", "?x=#", "\n", ".tine", "\U0010FFFF"}

type object struct{ contents, etag, note, tag string }

// modelled is a branch, and the map that it must behave like.
type modelled struct {
	client
	random  *rand.Rand
	objects map[string]object
}

func TestAgainstAModel(t *testing.T) {
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w, random := start(t, seed%2 == 1), rand.New(rand.NewPCG(seed, 0))
			branches := []*modelled{{w.client(w.Main), random, map[string]object{}}}
			for range 700 {
				m := branches[max(random.IntN(len(branches)), random.IntN(len(branches)))]
				if random.IntN(100) == 0 {
					branches = append(branches, &modelled{w.client(w.Fork(m.view)), random, maps.Clone(m.objects)})
				}
				pick(random, m.write, m.write, m.write, m.copy, m.upload, m.remove, m.removeMany, m.check, m.check, m.list)()
			}
		})
	}
}

func pick[T any](random *rand.Rand, options ...T) T { return options[random.IntN(len(options))] }

func (m *modelled) text(most int) (text string) {
	for range m.random.IntN(most + 1) {
		text += pick(m.random, fragments...)
	}
	return text
}

func (m *modelled) key() string {
	if len(m.objects) > 0 && m.random.IntN(2) == 0 {
		return pick(m.random, slices.Sorted(maps.Keys(m.objects))...)
	}
	if key := m.text(4); key != "" && !strings.HasPrefix(key, ".tine/") {
		return key
	}
	return m.key()
}

func (m *modelled) object() object {
	contents := blobtest.Contents(byte(m.random.Uint32()), pick(m.random, 0, 1, 100, 9000, 70_000))
	return object{string(contents), fmt.Sprintf(`"%x"`, md5.Sum(contents)), fmt.Sprint("a  note, ", m.random.Uint32()), m.text(2)}
}

// condition returns a write's If-Match and If-None-Match, and the code that they lead to.
func (m *modelled) condition(key string) (match, noneMatch *string, want string) {
	current, exists := m.objects[key]
	switch choice := m.random.IntN(8); {
	case choice == 0 && exists:
		return nil, new("*"), "PreconditionFailed"
	case choice == 0:
		return nil, new("*"), ""
	case choice <= 2 && !exists:
		return new(`"0"`), nil, "NoSuchKey"
	case choice == 1:
		return new(`"0"`), nil, "PreconditionFailed"
	case choice == 2:
		return &current.etag, nil, ""
	}
	return nil, nil, ""
}

func (m *modelled) expect(want, got, key string, o object) {
	require.Equal(m.t, want, got, "%q", key)
	if want == "" {
		m.objects[key] = o
	}
}

func (o object) meta() map[string]string { return map[string]string{"note": o.note} }

func (o object) tagging() *string { return new("t=" + url.QueryEscape(o.tag)) }

func (m *modelled) algorithm() types.ChecksumAlgorithm {
	return pick[types.ChecksumAlgorithm](m.random, "", "CRC32", "CRC32C", "CRC64NVME", "SHA1", "SHA256")
}

func (m *modelled) write() {
	key, o := m.key(), m.object()
	match, noneMatch, want := m.condition(key)
	m.expect(want, code(m.PutObject(m.t.Context(), &s3.PutObjectInput{
		Bucket: name, Key: &key, Body: strings.NewReader(o.contents), Metadata: o.meta(), Tagging: o.tagging(),
		IfMatch: match, IfNoneMatch: noneMatch, ChecksumAlgorithm: m.algorithm(),
	})), key, o)
}

func (m *modelled) copy() {
	from, to, other := m.key(), m.key(), m.object()
	o, exists := m.objects[from]
	match, noneMatch, want := m.condition(to)
	in := s3.CopyObjectInput{
		Bucket: name, Key: &to, CopySource: new("tine/" + url.PathEscape(from)), IfMatch: match, IfNoneMatch: noneMatch,
		Metadata: other.meta(), Tagging: other.tagging(),
	}
	if from == to || m.random.IntN(2) == 0 {
		in.MetadataDirective, o.note = "REPLACE", other.note
	}
	if m.random.IntN(2) == 0 {
		in.TaggingDirective, o.tag = "REPLACE", other.tag
	}
	if !exists {
		want = "NoSuchKey"
	}
	o.etag = fmt.Sprintf(`"%x"`, md5.Sum([]byte(o.contents))) // a copy is of one part
	m.expect(want, code(m.CopyObject(m.t.Context(), &in)), to, o)
}

func (m *modelled) upload() {
	ctx, key, o, algorithm := m.t.Context(), m.key(), m.object(), m.algorithm()
	id := must(m.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{
		Bucket: name, Key: &key, Metadata: o.meta(), Tagging: o.tagging(), ChecksumAlgorithm: algorithm,
	})).UploadId
	number := new(1 + m.random.Int32N(10_000))
	part := must(m.UploadPart(ctx, &s3.UploadPartInput{
		Bucket: name, Key: &key, UploadId: id, PartNumber: number, Body: strings.NewReader(o.contents), ChecksumAlgorithm: algorithm,
	}))
	sum := md5.Sum([]byte(o.contents))
	o.etag = fmt.Sprintf(`"%x-1"`, md5.Sum(sum[:]))
	match, noneMatch, want := m.condition(key)
	m.expect(want, code(m.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
		Bucket: name, Key: &key, UploadId: id, IfMatch: match, IfNoneMatch: noneMatch,
		MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: number, ETag: part.ETag}}},
	})), key, o)
	aborted := code(m.AbortMultipartUpload(ctx, &s3.AbortMultipartUploadInput{Bucket: name, Key: &key, UploadId: id}))
	require.Equal(m.t, want == "", aborted == "NoSuchUpload", "only success ends an upload")
}

func (m *modelled) remove() {
	key := m.key()
	match, _, want := m.condition(key)
	if match == nil {
		want = ""
	}
	require.Equal(m.t, want, code(m.DeleteObject(m.t.Context(), &s3.DeleteObjectInput{Bucket: name, Key: &key, IfMatch: match})))
	if want == "" {
		delete(m.objects, key)
	}
}

func (m *modelled) removeMany() {
	first, second := m.key(), m.key()
	out := must(m.DeleteObjects(m.t.Context(), &s3.DeleteObjectsInput{Bucket: name, Delete: &types.Delete{
		Objects: []types.ObjectIdentifier{{Key: &first}, {Key: &second, ETag: new(`"0"`)}},
	}}))
	require.Equal(m.t, []string{first, second}, []string{*out.Deleted[0].Key, *out.Errors[0].Key})
	delete(m.objects, first)
}

func (m *modelled) check() {
	key := m.key()
	o, exists := m.objects[key]
	head, err := m.HeadObject(m.t.Context(), &s3.HeadObjectInput{Bucket: name, Key: &key})
	if !exists {
		require.Equal(m.t, []string{"NotFound", "!NoSuchKey"}, []string{code(nil, err), m.get(key)}, "%q", key)
		return
	}
	require.NoError(m.t, err)
	tags := must(m.GetObjectTagging(m.t.Context(), &s3.GetObjectTaggingInput{Bucket: name, Key: &key})).TagSet
	require.True(m.t, o == object{m.get(key), *head.ETag, head.Metadata["note"], *tags[0].Value}, "%q", key)
	require.Nil(m.t, head.ContentEncoding)

	size := len(o.contents)
	first, n := m.random.IntN(size+2), 1+m.random.IntN(size+2)
	for header, want := range map[string]string{
		fmt.Sprintf("bytes=%d-%d", first, first+n-1): cmp.Or(o.contents[min(first, size):min(first+n, size)], "!InvalidRange"),
		fmt.Sprintf("bytes=%d-", first):              cmp.Or(o.contents[min(first, size):], "!InvalidRange"),
		fmt.Sprintf("bytes=-%d", n):                  o.contents[max(size-n, 0):],
		fmt.Sprintf("bytes=%d-%d", first+1, first):   o.contents,
	} {
		require.True(m.t, want == m.read(s3.GetObjectInput{Key: &key, Range: &header}), "%s of %d", header, size)
	}
}

func (m *modelled) list() {
	prefix, delimiter, after := m.text(1), pick(m.random, "", "/", "/", "//", "+"), pick(m.random, "", m.key())
	var want []string
	for _, key := range slices.Sorted(maps.Keys(m.objects)) {
		rest, ok := strings.CutPrefix(key, prefix)
		if head, _, found := strings.Cut(rest, delimiter); found && delimiter != "" {
			key = prefix + head + delimiter
		}
		if ok && key > after && !slices.Contains(want, key) {
			want = append(want, key)
		}
	}
	limit := new(1 + m.random.Int32N(9))
	require.Equal(m.t, want, m.listV2(prefix, delimiter, after, limit), "%q %q %q", prefix, delimiter, after)
	require.Equal(m.t, want, m.listV1(prefix, delimiter, after, limit), "%q %q %q", prefix, delimiter, after)
}

func names(objects []types.Object, prefixes []types.CommonPrefix) (out []string) {
	for _, o := range objects {
		out = append(out, *o.Key)
	}
	for _, p := range prefixes {
		out = append(out, *p.Prefix)
	}
	return out
}

func (c client) listV2(prefix, delimiter, after string, limit *int32) (all []string) {
	pages := s3.NewListObjectsV2Paginator(c, &s3.ListObjectsV2Input{
		Bucket: name, Prefix: &prefix, Delimiter: &delimiter, StartAfter: &after, MaxKeys: limit, EncodingType: "url",
	})
	for pages.HasMorePages() {
		out := must(pages.NextPage(c.t.Context()))
		page := names(out.Contents, out.CommonPrefixes)
		for i := range page {
			page[i] = must(url.QueryUnescape(page[i]))
		}
		require.Len(c.t, page, int(*out.KeyCount))
		require.True(c.t, *out.KeyCount == *out.MaxKeys || !*out.IsTruncated, "only the last page is short")
		require.True(c.t, len(page) > 0 || all == nil, "only a first page is empty")
		all = append(all, slices.Sorted(slices.Values(page))...)
	}
	return all
}

func (c client) listV1(prefix, delimiter, marker string, limit *int32) (all []string) {
	for {
		out := must(c.ListObjects(c.t.Context(), &s3.ListObjectsInput{Bucket: name, Prefix: &prefix, Delimiter: &delimiter, Marker: &marker, MaxKeys: limit}))
		all = append(all, slices.Sorted(slices.Values(names(out.Contents, out.CommonPrefixes)))...)
		if !*out.IsTruncated {
			return all
		}
		marker = cmp.Or(aws.ToString(out.NextMarker), all[len(all)-1])
	}
}
