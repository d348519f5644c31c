package main

// The mark of a branch that may have lost writes with its mount.

// acceptLoss records whether a branch and a new fork of it are marked, and how a merge of it is answered before and after the loss is accepted.
func acceptLoss(name, start string) M {
	marked := func(name string) bool {
		var reply struct{ Losses []M }
		must(control("open", M{"branch": name}, &reply, false))
		return len(reply.Losses) > 0
	}
	child, _, _ := fork(name, name+"-"+nonce())
	defer child.discard()
	target, _, _ := fork(start, name+"-"+nonce())
	defer target.discard()
	refusal := func() string {
		err := refusable("merge", M{"branch": name, "into": target.Name, "request_id": nonce()}, nil, false)
		if refused(err) {
			return err.Error()
		}
		must(err)
		return ""
	}
	ev := M{"marked": marked(name), "fork": marked(child.Name)}
	if ev["marked"] == true {
		ev["before"] = refusal()
		must(control("accept-loss", M{"branches": []string{name}, "request_id": nonce()}, nil, rand.IntN(4) == 0))
		ev["marked after"], ev["fork after"], ev["after"] = marked(name), marked(child.Name), refusal()
	}
	return ev
}
