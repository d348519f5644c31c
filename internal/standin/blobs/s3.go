package blobs

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"

	"github.com/tinedb/tine/internal/base/codec"
	"github.com/tinedb/tine/internal/base/s3wire"
	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/blob/drivers"
	"github.com/tinedb/tine/internal/branch"
)

// ServeHTTP speaks the part of S3 that the S3 driver uses for blobs.
func (s *server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	switch err := s.serveS3(w, r); {
	case errors.Is(err, blob.ErrMissing):
		s3wire.NoSuchKey.Send(w)
	case errors.Is(err, branch.ErrInvalid):
		s3wire.InvalidArgument.Withf("%v", err).Send(w)
	case err != nil:
		s3wire.AsError(err).Send(w)
	}
}

func (s *server) serveS3(w http.ResponseWriter, raw *http.Request) error {
	r, err := s3wire.Authenticate(raw, func(accessKey string) (string, error) {
		if accessKey != drivers.StandinUser {
			return "", s3wire.InvalidAccessKeyID
		}
		return s.config.Secret, nil
	})
	if err != nil {
		return err
	}
	name, key, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
	switch id := idOf(key); {
	case name != drivers.StandinBucket:
		return s3wire.NoSuchBucket
	case r.Method == http.MethodPut && id.Valid():
		return s.putObject(r, id)
	case r.Method == http.MethodGet && id.Valid():
		return s.getObject(w, r, id)
	case r.Method == http.MethodGet && key == "" && r.Query.Get("list-type") == "2" && r.Query.Get("prefix") == drivers.KeyPrefix:
		return s.listObjects(w, r)
	case r.Method == http.MethodPost && key == "" && r.Query.Has("delete"):
		return s.deleteObjects(w, r)
	case r.Method == http.MethodPost && key == "" && r.Query.Has(drivers.StandinBatch):
		return s.putObjects(r)
	case r.Method == http.MethodPost && key == "" && r.Query.Has(drivers.StandinStretch):
		return s.listStretch(w, r)
	case r.Method == http.MethodPost && key == "" && r.Query.Has(drivers.StandinArrivals):
		return s.listArrivals(w, r)
	}
	return s3wire.NotImplemented.Withf("a stand-in only puts, gets, lists and deletes the blobs under %s", drivers.KeyPrefix)
}

func idOf(key string) blob.ID {
	if id, ok := strings.CutPrefix(key, drivers.KeyPrefix); ok {
		return blob.ID(id)
	}
	return ""
}

func (s *server) putObject(r *s3wire.Request, id blob.ID) error {
	body, err := r.OpenBody()
	if err != nil {
		return err
	}
	stored := make([]byte, id.StoredSize()+1) // the spare byte makes the read reach the body's end
	n, err := io.ReadFull(body, stored)
	if err != nil && err != io.ErrUnexpectedEOF {
		return err
	}
	return s.put(r.Context(), drivers.Piece{ID: id, Stored: stored[:n]})
}

func (s *server) putObjects(r *s3wire.Request) error {
	var blobs []drivers.Piece
	if err := readCBOR(r, &blobs); err != nil {
		return err
	}
	return s.put(r.Context(), blobs...)
}

func (s *server) listStretch(w http.ResponseWriter, r *s3wire.Request) error {
	var stretch drivers.Stretch
	if err := readCBOR(r, &stretch); err != nil {
		return err
	}
	ids, err := s.page(r.Context(), stretch)
	if err == nil {
		sendCBOR(w, ids)
	}
	return err
}

func (s *server) listArrivals(w http.ResponseWriter, r *s3wire.Request) error {
	var since drivers.Bookmark
	err := readCBOR(r, &since)
	if err == nil {
		sendCBOR(w, s.arrivedSince(since))
	}
	return err
}

func sendCBOR(w http.ResponseWriter, value any) {
	answer := codec.Marshal(value)
	w.Header().Set("Content-Length", strconv.Itoa(len(answer)))
	_, _ = w.Write(answer)
}

var bodies = sync.Pool{New: func() any { return new(bytes.Buffer) }}

func readCBOR(r *s3wire.Request, into any) error {
	body, err := r.OpenBody()
	if err != nil {
		return err
	}
	encoded := bodies.Get().(*bytes.Buffer)
	defer bodies.Put(encoded)
	encoded.Reset()
	if _, err := encoded.ReadFrom(io.LimitReader(body, blob.MaxSize)); err != nil {
		return err
	}
	if err := codec.Unmarshal(encoded.Bytes(), into); err != nil {
		return branch.ErrInvalid.Withf("malformed request: %v", err)
	}
	return nil
}

func (s *server) getObject(w http.ResponseWriter, r *s3wire.Request, id blob.ID) error {
	span, err := s3wire.ParseRange(r.Header.Get("Range"), id.StoredSize())
	if err != nil {
		return err
	}
	stored, err := s.get(r.Context(), id, span.Offset, span.Length)
	if err != nil {
		return err
	}
	defer blob.Recycle(stored)
	span.Length = int64(len(stored))
	if span.Length == 0 {
		return s3wire.InvalidRange
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	span.Send(w, id.StoredSize())
	_, _ = w.Write(stored) // a client that has gone needs no answer
	return nil
}

func (s *server) listObjects(w http.ResponseWriter, r *s3wire.Request) error {
	after := max(idOf(r.Query.Get("start-after")), blob.ID(r.Query.Get("continuation-token")))
	ids, err := s.page(r.Context(), drivers.Stretch{From: after.Next(), To: blob.EndID})
	if err != nil {
		return err
	}
	doc := s3wire.NewDocument("ListBucketResult").Bool("IsTruncated", len(ids) == drivers.PageSize)
	if len(ids) == drivers.PageSize {
		doc.Text("NextContinuationToken", string(ids[drivers.PageSize-1]))
	}
	for _, id := range ids {
		doc.Open("Contents").Text("Key", drivers.KeyPrefix+string(id)).Close()
	}
	doc.Send(w)
	return nil
}

func (s *server) deleteObjects(w http.ResponseWriter, r *s3wire.Request) error {
	body, err := r.OpenBody()
	if err != nil {
		return err
	}
	var request s3wire.Delete
	if err := s3wire.ReadXML(body, &request, func(string) bool { return true }); err != nil {
		return err
	}
	ids := make([]blob.ID, len(request.Objects))
	for i, object := range request.Objects {
		ids[i] = idOf(object.Key)
	}
	if err := s.delete(r.Context(), ids); err != nil {
		return err
	}
	s3wire.NewDocument("DeleteResult").Send(w)
	return nil
}
