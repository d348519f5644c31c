// Package page serves the status page. Its files hold nothing of the cluster:
// the page asks for the admin token, and reads the control API with it.
package page

import (
	"embed"
	"net/http"
)

//go:embed static
var static embed.FS

// Serve adds the page to mux, at the root.
func Serve(mux *http.ServeMux) {
	file := func(w http.ResponseWriter, r *http.Request) {
		name := r.URL.Path
		if name == "/" {
			name = "/static/page.html"
		}
		w.Header().Set("Content-Security-Policy", "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		http.ServeFileFS(w, r, static, name)
	}
	mux.HandleFunc("GET /{$}", file)
	mux.HandleFunc("GET /static/{name}", file)
}
