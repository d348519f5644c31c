package combine_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAStepsPatchApplies(t *testing.T) {
	rollout := onMain(t).fork()
	rollout.sh(repository + `printf '\0' >image`)
	rollout.put("a\n", nil)
	checkpoint := rollout.fork()
	rollout.sh(`put 30 step; rm -r sub; mkdir -p 'new dir'; printf tail >'new dir/f'; ln -s code link; chmod +x code; printf '\0\0' >image; save step`)
	rollout.put("b\n", nil)

	objects := shared.Tine(t, "diff", rollout.Name, "--against", checkpoint.Name, "--patch=objects")
	require.Contains(t, objects, "+++ b/"+rollout.area+"\n@@ -1 +1 @@\n-a\n+b\n")
	files := shared.Tine(t, "diff", rollout.Name, "--against", checkpoint.Name, "--patch=files")
	require.Contains(t, files, "Not shown: "+rollout.area+"/image is binary\n")
	patch := filepath.Join(t.TempDir(), "patch")
	require.NoError(t, os.WriteFile(patch, []byte(files), 0o600))
	for _, tool := range []string{"git apply", "patch -sp1"} {
		checkpoint.fork().sh(`cd ..; ` + tool + ` <` + patch + `; diff -r --no-dereference -x .git -x image $0 ` + rollout.root + `/$0; test -x $0/code`)
	}
}
