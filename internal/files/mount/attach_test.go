package mount

import (
	"os"
	"testing"
)

func TestFusermountIsFoundWhateverThePath(t *testing.T) {
	if _, err := os.Stat("/bin/fusermount3"); err != nil {
		t.Skip(err)
	}
	t.Setenv("PATH", "/nowhere")
	if err := fusermount(nil, "--version"); err != nil {
		t.Fatal(err)
	}
}
