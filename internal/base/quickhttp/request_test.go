package quickhttp

import (
	"bufio"
	"bytes"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

// FuzzParse holds whatever is taken for a usual request to what net/http makes of it, and to where that says it ends.
func FuzzParse(f *testing.F) {
	f.Add([]byte("GET /b/k?x-id=GetObject HTTP/1.1\r\nHost: h:80\r\nx-amz-date: 1 \r\nConnection: keep-alive\r\n\r\n"))
	f.Add([]byte("PUT /b/%2F~(k) HTTP/1.1\r\nhost: h\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\nhi"))
	f.Add([]byte("POST //k? HTTP/1.1\r\nHost: h\r\nTransfer-Encoding: chunked\r\nA: 1\r\n 2\r\n\r\n"))
	f.Fuzz(func(t *testing.T, sent []byte) {
		x, length := &exchange{conn: new(conn), parts: spareParts.Get().(*parts)}, headLength(sent)
		if !x.parse(bytes.Clone(sent[:length])) {
			return
		}
		source := bytes.NewReader(sent)
		buffered := bufio.NewReader(source)
		want, err := http.ReadRequest(buffered)
		require.NoError(t, err)
		require.Equal(t, len(sent)-length, source.Len()+buffered.Buffered())
		summary := func(r *http.Request) []any {
			return []any{r.Method, r.URL, r.RequestURI, r.Proto, r.Host, r.Header, r.ContentLength, r.TransferEncoding, r.Close}
		}
		require.Equal(t, summary(want), summary(&x.request))
	})
}
