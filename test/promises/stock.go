package main

// Clients that have only what `tine env` prints, and set no timeout.

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/jackc/pgx/v5"
)

func environment(name string) (script string, vars []string) {
	data, err := cli("env", name)
	must(err)
	printed, err := exec.Command("sh", "-c", string(data)+"\necho $AWS_ENDPOINT_URL $AWS_ACCESS_KEY_ID $AWS_SECRET_ACCESS_KEY $TINE_BUCKET $DATABASE_URL").Output()
	must(err)
	return string(data), strings.Fields(string(printed))
}

// stock is a rollout by someone who sets no timeout and repeats nothing: the tine command, psql, the SDK's defaults and a mount.
func stock() {
	name := run + "-s" + nonce()
	command := func(args ...string) (data []byte) {
		must(timed("stock control", name, func() (err error) { data, err = cli(args...); return err }))
		return data
	}
	command("fork", name, "--ttl", "2h")
	defer command("discard", name)
	script, v := environment(name)
	dir := filepath.Join(*mounts, name)
	client := s3.New(s3Options(v[0], v[1], v[2]))
	psql := exec.Command("sh", "-c", script+"\nexec psql -XqAt -v ON_ERROR_STOP=1 2>&1")
	stdin, _ := psql.StdinPipe()
	stdout, _ := psql.StdoutPipe()
	must(psql.Start())
	defer func() { _ = psql.Wait() }()
	defer stdin.Close()
	lines := bufio.NewReader(stdout)
	defer (&branch{Name: name, dir: dir}).close()
	par(3, 3, func(door int) {
		for turn := range 8 {
			key := sf("%s/stock/%s/%d", run, name, turn)
			must(timed("stock "+[]string{"sql", "s3", "mount"}[door], name, func() (err error) {
				switch door {
				case 0:
					fmt.Fprintln(stdin, in("INSERT INTO @once VALUES ('%s') RETURNING 'done';", nonce()))
					if line, _ := lines.ReadString('\n'); line != "done\n" {
						return errors.New(line)
					}
				case 1:
					_, err = client.PutObject(background, &s3.PutObjectInput{Bucket: &v[3], Key: &key, Body: strings.NewReader("x")})
				case 2:
					if turn == 0 {
						_, err = cli("mount", name, dir)
					}
					if p := filepath.Join(dir, key); err == nil {
						err = errors.Join(os.MkdirAll(filepath.Dir(p), 0o755), os.WriteFile(p, []byte("x"), 0o644))
					}
				}
				return err
			}))
			nap(1500)
		}
	})
	if rand.IntN(10) == 0 {
		command("merge", name)
	}
}

// probe repeats one call until it works. The time that takes is how long a fault kept the door shut.
func probe(door, on string, f func() error) {
	loop("", func() {
		_ = timed("probe "+door, on, func() error {
			for start := time.Now(); ; time.Sleep(50 * time.Millisecond) {
				s, err := now(), f()
				if err == nil || time.Since(start) > patience {
					return err
				}
				emit(M{"k": "err", "door": "probe " + door, "on": on, "s": s, "e": now(), "err": err.Error()})
			}
		})
		time.Sleep(150 * time.Millisecond)
	})
}

func probeDoors(name string) {
	_, v := environment(name)
	var conn *pgx.Conn
	probe("sql", name, func() (err error) {
		if conn == nil {
			if conn, err = pgx.Connect(background, v[4]); err != nil {
				return err
			}
		}
		if _, err = conn.Exec(background, in("INSERT INTO @once VALUES ('%s')", nonce())); err != nil {
			conn.PgConn().Conn().Close()
			conn = nil
		}
		return err
	})
	options := s3Options(v[0], v[1], v[2])
	options.Retryer = aws.NopRetryer{} // whose own waits would be counted
	client := s3.New(options)
	probe("s3", name, func() error {
		_, err := client.PutObject(background, &s3.PutObjectInput{Bucket: &v[3], Key: aws.String(run + "/probe"), Body: strings.NewReader(nonce())})
		return err
	})
}

func probes() {
	probeDoors("main")
	for i := range 3 {
		name := sf("%s-probe-%d", run, i)
		req := M{"name": name, "request_id": nonce(), "ttl_seconds": 7200}
		if len(hosts) > 0 { // so that each has one
			req["host"] = hosts[i%len(hosts)]
		}
		must(control("fork", req, nil, false))
		emit(M{"k": "probed", "on": name, "host": req["host"]})
		probeDoors(name)
	}
	probe("control", "main", func() error {
		_, err := cli("fork", run+"-probe-"+nonce(), "--ttl", "2s")
		return err
	})
	loop("stock", stock)
	loop("stock", stock)
	loop("stock", stock)
	await()
}

// mountProbes has a process to itself, since a program that is started while a mount's file is open waits for that mount.
func mountProbes() {
	for i := range 3 {
		b, _, _ := fork("main", sf("%s-probe-%d", run, i))
		defer b.mount().close()
		probe("mount", b.Name, func() error { return os.WriteFile(b.dir+"/probe", []byte(nonce()), 0o644) })
	}
	await()
}
