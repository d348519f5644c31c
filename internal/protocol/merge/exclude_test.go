package merge

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/files/tree"
	"github.com/tinedb/tine/internal/index"
	"github.com/tinedb/tine/internal/objects/bucket"
)

func TestExclusionsOfFilesAndObjects(t *testing.T) {
	const changed = "a.pyc app/[id].js app/a.py app/a.pyc app/cache/x build/x builder"
	const refused = "refused"
	for _, c := range []struct{ exclusion, files, objects string }{
		{"build", "build/x", "build/x builder"},
		{"./build/", "build/x", "build/x"},
		{"*.pyc", "a.pyc app/a.pyc", "a.pyc app/a.pyc"},
		{"**/*.pyc", "a.pyc app/a.pyc", "a.pyc app/a.pyc"},
		{"/*.pyc", "a.pyc", "a.pyc"},
		{"app/*.{py,pyc}", "app/a.py app/a.pyc", "app/a.py app/a.pyc"},
		{"**/cache/", "app/cache/x", "app/cache/x"},
		{"app/[id].js", "app/[id].js", "app/[id].js"},
		{"build*/", "build/x", "build/x"},
		{"a*/", "app/[id].js app/a.py app/a.pyc app/cache/x", "app/[id].js app/a.py app/a.pyc app/cache/x"},
		{"app/*/", "app/cache/x", "app/cache/x"},
		{"*.pyc/", "", ""},
		{"cach?/", refused, refused},
		{"absent", "", ""},
		{"./cache", "", ""},
		{"cache", refused, refused},
		{"*.[py", refused, refused},
		{strings.Repeat("{a,,}", 7), refused, refused},
		{strings.Repeat("{[}],,}", 7), refused, refused},
	} {
		for _, space := range []Space{Files(tree.New(nil, nil)), Objects(bucket.New(nil, nil))} {
			want, key := c.objects, func(name string) string { return name }
			if space.store == branch.Files {
				want, key = c.files, tree.Key
			}
			var records []index.Record
			for name := range strings.FieldsSeq(changed) {
				records = append(records, index.Record{Key: key(name), Entry: &index.Entry{}})
			}
			kept, err := space.exclude(t.Context(), records, []branch.Exclusion{{Store: space.store, Name: c.exclusion}, {Store: branch.Rows, Name: "app"}})
			if want == refused {
				require.ErrorIs(t, err, branch.ErrInvalid, c.exclusion)
				continue
			}
			require.NoError(t, err, c.exclusion)
			names := strings.Fields(want)
			for _, record := range kept {
				names = append(names, space.name(record.Key))
			}
			require.ElementsMatch(t, strings.Fields(changed), names, "%s:%s", space.store, c.exclusion)
		}
	}
}
