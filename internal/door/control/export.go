package control

import (
	"context"
	"io"
	"log/slog"
	"net/http"

	"github.com/tinedb/tine/api"
)

// script is a reply that is sent as it is written.
type script struct {
	http.ResponseWriter
	begun bool
}

func (s *script) Write(p []byte) (int, error) {
	if !s.begun {
		s.begun = true
		s.Header().Set("Content-Type", "application/sql")
	}
	return s.ResponseWriter.Write(p)
}

// stream breaks the connection if fn fails part of the way through, so that no
// client takes the part for the whole.
func stream(fn func(context.Context, api.ExportRequest, io.Writer) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var request api.ExportRequest
		out := &script{ResponseWriter: w}
		err := decode(w, r, &request)
		if err == nil {
			err = fn(r.Context(), request, out)
		}
		if err != nil && out.begun {
			slog.Error("export failed", "branch", request.Branch, "error", err)
			panic(http.ErrAbortHandler)
		} else if err != nil {
			fail(w, err)
		}
	}
}
