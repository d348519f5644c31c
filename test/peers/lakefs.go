package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"

	"github.com/tinedb/tine/internal/bench"
)

type lakeFS struct {
	url, key, secret, repository string

	http      *http.Client
	lostRaces atomic.Int64
}

type fields = map[string]string

func newLakeFS(ctx context.Context, url, key, secret, repository string) (*lakeFS, error) {
	l := &lakeFS{url: url, key: key, secret: secret, repository: repository, http: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 1024}}}
	_, err := l.post(ctx, "", fields{"name": repository, "storage_namespace": "local://" + repository})
	return l, err
}

func (l *lakeFS) post(ctx context.Context, path string, body fields) (status int, _ error) {
	text, err := json.Marshal(body)
	if err != nil {
		return 0, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, l.url+"/api/v1/repositories"+path, bytes.NewReader(text))
	if err != nil {
		return 0, err
	}
	request.SetBasicAuth(l.key, l.secret)
	request.Header.Set("Content-Type", "application/json")
	response, err := l.http.Do(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode >= http.StatusMultipleChoices {
		err = fmt.Errorf("%s: %s: %s", path, response.Status, answer)
	}
	return response.StatusCode, err
}

func (l *lakeFS) fork(ctx context.Context, name string) error {
	_, err := l.post(ctx, "/"+l.repository+"/branches", fields{"name": name, "source": "main"})
	return err
}

func (l *lakeFS) bucket(_ context.Context, branch string) (bucket, error) {
	return bucket{bench.S3Client(l.url, "us-east-1", l.key, l.secret), l.repository, branch + "/"}, nil
}

func (l *lakeFS) seal(ctx context.Context, branch string) error {
	_, err := l.post(ctx, "/"+l.repository+"/branches/"+branch+"/commits", fields{"message": "done"})
	return err
}

func (l *lakeFS) merge(ctx context.Context, branch string) error {
	const attempts = 100
	for attempt := 1; ; attempt++ {
		status, err := l.post(ctx, "/"+l.repository+"/refs/"+branch+"/merge/main", fields{})
		if status != http.StatusLocked && status != http.StatusTooManyRequests || attempt == attempts {
			return err
		}
		l.lostRaces.Add(1)
	}
}
