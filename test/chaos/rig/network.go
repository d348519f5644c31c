package rig

import (
	"fmt"
	"slices"
	"strings"
)

// clients stands for the recorder, whose connections carry no mark.
var clients = &member{name: "clients"}

// wire marks each connection with the member that opened it, which its group
// id tells. The address that it was opened to names the other end.
func (r *Rig) wire() error {
	var marks strings.Builder
	for _, m := range slices.Concat(r.members(), r.mounts[:]) {
		fmt.Fprintf(&marks, "ct state new meta skgid %d ct mark set %d\n", m.group(), m.id)
	}
	if err := command("", "ip", "link", "set", "lo", "up"); err != nil {
		return err
	}
	return nft(`table ip chaos {
		chain sent { type filter hook output priority 0;
			%s
		}
		chain received { type filter hook input priority 0; }
	}`, &marks)
}

// sever loses every packet that one of from sends to one of to.
func sever(from, to []*member) error {
	var rules strings.Builder
	for _, a := range from {
		for _, b := range to {
			fmt.Fprintf(&rules, "add rule chaos received ct direction original ct mark %d ip daddr %s drop\n", a.id, b.host())
			fmt.Fprintf(&rules, "add rule chaos received ct direction reply ct mark %d ip saddr %s drop\n", b.id, a.host())
		}
	}
	return nft("%s", &rules)
}

// disturb gives the verdict to so many in a thousand of the packets of a member's connections.
func disturb(m *member, perMille int, verdict string) error {
	var rules strings.Builder
	for _, match := range []string{fmt.Sprint("ct mark ", m.id), "ct original ip daddr " + m.host()} {
		fmt.Fprintf(&rules, "add rule chaos received %s meta l4proto tcp numgen random mod 1000 < %d %s\n", match, perMille, verdict)
	}
	return nft("%s", &rules)
}

func heal() error { return nft("flush chain chaos received") }

func nft(format string, args ...any) error {
	return command(fmt.Sprintf(format+"\n", args...), "nft", "-f", "-")
}
