package main

import (
	"bytes"
	"io"
	"log"
	"net/http"
	"net/http/httputil"
	"time"
)

// slowBucket passes each request on to an S3 server, after a wait.
func slowBucket(server string, wait time.Duration, counted *calls) http.Handler {
	forward := &httputil.ReverseProxy{
		Rewrite:   func(r *httputil.ProxyRequest) { r.Out.URL.Scheme, r.Out.URL.Host = "http", server }, // the Host header is signed, and stays
		Transport: &http.Transport{MaxIdleConnsPerHost: 1024, DisableCompression: true},
		ErrorLog:  log.New(io.Discard, "", 0), // a caller that gives up is no news
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		kind := r.Method
		switch query := r.URL.Query(); {
		case query.Has("list-type"), query.Has("versions"):
			kind = "LIST"
		case query.Has("delete"):
			body, err := io.ReadAll(r.Body)
			if err != nil {
				http.Error(w, err.Error(), http.StatusBadRequest)
				return
			}
			kind, r.Body = "DELETE of many", io.NopCloser(bytes.NewReader(body))
			counted.note("bucket: keys in those", bytes.Count(body, []byte("<Key>")), 0)
		}
		counted.note("bucket: "+kind, 1, wait)
		forward.ServeHTTP(w, r)
	})
}
