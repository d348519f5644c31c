package drivers

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"

	"github.com/tinedb/tine/internal/base/socket"
	"github.com/tinedb/tine/internal/blob"
)

// link is a kept HTTP connection to a stand-in. Its caller writes the request and
// reads the response itself, where http.Transport would wake two goroutines for each.
type link struct {
	net.Conn
	in  *bufio.Reader
	out *bufio.Writer
}

const maxIdleLinks = 64

func dialLink(ctx context.Context, addr string) (*link, error) {
	conn, err := socket.Dial(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	// Without ReadFrom, which would flush the header apart from the body.
	return &link{conn, bufio.NewReaderSize(conn, 16<<10), bufio.NewWriterSize(struct{ io.Writer }{conn}, 64<<10)}, nil
}

// exchange returns the response's status, and at most limit bytes of its body.
// It closes l unless that can take another request.
func (l *link) exchange(request *http.Request, limit int64) (status int, answer []byte, open bool, err error) {
	stop := context.AfterFunc(request.Context(), func() { _ = l.Close() })
	defer func() {
		open = stop() && open && err == nil
		if !open {
			_ = l.Close()
		}
	}()
	if err = request.Write(l.out); err == nil {
		err = l.out.Flush()
	}
	if err != nil {
		return 0, nil, false, err
	}
	response, err := http.ReadResponse(l.in, request) //nolint:bodyclose // that would read the rest
	if err != nil {
		return 0, nil, false, err
	}
	answer = blob.Buffer(min(max(response.ContentLength, 0), limit))
	_, err = io.ReadFull(response.Body, answer)
	return response.StatusCode, answer, !response.Close && response.ContentLength == int64(len(answer)), err
}
