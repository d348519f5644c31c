package client

import (
	"cmp"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/tinedb/tine/api"
)

// Branch is everything that opens one branch, and nothing else.
type Branch struct {
	api.Fork
	Doors api.Doors `json:"doors"`
}

func newBranch(fork api.Fork, doors api.Doors) Branch {
	doors.SQL = putFirst(fork.Nearest.SQL, doors.SQL)
	doors.S3, doors.File = putFirst(fork.Nearest.S3, doors.S3), putFirst(fork.Nearest.File, doors.File)
	fork.Nearest = api.Nearest{}
	return Branch{fork, doors}
}

func putFirst(door string, doors []string) []string {
	if door == "" {
		return doors
	}
	return append([]string{door}, slices.DeleteFunc(slices.Clone(doors), func(other string) bool { return other == door })...)
}

// Via returns the branch with the doors of the nth node, counting round, in first place.
func (b Branch) Via(n int) Branch {
	for _, doors := range []*[]string{&b.Doors.SQL, &b.Doors.S3, &b.Doors.File} {
		if len(*doors) > 0 {
			i := n % len(*doors)
			*doors = slices.Concat((*doors)[i:], (*doors)[:i])
		}
	}
	return b
}

// connectTimeout is in seconds. It is longer than a login waits for a busy node's pool.
const connectTimeout = "&connect_timeout=35"

// DatabaseURL returns the branch's PostgreSQL URL. It names one node, as some drivers require.
func (b Branch) DatabaseURL() string { return b.databaseURL(first(b.Doors.SQL)) + connectTimeout }

// FailoverDatabaseURL names every node, for drivers that try them in turn, as libpq and pgx do.
func (b Branch) FailoverDatabaseURL() string {
	return b.databaseURL(strings.Join(b.Doors.SQL, ",")) + connectTimeout
}

func (b Branch) databaseURL(host string) string {
	u := url.URL{
		Scheme:   "postgresql",
		User:     url.UserPassword(b.sqlUser(), b.Credentials.Secret),
		Host:     host,
		Path:     "/" + b.Doors.Database,
		RawQuery: "sslmode=" + b.sslMode(),
	}
	return u.String()
}

func (b Branch) sqlUser() string { return cmp.Or(b.Credentials.SQLUser, b.Credentials.User) }

func (b Branch) sslMode() string {
	if b.Doors.TLS {
		return "verify-full"
	}
	return "disable"
}

// S3Endpoint returns the URL of the first S3 door.
func (b Branch) S3Endpoint() string {
	if b.Doors.TLS {
		return "https://" + first(b.Doors.S3)
	}
	return "http://" + first(b.Doors.S3)
}

// Env returns NAME=value for each variable that points stock clients, and a mount, at the branch.
func (b Branch) Env() []string { return slices.Concat(b.stockEnv(), b.ownEnv(), b.trust()) }

// RelayedEnv is Env for stock clients that reach the doors through two local addresses, without TLS.
func (b Branch) RelayedEnv(sql, s3 string) []string {
	return slices.Concat(b.through(sql, s3).stockEnv(), b.ownEnv(), b.trust())
}

func (b Branch) through(sql, s3 string) Branch {
	b.Doors.SQL, b.Doors.S3, b.Doors.TLS = []string{sql}, []string{s3}, false
	return b
}

func (b Branch) stockEnv() []string {
	host, port, _ := net.SplitHostPort(first(b.Doors.SQL))
	return []string{
		"PGHOST=" + host,
		"PGPORT=" + port,
		"PGUSER=" + b.sqlUser(),
		"PGPASSWORD=" + b.Credentials.Secret,
		"PGDATABASE=" + b.Doors.Database,
		"PGSSLMODE=" + b.sslMode(),
		"DATABASE_URL=" + b.databaseURL(first(b.Doors.SQL)), // for any driver, so with no option that some refuse
		"AWS_ENDPOINT_URL=" + b.S3Endpoint(),
		"AWS_ENDPOINT_URL_S3=" + b.S3Endpoint(),     // outranks the line above, if the caller had it set
		"AWS_IGNORE_CONFIGURED_ENDPOINT_URLS=false", // or a config file could turn both off
		"AWS_REGION=" + b.Doors.Region,
		"AWS_DEFAULT_REGION=" + b.Doors.Region,
		"AWS_ACCESS_KEY_ID=" + b.Credentials.User,
		"AWS_SECRET_ACCESS_KEY=" + b.Credentials.Secret,
	}
}

func (b Branch) ownEnv() []string {
	return []string{
		"TINE_BUCKET=" + b.Doors.Bucket,
		"TINE_BRANCH=" + b.Name,
		"TINE_USER=" + b.Credentials.User,
		"TINE_SECRET=" + b.Credentials.Secret,
		"TINE_FILE_DOORS=" + strings.Join(b.Doors.File, ","),
		"TINE_SQL_DOORS=" + strings.Join(b.Doors.SQL, ","),
		"TINE_S3_DOORS=" + strings.Join(b.Doors.S3, ","),
		"TINE_CLUSTER=" + b.Doors.Cluster,
		"TINE_TLS=" + strconv.FormatBool(b.Doors.TLS),
	}
}

// trust hands on the authority that this process trusts, under each name that stock clients know.
func (b Branch) trust() (env []string) {
	if !b.Doors.TLS {
		return nil
	}
	authority := os.Getenv("SSL_CERT_FILE")
	if authority == "" {
		return []string{"PGSSLROOTCERT=" + cmp.Or(os.Getenv("PGSSLROOTCERT"), "system")}
	}
	if absolute, err := filepath.Abs(authority); err == nil {
		authority = absolute
	}
	for _, name := range []string{"SSL_CERT_FILE", "PGSSLROOTCERT", "AWS_CA_BUNDLE", "NODE_EXTRA_CA_CERTS"} {
		env = append(env, name+"="+authority)
	}
	return env
}

// BranchFromEnv returns the branch whose Env this process has, if there is one.
func BranchFromEnv() (b Branch, ok bool) {
	b.Name = os.Getenv("TINE_BRANCH")
	b.Credentials = api.Credentials{User: os.Getenv("TINE_USER"), Secret: os.Getenv("TINE_SECRET")}
	b.Doors = api.Doors{
		SQL:      strings.Split(os.Getenv("TINE_SQL_DOORS"), ","),
		S3:       strings.Split(os.Getenv("TINE_S3_DOORS"), ","),
		File:     strings.Split(os.Getenv("TINE_FILE_DOORS"), ","),
		TLS:      os.Getenv("TINE_TLS") == "true",
		Database: os.Getenv("PGDATABASE"),
		Bucket:   os.Getenv("TINE_BUCKET"),
		Region:   os.Getenv("AWS_REGION"),
		Cluster:  os.Getenv("TINE_CLUSTER"),
	}
	return b, b.Name != "" && b.Credentials.User != ""
}

// Overriding names the variables that would keep a stock client from following Env. Unset them.
// Env cannot give them harmless values: lib/pq fails on an empty PGHOSTADDR, and its older releases panic if PGSERVICEFILE is set.
func Overriding() []string {
	return []string{"PGSERVICE", "PGHOSTADDR", "AWS_SESSION_TOKEN", "AWS_SECURITY_TOKEN", "AWS_PROFILE", "AWS_DEFAULT_PROFILE"}
}

// WithoutAdmin returns environ less the Overriding variables, and those that may hold or
// locate the operator's credentials. Of Tine's own it keeps only those known to hold no secret.
func WithoutAdmin(environ []string) []string {
	credentials := []string{
		"PGPASSFILE", "PGSERVICEFILE", "PGSSLCERT", "PGSSLKEY", "PGSSLPASSWORD",
		"AWS_SHARED_CREDENTIALS_FILE", "AWS_WEB_IDENTITY_TOKEN_FILE", "AWS_ROLE_ARN",
	}
	harmless := []string{"TINE_URL", "TINE_DEV_DIR", "TINE_POSTGRES_BIN", "TINE_MOUNT_NO_EPOCHS", "TINE_MOUNT_MEMORY_BYTES"}
	dropped := append(credentials, Overriding()...)
	return slices.DeleteFunc(slices.Clone(environ), func(entry string) bool {
		name, _, _ := strings.Cut(entry, "=")
		if strings.HasPrefix(name, "TINE_") {
			return !slices.Contains(harmless, name)
		}
		return strings.HasPrefix(name, "AWS_CONTAINER_") || slices.Contains(dropped, name)
	})
}

func first(addresses []string) string {
	if len(addresses) == 0 {
		return ""
	}
	return addresses[0]
}
