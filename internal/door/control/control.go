// Package control serves the control API: HTTP with JSON, behind the admin token.
package control

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"net/http"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/branch"
)

type none struct{}

// New returns the handler for /v1/. An empty token admits nobody.
func New(service api.Service, token string) http.Handler {
	calls := map[string]http.HandlerFunc{
		"/v1/fork":        call(service.Fork),
		"/v1/open":        call(service.Open),
		"/v1/renew":       call(noReply(service.Renew)),
		"/v1/accept-loss": call(noReply(service.AcceptLoss)),
		"/v1/discard":     call(noReply(service.Discard)),
		"/v1/list":        call(service.List),
		"/v1/diff":        call(service.Diff),
		"/v1/merge":       call(service.Merge),
		"/v1/log":         call(service.Log),
		"/v1/revert":      call(service.Revert),
		"/v1/reset":       call(service.Reset),
		"/v1/rebase":      call(service.Rebase),
		"/v1/usage":       call(service.Usage),
		"/v1/top":         call(service.Top),
		"/v1/rescan":      call(service.Rescan),
		"/v1/detach":      call(service.Detach),
		"/v1/export":      stream(service.ExportRows),
		"/v1/status":      call(func(ctx context.Context, _ none) (api.Status, error) { return service.Status(ctx) }),
	}
	return Guard(token, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		handler, ok := calls[r.URL.Path]
		switch {
		case !ok:
			fail(w, branch.ErrNotFound.Withf("no call at %q; use /v1/ and fork, open, renew, discard, list, diff, merge or status", r.URL.Path))
		case r.Method == http.MethodPost, r.Method == http.MethodGet && r.URL.Path == "/v1/status":
			handler(w, r)
		default:
			w.Header().Set("Allow", http.MethodPost)
			reply(w, http.StatusMethodNotAllowed, branch.ErrInvalid.Withf("%s takes POST, with a JSON body", r.URL.Path))
		}
	}))
}

// Guard passes on only the requests that bear the admin token, or that Scoped has admitted.
func Guard(token string, next http.Handler) http.Handler {
	want := sha256.Sum256([]byte(token))
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		given := bearer(r)
		got := sha256.Sum256([]byte(given))
		admin := given != "" && subtle.ConstantTimeCompare(got[:], want[:]) == 1
		if !admin && r.Context().Value(admittedKey{}) == nil {
			w.Header().Set("WWW-Authenticate", `Bearer realm="tine"`)
			fail(w, branch.ErrDenied.Withf("missing or wrong admin token; set TINE_TOKEN, or send 'Authorization: Bearer TOKEN'"))
			return
		}
		next.ServeHTTP(w, r)
	})
}

func call[Request, Reply any](fn func(context.Context, Request) (Reply, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var request Request
		if err := decode(w, r, &request); err != nil {
			fail(w, err)
			return
		}
		result, err := fn(r.Context(), request)
		if err != nil {
			fail(w, err)
			return
		}
		reply(w, http.StatusOK, result)
	}
}

func noReply[Request any](fn func(context.Context, Request) error) func(context.Context, Request) (none, error) {
	return func(ctx context.Context, request Request) (none, error) { return none{}, fn(ctx, request) }
}
