// Package drivers keeps blobs on other machines: in an S3 bucket, or on replicated stand-in servers.
package drivers

import (
	"context"
	"net/url"
	"slices"
	"strings"

	"github.com/tinedb/tine/internal/blob"
	"github.com/tinedb/tine/internal/branch"
)

// The one bucket of an S3 stand-in, and the access key that opens it.
const (
	StandinBucket = "tine"
	StandinUser   = "tine"
	StandinRegion = "us-east-1"
)

// Open returns the driver that location names. It contacts no server.
//
//	/path or file:///path                     a directory
//	s3://[KEY:SECRET@]BUCKET[?endpoint=URL&region=R&encryption=KIND&kms-key=ID&kms-context=KEY=VALUE]
//	standin+file://SECRET@HOST:PORT,...       replicated file stand-ins
//	standin+s3://SECRET@HOST:PORT,...         replicated S3 stand-ins
//
// Errors never repeat location, which may hold a secret.
func Open(ctx context.Context, location string) (blob.Driver, error) {
	scheme, rest, _ := strings.Cut(location, "://")
	switch {
	case Directory(location) != "":
		return blob.OpenDir(Directory(location))
	case scheme == "s3":
		config, err := parseS3(location)
		if err != nil {
			return nil, err
		}
		return OpenS3(ctx, config)
	case strings.HasPrefix(scheme, "standin+"):
		escaped, addrs, ok := strings.Cut(rest, "@")
		secret, err := url.QueryUnescape(escaped)
		if !ok || err != nil {
			return nil, branch.ErrInvalid.Withf("a stand-in URL reads %s://SECRET@HOST:PORT,HOST:PORT", scheme)
		}
		set, err := OpenStandins(strings.TrimPrefix(scheme, "standin+"), secret, strings.Split(addrs, ","))
		if err != nil {
			return nil, err
		}
		return set, nil
	}
	return nil, branch.ErrInvalid.Withf("a store is a directory, or a URL that starts with file:///, s3://, standin+file:// or standin+s3://")
}

// Directory returns the path that a location names, or "" if it is not a directory.
func Directory(location string) string {
	if strings.HasPrefix(location, "file:///") {
		return strings.TrimPrefix(location, "file://")
	} else if strings.Contains(location, "://") {
		return ""
	}
	return location
}

// StandinURL is the location of a set of stand-ins of one kind, "file" or "s3".
func StandinURL(kind, secret string, addrs []string) string {
	return "standin+" + kind + "://" + url.QueryEscape(secret) + "@" + strings.Join(addrs, ",")
}

func parseS3(location string) (S3Config, error) {
	u, err := url.Parse(location)
	if err != nil || u.Host == "" || strings.Trim(u.Path, "/") != "" {
		return S3Config{}, branch.ErrInvalid.Withf("an S3 URL reads s3://[KEY:SECRET@]BUCKET[?endpoint=URL&region=REGION], with no path")
	}
	query := u.Query()
	for name := range query {
		if !slices.Contains([]string{"endpoint", "region", "encryption", "kms-key", "kms-context"}, name) {
			return S3Config{}, branch.ErrInvalid.Withf("an S3 URL takes endpoint, region, encryption, kms-key and kms-context, not %q", name)
		}
	}
	kmsContext, err := parseContext(query["kms-context"])
	secret, _ := u.User.Password()
	return S3Config{
		Bucket: u.Host, Endpoint: query.Get("endpoint"), Region: query.Get("region"),
		AccessKey: u.User.Username(), Secret: secret, KMSContext: kmsContext, Encryption: query.Get("encryption"), KMSKey: query.Get("kms-key"),
	}, err
}

// parseContext reads pairs, or the one word none.
func parseContext(pairs []string) (map[string]string, error) {
	if pairs == nil {
		return nil, nil
	}
	parsed := map[string]string{}
	for _, pair := range pairs {
		key, value, isPair := strings.Cut(pair, "=")
		switch {
		case isPair && key != "":
			parsed[key] = value
		case pair != "none" || len(pairs) > 1:
			return nil, branch.ErrInvalid.Withf("kms-context is none, or KEY=VALUE once for each pair, not %q", pair)
		}
	}
	return parsed, nil
}
