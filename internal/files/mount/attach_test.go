package mount

import "testing"

func TestFusermountIsFoundWhateverThePath(t *testing.T) {
	t.Setenv("PATH", "/nowhere")
	if err := fusermount(nil, "--version"); err != nil {
		t.Fatal(err)
	}
}
