package rpc

import "net"

// Greet opens a connection as a client with no token does.
func Greet(conn net.Conn) error {
	_, err := Security{}.connect(conn, "")
	return err
}

// InTransit returns the bytes that count against MaxTransit.
func InTransit(s *Server) int64 { return s.transit.bytes.Load() }
