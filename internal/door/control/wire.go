package control

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"os"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/branch"
)

// MaxRequestBytes bounds a request's body.
const MaxRequestBytes = 4 << 20

// bodyTimeout bounds how long a call holds its room before its body has arrived.
const bodyTimeout = 10 * time.Second

var statuses = map[branch.Code]int{
	branch.ErrInvalid.Code:     http.StatusBadRequest,
	branch.ErrDenied.Code:      http.StatusUnauthorized,
	branch.ErrNotFound.Code:    http.StatusNotFound,
	branch.ErrExists.Code:      http.StatusConflict,
	branch.ErrReadOnly.Code:    http.StatusConflict,
	branch.ErrOvertaken.Code:   http.StatusConflict,
	branch.ErrIncomplete.Code:  http.StatusConflict,
	branch.ErrOwned.Code:       http.StatusConflict,
	branch.ErrDiscarded.Code:   http.StatusGone,
	branch.ErrLimit.Code:       http.StatusRequestEntityTooLarge,
	branch.ErrUnsupported.Code: http.StatusUnprocessableEntity,
	branch.ErrBusy.Code:        http.StatusTooManyRequests,
	branch.ErrUnavailable.Code: http.StatusServiceUnavailable,
}

// decode reads exactly one JSON object with no unknown field, so that a
// misspelt "dry_run" cannot land a merge. An empty body is an empty object.
func decode(w http.ResponseWriter, r *http.Request, request any) error {
	connection := http.NewResponseController(w)
	_ = connection.SetReadDeadline(time.Now().Add(bodyTimeout))
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, MaxRequestBytes))
	if errors.Is(err, errCrowded) {
		return errCrowded
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return branch.ErrBusy.Withf("the request's body did not arrive within %v; try again", bodyTimeout)
	}
	_ = connection.SetReadDeadline(time.Time{}) // a call may take longer
	if _, ok := errors.AsType[*http.MaxBytesError](err); ok {
		return branch.ErrLimit.Withf("the request is over %d MiB; split it into several", MaxRequestBytes>>20)
	}
	if err != nil {
		return branch.ErrInvalid.Withf("reading the request: %v", err)
	}
	body = bytes.TrimSpace(body)
	if len(body) == 0 {
		return nil
	}
	if body[0] != '{' || !utf8.Valid(body) {
		return branch.ErrInvalid.Withf("the request must be a JSON object, in UTF-8")
	}
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	err = decoder.Decode(request)
	if mistyped, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		return branch.ErrInvalid.Withf("field %q cannot be %s; it takes %s", mistyped.Field, mistyped.Value, mistyped.Type)
	}
	if err != nil {
		return branch.ErrInvalid.Withf("bad JSON in the request: %s", strings.TrimPrefix(err.Error(), "json: "))
	}
	if decoder.InputOffset() != int64(len(body)) {
		return branch.ErrInvalid.Withf("the request must be one JSON object, with nothing after it")
	}
	return nil
}

func fail(w http.ResponseWriter, err error) {
	if errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded) {
		err = branch.ErrUnavailable.Withf("%v; try again with the same request id", err)
	}
	body := branch.AsError(err)
	status := cmp.Or(statuses[body.Code], http.StatusInternalServerError)
	if overload, ok := errors.AsType[*branch.OverloadError](err); ok {
		seconds := int(overload.RetryAfter.Seconds())
		w.Header().Set("Retry-After", strconv.Itoa(seconds))
		reply(w, status, api.Failure{Error: *body, RetryAfter: seconds})
		return
	}
	switch status {
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		w.Header().Set("Retry-After", "1")
	case http.StatusInternalServerError:
		slog.Error("control call failed", "error", err)
	}
	reply(w, status, body)
}

func reply(w http.ResponseWriter, status int, body any) {
	encoded, err := json.Marshal(body)
	if err != nil {
		fail(w, err)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.WriteHeader(status)
	_, _ = w.Write(append(encoded, '\n'))
}
