// Package s3 is the S3 door: one bucket, in the branch that the credentials name.
package s3

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/tinedb/tine/internal/base/beat"
	"github.com/tinedb/tine/internal/base/s3wire"
	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
	"github.com/tinedb/tine/internal/door/pace"
	"github.com/tinedb/tine/internal/door/usage"
	"github.com/tinedb/tine/internal/objects/bucket"
)

// stallLimit is how long a client may go without sending or taking any of a body.
const stallLimit = 2 * time.Minute

// Config describes the bucket to its clients.
type Config struct {
	Name   string
	Region string
	Host   string // if set, the bucket also answers at Name.Host
	Memory int64  // for the bodies in progress; 256 MiB
	Pacer  *pace.Pacer
	Usage  *usage.Ledger
}

// Door answers S3 requests.
type Door struct {
	directory branch.Directory
	bucket    *bucket.Bucket
	config    Config
	admission *admission
	listings  *admission // apart, since they cannot queue behind the transfers
}

// New returns a door. It must be given requests whose paths have not been cleaned.
func New(directory branch.Directory, b *bucket.Bucket, config Config) *Door {
	memory := cmp.Or(config.Memory, 256<<20)
	return &Door{directory: directory, bucket: b, config: config, admission: newAdmission(memory), listings: newAdmission(memory / 4)}
}

// call is one request.
type call struct {
	*Door
	*s3wire.Request
	ctx  context.Context
	w    http.ResponseWriter
	view *branch.View
	key  string

	scope     branch.Scope
	operation *operation
	used      *usage.Request // nil until the caller has proved its branch
}

func (d *Door) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	c := &call{Door: d, ctx: r.Context(), w: w}
	defer func() { c.used.End() }()
	if err := c.serveAcrossRebases(r); err != nil {
		failure := translate(c.explainMove(err))
		if errors.Is(failure, s3wire.InternalError) && c.ctx.Err() == nil {
			slog.Error("an S3 request failed", "method", r.Method, "path", r.URL.Path, "error", err)
		}
		c.countRefusal(failure)
		failure.Send(w)
	}
}

func (c *call) serve(r *http.Request) (err error) {
	if r.ContentLength != 0 {
		r = r.WithContext(c.ctx) // net/http must still see its own Body
		r.Body = patientBody{r.Body, http.NewResponseController(c.w)}
	} else if r.Header.Get("Expect") != "" {
		c.w.WriteHeader(http.StatusContinue) // net/http would not, and botocore then misreads the next reply
	}
	name, key := c.locate(r)
	if name == c.config.Name && key == "" && isForm(r) {
		return c.postObject(r)
	}
	c.Request, err = s3wire.Authenticate(r, c.open)
	if err != nil {
		return err
	}
	c.startAccount(r.Method)
	c.key = key
	if r.ContentLength != 0 && r.Method == http.MethodGet {
		if err := skipBody(r); err != nil {
			return err
		}
	}
	if c.isRetry() {
		c.outwaitRebase()
	}
	if c.isPlainWrite() {
		var ticket *beat.Ticket
		c.ctx, ticket = c.bucket.Gather(c.ctx, c.view, r.ContentLength)
		defer ticket.Use()
	}
	leave, err := c.config.Pacer.Enter(c.ctx, c.view.Branch)
	if err != nil {
		return err
	}
	defer leave()
	if r.ContentLength != 0 {
		leave, err := c.admission.admit(c.ctx, c.view.Branch, r.ContentLength)
		if err != nil {
			return err
		}
		defer leave()
	}
	switch {
	case name == "" && key == "" && r.Method == http.MethodGet:
		return c.route(serviceRoutes)
	case name == c.config.Name && key == "":
		return c.route(bucketRoutes)
	case name == c.config.Name:
		return c.route(objectRoutes)
	case key == "" && r.Method == http.MethodPut:
		return s3wire.AccessDenied.Withf("a branch has one bucket, %q, and cannot create another", c.config.Name)
	}
	return c.noSuchBucket(name)
}

// isPlainWrite reports whether the request puts or deletes an object, and its client is not waiting to be asked for the body.
func (c *call) isPlainWrite() bool {
	writes := c.Method == http.MethodPut || c.Method == http.MethodDelete
	return writes && c.key != "" && c.Header["Expect"] == nil && !c.Query.Has("uploadId")
}

func (c *call) noSuchBucket(name string) error {
	return s3wire.NoSuchBucket.Withf("there is no bucket %q; a branch has one bucket, %q", name, c.config.Name)
}

// open is the s3wire.Secrets that chooses the call's branch.
func (c *call) open(accessKey string) (string, error) {
	access, err := c.directory.Open(c.ctx, accessKey)
	secret := access.Secret
	c.scope = access.Scope
	if access.IsGone() {
		access, err = c.directory.Follow(c.ctx, access.View)
	}
	c.view = access.View
	return secret, err
}

func (d *Door) locate(r *http.Request) (name, key string) {
	path := strings.TrimPrefix(r.URL.Path, "/")
	host, _, _ := strings.Cut(r.Host, ":")
	if domain, ok := strings.CutPrefix(host, d.config.Name+"."); ok && (domain == d.config.Host || domain == "localhost") {
		return d.config.Name, path
	}
	name, key, _ = strings.Cut(path, "/")
	return name, key
}

var translations = map[branch.Code]*s3wire.Error{
	branch.ErrInvalid.Code:     s3wire.InvalidArgument,
	branch.ErrDenied.Code:      s3wire.InvalidAccessKeyID,
	branch.ErrDiscarded.Code:   s3wire.InvalidAccessKeyID,
	branch.ErrReadOnly.Code:    s3wire.AccessDenied,
	branch.ErrLimit.Code:       s3wire.QuotaExceeded,
	branch.ErrUnsupported.Code: s3wire.NotImplemented,
	branch.ErrBusy.Code:        s3wire.SlowDown,
	branch.ErrUnavailable.Code: s3wire.ServiceUnavailable,
}

func translate(err error) *s3wire.Error {
	if errors.Is(err, blob.ErrArchived) {
		return s3wire.InvalidObjectState.Withf("%v", blob.ErrArchived)
	}
	if kind, ok := translations[branch.AsError(err).Code]; ok {
		return kind.Withf("%v", err)
	}
	return s3wire.AsError(err)
}

// patientBody fails once the client has sent nothing for stallLimit.
type patientBody struct {
	io.ReadCloser
	control *http.ResponseController
}

func (b patientBody) Read(p []byte) (int, error) {
	_ = b.control.SetReadDeadline(time.Now().Add(stallLimit))
	defer func() { _ = b.control.SetReadDeadline(time.Time{}) }()
	return b.ReadCloser.Read(p)
}

// limitStall has the next write fail if the client does not take it in time. The server lifts that after the response.
func (c *call) limitStall() {
	_ = http.NewResponseController(c.w).SetWriteDeadline(time.Now().Add(stallLimit))
}

// skipBody reads one that means nothing. The server would do so before it answers, with no limit on the time, while the answer holds its room.
func skipBody(r *http.Request) error {
	_, err := io.CopyN(io.Discard, r.Body, callBytes)
	switch {
	case errors.Is(err, io.EOF):
		return nil
	case err == nil:
		return s3wire.InvalidRequest.Withf("a %s request takes no body", r.Method)
	case errors.Is(err, os.ErrDeadlineExceeded):
		return s3wire.RequestTimeout
	}
	return s3wire.IncompleteBody
}

// readXML decodes the request's body, which its checksums cover.
func (c *call) readXML(into any) error {
	body, err := c.OpenBody()
	if err != nil {
		return err
	}
	if _, err := body.MD5(c.Header); err != nil {
		return err
	}
	if !c.Query.Has("uploadId") { // there the checksum is the object's
		if _, _, err := body.Checksum(c.Header, nil); err != nil {
			return err
		}
	}
	return s3wire.ReadXML(body, into, c.operation.takesElement)
}

func (c *call) noContent() error {
	c.w.WriteHeader(http.StatusNoContent)
	return nil
}

// send gives a long listing room as a download has, since its client may be as slow. It is in memory already, so it cannot wait for that.
func (c *call) send(doc *s3wire.Document) error {
	if doc.Len() > callBytes {
		if c.Method == http.MethodGet {
			leave, err := c.listings.take(c.ctx, c.view.Branch, 2*int64(doc.Len()), 0)
			if err != nil {
				return err
			}
			defer leave()
		}
		c.limitStall()
	}
	doc.Send(c.w)
	return nil
}
