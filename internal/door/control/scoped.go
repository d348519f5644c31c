package control

import (
	"context"
	"net/http"
	"strings"
)

// Admitter judges a call made with a token other than the admin's. If the cluster
// issued that token, the context that it returns holds the call to the token's scope.
type Admitter func(ctx context.Context, secret, call string) (scoped context.Context, issued bool, err error)

type admittedKey struct{}

// Scoped lets the calls that admit accepts past the Guard in next.
func Scoped(admit Admitter, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ctx, issued, err := admit(r.Context(), bearer(r), rightFor(r))
		switch body, limited := r.Body.(*charged); {
		case !issued:
			next.ServeHTTP(w, r)
		case err != nil:
			fail(w, err)
		case limited && !body.chargeTo(bearer(r)):
			fail(w, errCrowded)
		default:
			next.ServeHTTP(w, r.WithContext(context.WithValue(ctx, admittedKey{}, true)))
		}
	})
}

// rightFor returns the call as which a request is judged. Whoever may list a branch may see its usage.
func rightFor(r *http.Request) string {
	call := strings.TrimPrefix(r.URL.Path, "/v1/")
	if call == "usage" || call == "top" {
		return "list"
	}
	return call
}

func bearer(r *http.Request) string {
	scheme, secret, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return ""
	}
	return secret
}
