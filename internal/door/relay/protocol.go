package relay

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
)

// protocol is the little that a relay must know of a door: how TLS begins, and a question that any live door answers.
type protocol interface {
	// greet answers a client's offers of encryption, and returns what else it has read.
	greet(client net.Conn) ([]byte, error)
	open(conn net.Conn, security *tls.Config) (net.Conn, error)
	ping(opened net.Conn) error
}

var protocols = map[Kind]protocol{SQL: postgres{}, S3: web{}}

func secure(conn net.Conn, security *tls.Config) (net.Conn, error) {
	if security == nil {
		return conn, nil
	}
	secured := tls.Client(conn, security)
	return secured, secured.Handshake()
}

// ask sends a question, and returns the first byte of the answer.
func ask(conn net.Conn, question []byte) (byte, error) {
	if _, err := conn.Write(question); err != nil {
		return 0, err
	}
	var answer [1]byte
	_, err := io.ReadFull(conn, answer[:])
	return answer[0], err
}

type postgres struct{}

var (
	sslRequest = []byte{0, 0, 0, 8, 0x04, 0xd2, 0x16, 0x2f}
	gssRequest = []byte{0, 0, 0, 8, 0x04, 0xd2, 0x16, 0x30}
)

func (postgres) greet(client net.Conn) ([]byte, error) {
	for {
		first := make([]byte, len(sslRequest))
		_, err := io.ReadFull(client, first)
		if err != nil || !bytes.Equal(first, sslRequest) && !bytes.Equal(first, gssRequest) {
			return first, err
		}
		if _, err := client.Write([]byte{'N'}); err != nil {
			return nil, err
		}
	}
}

// open asks for TLS even where there is none, since the refusal shows that the door lives.
func (postgres) open(conn net.Conn, security *tls.Config) (net.Conn, error) {
	answer, err := ask(conn, sslRequest)
	if err != nil {
		return nil, err
	}
	if (answer == 'S') != (security != nil) {
		return nil, errors.New("the door and this branch's settings disagree about TLS")
	}
	return secure(conn, security)
}

func (postgres) ping(net.Conn) error { return nil }

type web struct{}

func (web) greet(net.Conn) ([]byte, error) { return nil, nil }

func (web) open(conn net.Conn, security *tls.Config) (net.Conn, error) { return secure(conn, security) }

func (web) ping(opened net.Conn) error {
	_, err := ask(opened, []byte("OPTIONS * HTTP/1.1\r\nHost: tine\r\nConnection: close\r\n\r\n"))
	return err
}
