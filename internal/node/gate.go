package node

import "net"

// gated is a door's listener. It hangs up on new clients while the node stands aside, so that they try another.
type gated struct {
	net.Listener
	node *node
}

func (g gated) Accept() (net.Conn, error) {
	for {
		conn, err := g.Listener.Accept()
		if err != nil || !g.node.open.Load() || !g.node.host.Fitness().Aside {
			return conn, err
		}
		_ = conn.Close()
	}
}
