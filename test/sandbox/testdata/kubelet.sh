#!/usr/bin/env bash
# kubelet.sh DEPLOY
#
# Runs the manifests in DEPLOY on a real kubelet, beside a cluster of its own, and prints what a pod and a trainer see.
# It must be the first process of new PID, mount and network namespaces, in an empty directory, with tine and tine-csi on PATH.
# It changes nothing on the machine: the kernel's settings and the control groups are read-only, and the network is loopback.
set -euo pipefail
(($$ == 1)) || { echo "run this under unshare --pid --fork --mount-proc --net" >&2; exit 1; }
deploy=$1 here=$PWD address=192.0.2.1
trap '(($? == 0)) || { kubectl describe pods -A | grep -A12 "^Name:\|^Events:"; tail -n 15 ./*.log /var/log/pods/*/*/*.log; } >&2' EXIT

await() {
	for _ in $(seq 1200); do "$@" &>/dev/null && return; sleep 0.25; done
	echo "gave up waiting for: $*" >&2
	false
}

seal_off_machine() {
	local dir setting
	for dir in /run /var/lib /var/log /opt /etc/cni; do [[ ! -d $dir ]] || mount -t tmpfs none $dir; done
	for dir in $(findmnt -Rlno TARGET /sys/fs/cgroup); do mount -o remount,bind,ro "$dir"; done
	mount --bind /proc/sys /proc/sys
	mount -o remount,bind,ro /proc/sys
	# The kubelet sets these unless it reads them so.
	for setting in vm/overcommit_memory=1 vm/panic_on_oom=0 kernel/{panic=10,panic_on_oops=1} kernel/keys/root_max{keys=1000000,bytes=25000000}; do
		echo "${setting#*=}" >"/run/${setting##*/}"
		mount --bind "/run/${setting##*/}" "/proc/sys/${setting%=*}"
	done
	mkfifo /run/kmsg
	mount --bind /run/kmsg /dev/kmsg
	exec 9<>/run/kmsg
	mount --make-rshared /var/lib
	ip link set lo up
	ip addr add $address/32 dev lo
}

# image NAME PROGRAM... imports an image with busybox, those programs and their libraries.
image() {
	local name=$1 root=/run/images/$1 program
	shift
	mkdir -p "$root"/{bin,tmp} && chmod 1777 "$root/tmp"
	cp /bin/busybox "$root/bin"
	for program in sh sleep cat id grep mv; do ln -s busybox "$root/bin/$program"; done
	for program; do
		cp -L "$program" "$root/bin"
		{ ldd "$program" 2>/dev/null || true; } | { grep -o '/[^ ]*' || true; } | xargs -r cp -Ln --parents -t "$root"
	done
	tar -C "$root" -cf "$root.tar" .
	printf '{"architecture":"%s","os":"linux","config":{"Env":["PATH=/bin"],"Cmd":["sleep","9999"]},"rootfs":{"type":"layers","diff_ids":["sha256:%s"]}}' \
		"$(dpkg --print-architecture)" "$(sha256sum <"$root.tar" | cut -c1-64)" >/run/images/config.json
	printf '[{"Config":"config.json","RepoTags":["%s:latest"],"Layers":["%s.tar"]}]' "$name" "$name" >/run/images/manifest.json
	tar -C /run/images -c manifest.json config.json "$name.tar" | ctr -n k8s.io images import - >/dev/null
	rm -r "$root" "$root.tar"
}

start_kubernetes() {
	printf '#!/bin/sh\nexec runc --rootless=true "$@"\n' >oci # which then does without control groups
	chmod +x oci
	cat >containerd.toml <<-EOF
		version = 2
		[plugins."io.containerd.grpc.v1.cri"]
		sandbox_image = "pause:latest"
		disable_cgroup = true
		disable_apparmor = true
		restrict_oom_score_adj = true
		cni.conf_dir = "/run/cni"
		containerd.runtimes.runc = { runtime_type = "io.containerd.runc.v2", options = { BinaryName = "$here/oci" } }
	EOF
	containerd -c containerd.toml &>containerd.log &
	etcd --data-dir /run/etcd &>etcd.log &
	openssl genrsa -out key 2048 2>/dev/null
	echo 't,admin,1,system:masters' >tokens
	kube-apiserver --etcd-servers http://127.0.0.1:2379 --cert-dir certs --token-auth-file tokens --advertise-address $address --allow-privileged \
		--disable-admission-plugins ServiceAccount --service-account-key-file key --service-account-signing-key-file key --service-account-issuer tine \
		--service-cluster-ip-range 198.51.100.0/24 &>api.log &
	export KUBECONFIG=$here/kubeconfig HOME=$here
	cat >kubeconfig <<-EOF
		{"apiVersion": "v1", "kind": "Config", "current-context": "c", "contexts": [{"name": "c", "context": {"cluster": "c", "user": "u"}}],
		"users": [{"name": "u", "user": {"token": "t"}}], "clusters": [{"name": "c", "cluster": {"server": "https://127.0.0.1:6443", "insecure-skip-tls-verify": true}}]}
	EOF
	cat >kubelet.json <<-EOF
		{"apiVersion": "kubelet.config.k8s.io/v1beta1", "kind": "KubeletConfiguration", "cgroupsPerQOS": false, "enforceNodeAllocatable": [], "oomScoreAdj": 0,
		"makeIPTablesUtilChains": false, "failSwapOn": false, "localStorageCapacityIsolation": false, "evictionHard": {"memory.available": "1Mi"},
		"resolvConf": "", "volumePluginDir": "/run/volumes"}
	EOF
	await ctr version
	image pause
	image tine "$(command -v tine)" "$(command -v tine-csi)" /bin/bash
	local clients=(/usr/lib/postgresql/*/bin/psql)
	image your-agent "${clients[0]}" /usr/bin/curl "$here/make"
	await kubectl get --raw /readyz
	kube-controller-manager --kubeconfig kubeconfig --controllers daemonset --leader-elect=false --secure-port 0 &>controllers.log &
	kube-scheduler --kubeconfig kubeconfig --leader-elect=false --secure-port 0 &>scheduler.log &
	kubelet --config kubelet.json --kubeconfig kubeconfig --hostname-override machine --node-ip $address --cloud-provider= &>kubelet.log &
}

# What the pod runs. It waits for the test between its two halves.
cat >./make <<'EOF'
#!/bin/sh -e
echo "pod: user $(id -u), $(grep CapEff /proc/self/status), ${TINE_TOKEN-no token}, $(cat task)"
exec 3>open
echo one >&3
psql -Xqc 'CREATE TABLE made AS SELECT 1 AS n'
echo >/work/started
until [ "$(psql -XAtc 'TABLE made')" = 2 ]; do sleep 0.2; done
echo two >&3
curl -fsS --aws-sigv4 "aws:amz:$AWS_REGION:s3" -u "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" -H 'x-amz-content-sha256: UNSIGNED-PAYLOAD' \
	-X PUT -H 'Content-Type: text/plain' -d object "$AWS_ENDPOINT_URL/$TINE_BUCKET/made"
mv open finished
until [ "$(psql -XAtc 'TABLE made')" = 3 ]; do sleep 0.2; done
EOF
chmod +x make

# There is no network for pods, so they take the namespace's.
start_pod() {
	sed "$@" "$deploy/rollout.yaml" | kubectl patch --local -f - -p '{"spec": {"nodeName": "machine", "hostNetwork": true}}' -o json | kubectl create -f - >/dev/null
}
forks() { tine list --label k8s.pod=rollout --json | grep -o 'pod-[0-9a-f]*'; }
gone() { ! forks; }
step() { (eval "$(tine env "$fork")" && psql -Xqc "UPDATE made SET n = $1"); }
registered() { kubectl get csinode machine -o yaml | grep csi.tine; }
refusal() { kubectl get events --field-selector involvedObject.name=intruder -o yaml | grep -om1 'code = PermissionDenied'; }

seal_off_machine
tine dev --dir /run/tine-dev --nodes 1 &>dev.log &
start_kubernetes
await test -s /run/tine-dev/env
# shellcheck disable=SC1091
. /run/tine-dev/env
tine fork prepared >/dev/null
tine fork graders >/dev/null
tine run prepared -- sh -c 'echo the task >task; chmod 600 task'

kubectl apply -f "$deploy/csi.yaml" >/dev/null
kubectl apply --dry-run=server --validate=strict -f "$deploy/nodes.yaml" >/dev/null
kubectl -n tine create configmap cluster --from-literal "url=$TINE_URL" --from-literal ca.pem= >/dev/null
kubectl create secret generic rollouts --from-literal "TINE_TOKEN=$(tine token create --can fork,discard --under prepared)" >/dev/null
await registered
await test -S /var/lib/kubelet/plugins/csi.tine/keeper.sock

start_pod -e ''
start_pod -e 's/name: rollout}/name: intruder}/' -e 's/from: prepared/from: graders/'
await forks
fork=$(forks)
await tine run "$fork" -- test -e started
echo "intruder: $(await refusal && refusal)"
keeper=$(grep -lx tine-csi /proc/[0-9]*/comm 2>/dev/null | sed 's/comm$/cmdline/' | xargs grep -lzx keeper) || true # processes come and go
[[ $(readlink "${keeper%/*}/ns/pid") == "$(readlink /proc/1/ns/pid)" ]] && echo "the keeper sees every pod's programs"

kubectl -n tine delete pod -l app=tine-driver >/dev/null
step 2
await tine run "$fork" -- test -e finished
echo "after the driver's restart: $(tine run "$fork" -- cat finished | xargs)"
tine diff "$fork" | tail -1
cut -d' ' -f4- /var/log/pods/default_rollout_*/agent/0.log
step 3
kubectl wait pod/rollout --for 'jsonpath={.status.phase}=Succeeded' --timeout 300s >/dev/null
await gone
await bash -c '! grep "csi.tine\|fuse.tine.*allow_other" /proc/mounts'
echo "the fork and its mounts went with the pod"
