package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	random "math/rand/v2"
	"net/http"
	"net/http/httptrace"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

type M = map[string]any
type Ctx = context.Context

var (
	t0         = time.Now()
	outMu      sync.Mutex
	out        *json.Encoder
	ops        = map[string]int{}
	waiting    sync.Map // calls that have not returned
	urls       = strings.Split(os.Getenv("TINE_URL"), ",")
	web        = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 200}}
	sf         = fmt.Sprintf
	background = context.Background()
)

// source lets every goroutine draw from one seeded stream.
type source struct {
	sync.Mutex
	*random.ChaCha8
}

func (s *source) Uint64() uint64 { s.Lock(); defer s.Unlock(); return s.ChaCha8.Uint64() }

var rand *random.Rand

func now() float64        { return float64(time.Since(t0).Microseconds()) / 1e6 }
func emit(m M)            { outMu.Lock(); defer outMu.Unlock(); must(out.Encode(m)) }
func nonce() string       { return sf("%010x", rand.Int64N(1<<40)) }
func nap(ms int)          { time.Sleep(time.Duration(rand.IntN(ms*1000+1)) * time.Microsecond) }
func pick[T any](s []T) T { return s[rand.IntN(len(s))] }

// must ends the rollout; guard catches that.
func must(err error) {
	if err != nil {
		panic(err)
	}
}

func guard(f func()) (err error) {
	defer func() {
		p := recover()
		err, _ = p.(error)
		if err == nil && p != nil {
			err = fmt.Errorf("%v", p)
		}
	}()
	f()
	return nil
}

func par(n, width int, f func(int)) {
	var wg sync.WaitGroup
	var next atomic.Int64
	errs := make([]error, width)
	for w := range width {
		wg.Go(func() {
			for i := int(next.Add(1)) - 1; i < n && errs[w] == nil; i = int(next.Add(1)) - 1 {
				errs[w] = guard(func() { f(i) })
			}
		})
	}
	wg.Wait()
	must(errors.Join(errs...))
}

// timed counts a call, and records it if it was slow or failed.
func timed(door, on string, f func() error) error {
	m := M{"k": "op", "door": door, "on": on, "s": now()}
	waiting.Store(&m, M{"k": "op", "door": door, "on": on, "s": m["s"], "hung": true})
	err := f()
	waiting.Delete(&m)
	outMu.Lock()
	ops[door]++
	outMu.Unlock()
	m["e"] = now()
	if err != nil {
		m["err"] = err.Error()
	}
	if err != nil || now()-m["s"].(float64) > 0.5 {
		emit(m)
	}
	return err
}

type final struct{ error }

// sessionError is one on a connection, which a fault may have ended at any time since it last answered.
type sessionError struct {
	error
	since float64
}

func (e sessionError) Unwrap() error { return e.error }

// failed adds an error to the record of a call.
func failed(ev M, err error) M {
	ev["err"] = err.Error()
	if e := (sessionError{}); errors.As(err, &e) {
		ev["since"] = e.since
	}
	return ev
}

// datingConnections makes a sessionError of a reset of a kept HTTP connection. A machine that has vanished sends that only when next spoken to.
func datingConnections(ctx Ctx, f func(Ctx) error) error {
	var idleSince atomic.Pointer[float64]
	err := f(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(c httptrace.GotConnInfo) { idleSince.Store(new(now() - c.IdleTime.Seconds())) }}))
	if since := idleSince.Load(); since != nil && errors.Is(err, syscall.ECONNRESET) {
		return sessionError{err, *since}
	}
	return err
}

var attemptLimit = 6 * time.Second // of a control call

// try is a careful client: it limits each attempt, and repeats up to n times or until its patience ends.
func try(door, on string, n int, limit time.Duration, f func(Ctx) error) error {
	return timed(door, on, func() error {
		for start := time.Now(); ; nap(200) {
			ctx, cancel := context.WithTimeout(context.Background(), limit)
			s, err := now(), datingConnections(ctx, f)
			cancel()
			if err == nil {
				return nil
			}
			emit(failed(M{"k": "err", "door": door, "on": on, "s": s, "e": now()}, err))
			n--
			if n == 0 || refused(err) || time.Since(start) > patience {
				return err
			}
		}
	})
}

func post(ctx Ctx, url, token, name string, req M, reply any) error {
	body, _ := json.Marshal(req)
	r, _ := http.NewRequestWithContext(ctx, http.MethodPost, url+"/v1/"+name, bytes.NewReader(body))
	r.Header.Set("Authorization", "Bearer "+token)
	res, err := web.Do(r)
	if err != nil {
		return err
	}
	defer res.Body.Close()
	data, err := io.ReadAll(res.Body)
	if err == nil && res.StatusCode != http.StatusOK {
		if err = fmt.Errorf("%s: %d %s", name, res.StatusCode, data); res.StatusCode < 429 {
			err = final{err}
		}
	}
	if err != nil || reply == nil {
		return err
	}
	return json.Unmarshal(data, reply)
}

// refused reports whether the API has said that the call changed nothing, and never will.
func refused(err error) bool { return errors.As(err, &final{}) }

// control calls the API. With lose, it first hangs up on up to three copies of the request.
func control(name string, req M, reply any, lose bool) error {
	return call("control", name, req, reply, lose)
}

// refusable is control for a call that the documents let Tine refuse. Its caller records the refusal, for the judge.
func refusable(name string, req M, reply any, lose bool) error {
	return call("refusable", name, req, reply, lose)
}

func call(door, name string, req M, reply any, lose bool) error {
	return callAs(os.Getenv("TINE_TOKEN"), door, name, req, reply, lose)
}

func callAs(token, door, name string, req M, reply any, lose bool) error {
	post := func(ctx Ctx, url string, reply any) error { return post(ctx, url, token, name, req, reply) }
	for i := rand.IntN(3); lose && i >= 0; i-- {
		ctx, cancel := context.WithTimeout(context.Background(), time.Duration(1+rand.IntN(1<<rand.IntN(10)))*time.Millisecond)
		if post(ctx, pick(urls), nil) != nil {
			outMu.Lock()
			ops["lost "+name+" replies"]++
			outMu.Unlock()
		}
		cancel()
	}
	at := rand.IntN(len(urls))
	return try(door, name, 0, attemptLimit, func(ctx Ctx) error { at++; return post(ctx, urls[at%len(urls)], reply) })
}

type branch struct {
	Name, Host  string
	ID          uint64
	Credentials struct{ User, Secret string }
	Doors       struct {
		SQL, S3          []string
		Database, Bucket string
	}
	dir         string
	conn        *pgx.Conn
	answered    float64       // when the last call began that conn answered
	tries       int           // 0 for no limit
	lingers     time.Duration // longer than others for an answer in SQL
	sqlAt, s3At atomic.Int64
}

func open(name string) *branch {
	b := &branch{}
	must(control("open", M{"branch": name}, b, false))
	return b
}

// fork returns the branch and the times between which it was cut. Most forks name a row host at random.
func fork(from, name string) (b *branch, s, e float64) { return forkAs(from, name, false) }

func forkAs(from, name string, snapshot bool) (b *branch, s, e float64) {
	req := M{"from": from, "name": name, "request_id": nonce(), "ttl_seconds": 7200, "snapshot": snapshot}
	if len(hosts) > 0 && !snapshot && rand.IntN(4) > 0 {
		req["host"] = pick(hosts)
	}
	var reply struct {
		Branches []*branch
		Doors    json.RawMessage
	}
	s = now()
	must(control("fork", req, &reply, rand.IntN(4) == 0))
	b, e = reply.Branches[0], now()
	must(json.Unmarshal(reply.Doors, &b.Doors))
	b.s3At.Store(rand.Int64N(3))
	return b, s, e
}

type outcome struct {
	ID        uint64
	Landed    bool
	Counts    map[string]int
	Conflicts []conflict
}

type conflict struct{ ID, Store, Kind, Table, Key, Detail string }

func (o outcome) String() string {
	return sf("%v %d %v %d", o.Landed, o.ID, o.Counts, len(o.Conflicts))
}

// merge fills in ev. It often loses replies, and often asks again once it knows the answer.
func (b *branch) merge(into string, ev M) bool {
	req := M{"branch": b.Name, "into": into, "request_id": nonce(), "labels": M{"run": run}}
	var first, again outcome
	ev["s"], ev["out"] = now(), "maybe"
	defer emit(ev)
	must(control("merge", req, &first, rand.IntN(2) == 0))
	ev["e"], ev["out"], ev["counts"] = now(), map[bool]string{true: "yes", false: "no"}[first.Landed], first.Counts
	ev["id"], ev["into"] = first.ID, into
	ev["conflicts"] = slices.CompactFunc(slices.Clone(first.Conflicts), func(a, b conflict) bool {
		return a.Store == b.Store && a.Table == b.Table && (strings.HasSuffix(a.Table, ".item") || strings.Contains(a.Key, "lane/") && strings.Contains(b.Key, "lane/"))
	})
	if rand.IntN(2) == 0 && control("merge", req, &again, false) == nil {
		ev["first"], ev["again"] = first.String(), again.String()
	}
	return first.Landed
}

func cli(args ...string) ([]byte, error) {
	var stderr bytes.Buffer
	cmd := exec.Command("tine", args...)
	cmd.Stderr = &stderr
	data, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("tine %s: %w: %s", args[0], err, stderr.String())
	}
	return data, err
}

func (b *branch) mount() *branch {
	b.dir = filepath.Join(*mounts, b.Name+"-"+nonce())
	must(try("mount", b.Name, 0, 0, func(Ctx) error { _, err := cli("mount", b.Name, b.dir); return err }))
	return b
}

// mountProcess serves one mount, so that it shares no cache and can be signalled.
type mountProcess struct {
	*exec.Cmd
	dir    string
	killed bool
}

func (b *branch) ownMount(flags ...string) (m *mountProcess) {
	must(try("mount", b.Name, 0, 0, func(Ctx) error {
		m = &mountProcess{dir: filepath.Join(*mounts, b.Name+"-"+nonce())}
		m.Cmd = exec.Command("tine", slices.Concat([]string{"mount", "--foreground", "--json"}, flags, []string{b.Name, m.dir})...)
		m.Stderr = os.Stderr
		stdout, _ := m.StdoutPipe()
		must(m.Start())
		if _, err := bufio.NewReader(stdout).ReadString('\n'); err != nil {
			return errors.Join(err, m.Wait())
		}
		return nil
	}))
	return m
}

func (m *mountProcess) kill() {
	m.killed = true
	_ = m.Process.Kill()
}

func (m *mountProcess) close() {
	_ = m.Process.Signal(syscall.SIGCONT)
	if !m.killed {
		_ = timed("unmount", m.dir, func() error { _, err := cli("unmount", m.dir); return err })
	}
	_ = syscall.Unmount(m.dir, syscall.MNT_DETACH)
	defer time.AfterFunc(time.Minute, func() { _ = m.Process.Kill() }).Stop()
	_ = m.Wait()
	os.Remove(m.dir)
}

func (b *branch) close() {
	if b.conn != nil {
		b.conn.PgConn().Conn().Close()
		b.conn = nil
	}
	if b.dir != "" {
		_ = timed("unmount", b.Name, func() error { _, err := cli("unmount", b.dir); return err })
		os.Remove(b.dir)
		b.dir = ""
	}
}

func (b *branch) discard() {
	must(control("discard", M{"branches": []string{b.Name}, "request_id": nonce()}, nil, rand.IntN(4) == 0))
}

func (b *branch) connect(ctx Ctx, door int) (*pgx.Conn, error) { return pgx.Connect(ctx, b.url(door)) }

func (b *branch) url(door int) string {
	d := b.Doors
	return sf("postgres://%s:%s@%s/%s?sslmode=verify-full", b.Credentials.User, b.Credentials.Secret, d.SQL[door%len(d.SQL)], d.Database)
}

// database returns a client of another of the branch's databases.
func (b *branch) database(name string) *branch {
	other := &branch{Name: b.Name, Credentials: b.Credentials, Doors: b.Doors}
	other.Doors.Database = name
	return other
}

// once commits the statements exactly once, however often it has to try.
func (b *branch) once(statements ...string) error { return b.onceAs(nonce(), statements...) }

func (b *branch) onceAs(id string, statements ...string) error {
	return b.sql(func(ctx Ctx, c *pgx.Conn) error {
		return pgx.BeginFunc(ctx, c, func(tx pgx.Tx) error {
			tag, err := tx.Exec(ctx, in("INSERT INTO @once VALUES ('%s') ON CONFLICT DO NOTHING", id))
			for i := 0; err == nil && tag.RowsAffected() > 0 && i < len(statements); i++ {
				_, err = tx.Exec(ctx, statements[i])
			}
			return err
		})
	})
}

// createDatabase makes one called side, with one table. An earlier attempt may have got there first.
func (b *branch) createDatabase(table string) {
	create := func(b *branch, q string) {
		must(b.sql(func(ctx Ctx, c *pgx.Conn) error {
			_, err := c.Exec(ctx, q)
			if e := new(pgconn.PgError); errors.As(err, &e) && (e.Code == "42P04" || e.Code == "42P07") {
				return nil
			}
			return err
		}))
	}
	create(b, "CREATE DATABASE side")
	side := b.database("side")
	defer side.close()
	create(side, "CREATE TABLE "+table)
}

func (b *branch) sql(f func(Ctx, *pgx.Conn) error) error {
	return try("sql", b.Name, b.tries, 8*time.Second+b.lingers, func(ctx Ctx) (err error) {
		began := now()
		if b.conn == nil {
			b.answered = began
			b.conn, err = b.connect(ctx, int(b.sqlAt.Add(1)))
		}
		if err == nil {
			err = f(ctx, b.conn)
		}
		if err == nil {
			b.answered = began
			return nil
		} else if b.conn != nil {
			b.conn.PgConn().Conn().Close()
			b.conn = nil
		}
		return sessionError{err, b.answered}
	})
}

func (b *branch) query(q string, args ...any) (got []string) {
	must(b.sql(func(ctx Ctx, c *pgx.Conn) (err error) {
		rows, _ := c.Query(ctx, q, args...)
		got, err = pgx.CollectRows(rows, pgx.RowTo[string])
		return err
	}))
	return got
}

func (b *branch) exec(q string) error {
	return b.sql(func(ctx Ctx, c *pgx.Conn) error { _, err := c.Exec(ctx, q); return err })
}

func s3Options(url, user, secret string) s3.Options {
	return s3.Options{Region: "us-east-1", BaseEndpoint: &url, UsePathStyle: true, Credentials: credentials.NewStaticCredentialsProvider(user, secret, "")}
}

func (b *branch) s3(f func(Ctx, *s3.Client, *string) error) error {
	at, d := b.s3At.Load(), b.Doors
	return try("s3", b.Name, b.tries, 6*time.Second, func(ctx Ctx) error {
		o := s3Options("https://"+d.S3[int(at)%len(d.S3)], b.Credentials.User, b.Credentials.Secret)
		o.HTTPClient, o.Retryer = web, aws.NopRetryer{}
		err := f(ctx, s3.New(o), &d.Bucket)
		if err != nil || b.Name == "main" && rand.IntN(20) == 0 {
			b.s3At.CompareAndSwap(at, at+1)
			at++
		}
		return err
	})
}

const partSize = 5 << 20

func (b *branch) put(key string, data []byte) error {
	if len(data) <= partSize {
		return b.s3(func(ctx Ctx, c *s3.Client, bucket *string) error {
			_, err := c.PutObject(ctx, &s3.PutObjectInput{Bucket: bucket, Key: &key, Body: bytes.NewReader(data)})
			return err
		})
	}
	var id *string
	must(b.s3(func(ctx Ctx, c *s3.Client, bucket *string) error {
		r, err := c.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: bucket, Key: &key})
		if err == nil {
			id = r.UploadId
		}
		return err
	}))
	chunks := slices.Collect(slices.Chunk(data, partSize))
	parts := make([]types.CompletedPart, len(chunks))
	par(len(parts), 2, func(i int) {
		must(b.s3(func(ctx Ctx, c *s3.Client, bucket *string) error {
			n := aws.Int32(int32(i + 1))
			r, err := c.UploadPart(ctx, &s3.UploadPartInput{Bucket: bucket, Key: &key, UploadId: id, PartNumber: n, Body: bytes.NewReader(chunks[i])})
			if err == nil {
				parts[i] = types.CompletedPart{PartNumber: n, ETag: r.ETag}
			}
			return err
		}))
	})
	return b.s3(func(ctx Ctx, c *s3.Client, bucket *string) error {
		_, err := c.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{Bucket: bucket, Key: &key, UploadId: id, MultipartUpload: &types.CompletedMultipartUpload{Parts: parts}})
		return err
	})
}

func (b *branch) remove(key string) error {
	return b.s3(func(ctx Ctx, c *s3.Client, bucket *string) error {
		_, err := c.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: bucket, Key: &key})
		return err
	})
}

// get and read return nil for what does not exist.
func (b *branch) get(key string) (data []byte) {
	must(b.s3(func(ctx Ctx, c *s3.Client, bucket *string) error {
		r, err := c.GetObject(ctx, &s3.GetObjectInput{Bucket: bucket, Key: &key})
		data = nil
		if errors.As(err, new(*types.NoSuchKey)) {
			return nil
		} else if err == nil {
			defer r.Body.Close()
			data, err = io.ReadAll(r.Body)
		}
		return err
	}))
	return data
}

// list returns one page, as ETags by the rest of the key.
func (b *branch) list(prefix string) map[string]string {
	got := map[string]string{}
	must(b.s3(func(ctx Ctx, c *s3.Client, bucket *string) error {
		r, err := c.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: bucket, Prefix: &prefix})
		for i := 0; err == nil && i < len(r.Contents); i++ {
			got[strings.TrimPrefix(*r.Contents[i].Key, prefix)] = strings.Trim(*r.Contents[i].ETag, `"`)
		}
		return err
	}))
	return got
}

func (b *branch) file(path string, f func(string) error) error {
	return try("file", b.Name, b.tries, 0, func(Ctx) error { return f(filepath.Join(b.dir, path)) })
}

func absentOK(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (b *branch) write(path string, data []byte) error {
	return b.file(path, func(p string) error {
		return errors.Join(os.MkdirAll(filepath.Dir(p), 0o755), os.WriteFile(p, data, 0o644))
	})
}

func (b *branch) read(path string) (data []byte) {
	must(b.file(path, func(p string) (err error) { data, err = os.ReadFile(p); return absentOK(err) }))
	return data
}

func (b *branch) names(path string) (names []string) {
	must(b.file(path, func(p string) error {
		entries, err := os.ReadDir(p)
		names = []string{}
		for _, e := range entries {
			names = append(names, e.Name())
		}
		return absentOK(err)
	}))
	return names
}
