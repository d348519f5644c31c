package bucket

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRequestsKeepTheIDsOfEarlierReleases(t *testing.T) {
	texts := []string{"", "plain/key 1", `a"b\c`, "tab\t", "é\xff\x7f"}
	require.Equal(t, fmt.Sprintf("%q", texts), Quote(texts...))
	for _, text := range texts {
		for _, body := range []any{text, texts} {
			require.Equal(t, sha256.Sum256(fmt.Appendf(nil, "%q %q", Quote(text), body)), Request{ID: Quote(text)}.digest(body))
		}
	}
}
