package filedoor

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/tinedb/tine/internal/base/rpc"
	"github.com/tinedb/tine/internal/branch"
	filewire "github.com/tinedb/tine/internal/files/wire"
)

const (
	// webPiece is how much of a file a request holds in memory, and maxTransfers how many of them a branch may have at once.
	webPiece, maxTransfers = 2 << 20, 32
	// webStall is how long a client may take over one piece.
	webStall = 2 * time.Minute
)

// Web serves the file door over HTTP, and passes other requests to next. It offers the door's own calls, and
// whole files for clients that have only HTTP. Those requests become calls too, so they meet every check that calls do.
func Web(calls *rpc.Server, next http.Handler) http.Handler {
	w := &web{server: calls, calls: calls.Direct(), transfers: map[string]int{}}
	routes := map[string]func(*webRequest) error{
		"GET /.tine/file": w.read, "PUT /.tine/file": w.write, "DELETE /.tine/file": w.remove, "GET /.tine/dir": w.list,
	}
	return http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, filewire.CallsPath) {
			http.StripPrefix(filewire.CallsPath, calls).ServeHTTP(out, r)
		} else if route := routes[r.Method+" "+r.URL.Path]; route != nil {
			w.serve(&webRequest{Request: r, web: w, out: out}, route)
		} else {
			next.ServeHTTP(out, r)
		}
	})
}

type web struct {
	server *rpc.Server
	calls  *rpc.Client

	mu        sync.Mutex
	transfers map[string]int // by user
}

type webRequest struct {
	*http.Request
	web          *web
	out          http.ResponseWriter
	user, secret string
	query        url.Values
	piece        *rpc.Hold // the room for the one that is in memory
	path         string    // in the tree; it is in the query, since proxies tidy a URL's path
}

func webCall[Body, Reply any](r *webRequest, method rpc.Method[filewire.Request[Body], Reply], body Body) (*Reply, error) {
	return method.Call(r.Context(), r.web.calls, &filewire.Request[Body]{User: r.user, Secret: r.secret, Body: body})
}

var webStatuses = map[branch.Code]int{
	branch.ErrDenied.Code:      http.StatusUnauthorized,
	branch.ErrInvalid.Code:     http.StatusBadRequest,
	branch.ErrNotFound.Code:    http.StatusNotFound,
	branch.ErrDiscarded.Code:   http.StatusGone,
	branch.ErrBusy.Code:        http.StatusTooManyRequests,
	branch.ErrInternal.Code:    http.StatusInternalServerError,
	branch.ErrUnavailable.Code: http.StatusServiceUnavailable,
}

func (w *web) serve(r *webRequest, route func(*webRequest) error) {
	r.out.Header().Set("Cache-Control", "no-store")
	r.out.Header().Set("X-Content-Type-Options", "nosniff")
	r.out.Header().Set("Content-Type", "application/json")
	err := w.admit(r)
	if err == nil {
		defer w.count(r.user, -1)
		defer func() { r.piece.Release() }()
		err = route(r)
	}
	if err == nil {
		return
	}
	r.piece.Release()
	r.bePatient()
	_, _ = io.Copy(io.Discard, r.Body) // a client that is still sending would miss the answer
	failure := branch.AsError(err)
	r.out.WriteHeader(cmp.Or(webStatuses[failure.Code], http.StatusConflict))
	_ = json.NewEncoder(r.out).Encode(failure)
}

// unheededHeaders would narrow a change, or say how to read its body. To make it without them could overwrite what its client meant to keep.
var unheededHeaders = []string{"Content-Range", "Content-Encoding", "If-Match", "If-None-Match", "If-Unmodified-Since"}

// admit checks the credentials before anything is held for a request.
func (w *web) admit(r *webRequest) (err error) {
	r.user, r.secret, _ = r.BasicAuth()
	if _, err := webCall(r, filewire.ProbeCall, filewire.None{}); err != nil {
		return err
	}
	if r.query, err = url.ParseQuery(r.URL.RawQuery); err != nil || len(r.query["path"]) != 1 {
		return branch.ErrInvalid.Withf("give one path, percent-encoded, as in ?path=src/main.go")
	}
	for _, name := range unheededHeaders {
		if r.Method != http.MethodGet && r.Header.Get(name) != "" {
			return branch.ErrInvalid.Withf("a change of a file takes no %s header: it replaces or removes all of it, as sent and with no condition", name)
		}
	}
	r.path = r.query.Get("path")
	if w.count(r.user, 1) > maxTransfers {
		w.count(r.user, -1)
		return branch.ErrBusy.Withf("the branch has %d requests for files in progress; try again", maxTransfers)
	}
	return nil
}

func (w *web) count(user string, more int) int {
	w.mu.Lock()
	defer w.mu.Unlock()
	n := w.transfers[user] + more
	w.transfers[user] = n
	if n == 0 {
		delete(w.transfers, user)
	}
	return n
}

// bePatient gives the client time for one more piece.
func (r *webRequest) bePatient() {
	connection, deadline := http.NewResponseController(r.out), time.Now().Add(webStall)
	if r.ContentLength != 0 {
		_ = connection.SetReadDeadline(deadline)
	}
	_ = connection.SetWriteDeadline(deadline)
}

// makeRoom gives up the last piece, and waits until the node has room for the next.
func (r *webRequest) makeRoom(size int) (err error) {
	r.piece.Release()
	ctx, cancel := context.WithTimeout(r.Context(), webStall)
	defer cancel()
	r.piece, err = r.web.server.Hold(ctx, r.out, size)
	return err
}

// read sends one version of a file. If that is reclaimed meanwhile, the reply is cut short of its length.
func (*web) read(r *webRequest) error {
	if err := r.makeRoom(webPiece); err != nil {
		return err
	}
	reply, err := webCall(r, filewire.StatCall, filewire.StatRequest{Path: r.path, Inline: webPiece})
	if err != nil {
		return err
	}
	if err := reply.File.Readable(); err != nil {
		return err
	}
	r.out.Header().Set("Content-Type", "application/octet-stream")
	r.out.Header().Set("Content-Length", strconv.FormatInt(reply.File.Size, 10))
	send := func(data []byte) {
		r.bePatient()
		if err := r.piece.Write(r.out, data); err != nil {
			panic(http.ErrAbortHandler)
		}
	}
	if reply.Data != nil {
		send(reply.Data)
		return nil
	}
	for piece := range reply.File.Pieces(webPiece) {
		if err := r.makeRoom(webPiece); err != nil {
			panic(http.ErrAbortHandler)
		}
		data, err := webCall(r, filewire.ReadCall, piece)
		if err != nil {
			panic(http.ErrAbortHandler)
		}
		send(*data)
	}
	return nil
}

// write stores the body, and then shows all of it in one commit. It makes the file and its directories if need be.
func (*web) write(r *webRequest) error {
	op := filewire.Op{Verb: filewire.Create, Path: r.path, Mode: 0o644, Parents: true, Edit: filewire.Edit{Keep: new(int64)}}
	if r.query.Has("mode") {
		mode, err := strconv.ParseUint(r.query.Get("mode"), 8, 9)
		if err != nil {
			return branch.ErrInvalid.Withf("a mode is three octal digits, as in mode=755")
		}
		op.Edit.Mode = new(fs.FileMode(mode))
	}
	for offset := int64(0); ; offset += webPiece {
		data, err := r.receive()
		if err != nil {
			return err
		}
		if len(data) < webPiece {
			op.Edit.Writes = append(op.Edit.Writes, filewire.Write{Offset: offset, Data: data})
			return r.commit(op)
		}
		stored, err := webCall(r, filewire.StoreCall, data)
		if err != nil {
			return err
		}
		op.Edit.Writes = append(op.Edit.Writes, filewire.Write{Offset: offset, Stored: stored})
	}
}

// receive returns the next piece of the body.
func (r *webRequest) receive() (data []byte, err error) {
	size := webPiece
	if r.ContentLength >= 0 {
		size = int(min(r.ContentLength, webPiece))
	}
	if err := r.makeRoom(size); err != nil {
		return nil, err
	}
	r.bePatient()
	data, err = io.ReadAll(io.LimitReader(r.piece.Reader(r.Body), webPiece))
	if err != nil {
		return nil, branch.ErrBusy.Withf("the file did not arrive whole, and nothing was written: %v", err)
	}
	return data, nil
}

func (*web) remove(r *webRequest) error {
	return r.commit(filewire.Op{Verb: filewire.Remove, Path: r.path})
}

// commit applies an op at most once for a request id, so that a client can repeat it on another node.
func (r *webRequest) commit(op filewire.Op) error {
	op.Time = time.Now().UnixNano()
	given := r.Header.Get("Tine-Request-Id")
	id := sha256.Sum256([]byte(strings.Join([]string{r.user, r.Method, r.path, cmp.Or(given, rand.Text())}, "\x00")))
	_, err := webCall(r, filewire.ApplyCall, filewire.ApplyRequest{ID: [16]byte(id[:]), Ops: []filewire.Op{op}, Unpinned: given != ""})
	if err == nil {
		r.bePatient()
		r.out.WriteHeader(http.StatusNoContent)
	}
	return err
}

// webEntry is one of a directory's. Names need not be UTF-8, so they are percent-encoded.
type webEntry struct {
	Name     string `json:"name"`
	Kind     string `json:"kind"`
	Mode     uint32 `json:"mode"`
	Size     int64  `json:"size"`
	Modified int64  `json:"modified_ns"`
	Target   string `json:"target,omitempty"`
}

// escape encodes a name so that it can be put in a query as it is.
func escape(name string) string { return strings.ReplaceAll(url.QueryEscape(name), "+", "%20") }

var webKinds = map[fs.FileMode]string{0: "file", fs.ModeDir: "dir", fs.ModeSymlink: "symlink", fs.ModeNamedPipe: "pipe", fs.ModeSocket: "socket"}

// list sends one page of a directory. Its marks let the client see that a merge has come between two, as filewire.ListAll does.
func (*web) list(r *webRequest) error {
	if err := r.makeRoom(webPiece); err != nil {
		return err
	}
	page, err := webCall(r, filewire.ListCall, filewire.ListRequest{Dir: r.path, After: r.query.Get("after")})
	if err != nil {
		return err
	}
	entries := make([]webEntry, len(page.Files))
	for i, f := range page.Files {
		entries[i] = webEntry{escape(f.Name), webKinds[f.Mode.Type()], uint32(f.Mode.Perm()), f.Size, f.Modified, escape(f.Target)}
	}
	r.bePatient()
	text, _ := json.Marshal(map[string]any{"entries": entries, "more": page.More, "merged": page.Marks.Merged, "named": page.Marks.Named})
	_ = r.piece.Write(r.out, append(text, '\n'))
	return nil
}
