package combine_test

import (
	"crypto/md5"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/test/cluster"
)

func TestAJoinedFileIsNotOverwritten(t *testing.T) {
	intoBoth(t, "", func(t *testing.T, target *desk) {
		target.sh(`seq 7 >code`)
		source := target.fork()
		source.sh(`put 1 ours; chmod +x code`)
		child := source.fork()
		target.sh(`put 7 theirs`)
		require.Len(t, source.merge(api.MergeRequest{}).Conflicts, 1)
		require.Equal(t, []string{"lines"}, source.combine())
		require.Empty(t, source.combine())
		child.sh(`put 4 child`)
		require.Len(t, child.merge(api.MergeRequest{Into: target.Name}).Conflicts, 1)
		source.sh(`put 1 1; chmod -x code`) // back to what it inherited
		shared.AwaitPruning(t)
		require.Len(t, source.merge(api.MergeRequest{}).Conflicts, 1)
		source.combine()
		require.True(t, child.merge(api.MergeRequest{Into: target.Name, Combine: true}).Landed)
		require.Equal(t, "1 2 3 child 5 6 theirs\n", target.sh(`test ! -x code; xargs <code`))
	})
}

func TestFilesThatDoNotJoin(t *testing.T) {
	for _, c := range []struct{ reason, base, ours, theirs string }{
		{"line 3", `seq 9 >code`, `put 3 ours`, `put 3 theirs`},
		{"binary", `{ seq 9; head -c 1 /dev/zero; } >code`, `put 1 ours`, `put 8 theirs`},
		{"8 MiB", `seq 1300000 >code`, `echo >>code`, `printf x 1<>code`},
		{"deleted", `seq 9 >code`, `rm code`, `put 8 theirs`},
		{"added", `true`, `seq 9 >code`, `seq 8 >code`},
		{"attributes", `seq 9 >code`, `put 1 ours; chmod 600 code`, `put 8 theirs; chmod 755 code`},
	} {
		t.Run(c.reason, func(t *testing.T) {
			t.Parallel()
			target := onMain(t).fork()
			target.sh(c.base)
			source := target.fork()
			source.sh(c.ours)
			target.sh(c.theirs)
			source.refused(c.reason)
		})
	}
}

func (d *desk) put(text string, meta map[string]string) {
	_, err := cluster.S3(d.Branch).PutObject(d.t.Context(), &s3.PutObjectInput{Bucket: &d.Doors.Bucket, Key: &d.area, Body: strings.NewReader(text), Metadata: meta})
	require.NoError(d.t, err)
}

func TestObjectsJoin(t *testing.T) {
	intoBoth(t, "", func(t *testing.T, target *desk) {
		target.put("a\nb\nc\n", map[string]string{"old": "1"})
		source := target.fork()
		source.put("A\nb\nc\n", map[string]string{"ours": "1"})
		target.put("a\nb\nC\n", map[string]string{"old": "1", "theirs": "1"})
		require.Equal(t, []string{"lines"}, source.combine())
		object, err := cluster.S3(target.Branch).GetObject(t.Context(), &s3.GetObjectInput{Bucket: &target.Doors.Bucket, Key: &target.area, ChecksumMode: types.ChecksumModeEnabled})
		require.NoError(t, err)
		defer object.Body.Close()
		text, err := io.ReadAll(object.Body) // which verifies the checksum
		require.NoError(t, err)
		require.NotNil(t, object.ChecksumCRC32)
		require.Equal(t, "A\nb\nC\n", string(text))
		require.Equal(t, fmt.Sprintf(`"%x"`, md5.Sum(text)), *object.ETag)
		require.Equal(t, map[string]string{"ours": "1", "theirs": "1"}, object.Metadata)
	})
}
