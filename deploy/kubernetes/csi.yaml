# The CSI driver. It needs no token and no access to the Kubernetes API.
# The ConfigMap "cluster" has the nodes' control URLs under "url", and their authority under "ca.pem".
apiVersion: v1
kind: Namespace
metadata:
  name: tine
  labels: {pod-security.kubernetes.io/enforce: privileged}
---
apiVersion: storage.k8s.io/v1
kind: CSIDriver
metadata: {name: csi.tine}
spec:
  volumeLifecycleModes: [Ephemeral]
  attachRequired: false
  podInfoOnMount: true
  requiresRepublish: true # which brings the keeper a rotated token
  fsGroupPolicy: None # or the kubelet would change the group of every file in the branch
---
# Answers the kubelet. Restarting it breaks no pod.
apiVersion: apps/v1
kind: DaemonSet
metadata: {name: driver, namespace: tine}
spec:
  selector: {matchLabels: {app: tine-driver}}
  template:
    metadata: {labels: {app: tine-driver}}
    spec:
      automountServiceAccountToken: false
      priorityClassName: system-node-critical
      tolerations: [{operator: Exists}]
      hostNetwork: true # it opens no port, and so need not wait for the pods' network
      containers:
        - name: driver
          image: tine
          imagePullPolicy: IfNotPresent
          command: [tine-csi, driver, --node=$(NODE)]
          env: [{name: NODE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}]
          securityContext: {capabilities: {drop: [ALL]}, allowPrivilegeEscalation: false, readOnlyRootFilesystem: true}
          volumeMounts:
            - {name: registry, mountPath: /var/lib/kubelet/plugins_registry}
            - {name: keeper, mountPath: /var/lib/kubelet/plugins/csi.tine}
      volumes:
        - {name: registry, hostPath: {path: /var/lib/kubelet/plugins_registry, type: Directory}}
        - {name: keeper, hostPath: {path: /var/lib/kubelet/plugins/csi.tine, type: DirectoryOrCreate}}
---
# Has the mounts and the sockets. To update it, drain the machine and delete its pod.
apiVersion: apps/v1
kind: DaemonSet
metadata: {name: keeper, namespace: tine}
spec:
  selector: {matchLabels: {app: tine-keeper}}
  updateStrategy: {type: OnDelete}
  template:
    metadata: {labels: {app: tine-keeper}}
    spec:
      automountServiceAccountToken: false
      priorityClassName: system-node-critical
      tolerations: [{operator: Exists}]
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      hostPID: true # or the kernel would not tell the mounts which program is calling; the machine's init also reaps an ended mount process
      terminationGracePeriodSeconds: 90 # for the mounts' last changes
      containers:
        - name: keeper
          image: tine
          imagePullPolicy: IfNotPresent
          command: [tine-csi, keeper]
          env:
            - {name: TINE_URL, valueFrom: {configMapKeyRef: {name: cluster, key: url}}}
            - {name: SSL_CERT_FILE, value: /etc/tine/ca.pem}
          securityContext: {privileged: true}
          resources: {requests: {cpu: 500m, memory: 1Gi}}
          volumeMounts:
            - {name: pods, mountPath: /var/lib/kubelet/pods, mountPropagation: Bidirectional}
            - {name: keeper, mountPath: /var/lib/kubelet/plugins/csi.tine}
            - {name: cluster, mountPath: /etc/tine, readOnly: true}
      volumes:
        - {name: pods, hostPath: {path: /var/lib/kubelet/pods, type: Directory}}
        - {name: keeper, hostPath: {path: /var/lib/kubelet/plugins/csi.tine, type: DirectoryOrCreate}}
        - {name: cluster, configMap: {name: cluster}}
